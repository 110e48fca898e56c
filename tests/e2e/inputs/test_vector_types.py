"""--vector-type, --metric hamming and --use-dims, against a brute force on what NumPy makes of the bytes."""

import io
import json
import pickle
import pickletools
import shlex
from array import array

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, TIMEOUT_SECONDS, USAGE, WRONG_RESULT, wait_until
from oracle import brute_force, make_table, read_rows, write_inputs

TYPES = ["bfloat16", "float16", "float32", "int8", "bits"]
K = 5


def stored_values(rng, kind, rows, length):
    """A matrix of what the file holds. Many rows are equal, so scores tie."""
    floats = rng.normal(size=(rows, length)).astype("<f4")[rng.integers(0, rows, rows)]
    if kind == "bfloat16":
        return (floats.view("<u4") >> 16).astype("<u2")
    if kind in ("int8", "bits"):
        return (floats.view("<u4") >> 8).astype("i1" if kind == "int8" else "u1")
    return floats.astype(kind or "float32")


def meant(values, kind):
    if kind == "bfloat16":
        return (values.astype("<u4") << 16).view("<f4")
    return (np.unpackbits(values, axis=1) if kind == "bits" else values.view(kind or "f4")).astype(np.float32)


def reading(kind, dims=None, metric="cosine"):
    options = ["--metric", "hamming" if kind == "bits" else metric]
    return options + (["--vector-type", kind] if kind else []) + (["--use-dims", dims] if dims else [])


def binary_table(values, ids=None):
    ids = np.arange(len(values)) if ids is None else ids
    return pa.table({"id": ids, "vector": [row.tobytes() for row in values]})


def nearest(queries, base, kind, dims=None, base_ids=None, **rules):
    tables = make_table(meant(queries, kind)[:, :dims]), make_table(meant(base, kind)[:, :dims], base_ids)
    return brute_force(*tables, K, "hamming" if kind == "bits" else "cosine", **rules)


