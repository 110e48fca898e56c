"""--memory holds while files are read and written, however their bytes are laid out."""

import json
import re
from collections import Counter
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import USAGE, run_measured
from minio import Minio
from oracle import brute_force, make_table, read_rows, read_table
from peaks import noise, npy_tables, run_within, streamed_or_kept, texts

QUERIES = make_table(noise(5, 8, seed=1))
PLAIN = {"compression": "zstd", "use_dictionary": False}


def join_of(folder, base="base.parquet", queries=QUERIES, out="out", k=3):
    pq.write_table(queries, folder / "queries.parquet")
    tables = ["--queries", folder / "queries.parquet", "--base", folder / base]
    return ["join", *tables, "--out", folder / out, "--threads", 2, "-k", k]


def assert_exact(folder, base, queries=QUERIES):
    found = [row[:4] for row in read_rows(folder / "out")]
    assert found == brute_force(queries, base.select(["id", "vector"]), 3)


def write_batches(table, path, rows=None):
    with pa.ipc.new_file(path, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(table, max_chunksize=rows)


def test_a_filter_keeps_the_row_groups_with_longer_text(nearjoin, tmp_path):
    is_kept = np.arange(1_000_000) < 100_000
    columns = {"text": texts(np.where(is_kept, 3000, 10)), "kind": is_kept.astype(np.int64)}
    base = make_table(noise(len(is_kept), 8), **columns)
    pq.write_table(base, tmp_path / "base.parquet", row_group_size=5000, **PLAIN)
    run_within(nearjoin, 200, *join_of(tmp_path), "--base-columns", "text", "--base-where", "kind = 1")
    assert_exact(tmp_path, base.filter(is_kept))


@pytest.mark.parametrize("layout", ["small pages", "default pages", "one value in a dictionary"])
def test_long_text_in_adjacent_rows_fails_the_job_before_it_is_held(nearjoin, tmp_path, layout):
    is_long = np.arange(1_000_000) < 2000
    text = texts(np.where(is_long, 100_000, 10))
    if layout == "one value in a dictionary":
        text = text.take(np.where(is_long, 0, len(text) - 1))
    options = PLAIN | {"write_batch_size": 8} if layout == "small pages" else {}
    base = make_table(noise(len(text), 8), text=text)
    pq.write_table(base, tmp_path / "base.parquet", row_group_size=10_000, **options)
    error = run_within(nearjoin, 200, *join_of(tmp_path), "--base-columns", "text", code=USAGE).stderr
    assert re.search(r"does not fit: .*adjacent rows in .*base.parquet.* \d+ MiB", error)


@pytest.mark.parametrize("mebibytes", [200, 330])
def test_duckdbs_pages_of_evenly_long_text(nearjoin, tmp_path, mebibytes):
    base = make_table(noise(200_000, 8), text=texts(np.full(200_000, 500)))
    duckdb.connect(config={"threads": 1}).from_arrow(base).write_parquet(str(tmp_path / "base.parquet"))
    run_within(nearjoin, mebibytes, *join_of(tmp_path), "--base-columns", "text")
    assert_exact(tmp_path, base)
    result = read_table(tmp_path / "out")
    assert result["base_text"] == base["text"].take(result["base_id"])


def test_duckdbs_pages_of_text_that_only_the_filter_reads(nearjoin, tmp_path):
    base = make_table(noise(200_000, 64), text=texts(np.full(200_000, 500)))
    duckdb.connect(config={"threads": 1}).from_arrow(base).write_parquet(str(tmp_path / "base.parquet"))
    queries = make_table(noise(5, 64, seed=1))
    run_within(nearjoin, 210, *join_of(tmp_path, queries=queries), "--base-where", "text >= '000001'")
    assert_exact(tmp_path, base.slice(10_000), queries)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_large_pages_of_text_are_read_in_parts_with_their_nulls(nearjoin, tmp_path, version, compression):
    rows = np.arange(30_000)
    random = np.random.default_rng(0)
    full = texts(10 * random.integers(100, size=len(rows)))
    text = full.take(pa.array(rows, mask=(random.random(len(rows)) < 0.2) | (rows % 7000 < 900)))
    pair = pa.StructArray.from_arrays([text, full], ["a", "b"], mask=pa.array(rows % 11 == 0))
    queries = make_table(noise(len(rows), 8), text=text, pair=pair)
    queries = queries.append_column(pa.field("full", full.type, nullable=False), full)
    pq.write_table(QUERIES, tmp_path / "base.parquet")
    join = join_of(tmp_path, k=1)
    pages = {"data_page_size": 6 << 20, "data_page_version": version, "use_dictionary": False}
    pq.write_table(queries, tmp_path / "queries.parquet", compression=compression, **pages)

    run_within(nearjoin, 160, *join, "--query-columns", "text,pair,full")

    result = read_table(tmp_path / "out").sort_by("query_id")
    for column in ["text", "pair", "full"]:
        assert result[f"query_{column}"].to_pylist() == queries[column].to_pylist()


def test_a_carried_struct_on_s3(nearjoin, tmp_path, monkeypatch):
    rows, dims = 40_000, 768
    fields = [texts(np.full(rows, 420))] * 6
    base = make_table(noise(rows, dims), parts=pa.StructArray.from_arrays(fields, list("abcdef")))
    pq.write_table(make_table(noise(5, dims, seed=1)), tmp_path / "queries.parquet")
    with Minio(tmp_path / "minio") as minio:
        for name, value in minio.env.items():
            monkeypatch.setenv(name, value)
        url = f"{minio.new_bucket()}/base.parquet"
        pq.write_table(base, url.removeprefix("s3://"), filesystem=minio.filesystem, compression="none")
        tables = ["--queries", tmp_path / "queries.parquet", "--base", url, "--out", tmp_path / "out"]
        run_within(nearjoin, 200, "join", *tables, "--base-columns", "parts", "--threads", 1)
    result = read_table(tmp_path / "out")
    assert result.num_rows == 100
    assert result["base_parts"].to_pylist() == base["parts"].take(result["base_id"]).to_pylist()


def test_long_text_in_adjacent_rows_that_a_filter_drops(nearjoin, tmp_path):
    rows = np.arange(400_000)
    is_long = (rows < 2000) & (rows % 100 != 0)
    base = make_table(noise(len(rows), 8), text=texts(np.where(is_long, 100_000, 10)), is_long=is_long)
    pq.write_table(base, tmp_path / "base.parquet", row_group_size=10_000, write_batch_size=8, **PLAIN)
    run_within(nearjoin, 200, *join_of(tmp_path), "--base-columns", "text", "--base-where", "is_long = false")
    assert_exact(tmp_path, base.filter(~is_long))


@pytest.mark.parametrize(("files", "group_rows"), [(1, 140), (100, 50)])
@pytest.mark.parametrize("where", [None, "c7 = 1"])
def test_footers_of_many_columns_and_row_groups(nearjoin, tmp_path, files, group_rows, where):
    rows = np.arange(100_000)
    columns = {f"c{number}": (rows // 1000 % 2).astype(np.int8) for number in range(300)}
    base = make_table(noise(len(rows), 8), **columns)
    (tmp_path / "base").mkdir()
    for file in range(files):
        part = base.slice(file * len(rows) // files, len(rows) // files)
        pq.write_table(part, tmp_path / "base" / f"{file:03}.parquet", row_group_size=group_rows, **PLAIN)
    run_within(nearjoin, 200, *join_of(tmp_path, "base"), *(["--base-where", where] if where else []))
    assert_exact(tmp_path, base.filter(rows // 1000 % 2 == 1) if where else base)


@pytest.mark.parametrize("format_", ["parquet", "arrow"])
@pytest.mark.parametrize(("files", "rows"), [(16, 20_000), (1, 200_000)], ids=["many", "one too large"])
def test_planning_reads_large_pages_and_batches(nearjoin, tmp_path, format_, files, rows):
    # Few distinct rows keep the files small, and the pages large.
    vectors = noise(4, 256)[np.arange(rows) % 4]
    (tmp_path / "base").mkdir()
    for file in range(files):
        table = make_table(vectors, np.arange(rows) + file * rows, odd=np.arange(rows) % 2)
        table = table.set_column(1, "vector", table["vector"].cast(pa.list_(pa.float32())))
        path = tmp_path / "base" / f"{file:02}.{format_}"
        if format_ == "arrow":
            write_batches(table, path)
        else:
            pq.write_table(table, path, data_page_size=2**30, max_rows_per_page=rows, **PLAIN)
    join = [*join_of(tmp_path, "base", make_table(vectors[:1])), "--base-where", "odd = 0"]
    if files == 1:
        error = run_within(nearjoin, 200, *join, code=USAGE).stderr
        assert re.search(r"it needs \d+ MiB.* ha(s|ve) \d+ MiB", error)
    else:
        run_within(nearjoin, 200, *join)
        assert [row[2] for row in read_rows(tmp_path / "out")] == [0, 4, 8]


def test_the_first_dims_of_compressed_batches(nearjoin, tmp_path):
    queries, base = noise(30_000, 2048), make_table(noise(5, 16, seed=1))
    write_batches(make_table(queries), tmp_path / "queries.arrow", rows=1000)
    pq.write_table(base, tmp_path / "base.parquet")
    tables = ["--queries", tmp_path / "queries.arrow", "--base", tmp_path / "base.parquet"]
    options = ["--use-dims", 16, "-k", 3, "--threads", 2]
    _, peak = run_measured(nearjoin, "join", *tables, "--out", tmp_path / "out", *options, "--memory", "400M")
    assert peak <= 160, "only the batches that are being read are held"
    assert_exact(tmp_path, base, make_table(queries[:, :16]))


def test_the_upload_of_one_large_file(nearjoin, tmp_path, monkeypatch):
    with Minio(tmp_path / "minio") as minio:
        for name, value in minio.env.items():
            monkeypatch.setenv(name, value)
        url = f"{minio.new_bucket()}/out.parquet"
        tables = npy_tables(tmp_path, 250_000, 200, 8)
        run_within(nearjoin, 128, "join", *tables, "--out", url, "-k", 40, "--threads", 1)
        assert pq.read_metadata(url.removeprefix("s3://"), filesystem=minio.filesystem).num_rows == 10_000_000


@streamed_or_kept
def test_many_adjacent_invalid_rows_are_skipped_and_listed(nearjoin, tmp_path, plan):
    rows, valid = 4_000_000, 3_000_000
    offsets = pa.array(np.minimum(np.arange(rows + 1), valid).astype(np.int32) * 3)
    vectors = pa.ListArray.from_arrays(offsets, noise(valid, 3).ravel())
    name = "a long name " * 15 + ".parquet"
    pq.write_table(pa.table({"id": np.arange(rows), "vector": vectors}), tmp_path / name, **PLAIN)
    join = join_of(tmp_path, name, make_table(noise(5, 3, seed=1)))

    report = json.loads(run_within(nearjoin, 300, *join, *plan, "--invalid", "skip", "--json").stdout)

    assert report["skipped_rows"] == rows - valid
    files = sorted(Path(report["skipped_list"]).iterdir())
    listed = [int(json.loads(line)["row"]) for file in files for line in file.read_text().splitlines()]
    assert listed == list(range(valid, rows))


def test_many_wide_parts_become_one_file_and_replace_another(nearjoin, tmp_path):
    columns = {f"c{number}": np.arange(1000, dtype=np.int32) + number for number in range(300)}
    pq.write_table(make_table(noise(1000, 8), **columns), tmp_path / "base.parquet")
    queries = make_table(noise(3000, 8, seed=1))
    join = join_of(tmp_path, queries=queries, out="out.parquet", k=1)
    run_within(nearjoin, 200, *join, "--base-columns", ",".join(columns), "--block-rows", 5)

    result = read_table(tmp_path / "out.parquet")
    assert pq.read_metadata(tmp_path / "out.parquet").num_rows == 3000
    assert sorted(result["query_id"].to_pylist()) == list(range(3000))
    for number in range(300):
        assert np.array_equal(result[f"base_c{number}"], result["base_id"].to_numpy() + number)

    run_within(nearjoin, 160, *join)
    assert read_table(tmp_path / "out.parquet")["base_id"].sort() == result["base_id"].sort()


def test_a_refresh_whose_new_rows_all_fall_into_one_run(nearjoin, tmp_path):
    centres, rows = noise(3000, 128, seed=5), 200_000
    (tmp_path / "base").mkdir()

    def add(file, vectors):
        table = make_table(vectors, np.arange(len(vectors)) + file * rows)
        pq.write_table(
            table, tmp_path / "base" / f"{file:02}.parquet", row_group_size=10_000, use_dictionary=False
        )

    for file in range(10):
        add(file, centres[np.arange(rows) % len(centres)] + noise(rows, 128, file) / 2)
    index = [
        "index",
        "--base",
        tmp_path / "base",
        "--out",
        tmp_path / "index",
        "--lists",
        500,
        "--threads",
        2,
    ]
    run_within(nearjoin, 150, *index)
    before = sorted(DeltaTable(tmp_path / "index").file_uris())
    run = pq.ParquetFile(before[40]).read()["vector"].combine_chunks().flatten().to_numpy().reshape(-1, 128)
    added = run[np.arange(80_000) % len(run)] + noise(80_000, 128, seed=99) / 20
    add(10, added)

    run_within(nearjoin, 150, *index)

    after = DeltaTable(tmp_path / "index").file_uris()
    assert len(set(before) - set(after)) < 5, "the other runs are kept"
    assert max(Counter(re.search(r"-run-(\d+)-", file)[1] for file in after).values()) > 3
    ids = DeltaTable(tmp_path / "index").to_pyarrow_table(columns=["id"])["id"]
    assert np.array_equal(np.sort(ids), np.arange(10 * rows + len(added)))
    join = join_of(tmp_path, "base", make_table(added[::1000]), k=1)
    nearjoin.run(*join, "--index", tmp_path / "index", "--approx", "--nprobe", 20)
    assert [row[2] for row in read_rows(tmp_path / "out")] == list(
        range(10 * rows, 10 * rows + len(added), 1000)
    )
