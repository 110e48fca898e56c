"""Ids, vectors and carried columns of the less common types, as other tools write them."""

import datetime
import decimal
import uuid

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows, read_table, write_inputs

RNG = np.random.default_rng(11)
# Few distinct vectors, so that the order of ids settles many ties.
VECTORS = RNG.integers(0, 3, (300, 4)).astype(np.float32)
QUERIES = make_table(VECTORS[:20])
BASE = make_table(VECTORS)
K = 6


def write_ipc(table, path):
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table, max_chunksize=70)


def write_with_duckdb(table, path):
    duckdb.from_arrow(table).write_parquet(str(path))


WRITERS = {
    "pyarrow": lambda table, path: pq.write_table(table, path, row_group_size=110, data_page_size=300),
    "Spark": lambda table, path: pq.write_table(table, path, store_schema=False),
    "polars": lambda table, path: pl.from_arrow(table).write_parquet(path),
    "DuckDB": write_with_duckdb,
    "IPC": write_ipc,
}


@pytest.fixture
def join(nearjoin, tmp_path):
    """join(base, writer, *options) runs QUERIES against the table, and gives the process."""
    pq.write_table(QUERIES, tmp_path / "queries.parquet")

    def run(base, writer="pyarrow", *options, code=0, out="out.parquet"):
        WRITERS.get(writer, writer)(base, tmp_path / "base")
        inputs = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base"]
        done = nearjoin.run("join", *inputs, "--out", tmp_path / out, "-k", K, *options, code=code)
        done.table = read_table(tmp_path / out) if code == 0 else None
        done.rows = read_rows(tmp_path / out) if code == 0 else None
        return done

    return run


def decimals(scale, type_):
    digits = [(-1) ** row * (10 ** (row % type_.precision) + row * 1000) for row in range(300)]
    return pa.array([decimal.Decimal(f"{number}e-{scale}") for number in digits], type_)


IDS = {
    "UUID": pa.array([RNG.bytes(16) for _ in range(300)], pa.uuid()),
    "binary": pa.array([b"\xff\x00" * (row % 6) + RNG.bytes(4) for row in range(300)]),
    "fixed binary": pa.array([RNG.bytes(20) for _ in range(300)], pa.binary(20)),
    "decimal(38, 0)": decimals(0, pa.decimal128(38, 0)),
    "decimal(12, 2)": decimals(2, pa.decimal128(12, 2)),
}


@pytest.mark.parametrize("ids", IDS)
def test_ids_keep_their_type_and_settle_ties(nearjoin, tmp_path, ids):
    table = make_table(VECTORS, IDS[ids])
    expected = brute_force(table, table, K, exclude_self=True)
    _, *job = write_inputs(tmp_path, table, table, "out.parquet")
    nearjoin.run("join", *job, "-k", K, "--exclude-self", "--stripes", 2)
    assert read_rows(tmp_path / "out.parquet") == expected
    assert read_table(tmp_path / "out.parquet")["base_id"].type == IDS[ids].type
    nearjoin.run("verify", *job, "-k", K, "--exclude-self")

    # Delta has no UUIDs, so a result and an index hold their bytes.
    job[-1] = tmp_path / "out"
    nearjoin.run("index", "--base", tmp_path / "base.parquet", "--out", tmp_path / "index")
    options = ["-k", K, "--exclude-self", "--approx", "--nprobe", 1000, "--index", tmp_path / "index"]
    nearjoin.run("join", *job, *options)
    plain = [tuple(getattr(value, "bytes", value) for value in row) for row in expected]
    assert read_rows(tmp_path / "out") == plain
    nearjoin.run("verify", *job, "-k", K, "--exclude-self")


def test_uuids_from_duckdb_come_back_as_uuids(join, tmp_path):
    base = make_table(VECTORS, IDS["UUID"])
    assert join(base, "DuckDB").rows == brute_force(QUERIES, base, K)
    assert isinstance(duckdb.read_parquet(str(tmp_path / "out.parquet")).fetchone()[2], uuid.UUID)


def test_a_repeated_binary_id_is_shown_in_hexadecimal(nearjoin, tmp_path):
    queries = make_table(VECTORS[:2], [b"\xff\x01", b"\xff\x01"])
    assert "ff01" in nearjoin.run(*write_inputs(tmp_path, queries, BASE), code=INPUT).stderr