def random_column(rng, values, kind, form, needed, spoils):
    """Gives the column, and which rows are valid. With `needed`, what follows so many values is spoilt."""
    rows, valid = list(values), np.ones(len(values), bool)
    if form.endswith("list"):
        values = values.view(f"i{values.itemsize}") if "signed" in form else values
        rows = [list(row) for row in values]
    for row in rng.choice(len(rows), len(rows) // 5, replace=False):
        harm = rng.choice(["null", "short", "long", "hole"])
        place = int(rng.integers(values.shape[1]))
        is_valid = needed is not None and (harm == "long" or (harm != "null" and place >= needed))
        if not (is_valid or spoils) or ("fixed" in form and harm in ("short", "long")):
            continue
        if harm == "hole" and form.endswith("list"):
            rows[row][place] = None
        elif harm == "hole" and kind not in ("int8", "bits"):
            rows[row] = rows[row].copy()
            rows[row][place] = 0x7FC0 if kind == "bfloat16" else np.inf
        elif harm in ("short", "long"):
            rows[row] = rows[row][:place] if harm == "short" else np.tile(values[row], 2)
        elif harm == "null" and form != "fixed list":
            rows[row] = None
        else:
            continue
        valid[row] = is_valid
    if form.endswith("list"):
        size = values.shape[1] if "fixed" in form else -1
        return pa.array(rows, pa.list_(pa.from_numpy_dtype(values.dtype), size)), valid
    types = {"large": pa.large_binary(), "view": pa.binary_view(), "fixed": pa.binary(values[0].nbytes)}
    column = pa.array([None if row is None else row.tobytes() for row in rows], types.get(form, pa.binary()))
    return column.dictionary_encode() if form == "dictionary" else column, valid


def write_randomly(rng, table, path, container):
    if container == "delta":
        return write_deltalake(path, table)
    if container == "ipc":
        options = pa.ipc.IpcWriteOptions(compression=rng.choice([None, "zstd"]))
        with pa.ipc.new_file(path, table.schema, options=options) as writer:
            return writer.write_table(table, int(rng.integers(20, 400)))
    return pq.write_table(
        table,
        path,
        row_group_size=int(rng.integers(20, 700)),
        use_dictionary=bool(rng.integers(2)),
        dictionary_pagesize_limit=int(rng.choice([300, 1 << 20])),
        data_page_version=str(rng.choice(["1.0", "2.0"])),
        data_page_size=int(rng.choice([100, 1 << 20])),
        write_batch_size=int(rng.integers(7, 90)),
        compression=str(rng.choice(["none", "snappy", "zstd"])),
    )


@pytest.mark.parametrize("seed", range(72))
def test_random_forms_equal_brute_force(nearjoin, cluster, tmp_path, seed):
    rng = np.random.default_rng(seed)
    kind, length = [*TYPES, None][seed % 6], int(rng.integers(1, 24))
    per_value = 8 if kind == "bits" else 1
    dims = int(rng.integers(1, length * per_value + 1)) if kind is None or rng.integers(2) else None
    spoils = bool(rng.integers(2))
    job = [*reading(kind, dims, str(rng.choice(["cosine", "l2", "dot"]))), "--out", tmp_path / "out", "-k", K]
    tables, signs = [], []
    for name, rows in (("queries", 40), ("base", 600)):
        container = rng.choice(["parquet", "parquet", "ipc", "delta"])
        forms = ["signed list"] if kind in ("bfloat16", "bits") else []
        if container == "delta":
            forms += ["binary" if kind else "list"]
        else:
            forms += ["list", "fixed list"] + ["binary", "large", "view", "fixed", "dictionary"] * bool(kind)
        values = stored_values(rng, kind, rows, length)
        form = rng.choice(forms)
        if kind == "bits":  # Both tables must have one sign.
            signs.append(form == "signed list")
            form = form if signs[-1] == signs[0] else forms[0 if signs[0] else 1]
        column, valid = random_column(rng, values, kind, form, dims and -(-dims // per_value), spoils)
        plain = make_table(
            meant(values, kind)[:, :dims], rng.permutation(rows), shop=rng.integers(0, 3, rows)
        )
        write_randomly(rng, plain.set_column(1, "vector", column), tmp_path / name, container)
        tables.append(plain.filter(valid))
        job += [f"--{name}", tmp_path / name]
    job += ["--invalid", "skip"] * spoils
    options, rules = [
        ([], {}),
        (["--match-on", "shop"], {"match_on": ["shop"]}),
        (["--exclude-self", "--base-columns", "shop"], {"exclude_self": True, "base_columns": ["shop"]}),
        (["--approx", "--lists", 4, "--nprobe", 600], {}),
        (["--base-where", "shop >= 0"], {}),
    ][rng.integers(5)]
    layout = [[], ["--passes", 2, "--force-scratch"], ["--cluster", cluster.file, "--stripes", 3]][
        rng.integers(3)
    ]

    report = nearjoin.json("join", *job, *options, *layout)
    assert read_rows(tmp_path / "out") == brute_force(*tables, K, job[1], **rules)
    assert report["skipped_rows"] == 640 - sum(map(len, tables))
    nearjoin.run("verify", *job, *options)
    assert nearjoin.json("explain", *job, *options)["dims"] == (dims or length * per_value)


def duckdb_writer(version):
    def write(table, path):
        import duckdb

        duckdb.connect().execute(
            f"copy (from \"table\") to '{path}' (format parquet, parquet_version {version})"
        )

    return write


def polars_writer(table, path):
    import polars

    polars.from_arrow(table).write_parquet(path)


def arrow_writer(encoding, kind):
    def write(table, path):
        table = table.cast(pa.schema([("id", pa.int64()), pa.field("vector", kind, nullable=False)]))
        pq.write_table(table, path, use_dictionary=False, column_encoding={"vector": encoding})

    return write


WRITERS = {
    "duckdb_1": duckdb_writer("v1"),
    "duckdb_2": duckdb_writer("v2"),
    "polars": polars_writer,
    "lengths": arrow_writer("DELTA_LENGTH_BYTE_ARRAY", pa.binary()),
    "prefixes": arrow_writer("DELTA_BYTE_ARRAY", pa.binary()),
    "fixed_prefixes": arrow_writer("DELTA_BYTE_ARRAY", pa.binary(24)),
    "split": arrow_writer("BYTE_STREAM_SPLIT", pa.binary(24)),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_writers_and_encodings(nearjoin, tmp_path, writer):
    values = stored_values(np.random.default_rng(1), "bfloat16", 3000, 12)
    join = write_inputs(tmp_path, binary_table(values[:20]), binary_table(values[:1]))
    WRITERS[writer](binary_table(values), tmp_path / "base.parquet")
    nearjoin.run(*join, *reading("bfloat16"), "-k", K, "--stripes", 3, "--stripe-by", "chunks")
    assert read_rows(tmp_path / "out") == nearest(values[:20], values, "bfloat16")


@pytest.mark.parametrize("form", ["binary", "list"])
def test_reads_begin_inside_a_large_row_group(nearjoin, tmp_path, form):
    values = stored_values(np.random.default_rng(2), "float32", 36_000, 256)
    # The lengths differ, but their mean is whole.
    rows = [row[: 254 + 2 * (number % 2)] for number, row in enumerate(values)]
    base = binary_table(rows) if form == "binary" else pa.table({"id": np.arange(len(rows)), "vector": rows})
    join = write_inputs(tmp_path, make_table(values[::3000, :6]), base, row_group_size=len(rows))
    nearjoin.run(*join, *reading("float32", 6), "-k", K, "--stripes", 5, "--stripe-by", "chunks")
    assert read_rows(tmp_path / "out") == nearest(values[::3000], values, "float32", 6)


def test_a_large_page_of_binary_values_is_read_in_parts(nearjoin, tmp_path):
    values = np.random.default_rng(2).normal(size=(30_000, 64)).astype("f4")
    join = write_inputs(tmp_path, make_table(values[::3000]), binary_table(values[:1]))
    join += [*reading("float32"), "-k", K, "--stripes", 5, "--stripe-by", "chunks"]
    WRITERS["duckdb_1"](binary_table(values), tmp_path / "base.parquet")
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == nearest(values[::3000], values, "float32")

    # The page keeps its size, but the rows between these two are out of step.
    rows = [values[0], values[1, :-1], *values[2:-1], np.resize(values[-1], 65)]
    WRITERS["duckdb_1"](binary_table(rows), tmp_path / "base.parquet")
    refusal = nearjoin.run(*join, code=INPUT).stderr
    assert "row 1: the vector has 252" in refusal or "row 29999: the vector has 260" in refusal
    nearjoin.run(*join, "--invalid", "skip")
    ids = np.r_[0, 2:29_999]
    assert read_rows(tmp_path / "out") == nearest(values[::3000], values[ids], "float32", base_ids=ids)


def test_approx_meets_its_recall_among_bits(nearjoin, tmp_path):
    rng = np.random.default_rng(11)
    floats = rng.normal(size=(300, 128))[rng.integers(0, 300, 62_000)] + rng.normal(size=(62_000, 128))
    table = binary_table(np.packbits(floats > 0, axis=1))
    join, found = [*write_inputs(tmp_path, table[:12_000], table[12_000:]), *reading("bits"), "-k", K], []
    for options in ([], ["--approx", "--recall", 0.9, "--lists", 256]):
        nearjoin.run(*join, *options)
        found.append({(query, base, score) for query, _, base, score in read_rows(tmp_path / "out")})
    assert 0.895 <= len(found[0] & found[1]) / len(found[0]) < 1


@pytest.mark.parametrize("dims", [None, 5])
@pytest.mark.parametrize(
    ("kind", "dtype"), [("bfloat16", "u2"), ("bfloat16", "V2"), ("bits", "i1"), (None, "f4")]
)
def test_numpy_files(nearjoin, tmp_path, kind, dtype, dims):
    values = stored_values(np.random.default_rng(3), kind, 90, 7)
    np.save(queries := tmp_path / "queries.npy", np.asfortranarray(values.view(dtype)))
    np.save(base := tmp_path / "base.npy", values.view(dtype))
    nearjoin.run(
        "join", "--queries", queries, "--base", base, "--out", tmp_path / "out", "-k", K, *reading(kind, dims)
    )
    assert read_rows(tmp_path / "out") == nearest(values, values, kind, dims)


def test_lists_of_two_bytes_are_bfloat16(nearjoin, tmp_path):
    values = stored_values(np.random.default_rng(4), "bfloat16", 90, 7)
    pairs = pa.array([[value.tobytes() for value in row] for row in values], pa.list_(pa.binary(2)))
    table = pa.table({"id": np.arange(90), "vector": pairs})
    join = write_inputs(tmp_path, table, table)
    write_randomly(np.random.default_rng(4), table, tmp_path / "queries.parquet", "ipc")
    nearjoin.run(*join, *reading("bfloat16"), "-k", K)
    assert read_rows(tmp_path / "out") == nearest(values, values, "bfloat16")


def test_the_first_dims_of_sparse_vectors(nearjoin, tmp_path):
    values = np.random.default_rng(5).normal(size=(90, 9)).clip(0)
    kind = pa.struct(
        {
            "type": pa.int8(),
            "size": pa.int32(),
            "indices": pa.list_(pa.int32()),
            "values": pa.list_(pa.float64()),
        }
    )
    rows = [
        (0, 9, np.flatnonzero(row).tolist(), row[row > 0]) if row[0] else (1, None, None, row)
        for row in values
    ]
    table = pa.table({"id": np.arange(90), "vector": pa.array(rows, kind)})
    nearjoin.run(*write_inputs(tmp_path, table, table), "--use-dims", 4, "-k", K)
    assert read_rows(tmp_path / "out") == brute_force(*[make_table(values[:, :4])] * 2, K)


@pytest.mark.parametrize("limit", [0, 2, 3, np.nextafter(3, 0), 5.5, np.nextafter(8191, 0), 8191, np.inf])
def test_every_count_of_bits_and_its_limit_are_exact(nearjoin, tmp_path, limit):
    base = np.packbits(np.tri(8193, 8192, -1, dtype=bool), axis=1)  # Row i has i bits set.
    counts = np.arange(8193) if limit == np.inf else np.r_[0:9, 8185:8193]
    join = write_inputs(tmp_path, binary_table(base[:1]), binary_table(base[counts], counts))
    job = [*join[1:], *reading("bits"), "-k", 9000, "--max-distance", limit]
    nearjoin.run("join", *job)
    assert read_rows(tmp_path / "out") == [
        (0, rank, n, n) for rank, n in enumerate(counts[counts <= limit], 1)
    ]
    nearjoin.run("verify", *job)


def test_verify_reads_as_it_is_told(nearjoin, tmp_path):
    table = binary_table(stored_values(np.random.default_rng(6), "bits", 200, 8))
    join = write_inputs(tmp_path, table, table)
    nearjoin.run(*join, *reading("bits", 63))
    nearjoin.run("verify", *join[1:], *reading("bits"), code=WRONG_RESULT)
    nearjoin.run(*join, *reading("bits"), "--base-where", "id > 0")
    nearjoin.run("verify", *join[1:], *reading("bits"), code=WRONG_RESULT)


@pytest.mark.parametrize("approx", [[], ["--approx", "--nprobe", 900]])
@pytest.mark.parametrize(("kind", "dims"), [("bfloat16", None), ("int8", 5), ("bits", 43)])
def test_an_index_and_its_refresh(nearjoin, tmp_path, kind, dims, approx):
    values, ids = stored_values(np.random.default_rng(7), kind, 900, 8), np.arange(900)
    pq.write_table(binary_table(values[:30]), queries := tmp_path / "queries")
    write_deltalake(base := tmp_path / "base", binary_table(values[:800]))
    build = ["index", "--base", base, "--out", tmp_path / "index", "--lists", 8, *reading(kind, dims)]
    join = ["join", "--queries", queries, "--base", base, "--out", tmp_path / "out", "-k", K, *approx]
    for live in (slice(0, 800), slice(10, 900)):
        if live.start:
            write_deltalake(base, binary_table(values[800:], ids[800:]), mode="append")
            DeltaTable(base).delete("id < 10")
        nearjoin.run(*build)
        nearjoin.run(*join, "--index", tmp_path / "index", *reading(kind, dims))
        assert read_rows(tmp_path / "out") == nearest(values[:30], values[live], kind, dims, ids[live])


# Each gives eight dims from the same bytes.
READINGS = [("bfloat16", None), ("float16", None), ("int8", 8), ("bfloat16", 8)]


def test_an_index_serves_only_the_reading_that_it_records(nearjoin, tmp_path):
    values = stored_values(np.random.default_rng(8), "bfloat16", 400, 8)
    join = [
        *write_inputs(tmp_path, binary_table(values[:30]), binary_table(values)),
        "-k",
        K,
        "--approx",
        "--nprobe",
        400,
    ]
    build = ["index", "--base", tmp_path / "base.parquet", "--out", index := tmp_path / "index"]
    for other in READINGS[1:]:
        nearjoin.run(*build, *reading(*READINGS[0]))
        error = nearjoin.json(*join, "--index", index, *reading(*other), code=INPUT)["error"]
        assert "was built with" in error["message"]
        nearjoin.run(*shlex.split(error["hint"].partition(": nearjoin ")[2]))
        nearjoin.run(*build, *reading(*other))
        for fitting in (index, f"{index}-2"):
            nearjoin.run(*join, "--index", fitting, *reading(*other))
            assert read_rows(tmp_path / "out") == nearest(values[:30], values, *other)


def test_kept_stripes_serve_only_the_reading_that_made_them(nearjoin, start_cluster, tmp_path):
    values = stored_values(np.random.default_rng(9), "bfloat16", 20_000, 8)
    join = write_inputs(tmp_path, binary_table(values[:10]), binary_table(values), row_group_size=5000)
    join += ["-k", K, "--cluster", start_cluster(2).file]
    for each in READINGS:
        first, second = (nearjoin.json(*join, *reading(*each))["bytes_read"] for _ in range(2))
        assert second < first / 2
        assert read_rows(tmp_path / "out") == nearest(values[:10], values, *each)


def test_bits_outlast_a_lost_worker(nearjoin, start_cluster, tmp_path):
    values = stored_values(np.random.default_rng(10), "bits", 40_000, 9)
    join = write_inputs(tmp_path, binary_table(values[:15_000]), binary_table(values))
    join += [*reading("bits", 61), "-k", K]
    nearjoin.run(*join)
    undisturbed = read_rows(tmp_path / "out")
    assert undisturbed[: 20 * K] == nearest(values[:20], values, "bits", 61)

    cluster = start_cluster(4, "--threads", 1, env={"NEARJOIN_SIMD": "portable"})
    client = nearjoin.start(
        *join,
        "--cluster",
        cluster.file,
        "--no-prune",
        "--stripes",
        4,
        "--copies",
        1,
        "--block-rows",
        100,
        "--json",
    )
    wait_until(
        lambda: any(
            ".pq" in record.read_text() for record in cluster.folder.glob("state/jobs/*/progress/*.json")
        )
    )
    cluster.kill(cluster.workers[0])
    assert json.loads(client.communicate(timeout=TIMEOUT_SECONDS)[0])["version"] == 1
    assert read_rows(tmp_path / "out") == undisturbed


@pytest.mark.parametrize(
    ("columns", "options", "code", "words"),
    [
        ({"vector": [b"abcd"]}, "", INPUT, "pass --vector-type with one of bfloat16"),
        ({"code": [b"abcd"]}, "", INPUT, 'if one of "code" has the vectors, pass --vector-type'),
        (
            {"a": [b"abcd"], "b": [[1.0]]},
            "--vector-type int8",
            INPUT,
            "pass --query-vector-column with one of",
        ),
        ({"vector": ["abcd"]}, "--vector-type int8", INPUT, "parse each value"),
        ({"vector": [b"abc"]}, "--vector-type float16", INPUT, "3 bytes, which are no whole number"),
        (
            {"vector": [b"abcde", b"abcd"]},
            "--vector-type float16",
            INPUT,
            "row 0: the vector has 5 bytes, where others have 4",
        ),
        ({"vector": [b"a" * 1025]}, "--vector-type bits --metric hamming", USAGE, "--use-dims"),
        ({"vector": [b"abcd"]}, "--vector-type bits", USAGE, "pass --metric hamming"),
        ({"vector": [b"abcd"]}, "--metric hamming", USAGE, "pass --vector-type bits"),
        ({"vector": [b"abcd"]}, "--vector-type float64", USAGE, "bfloat16"),
        ({"vector": [[1.0]]}, "--vector-type bits --metric hamming", INPUT, "does not read such lists"),
        ({"vector": [[1]]}, "--vector-type bfloat16", INPUT, "does not read such lists"),
        ({"vector": [np.ones(2, "u1")]}, "--vector-type float16", INPUT, "does not read such lists"),
        ({"vector": [[1.0]]}, "--use-dims 2", INPUT, "1 values, where --use-dims needs 2"),
        ({"vector": [[1.0]]}, "--use-dims 0", USAGE, "--use-dims"),
    ],
)
def test_refusals(nearjoin, tmp_path, columns, options, code, words):
    table = pa.table(columns)
    table = table.append_column("id", pa.array(range(len(table))))
    assert words in nearjoin.run(*write_inputs(tmp_path, table, table), *options.split(), code=code).stderr


def test_differing_dims_point_to_use_dims(nearjoin, tmp_path):
    join = write_inputs(tmp_path, make_table(np.ones((2, 3))), make_table(np.ones((2, 9))))
    assert "--use-dims 3" in nearjoin.run(*join, code=INPUT).stderr


def test_the_only_binary_column_beside_the_ids_is_chosen(nearjoin, tmp_path):
    table = pa.table({"id": [b"key"], "code": [b"abcd"], "title": ["text"]})
    report = nearjoin.json(*write_inputs(tmp_path, table, table), *reading("bits"))
    assert report["base_vector_column"] == "code"


@pytest.mark.parametrize("dtype", ["i2", "u2"])
@pytest.mark.parametrize("files", [1, 60])
def test_16_bit_integers_need_a_type_in_any_file(nearjoin, tmp_path, dtype, files):
    rng = np.random.default_rng(1)
    queries, base = rng.integers(0, 100, (4, 6)).astype("i1"), rng.integers(0, 30_000, (120, 6)).astype(dtype)
    pq.write_table(make_table(queries), tmp_path / "queries")
    (tmp_path / "base").mkdir()
    for file, rows in enumerate(np.split(np.arange(120), files)):
        stored = base[rows].astype(dtype if file == files // 2 else "f4")
        pq.write_table(make_table(stored, rows), tmp_path / f"base/{file:02}")
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "--out", tmp_path / "out"]
    assert "bfloat16, or --vector-type int16" in nearjoin.run(*join, code=INPUT).stderr
    nearjoin.run(*join, "-k", K, *reading("int16"))
    assert read_rows(tmp_path / "out") == brute_force(make_table(queries), make_table(base), K)


def test_binary_vectors_of_int16(nearjoin, tmp_path):
    values = np.random.default_rng(2).integers(-30_000, 30_000, (30, 6)).astype("<i2")
    nearjoin.run(
        *write_inputs(tmp_path, make_table(values), binary_table(values)), "-k", K, *reading("int16")
    )
    assert read_rows(tmp_path / "out") == nearest(values, values, "int16")


def test_an_index_with_no_vector_type_serves_a_join_with_int16(nearjoin, tmp_path):
    values = np.random.default_rng(3).integers(-30_000, 30_000, (30, 6)).astype("<i2")
    join = write_inputs(tmp_path, make_table(values), make_table(values.astype("f4")))
    nearjoin.run("index", "--base", tmp_path / "base.parquet", "--out", tmp_path / "index")
    nearjoin.run(*join, "-k", K, "--index", tmp_path / "index", *reading("int16"))
    assert read_rows(tmp_path / "out") == nearest(values, values, "int16")


def saved(save, row):
    save(cell := io.BytesIO(), row)
    return cell.getvalue()


@pytest.mark.parametrize(
    ("pack", "name"),
    [
        (lambda row: saved(np.save, row), ".npy file"),
        (lambda row: saved(np.savez, row), ".npz file"),
        (pickle.dumps, "pickled NumPy array"),
        (lambda row: pickle.dumps(row, protocol=1), "pickled NumPy array"),
        (lambda row: pickle.dumps(row.tolist(), protocol=4), "pickled list"),
        (lambda row: pickle.dumps(row.tolist(), protocol=5), "pickled list"),
    ],
)
@pytest.mark.parametrize("options", [[], ["--invalid", "skip"], ["--use-dims", 2]])
def test_a_header_in_a_binary_vector_is_not_scored(nearjoin, tmp_path, pack, name, options):
    table = pa.table({"id": range(5), "vector": [pack(row) for row in np.eye(5, 8, dtype="i1")]})
    join = write_inputs(tmp_path, table, table)
    assert name in nearjoin.run(*join, *reading("int8"), *options, code=INPUT).stderr


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
def test_nor_is_a_pickle_that_was_padded_or_shortened(nearjoin, tmp_path, protocol):
    whole = pickle.dumps([0.5, 0.25, 0.125], protocol)
    cells = [whole.ljust(64, b"\0"), whole + b"\n"]
    cells += [pickletools.optimize(whole)] if protocol >= 2 else []
    cells += [whole + b"more", whole[:-3]] if protocol >= 4 else []
    for cell in cells:
        table = pa.table({"id": [0], "vector": [cell]})
        join = [*write_inputs(tmp_path, table, table), *reading("int8")]
        assert "pickled" in nearjoin.run(*join, code=INPUT).stderr


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
def test_no_pickle_is_scored(nearjoin, tmp_path, protocol):
    values = [0.25, -3.0, 1e9, 7.5]
    long = np.arange(8192.0).tolist()  # It takes several frames.
    arrays = [array("f", values), np.array(values), bytes(16)]
    for held in values, long, tuple(values), [1, 300, -5, 2**40], *arrays:
        table = pa.table({"id": [0], "vector": [pickle.dumps(held, protocol)]})
        join = [*write_inputs(tmp_path, table, table), *reading("int8"), "--use-dims", 4]
        assert "pickled" in nearjoin.run(*join, code=INPUT).stderr


@pytest.mark.parametrize("kind", [list, tuple])
@pytest.mark.parametrize("protocol", range(4))
def test_a_pickle_that_remembers_nothing_is_told_by_its_numbers(nearjoin, tmp_path, kind, protocol):
    cell = pickletools.optimize(pickle.dumps(kind([0.5, 0.25, 0.125, 1.0, 2.0]), protocol))
    rows = pa.table({"id": [7], "vector": [cell]})
    join = write_inputs(tmp_path, rows, rows)
    assert "pickle" in nearjoin.run(*join, "--vector-type", "int8", code=INPUT).stderr
