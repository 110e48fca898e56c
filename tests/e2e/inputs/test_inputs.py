"""Tables as other tools really write them give the brute force's rows, or a message that names the cause."""

import datetime
import decimal
import json
import os
import re
import shutil
import zipfile
from itertools import chain
from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows, read_table, write_inputs

RNG = np.random.default_rng(5)
# Small integers, which every element type holds.
VECTORS = RNG.integers(0, 100, (300, 12)).astype(np.float32)
QUERIES = make_table(RNG.integers(0, 100, (20, 12)).astype(np.float32))
BASE = make_table(VECTORS, np.arange(1000, 1900, 3))
NAMED = make_table(VECTORS, [f"a name past twelve bytes, é {i % 250}" for i in range(300)])
NUMBERED = make_table(VECTORS)
K = 4


@pytest.fixture
def join(nearjoin, tmp_path):
    """join(base, *options) runs QUERIES against it, and gives the process, with the result as `rows`."""
    pq.write_table(QUERIES, tmp_path / "queries.parquet")

    def run(base, *options, code=0, out="out.parquet"):
        inputs = ["--queries", tmp_path / "queries.parquet", "--base", base]
        done = nearjoin.run("join", *inputs, "--out", tmp_path / out, "-k", K, *options, code=code)
        done.rows = read_rows(tmp_path / out) if code == 0 else None
        return done

    return run


def with_vectors(table, list_type):
    return table.set_column(1, "vector", table["vector"].cast(list_type))


def write_archive(path, member):
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr(member, "")


def copy_with_duckdb(table, path, options="", columns="*"):
    with duckdb.connect() as database:
        database.register("source", table)
        database.execute(f"COPY (SELECT {columns} FROM source) TO ? (FORMAT parquet {options})", [str(path)])


def write_ipc(open_writer, **options):
    def write(table, path):
        with open_writer(path, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
            writer.write_table(table, max_chunksize=70)

    return write


def write_fvecs(path):
    lengths = np.full((len(VECTORS), 1), VECTORS.shape[1], np.int32).view(np.float32)
    np.hstack([lengths, VECTORS]).tofile(path)


WRITERS = {
    "pyarrow, page version 2": lambda t, p: pq.write_table(t, p, data_page_version="2.0", data_page_size=500),
    "pyarrow, for Spark": lambda t, p: pq.write_table(
        t, p, flavor="spark", use_compliant_nested_type=False, store_schema=False, compression="gzip"
    ),
    "pyarrow, other names": lambda t, p: pq.write_table(t.rename_columns(["ID", "embedding"]), p),
    "pandas": lambda t, p: t.to_pandas().to_parquet(p),
    "pandas, ids as index": lambda t, p: t.to_pandas().set_index("id").to_parquet(p),
    "pandas, categorical": lambda t, p: t.to_pandas().astype({"id": "category"}).to_parquet(p),
    "pandas, Feather": lambda t, p: t.to_pandas().astype({"id": "category"}).to_feather(p),
    "polars": lambda t, p: pl.from_arrow(t).write_parquet(p, row_group_size=77),
    "polars, lists": lambda t, p: (
        pl.from_arrow(t).cast({"vector": pl.List(pl.Float64)}).write_parquet(p, compression="lz4")
    ),
    "polars, IPC": lambda t, p: pl.from_arrow(t).write_ipc(p),
    "polars, streamed IPC": lambda t, p: pl.from_arrow(t).lazy().sink_ipc(p, compression="zstd"),
    "DuckDB": copy_with_duckdb,
    "DuckDB, version 2": lambda t, p: copy_with_duckdb(t, p, ", PARQUET_VERSION v2"),
    "DuckDB, bytes": lambda t, p: copy_with_duckdb(t, p, columns="id, vector::UTINYINT[] AS vector"),
    "IPC file": write_ipc(pa.ipc.new_file),
    "IPC stream": write_ipc(pa.ipc.new_stream, compression="zstd"),
    "Delta": lambda t, p: write_deltalake(p, t),
}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("base", [BASE, NAMED], ids=["integers", "strings"])
def test_every_writer_gives_the_same_rows(join, tmp_path, writer, base):
    WRITERS[writer](base, tmp_path / "base")
    assert join(tmp_path / "base", "--stripes", 3).rows == brute_force(QUERIES, base, K)


@pytest.mark.parametrize(
    "element", [pa.float16(), pa.float32(), pa.float64(), pa.int8(), pa.uint8()], ids=str
)
def test_every_kind_of_list_gives_the_same_rows(join, tmp_path, element):
    for list_type in (pa.list_(element), pa.large_list(element), pa.list_(element, 12)):
        pq.write_table(with_vectors(BASE, list_type), tmp_path / "base")
        assert join(tmp_path / "base").rows == brute_force(QUERIES, BASE, K)


@pytest.mark.parametrize(
    ("name", "write"),
    [
        ("base.npy", lambda path: np.save(path, VECTORS)),
        ("base.npy", lambda path: np.save(path, np.asfortranarray(VECTORS.astype(np.float16)))),
        ("base.fvecs", write_fvecs),
        ("base.parquet", lambda path: pd.DataFrame({"embedding": list(VECTORS)}).to_parquet(path)),
        (
            "base.parquet",
            lambda path: pq.write_table(
                pa.table({"x": pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS)}), path
            ),
        ),
    ],
)
def test_vectors_alone_are_numbered(join, tmp_path, name, write):
    write(tmp_path / name)
    assert join(tmp_path / name).rows == brute_force(QUERIES, NUMBERED, K)


