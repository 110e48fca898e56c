"""How a writer cut a column into pages neither fails a job midway nor multiplies its reads."""

import functools
import sys

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from oracle import brute_force, make_table, read_rows, read_table
from peaks import PRINT_BYTES_READ, noise, run_within, texts

ROWS = 120_000  # DuckDB puts them in one page.
# Each decoding takes fresh memory, so page faults count that work. Huge pages would hide them.
PRINT_PAGE_FAULTS = """
import ctypes, resource, subprocess, sys
PR_SET_THP_DISABLE = 41
ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, *map(ctypes.c_ulong, [1, 0, 0, 0]))
code = subprocess.run(sys.argv[1:]).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt)
sys.exit(code)
"""

QUERIES = make_table(noise(5, 8, seed=1))


def write_as_duckdb(table, path):
    duckdb.connect(config={"threads": 1}).from_arrow(table).write_parquet(str(path))


def join_of(folder, base, write=write_as_duckdb):
    write(base, folder / "base.parquet")
    pq.write_table(QUERIES, folder / "queries.parquet")
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *tables, "--out", folder / "out", "--threads", 2, "-k", 3]


def struct_of(fields, rows, width):
    names = [f"field{number}" for number in range(fields)]
    return pa.StructArray.from_arrays([texts(np.full(rows, width))] * fields, names)


def list_of(items, rows, width):
    offsets = items * np.arange(rows + 1, dtype=np.int32)
    return pa.ListArray.from_arrays(offsets, texts(np.full(items * rows, width)))


def list_of_structs(fields, rows, width):
    return pa.ListArray.from_arrays(np.arange(rows + 1, dtype=np.int32), struct_of(fields, rows, width))


def random_texts(seed):
    random = np.random.default_rng(seed)
    return pa.array([random.bytes(200).hex() for _ in range(ROWS)])


def assert_carried(folder, base):
    result = read_table(folder / "out")
    assert result.num_rows == 3 * QUERIES.num_rows
    assert result["base_extra"].to_pylist() == base["extra"].take(result["base_id"]).to_pylist()


@pytest.mark.parametrize("nest", [struct_of, list_of, list_of_structs])
def test_large_pages_of_nested_text(nearjoin, tmp_path, nest):
    base = make_table(noise(ROWS, 8), extra=nest(4, ROWS, 200))
    run_within(nearjoin, 200, *join_of(tmp_path, base), "--base-columns", "extra")
    assert_carried(tmp_path, base)


@pytest.mark.parametrize("level", [3, 22])
def test_the_window_of_zstd_counts_as_memory(nearjoin, tmp_path, level):
    base = make_table(noise(ROWS, 8), extra=["a" * 1000] * ROWS)
    one_page = {"use_dictionary": False, "data_page_size": 1 << 30, "max_rows_per_page": ROWS}
    write = functools.partial(pq.write_table, compression="zstd", compression_level=level, **one_page)
    run = run_within(nearjoin, 128, *join_of(tmp_path, base, write), "--base-columns", "extra", code=None)
    assert run.returncode == 0 if level == 3 else "does not fit" in run.stderr


def test_a_struct_of_many_texts(nearjoin, tmp_path):
    base = make_table(noise(30_000, 8), extra=struct_of(120, 30_000, 40))
    run_within(nearjoin, 200, *join_of(tmp_path, base, pq.write_table), "--base-columns", "extra")
    assert_carried(tmp_path, base)


def test_a_list_of_structs_of_many_texts(nearjoin, tmp_path):
    base = make_table(noise(30_000, 8), extra=list_of_structs(120, 30_000, 40))
    run_within(nearjoin, 250, *join_of(tmp_path, base, pq.write_table), "--base-columns", "extra")
    assert_carried(tmp_path, base)