@pytest.mark.parametrize("write", [pl.DataFrame.write_parquet, pl.DataFrame.write_ipc])
def test_the_hint_for_polars_wide_integers_works(nearjoin, tmp_path, write):
    join = [*write_inputs(tmp_path, QUERIES, BASE), "-k", K]
    write(pl.DataFrame(BASE).cast({"id": pl.Int128}), tmp_path / "base.parquet")
    assert "Int128 to Decimal(38, 0)" in nearjoin.run(*join, code=INPUT).stderr
    write(pl.DataFrame(BASE).cast({"id": pl.Decimal(38, 0)}), tmp_path / "base.parquet")
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, K)


def test_exclude_self_needs_comparable_ids(join):
    whole = make_table(VECTORS, pa.array(map(decimal.Decimal, range(300)), pa.decimal128(38, 0)))
    assert join(whole, "pyarrow", "--exclude-self").rows == brute_force(QUERIES, whole, K, exclude_self=True)
    for ids in ("UUID", "decimal(12, 2)"):
        refusal = join(make_table(VECTORS, IDS[ids]), "pyarrow", "--exclude-self", code=USAGE)
        assert "compares ids" in refusal.stderr


SPARK_VECTOR = pa.struct(
    {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
)


def spark_rows(sparse):
    return [
        {
            "type": 0,
            "size": len(vector),
            "indices": np.flatnonzero(vector),
            "values": vector[vector != 0].tolist(),
        }
        if sparse(row)
        else {"type": 1, "values": vector.tolist()}
        for row, vector in enumerate(VECTORS)
    ]


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("every", [1, 3, 299], ids=["sparse", "mixed", "one row group"])
def test_spark_vectors(join, writer, every):
    features = pa.array(spark_rows(lambda row: (row + 1) % every == 0), SPARK_VECTOR)
    base = pa.table({"id": BASE["id"], "features": features})
    assert join(base, writer, "--stripes", 3).rows == brute_force(QUERIES, BASE, K)


def test_unsound_sparse_rows_are_invalid(join):
    rows = spark_rows(lambda row: True)
    for row, indices in enumerate([[0, 4], [1, 1], [-1, 2], [0]]):
        rows[row] = {"type": 0, "size": 4, "indices": indices, "values": [1, 1]}
    rows[4], rows[5]["size"] = None, 5
    base = pa.table({"id": BASE["id"], "features": pa.array(rows, SPARK_VECTOR)})
    assert "row 0: the sparse vector's indices" in join(base, code=INPUT).stderr
    assert join(base, "pyarrow", "--invalid", "skip").rows == brute_force(QUERIES, BASE.slice(6), K)


@pytest.mark.parametrize("writer", WRITERS)
def test_vectors_of_shape_1_by_d(join, writer):
    nested = VECTORS[:, None].tolist()
    for type_ in (pa.list_(pa.list_(pa.float64())), pa.list_(pa.list_(pa.float32(), 4), 1)):
        base = pa.table({"id": BASE["id"], "embedding": pa.array(nested, type_)})
        assert join(base, writer, "--stripes", 3).rows == brute_force(QUERIES, BASE, K)
    nested[:4] = [None, [], [None], [[1, None, 1, 1]]]
    base = pa.table({"id": BASE["id"], "embedding": nested})
    assert join(base, writer, "--invalid", "skip").rows == brute_force(QUERIES, BASE.slice(4), K)
    nested[299] *= 2
    base = pa.table({"id": BASE["id"], "embedding": nested})
    assert "holds 2 vectors" in join(base, writer, "--invalid", "skip", code=INPUT).stderr


@pytest.mark.parametrize("out", ["out.parquet", "out"])
def test_int96_timestamps_are_instants_of_any_year(join, out):
    moments = [
        datetime.datetime(year, 12, 31, 1, 2, 3, 4, tzinfo=datetime.UTC) for year in (1, 2026, 9999)
    ] * 100
    base = make_table(VECTORS, valid=moments, history=[[{"at": moment}] for moment in moments])

    def write(table, path):
        pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)

    done = join(base, write, "--base-columns", "valid,history", out=out)
    assert done.rows == brute_force(QUERIES, base, K, base_columns=["valid", "history"])
    assert done.table["base_valid"].type == pa.timestamp("us", "UTC")


@pytest.mark.parametrize("writer", ["polars", "IPC"])
def test_null_fixed_size_lists_are_carried(join, writer):
    pairs = pa.array([[row, 1] if row % 50 else None for row in range(300)], pa.list_(pa.int16(), 2))
    base = make_table(VECTORS, pair=pairs)
    done = join(base, writer, "--base-columns", "pair", "--block-rows", 2)
    assert done.rows == brute_force(QUERIES, base, K, base_columns=["pair"])