def test_pandas_indexes(join, tmp_path):
    frame = pd.DataFrame({"vector": list(VECTORS)}, index=pd.RangeIndex(1000, 1900, 3, name="id"))
    frame.to_parquet(tmp_path / "base")
    assert pq.read_schema(tmp_path / "base").names == ["vector"]
    assert join(tmp_path / "base").rows == brute_force(QUERIES, BASE, K)
    assert join(tmp_path / "base", "--base-where", "id >= 1300").rows == brute_force(
        QUERIES, BASE.slice(100), K
    )

    frame.set_axis(NAMED["id"].to_pylist()).to_parquet(tmp_path / "base")
    assert "__index_level_0__" in join(tmp_path / "base", code=INPUT).stderr
    assert join(tmp_path / "base", "--base-id-column", "__index_level_0__").rows == brute_force(
        QUERIES, NAMED, K
    )


PARTITIONERS = {
    "pyarrow": lambda t, p: pq.write_to_dataset(t, p, partition_cols=["country", "year"]),
    "polars": lambda t, p: pl.from_arrow(t).write_parquet(p, partition_by=["country", "year"]),
    "DuckDB": lambda t, p: copy_with_duckdb(t, p, ", PARTITION_BY (country, year)"),
    "Delta": lambda t, p: write_deltalake(p, t, partition_by=["country", "year"]),
}


@pytest.mark.parametrize("writer", PARTITIONERS)
def test_partition_columns_can_be_carried(join, tmp_path, writer):
    countries = ["Côte d'Ivoire", "a/b=c 100%", None] * 100
    base = make_table(VECTORS, country=countries, year=[2025, 2026] * 150)
    PARTITIONERS[writer](base, tmp_path / "base")
    expected = brute_force(QUERIES, base, K, base_columns=["country", "year"])
    assert join(tmp_path / "base", "--base-columns", "country,year").rows == expected


def test_a_glob_picks_files_from_a_mixed_folder(join, tmp_path):
    folder = tmp_path / "data"
    folder.mkdir()
    for first in range(0, 300, 100):
        pq.write_table(BASE.slice(first, 100), folder / f"train-{first}.parquet")
    (folder / "README.md").write_text("# A data set\n")
    refusal = join(folder, code=INPUT).stderr
    assert "README.md" in refusal
    assert "glob" in refusal
    assert join(folder / "train-*.parquet").rows == brute_force(QUERIES, BASE, K)