@pytest.mark.parametrize("kind", ["map", "fixed list"])
def test_other_containers_of_structs_of_many_texts(nearjoin, tmp_path, kind):
    rows = 30_000
    structs = struct_of(120, rows, 40)
    maps = pa.MapArray.from_arrays(np.arange(rows + 1, dtype=np.int32), np.arange(rows), structs)
    base = make_table(
        noise(rows, 8), extra=maps if kind == "map" else pa.FixedSizeListArray.from_arrays(structs, 1)
    )
    run_within(nearjoin, 250, *join_of(tmp_path, base, pq.write_table), "--base-columns", "extra")
    assert_carried(tmp_path, base)


def in_one_page(compression, **options):
    pages = {"data_page_size": 1 << 30, "max_rows_per_page": ROWS, "use_dictionary": False}
    return functools.partial(pq.write_table, compression=compression, **pages, **options)


PAGE_WRITERS = {
    "duckdb": write_as_duckdb,
    "plain": in_one_page("none", write_page_checksum=True),
    "snappy": in_one_page("snappy", data_page_version="2.0"),
    "zstd": in_one_page("zstd", write_page_checksum=True),
    "gzip": in_one_page("gzip", data_page_version="2.0"),
    "brotli": in_one_page("brotli", compression_level=1),
}


@pytest.mark.parametrize(("writer", "is_list"), [*((name, False) for name in PAGE_WRITERS), ("zstd", True)])
def test_a_page_that_is_larger_than_the_memory_for_it(nearjoin, tmp_path, writer, is_list):
    extra = list_of(2, ROWS, 450) if is_list else texts(np.full(ROWS, 900))
    base = make_table(noise(ROWS, 8), extra=extra.take(pa.array(range(ROWS), mask=np.arange(ROWS) % 9 == 0)))
    run_within(nearjoin, 165, *join_of(tmp_path, base, PAGE_WRITERS[writer]), "--base-columns", "extra")
    assert_carried(tmp_path, base)


def test_a_page_that_is_read_in_parts_must_match_its_checksum(nearjoin, tmp_path):
    join = join_of(
        tmp_path, make_table(noise(ROWS, 8), extra=texts(np.full(ROWS, 800))), PAGE_WRITERS["plain"]
    )
    with open(tmp_path / "base.parquet", "r+b") as file:
        file.seek(50 << 20)
        file.write(b"x")
    assert "checksum" in run_within(nearjoin, 165, *join, "--base-columns", "extra", code=INPUT).stderr


@pytest.mark.parametrize(("version", "compression"), [("1.0", "snappy"), ("1.0", "none"), ("2.0", "zstd")])
def test_nested_text_keeps_its_nulls_and_empty_lists(nearjoin, tmp_path, version, compression):
    rows = 30_000
    random = np.random.default_rng(0)

    def some(count):
        return pa.array(random.random(count) < 0.15)

    def text(count):
        return texts(10 * random.integers(60, size=count)).take(pa.array(range(count), mask=some(count)))

    def lists(items_of, count):
        offsets = np.r_[0, np.cumsum(random.integers(4, size=count))].astype(np.int32)
        whole = pa.ListArray.from_arrays(offsets, items_of(offsets[-1]))
        return whole.take(pa.array(range(count), mask=some(count)))

    def pair(count):
        return pa.StructArray.from_arrays([text(count), text(count)], ["a", "b"], mask=some(count))

    def maps(count):
        entries = lists(pair, count)
        keys = texts(np.full(len(entries.values), 10))
        return pa.MapArray.from_arrays(entries.offsets, keys, entries.values, mask=entries.is_null())

    fields = {"list": lists(text, rows), "pair": pair(rows), "number": pa.array(range(rows))}
    columns = {
        "lists": lists(lambda count: lists(text, count), rows),
        "pairs": lists(pair, rows),
        "maps": maps(rows),
        "mixed": pa.StructArray.from_arrays(fields.values(), list(fields), mask=some(rows)),
    }
    queries = make_table(noise(rows, 8), **columns)
    join = join_of(tmp_path, QUERIES)
    pages = {"data_page_size": 5 << 20, "data_page_version": version, "use_dictionary": False}
    pq.write_table(queries, tmp_path / "queries.parquet", compression=compression, **pages)

    run_within(nearjoin, 170, *join[:-1], 1, "--query-columns", ",".join(columns))

    result = read_table(tmp_path / "out").sort_by("query_id")
    for name, column in columns.items():
        assert result[f"query_{name}"].to_pylist() == column.to_pylist()


