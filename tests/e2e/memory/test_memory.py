"""--memory bounds the process, whatever the tables' sizes."""

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import USAGE, run_measured
from oracle import brute_force, make_table, read_rows, read_table, write_inputs
from peaks import streamed_or_kept

LIMIT_MIB = 160


@pytest.mark.parametrize(
    ("large", "options"),
    [("base", []), ("queries", []), ("base", ["--approx", "--lists", 1, "--nprobe", 1])],
    ids=["base", "queries", "one list"],
)
def test_a_table_four_times_the_memory_finishes_within_it(nearjoin, tmp_path, large, options):
    rng = np.random.default_rng(1)
    rows = 4 * LIMIT_MIB * 2**20 // (64 * 4)
    tables = {"base": 300, "queries": 300} | {large: rows}
    vectors = {name: rng.random((count, 64), np.float32) - 0.5 for name, count in tables.items()}
    queries, base = make_table(vectors["queries"]), make_table(vectors["base"])
    join = write_inputs(tmp_path, queries, base, row_group_size=100_000) + options
    join += ["--passes", 1]  # So that neither table streams.

    report, peak = run_measured(nearjoin, *join, "-k", 3, "--memory", f"{LIMIT_MIB}M", "--threads", 4)

    assert peak <= LIMIT_MIB
    assert (report["passes"] > 1) == (large == "base")
    result = read_table(tmp_path / "out")
    assert result.num_rows == 3 * queries.num_rows
    # A float32 pass narrows the base to where the best three must be.
    unit = vectors["base"] / np.linalg.norm(vectors["base"], axis=1, keepdims=True)
    for query in (0, queries.num_rows - 1):
        near = np.sort(np.argsort(unit @ vectors["queries"][query])[-100:])
        found = result.filter(pc.field("query_id") == query).sort_by("rank").to_pylist()
        assert [tuple(row.values()) for row in found] == brute_force(
            queries.slice(query, 1), base.take(near), 3
        )


@pytest.mark.parametrize("name", ["queries.parquet", "queries.arrow"])
def test_a_page_that_only_decompresses_whole_is_counted(nearjoin, tmp_path, name):
    vectors = np.random.default_rng(2).random((60_000, 256), np.float32)
    queries, base = make_table(vectors), make_table(vectors[:50])
    join = write_inputs(tmp_path, base, base)
    join[2] = tmp_path / "huge" / name
    join[2].parent.mkdir()
    if name.endswith("arrow"):
        options = pa.ipc.IpcWriteOptions(compression="lz4")
        with pa.ipc.new_file(join[2], queries.schema, options=options) as writer:
            writer.write_table(queries)
    else:
        pages = {"data_page_size": 2**26, "max_rows_per_page": 2**20, "use_dictionary": False}
        pq.write_table(queries, join[2], compression="zstd", **pages)

    assert "it needs" in nearjoin.run(*join, "--memory", f"{LIMIT_MIB}M", code=USAGE).stderr
    report, peak = run_measured(nearjoin, *join, "-k", 1, "--memory", f"{2 * LIMIT_MIB}M", "--threads", 4)
    assert peak <= 2 * LIMIT_MIB
    assert report["result_rows"] == queries.num_rows


def test_a_job_that_cannot_fit_is_refused_with_both_figures(nearjoin, tmp_path):
    table = make_table(np.ones((10, 4)))
    error = nearjoin.run(*write_inputs(tmp_path, table, table), "--memory", "64M", code=USAGE).stderr
    assert "it needs" in error
    assert "have 64 MiB" in error
    assert not (tmp_path / "out").exists()


def test_memory_does_not_grow_with_the_result(nearjoin, tmp_path):
    vectors = np.random.default_rng(3).random((10_000, 8), np.float32)
    join = write_inputs(tmp_path, make_table(vectors[:3000]), make_table(vectors))
    report, peak = run_measured(nearjoin, *join, "-k", 10_000, "--memory", f"{LIMIT_MIB}M", "--threads", 2)
    assert peak <= LIMIT_MIB
    assert report["result_rows"] == 30_000_000


@pytest.mark.parametrize("writer", ["pyarrow", "DuckDB"])
def test_dictionary_encoded_text_is_counted_as_decoded(nearjoin, tmp_path, writer):
    vectors = np.random.default_rng(4).random((80_000, 8), np.float32)
    # The commonest entry is far longer than the mean one.
    texts = pa.array(["long" * 1024, *map(str, range(99))])
    picks = np.where(np.arange(len(vectors)) % 8 == 0, np.arange(len(vectors)) % 100, 0)
    base = make_table(vectors, text=texts.take(picks))
    join = write_inputs(tmp_path, make_table(vectors[:20]), base, row_group_size=len(vectors))
    if writer == "DuckDB":
        duckdb.from_arrow(base).write_parquet(str(tmp_path / "base.parquet"))

    options = ["-k", 3, "--base-columns", "text", "--memory", f"{LIMIT_MIB}M", "--threads", 2]
    _, peak = run_measured(nearjoin, *join, *options)

    assert peak <= LIMIT_MIB
    result = read_table(tmp_path / "out")
    assert result.num_rows == 60
    assert result["base_text"] == base["text"].take(result["base_id"])