@pytest.mark.parametrize("out", ["out.parquet", "out"])
@pytest.mark.parametrize("writer", ["pandas", "polars", "polars, IPC", "polars, streamed IPC", "DuckDB"])
def test_columns_of_many_types_are_carried_unchanged(join, tmp_path, writer, out):
    columns = {
        "flag": [True, None, False] * 100,
        "day": [datetime.date(2026, 1, 1 + i % 28) for i in range(300)],
        "moment": [datetime.datetime(2026, 1, 1, 0, 0, 0, i, tzinfo=datetime.UTC) for i in range(300)],
        "price": [decimal.Decimal(i) / 4 for i in range(300)],
        "kind": pa.array(["x", "y", None] * 100).dictionary_encode(),
        "tags": [["t"] * (i % 3) for i in range(300)],
        "place": [{"x": i / 2, "name": str(i)} for i in range(300)],
        "raw": [bytes([i % 256, 255]) for i in range(300)],
    }
    base = make_table(VECTORS, **columns)
    WRITERS[writer](base, tmp_path / "base")
    done = join(tmp_path / "base", "--base-columns", ",".join(columns), "--stripes", 3, out=out)
    assert done.rows == brute_force(QUERIES, base, K, base_columns=columns)


def test_the_vector_itself_can_be_carried(join, tmp_path):
    np.save(tmp_path / "base.npy", VECTORS)
    pq.write_table(NUMBERED, tmp_path / "base.parquet")
    for name in ("base.npy", "base.parquet"):
        join(tmp_path / name, "--base-columns", "vector")
        result = read_table(tmp_path / "out.parquet")
        assert result["base_vector"].to_pylist() == VECTORS[result["base_id"].to_numpy()].tolist()


def test_a_delta_table_at_each_version(join, tmp_path):
    table = tmp_path / "base"
    write_deltalake(table, BASE.slice(0, 100))
    noted = BASE.slice(100).append_column("note", [["new"] * 200])
    write_deltalake(table, noted, mode="append", schema_mode="merge")
    DeltaTable(table).create_checkpoint()
    DeltaTable(table).delete("id % 2 = 0")
    latest = DeltaTable(table).to_pyarrow_table()
    assert join(table, "--base-columns", "note").rows == brute_force(
        QUERIES, latest, K, base_columns=["note"]
    )
    assert join(table, "--base-version", 0).rows == brute_force(QUERIES, BASE.slice(0, 100), K)
    assert "version 9" in join(table, "--base-version", 9, code=INPUT).stderr
    assert "not a Delta table" in join(tmp_path / "queries.parquet", "--base-version", 0, code=USAGE).stderr


def test_delta_partitions_keep_their_types(join, tmp_path):
    columns = {
        "day": [datetime.date(2026, 1, 1), None] * 150,
        "moment": [datetime.datetime(2026, 1, 1, 2, 3, 4, 5, tzinfo=datetime.UTC)] * 300,
        "flag": [True, False] * 150,
        "price": [decimal.Decimal("1.50")] * 300,
    }
    base = make_table(VECTORS, **columns)
    write_deltalake(tmp_path / "base", base, partition_by=list(columns))
    done = join(tmp_path / "base", "--base-columns", ",".join(columns))
    assert done.rows == brute_force(QUERIES, base, K, base_columns=columns)


@pytest.mark.parametrize("writer", ["pandas", "polars", "polars, IPC", "DuckDB", "Delta"])
def test_invalid_rows_fail_the_job_or_are_listed(join, nearjoin, tmp_path, writer):
    vectors = VECTORS.tolist()
    vectors[40] = vectors[40][:-1]
    vectors[41].append(1)
    vectors[100], vectors[150][3], vectors[299][0] = None, float("nan"), float("inf")
    WRITERS[writer](pa.table({"id": BASE["id"], "vector": vectors}), tmp_path / "base")
    valid = BASE.take([row for row in range(300) if row not in (40, 41, 100, 150, 299)])

    skipping = join(tmp_path / "base", "--invalid", "skip")
    assert skipping.rows == brute_force(QUERIES, valid, K)
    assert "row 150" in skipping.stdout + skipping.stderr
    refusal = join(tmp_path / "base", "--threads", 1, code=INPUT).stderr
    assert str(tmp_path / "base") in refusal
    assert 'row 40: the vector has 11 values, where others have 12; its id is "1120"' in refusal
    assert read_rows(tmp_path / "out.parquet") == skipping.rows


