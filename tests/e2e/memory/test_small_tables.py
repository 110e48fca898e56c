"""A large table streams past a small one, with no scratch."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT, peak_mib, wait_until
from oracle import brute_force, make_table, read_rows, read_table, write_inputs
from peaks import noise, run_within, texts

LARGE_ROWS, DIMS = 300_000, 256
NO_DISK = ["--threads", 2, "--scratch-size", 0]


@pytest.fixture(scope="module")
def large(tmp_path_factory):
    """307 MB."""
    path = tmp_path_factory.mktemp("large") / "large.parquet"
    table = make_table(noise(LARGE_ROWS, DIMS), tag=np.arange(LARGE_ROWS) % 7)
    pq.write_table(table, path, row_group_size=20_000, compression="none", use_dictionary=False)
    yield path
    path.unlink()


def small(folder, rows):
    pq.write_table(make_table(noise(rows, DIMS, seed=1), tag=np.arange(rows) % 7), folder / "small.parquet")
    return folder / "small.parquet"


def digest(nearjoin, out):
    return nearjoin.json("digest", out)["digest"]


@pytest.mark.parametrize(
    "options", [[], ["--approx"], ["--differ-on", "tag", "--base-columns", "tag"]], ids=str
)
@pytest.mark.parametrize("sides", [("--queries", "--base"), ("--base", "--queries")], ids=["queries", "base"])
def test_the_large_table_is_read_once_and_kept_nowhere(nearjoin, tmp_path, large, sides, options):
    join = ["join", sides[0], small(tmp_path, 50), sides[1], large, "-k", 3, *options, *NO_DISK]
    report = json.loads(run_within(nearjoin, 250, *join, "--out", tmp_path / "short", "--json").stdout)
    assert report["bytes_read"] < 1.1 * large.stat().st_size
    nearjoin.run(*join, "--out", tmp_path / "ample", "--memory", "4G", "--stripes", 2)
    assert digest(nearjoin, tmp_path / "short") == digest(nearjoin, tmp_path / "ample")


def test_many_queries_get_long_chunks_within_the_memory(nearjoin, tmp_path):
    tables = make_table(noise(8000, 16, seed=1)), make_table(noise(1_000_000, 16))
    join = [*write_inputs(tmp_path, *tables, row_group_size=100_000), "-k", 3]
    short = [*NO_DISK, "--stream", "base"]

    def chunk_rows(*words):
        return nearjoin.json("explain", *words, "-k", 3, *short, "--memory", "1G")["layout"]["chunk_rows"]

    sizes = ["--base-rows", "100M", "--dims", 256, "--query-rows"]
    assert chunk_rows(*sizes, 8000) > 4 * chunk_rows(*sizes, 100)
    run_within(nearjoin, 200, *join, *short)
    nearjoin.run("verify", *join[1:], "--sample", 200)


def test_streamed_queries_probe_as_kept_ones_do(nearjoin, tmp_path, large):
    join = ["join", "--queries", large, "--base", small(tmp_path, 2000), "-k", 2, *NO_DISK]
    join += ["--approx", "--lists", 16, "--nprobe", 2]
    report = json.loads(run_within(nearjoin, 250, *join, "--out", tmp_path / "short", "--json").stdout)
    assert report["method"] == "approx"
    nearjoin.run(*join, "--out", tmp_path / "ample", "--memory", "4G", "--stripes", 2)
    assert digest(nearjoin, tmp_path / "short") == digest(nearjoin, tmp_path / "ample")


def test_queries_that_take_a_quarter_of_the_memory_are_not_refused(nearjoin):
    for workers in (1, 8):
        sizes = ["--query-rows", "170k", "--base-rows", "1.5B", "--dims", 256, "-k", 10]
        plan = nearjoin.json("explain", *sizes, "--workers", workers, "--memory", "1G", *NO_DISK)
        assert plan["layout"]["streamed"] == "base_table"


@pytest.mark.parametrize("table", ["queries", "base"])
def test_every_option_at_once_on_a_cluster(nearjoin, cluster, tmp_path, table):
    def rows(count, seed):
        ids = np.char.add("row", np.arange(count).astype(str))
        vectors = noise(count, 64, seed).round()
        return make_table(vectors, ids, key=np.arange(count) % 2, family=np.arange(count) // 3, tag=ids)

    queries, base = rows(60, 1), rows(12_000, 2)
    seen = {(row[0], row[2]) for row in brute_force(queries, base, 3, match_on=["key"])}
    pairs = pa.table(list(zip(*seen, strict=True)), ["query_id", "base_id"])
    pq.write_table(pairs, tmp_path / "seen.parquet")
    join = [*write_inputs(tmp_path, queries, base), "-k", 8, "--stream", table, "--block-rows", 25]
    join += ["--match-on", "key", "--distinct-on", "family", "--exclude", tmp_path / "seen.parquet"]
    join += ["--min-score", 0.37, "--keep-unmatched", "--base-columns", "tag", "--query-columns", "tag"]
    nearjoin.run(*join, "--cluster", cluster.file)
    assert read_rows(tmp_path / "out") == brute_force(
        queries,
        base,
        8,
        match_on=["key"],
        distinct_on=["family"],
        exclude=seen,
        threshold=0.37,
        keep_unmatched=True,
        base_columns=["tag"],
        query_columns=["tag"],
    )


def test_a_repeated_id_among_streamed_queries_is_refused(nearjoin, tmp_path):
    ids = np.arange(3000)
    ids[-1] = 7
    join = write_inputs(tmp_path, make_table(noise(3000, 8), ids), make_table(noise(10, 8)), "out.parquet")
    refusal = nearjoin.run(*join, "--stream", "queries", "--block-rows", 200, code=INPUT).stderr
    assert "query id '7' is repeated" in refusal
    assert not (tmp_path / "out.parquet").exists()


@pytest.mark.parametrize("table", ["queries", "base"])
def test_skipped_rows_are_counted_once(nearjoin, tmp_path, table):
    vectors = noise(1000, 8)
    vectors[100:400] = np.nan
    join = [*write_inputs(tmp_path, make_table(vectors), make_table(vectors)), "--invalid", "skip"]
    report = nearjoin.json(*join, "--stream", table, "--block-rows", 100, "-k", 1)
    assert (report["skipped_rows"], report["queries"], report["base_rows"]) == (600, 700, 700)
    assert read_table(tmp_path / "out").num_rows == 700


def test_long_values_that_outgrow_the_memory_need_no_scratch(nearjoin, tmp_path):
    """Only the rows that the queries find have long texts."""
    vectors, widths = noise(200_000, 16), np.full(200_000, 10)
    widths[::100] = 100_000
    base = make_table(vectors, text=texts(widths))
    join = write_inputs(tmp_path, make_table(vectors[::100]), base, row_group_size=5000)
    run_within(nearjoin, 250, *join, "-k", 1, "--base-columns", "text", "--stream", "base", *NO_DISK)
    assert read_table(tmp_path / "out").sort_by("query_id")["base_text"].equals(base["text"][::100])


def test_the_values_of_one_querys_matches_may_outgrow_the_memory(nearjoin, tmp_path):
    vectors = noise(20_000, 8)
    base = make_table(vectors, text=texts(np.full(20_000, 20_000)))
    join = write_inputs(tmp_path, make_table(vectors[:1]), base, row_group_size=200)
    join += ["-k", "all", "--min-score", 0, "--base-columns", "text", *NO_DISK]
    run_within(nearjoin, 200, *join)
    result = read_table(tmp_path / "out").sort_by("base_id")
    assert result["base_text"].equals(base["text"].filter(vectors.astype("f8") @ vectors[0] >= 0))


@pytest.mark.parametrize("workers", [0, 1, 2, 5])
@pytest.mark.parametrize("where", [[], ["--where", "base.id >= 0"]], ids=["foreseen", "unforeseen"])
def test_every_match_is_given_however_few_readers_share_them(
    nearjoin, start_cluster, tmp_path, workers, where
):
    """The 4M matches take more than all the memory of one worker."""
    join = write_inputs(
        tmp_path, make_table(noise(1000, 8, 1)), make_table(noise(8000, 8)), row_group_size=500
    )
    join += ["-k", "all", "--min-score", 0, *where]
    nearjoin.run(*join, "--memory", "2G", *NO_DISK)
    ample = digest(nearjoin, tmp_path / "out")
    if workers == 0:
        run_within(nearjoin, 128, *join, "--stream", "base", *NO_DISK)
    else:
        cluster = start_cluster(workers, "--memory", "128M", *NO_DISK)
        nearjoin.run(*join, "--stream", "base", "--cluster", cluster.file)
        assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= 128
    assert digest(nearjoin, tmp_path / "out") == ample
    nearjoin.run("verify", *join[1:], "--sample", 20)


def test_the_matches_that_a_glance_foresees_may_all_be_one_blocks(nearjoin, tmp_path):
    """Most queries have 15 matches, and 600 adjacent ones that the glance misses have 5,000."""
    points = 100 * noise(1001, 4)
    queries, base = points[np.arange(20_000) % 1000], points[np.arange(20_000) % 1000]
    queries[12_000:12_600] = base[15_000:] = points[-1]
    join = write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=2000)
    join += ["-k", "all", "--metric", "l2", "--max-distance", 0.2, "--stream", "base", "--block-rows", 500]
    report = json.loads(run_within(nearjoin, 200, *join, *NO_DISK, "--json").stdout)
    assert report["result_rows"] == 600 * 5000 + 19_400 * 15


def test_a_reader_has_room_for_excluded_ids_that_are_far_longer_than_most(nearjoin, tmp_path):
    ids = texts(np.where(np.arange(40_000) < 45, 1000, 10))
    vectors = noise(40_000, 8)
    pairs = np.arange(180_000)
    seen = pa.table({"query_id": pairs // 45, "base_id": ids.take(pairs % 45)})
    pq.write_table(seen, tmp_path / "seen.parquet", row_group_size=2000, use_dictionary=False)
    join = write_inputs(tmp_path, make_table(vectors[:4000]), make_table(vectors, ids), row_group_size=5000)
    join += ["-k", 1, "--exclude", tmp_path / "seen.parquet", "--stream", "base", "--block-rows", 20]
    run_within(nearjoin, 200, *join, "--threads", 1)
    found = read_table(tmp_path / "out").sort_by("query_id")["base_id"].to_pylist()
    assert found[45:] == ids[45:4000].to_pylist()
    assert all(len(each) == 10 for each in found[:45])


def test_long_values_of_a_few_winners_fail_no_job_that_has_scratch(nearjoin, tmp_path):
    vectors, widths = noise(1_500_000, 32), np.full(1_500_000, 10)
    widths[::750] = 30_000
    join = write_inputs(
        tmp_path, make_table(vectors[::750]), make_table(vectors, text=texts(widths)), row_group_size=50_000
    )
    run_within(nearjoin, 250, *join, "-k", 1, "--base-columns", "text", "--threads", 2)
    assert read_table(tmp_path / "out").num_rows == 2000


def test_many_readers_shuffle_little_and_a_lost_one_costs_its_share(nearjoin, start_cluster, tmp_path, large):
    cluster = start_cluster(14, "--threads", 1, "--memory", "200M", "--scratch-size", 0)
    join = ["join", "--queries", small(tmp_path, 3000), "--base", large, "-k", 5, "--no-prune"]
    on_cluster = [*join, "--stream", "base", "--cluster", cluster.file]
    calm = nearjoin.json(*on_cluster, "--out", tmp_path / "calm")
    assert calm["shuffled_candidates"] <= 6 * 5 * 3000

    job = nearjoin.json(*on_cluster, "--out", tmp_path / "hurt", "--detach")["job_id"]
    wait_until(lambda: nearjoin.json("status", job, "--cluster", cluster.file).get("progress", 1) > 0.3)
    cluster.kill(cluster.workers[0])
    hurt = nearjoin.json("wait", job, "--cluster", cluster.file)
    assert hurt["tasks_redone"] < calm["tiles"] / 2
    nearjoin.run(*join, "--out", tmp_path / "ample", "--memory", "4G")
    assert len({digest(nearjoin, tmp_path / out) for out in ("calm", "hurt", "ample")}) == 1