@pytest.mark.parametrize("names", ["a", "ab"])
def test_a_filter_reads_a_large_page_only_a_few_times(nearjoin, tmp_path, names):
    base = make_table(noise(ROWS, 8), **{name: random_texts(ord(name)) for name in names})
    options = ["--base-where", " AND ".join(f"{name} >= '2'" for name in names), "--memory", "300M"]

    run = nearjoin.run(*join_of(tmp_path, base), *options, launcher=[sys.executable, "-c", PRINT_BYTES_READ])

    assert int(run.stdout.split()[-1]) <= 5 * (tmp_path / "base.parquet").stat().st_size
    for name in names:
        base = base.filter(pc.field(name) >= "2")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base, 3)


def test_a_filter_with_room_for_only_one_of_its_pages(nearjoin, tmp_path):
    base = make_table(noise(ROWS, 8), **{name: texts(np.full(ROWS, 400)) for name in "abc"})
    condition = " AND ".join(f"{name} >= '0000001'" for name in "abc")
    run_within(nearjoin, 200, *join_of(tmp_path, base), "--base-where", condition)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, base.slice(1000), 3)


@pytest.mark.parametrize("out", ["out", "out.parquet"])
def test_a_required_list_of_fixed_size_under_a_null_struct(nearjoin, tmp_path, out):
    places = [{"at": [1, 2]}, None, {"at": [3, 4]}, None]
    kind = pa.struct([pa.field("at", pa.list_(pa.int32(), 2), nullable=False)])
    pq.write_table(make_table(noise(4, 4), place=pa.array(places, kind)), tmp_path / "rows")
    tables = ["--queries", tmp_path / "rows", "--base", tmp_path / "rows", "--out", tmp_path / out]
    nearjoin.run("join", *tables, "-k", 1, "--base-columns", "place")
    files = str(tmp_path / out) if out.endswith("parquet") else f"{tmp_path}/out/data/*/*.pq"
    carried = duckdb.read_parquet(files).order("base_id").select("base_place").fetchall()
    assert carried == [(place,) for place in places]


def test_a_required_text_in_a_struct_that_is_null_throughout(nearjoin, tmp_path):
    kind = pa.struct([pa.field("city", pa.string(), nullable=False), pa.field("zip", pa.int64())])
    fields = [pa.array(["Bath"] * 100), pa.array(range(100))]
    address = pa.StructArray.from_arrays(fields, fields=list(kind), mask=pa.array([True] * 100))
    pq.write_table(make_table(noise(100, 4), address=address), tmp_path / "rows")
    tables = ["--queries", tmp_path / "rows", "--base", tmp_path / "rows", "--base-where", "id > 80"]
    nearjoin.run("join", *tables, "-k", 1, "--base-columns", "address", "--out", tmp_path / "out")
    assert read_table(tmp_path / "out")["base_address"].to_pylist() == [None] * 100


def test_a_filter_for_null_vectors_decodes_each_page_only_a_few_times(nearjoin, tmp_path):
    def page_faults(*options):
        counting = [sys.executable, "-c", PRINT_PAGE_FAULTS]
        run = nearjoin.run(*join, "--memory", "350M", *options, launcher=counting)
        assert read_rows(tmp_path / "out") == expected
        return int(run.stdout.split()[-1])

    queries, base = make_table(noise(5, 256, seed=1)), make_table(noise(90_000, 256))
    is_null = np.arange(len(base)) % 10 == 3
    vectors = base["vector"].take(pa.array(np.arange(len(base)), mask=is_null))
    join = join_of(tmp_path, pa.table({"id": base["id"], "vector": vectors}))
    pq.write_table(queries, tmp_path / "queries.parquet")
    expected = brute_force(queries, base.filter(~is_null), 3)
    skipping = page_faults("--invalid", "skip")
    assert page_faults("--base-where", "vector IS NOT NULL") <= 4 * skipping