@pytest.mark.parametrize(
    ("write", "cause"),
    [
        (lambda path: BASE.to_pandas().to_csv(path), "CSV"),
        (lambda path: path.write_bytes((path.parent / "queries.parquet").read_bytes()[:-9]), "cut short"),
        (lambda path: pd.DataFrame(VECTORS).rename(columns=str).to_parquet(path), "one column"),
        (lambda path: pd.DataFrame({"vector": ["[1, 2]"]}).to_parquet(path), "parse"),
        (lambda path: BASE.to_pandas().astype({"id": float}).to_parquet(path), "ids are integers or strings"),
        (lambda path: None, "check the path"),
        (lambda path: write_archive(path, "base/data.pkl"), "PyTorch"),
        (lambda path: write_archive(path, "arr_0.npy"), ".npz"),
    ],
)
def test_what_is_not_a_table_of_vectors_is_refused_with_a_hint(join, tmp_path, write, cause):
    write(tmp_path / "base.parquet")
    assert cause in join(tmp_path / "base.parquet", code=INPUT).stderr


def test_damage_is_not_skipped_as_invalid_rows_are(join, tmp_path):
    pq.write_table(BASE, file := tmp_path / "base.parquet", write_page_checksum=True)
    damaged = bytearray(file.read_bytes())
    damaged[pq.read_metadata(file).row_group(0).column(1).data_page_offset - 1] ^= 1
    file.write_bytes(damaged)
    WRITERS["Delta"](BASE, table := tmp_path / "table")
    entry = next(table.glob("_delta_log/*.json"))
    entry.write_bytes(entry.read_bytes()[:-9])
    for base in (file, table):
        assert "is damaged" in join(base, "--invalid", "skip", code=INPUT).stderr


def test_a_npy_file_of_raw_values_or_of_bfloat16_is_named(join, tmp_path):
    VECTORS.tofile(path := tmp_path / "base.npy")
    assert "no NumPy header" in join(path, code=INPUT).stderr
    np.save(path, VECTORS.view("V2"))
    assert "bfloat16" in join(path, code=INPUT).stderr


def test_skipped_rows_are_listed_with_their_ids(join, tmp_path):
    vectors = VECTORS.copy()
    vectors[[7, 9], 0] = np.nan
    pq.write_table(
        make_table(vectors, [None if row == 9 else f"é{row}" for row in range(300)]), tmp_path / "base"
    )
    report = json.loads(join(tmp_path / "base", "--invalid", "skip", "--json").stdout)
    listed = [
        json.loads(line)
        for file in Path(report["skipped_list"]).iterdir()
        for line in file.read_text().splitlines()
    ]
    for rows in (report["skipped"], listed):
        assert [(row["row"], row.get("id")) for row in rows] == [(7, "é7"), (9, None)]


def test_skipping_reads_the_base_once_and_a_warm_job_lists_the_rows_too(nearjoin, cluster, tmp_path):
    vectors = np.random.default_rng(5).standard_normal((40_000, 16), dtype=np.float32)
    vectors[[3, 39_000], 0] = np.nan
    join = [*write_inputs(tmp_path, make_table(vectors[10:20]), make_table(vectors)), "--invalid", "skip"]
    alone = nearjoin.json(*join)
    assert alone["bytes_read"] < 1.5 * vectors.nbytes
    for report in (alone, *(nearjoin.json(*join, "--cluster", cluster.file) for _ in range(2))):
        assert (report["skipped_rows"], sorted(row["row"] for row in report["skipped"])) == (2, [3, 39_000])


@pytest.mark.parametrize("replace", [os.replace, shutil.copy2], ids=["renamed", "rewritten"])
def test_another_file_of_the_same_size_and_time_is_noticed(nearjoin, cluster, join, tmp_path, replace):
    base, other = tmp_path / "base.npy", tmp_path / "other.npy"
    for path, vectors in ((base, VECTORS), (other, VECTORS[::-1])):
        np.save(path, vectors)
        os.utime(path, (0, 0))
    build = ["index", "--base", base, "--out", tmp_path / "index", "--lists", 4]
    indexed = ["--index", tmp_path / "index", "--approx", "--nprobe", 4]
    nearjoin.run(*build)
    assert join(base, "--cluster", cluster.file).rows == brute_force(QUERIES, NUMBERED, K)
    replace(other, base)
    rows = brute_force(QUERIES, make_table(VECTORS[::-1]), K)
    assert join(base, "--cluster", cluster.file).rows == rows
    assert join(base, *indexed).rows == rows
    nearjoin.run(*build)
    assert join(base, *indexed).rows == rows