def test_list_views_in_parquet_are_lists(join):
    base = make_table(VECTORS, tags=pa.array([[row] for row in range(300)], pa.list_view(pa.int32())))
    done = join(base, "pyarrow", "--base-columns", "tags")
    assert done.rows == brute_force(QUERIES, base, K, base_columns=["tags"])


def test_a_result_has_the_types_of_its_table(join):
    columns = {
        "text": ["a"] * 300,
        "wide": pa.array(["a"] * 300, pa.large_string()),
        "tags": [[b"a"]] * 300,
        "pair": pa.array([["a", "b"]] * 300, pa.list_(pa.string(), 2)),
        "named": pa.array([{"a": ["b"]}] * 300, pa.map_(pa.string(), pa.list_(pa.string()))),
        "wait": pa.array(range(300), pa.duration("s")),
        "clock": pa.array(range(300), pa.time32("ms")),
        "seen": pa.array(range(300), pa.timestamp("ns", "Europe/Paris")),
    }
    base = make_table(VECTORS, **columns)
    for writer in ("pyarrow", "IPC"):
        result = join(base, writer, "--base-columns", ",".join(columns)).table
        for name in columns:
            assert result[f"base_{name}"] == base[name].take(result["base_id"])


MASK = pa.array([[1, 1, 0, 0]] * 300, pa.list_(pa.int8()))
BOX = [[0.0, 1.0, 2.0, 3.0]] * 300
TEXT = [str(vector) for vector in VECTORS.tolist()]


@pytest.mark.parametrize(
    "columns",
    [
        {"attention_mask": MASK, "embeddings": VECTORS[:, None].tolist()},
        {"attention_mask": MASK, "input_ids": [[5, 6, 7, 8]] * 300},
        {"bbox": BOX, "ada": TEXT},
        {"region": BOX, "embedding_json": TEXT},
        {"region": BOX, "clip": [{"values": vector} for vector in VECTORS.tolist()]},
        {"features": BOX, "embedding": [vector.tobytes() for vector in VECTORS]},
    ],
    ids=", ".join,
)
def test_a_doubtful_vector_column_is_not_guessed(join, columns):
    refusal = join(pa.table({"id": BASE["id"], **columns}), code=INPUT).stderr
    assert "--vector-column" in refusal
    assert next(iter(columns)) in refusal


def test_an_embedding_is_found_beside_tokens_and_text(join):
    others = {"input_ids": [[5, 6]] * 300, "embedding_model": ["small"] * 300, "outline": [BOX[:3]] * 300}
    base = pa.table({"id": BASE["id"], "embedding": BASE["vector"], **others})
    assert join(base).rows == brute_force(QUERIES, BASE, K)


@pytest.mark.parametrize("vectors", [VECTORS, (VECTORS * 20).astype(np.int8)], ids=["floats", "bytes"])
def test_an_embedding_is_found_beside_a_tokenizers_bytes(join, vectors):
    base = make_table(vectors, attention_mask=MASK, token_type_ids=MASK)
    assert join(base.rename_columns({"vector": "embeddings"})).rows == brute_force(QUERIES, base, K)


def test_an_ipc_file_padded_as_by_arrow_rs(join):
    def write(table, path):
        sink = pa.BufferOutputStream()
        sink.write(bytes(56))  # The writer counts these in its offsets.
        write_ipc(table, sink)
        path.write_bytes(b"ARROW1".ljust(64, b"\0") + sink.getvalue().to_pybytes()[64:])

    assert join(BASE, write).rows == brute_force(QUERIES, BASE, K)


def test_uuids_that_deltalake_wrote_are_bytes(join, tmp_path):
    base = make_table(VECTORS, pa.array([uuid.UUID(int=row).bytes for row in range(len(VECTORS))], pa.uuid()))
    join(base, lambda table, path: write_deltalake(path, table))
    found = [(*row[:2], uuid.UUID(bytes=row[2]).int, *row[3:]) for row in read_rows(tmp_path / "out.parquet")]
    assert found == brute_force(QUERIES, BASE, K)


@pytest.mark.parametrize("name", ["first", "last"])
@pytest.mark.parametrize("vector", [None, []], ids=["null", "empty"])
def test_a_file_without_any_vector_has_only_invalid_rows(join, tmp_path, name, vector):
    def write(table, path):
        path.mkdir(exist_ok=True)
        pq.write_table(table, path / "good")
        pq.write_table(pa.table({"id": [1000], "vector": [vector]}), path / name)

    assert "the vector is null" in str(join(BASE, write, code=INPUT))
    join(BASE, write, "--invalid", "skip")
    assert read_rows(tmp_path / "out.parquet") == brute_force(QUERIES, BASE, K)