def test_a_filter_on_wide_text_reads_it_in_pieces(nearjoin, tmp_path):
    vectors = np.random.default_rng(6).random((60_000, 8), np.float32)
    picks = np.arange(len(vectors)) % 7
    queries, base = make_table(vectors[:20]), make_table(vectors)
    join = [*write_inputs(tmp_path, queries, base), "-k", 3, "--base-where", "text > '4'"]
    texts = pa.array([str(number) * 4096 for number in range(7)])
    pq.write_table(base.append_column("text", texts.take(picks)), tmp_path / "base.parquet")

    _, peak = run_measured(nearjoin, *join, "--memory", f"{LIMIT_MIB}M", "--threads", 2)

    assert peak <= LIMIT_MIB
    assert read_rows(tmp_path / "out") == brute_force(queries, base.filter(picks >= 4), 3)


@pytest.mark.parametrize("order", ["by query", "shuffled"])
def test_excluded_pairs_larger_than_the_memory(nearjoin, tmp_path, order):
    rng = np.random.default_rng(5)
    queries, base = (make_table(rng.standard_normal((rows, 8), np.float32)) for rows in (12_000, 2000))
    # Each query may have only the rows whose ids are of its parity.
    pairs = np.arange(12_000_000) if order == "by query" else rng.permutation(12_000_000)
    query_ids = pairs // 1000
    seen = pa.table({"query_id": query_ids, "base_id": pairs % 1000 * 2 + 1 - query_ids % 2})
    pq.write_table(seen, tmp_path / "seen.parquet")
    join = [*write_inputs(tmp_path, queries, base), "-k", 3, "--exclude", tmp_path / "seen.parquet"]

    _, peak = run_measured(nearjoin, *join, "--memory", f"{LIMIT_MIB}M", "--threads", 4)

    assert peak <= LIMIT_MIB < seen.nbytes / 2**20
    by_parity = [
        brute_force(queries.take(np.arange(odd, 12_000, 2)), base.take(np.arange(odd, 2000, 2)), 3)
        for odd in (0, 1)
    ]
    assert read_rows(tmp_path / "out") == sorted(by_parity[0] + by_parity[1])


def join_excluding(tmp_path, queries, base, excluders, excluded):
    """The first `excluders` queries each exclude the first `excluded` base rows."""
    pairs = np.arange(excluders * excluded)
    seen = pa.table({"query_id": pairs // excluded, "base_id": pairs % excluded})
    pq.write_table(seen, tmp_path / "seen.parquet", row_group_size=250_000)
    inputs = write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=50_000)
    return [*inputs, "-k", 3, "--exclude", tmp_path / "seen.parquet", "--threads", 2]


def test_few_queries_that_each_exclude_most_of_the_base(nearjoin, tmp_path):
    rng = np.random.default_rng(6)
    queries, base = (rng.standard_normal((rows, 8), np.float32) for rows in (40, 301_000))
    join = join_excluding(tmp_path, queries, base, excluders=40, excluded=300_000)

    _, peak = run_measured(nearjoin, *join, "--memory", "200M")

    assert peak <= 200
    assert read_rows(tmp_path / "out") == brute_force(make_table(queries), make_table(base).slice(300_000), 3)


def test_pairs_that_crowd_on_one_block(nearjoin, tmp_path):
    rng = np.random.default_rng(7)
    queries, base = (rng.standard_normal((rows, 8), np.float32) for rows in (50_000, 20_010))
    join = join_excluding(tmp_path, queries, base, excluders=400, excluded=20_000)

    _, peak = run_measured(nearjoin, *join, "--memory", f"{LIMIT_MIB}M")

    assert peak <= LIMIT_MIB
    rows = read_table(tmp_path / "out")
    assert pc.min(rows.filter(pc.field("query_id") < 400)["base_id"]).as_py() >= 20_000
    digest = nearjoin.json("digest", tmp_path / "out")
    nearjoin.run(*join, "--memory", "4G")
    assert nearjoin.json("digest", tmp_path / "out") == digest


@streamed_or_kept
def test_long_ids_that_crowd_in_one_read_are_refused_where_they_do_not_fit(nearjoin, tmp_path, plan):
    ids = [f"{row:0{30_000 if row < 2000 else 1}}" for row in range(400_000)]
    base = make_table(np.random.default_rng(1).standard_normal((len(ids), 64), np.float32), pa.array(ids))
    join = [
        *write_inputs(tmp_path, base.slice(5000, 10), base, row_group_size=10_000),
        "-k",
        1,
        "--threads",
        2,
        *plan,
    ]

    error = nearjoin.run(*join, "--memory", f"{LIMIT_MIB}M", code=USAGE).stderr
    assert "the long ids or columns of adjacent rows in" in error

    nearjoin.run(*join, "--memory", "2G")
    assert sorted(read_table(tmp_path / "out")["base_id"].to_pylist()) == ids[5000:5010]


def test_a_long_id_that_every_query_finds(nearjoin, tmp_path):
    ids = ["x" * 100_000, *map(str, range(1, 50_000))]
    base = make_table(np.where(np.arange(len(ids))[:, None] == 0, 1.0, -1.0) * np.ones(4), pa.array(ids))
    inputs = write_inputs(tmp_path, make_table(np.ones((2000, 4))), base, row_group_size=10_000)

    _, peak = run_measured(nearjoin, *inputs, "-k", 1, "--memory", f"{LIMIT_MIB}M", "--threads", 2)

    assert peak <= LIMIT_MIB
    assert read_table(tmp_path / "out")["base_id"].to_pylist() == ids[:1] * 2000