def write_with_edited_footer(table, path, edit, **options):
    pq.write_table(table, path, store_schema=False, **options)
    content = path.read_bytes()
    start = len(content) - 8 - pq.read_metadata(path).serialized_size
    footer = edit(content[start:-8])
    assert footer != content[start:-8]
    path.write_bytes(content[:start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")


def test_a_logical_type_from_the_future_is_no_obstacle(join, tmp_path):
    base = BASE.append_column("shape", [pa.array([b"0123456789abcdef"] * 300, pa.uuid())])

    def renumber(footer):  # In Thrift's compact form, the member 14 of the type's union becomes 60.
        return footer.replace(b"shape\x6c\xec", b"shape\x6c\x0c\x78")

    write_with_edited_footer(base, tmp_path / "base", renumber)
    assert join(tmp_path / "base").rows == brute_force(QUERIES, BASE, K)


def test_deprecated_bounds_of_decimals_rule_out_nothing(join, tmp_path):
    base = BASE.append_column("price", [pa.array([1, 200, 300] * 100, pa.decimal128(4, 0))])

    def as_of_old(footer):  # It names no orders, and by signed bytes 200 is less than 1.
        orders = b"\x19\x3c" + b"\x1c\0\0" * 3 + b"\0"
        assert footer.endswith(orders)
        return footer.removesuffix(orders).replace(b"\x02\0\x01", b"\x02\0\xc8") + b"\0"

    write_with_edited_footer(base, tmp_path / "base", as_of_old, write_statistics=["price"])
    assert pq.read_metadata(tmp_path / "base").row_group(0).column(2).statistics.min == 200
    assert join(tmp_path / "base", "--base-where", "price < 100").rows == brute_force(QUERIES, BASE[::3], K)


@pytest.mark.parametrize("column", ["id", "vector"])
def test_hints_lead_to_a_join_of_tables_whose_columns_have_other_names(join, tmp_path, column):
    for name, table in (("queries", QUERIES), ("base", BASE)):
        table = table.append_column("tail", table["vector"]).rename_columns({column: f"{name}_{column}"})
        pq.write_table(table, tmp_path / f"{name}.parquet")
    options = {}
    for _ in range(2):
        refusal = join(tmp_path / "base.parquet", *chain(*options.items()), code=INPUT).stderr
        options.update(re.findall(r'pass (--\S+) with one of "(\w+)"', refusal))
    assert join(tmp_path / "base.parquet", *chain(*options.items())).rows == brute_force(QUERIES, BASE, K)


def test_thousands_of_tiny_files(join, tmp_path):
    base = make_table(RNG.standard_normal((2000, 12)))
    (tmp_path / "base").mkdir()
    for row in range(2000):
        pq.write_table(base.slice(row, 1), tmp_path / f"base/{row:04}.parquet")
    assert join(tmp_path / "base", "--row-ids").rows == brute_force(QUERIES, base, K)


@pytest.mark.parametrize("writer", ["pandas", "polars", "DuckDB", "DuckDB, version 2", "polars, IPC"])
def test_large_row_groups_and_pages_are_read_in_pieces(nearjoin, tmp_path, writer):
    vectors = np.random.default_rng(1).standard_normal((70_000, 130), np.float32)
    base = make_table(vectors, [f"row {row}" for row in range(len(vectors))])
    WRITERS[writer](base, tmp_path / "base")
    np.save(tmp_path / "queries.npy", vectors[::97])
    inputs = ["--queries", tmp_path / "queries.npy", "--base", tmp_path / "base", "--out", tmp_path / "out"]
    nearjoin.run("join", *inputs, "-k", 1, "--metric", "l2", "--stripes", 5)
    assert read_rows(tmp_path / "out") == [(i, 1, f"row {97 * i}", 0) for i in range(len(vectors[::97]))]


def test_the_list_of_skipped_rows_numbers_the_first_row_of_a_file(nearjoin, tmp_path):
    vectors = np.random.default_rng(0).normal(size=(10, 8))
    join = write_inputs(tmp_path, make_table(np.vstack([[np.nan] * 8, vectors])), make_table(vectors))
    (listing,) = Path(nearjoin.json(*join, "--invalid", "skip")["skipped_list"]).iterdir()
    assert json.loads(listing.read_text())["row"] == 0
