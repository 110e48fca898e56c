"""Under a threshold a join pays for its matches, and -k all gives every one."""

import json

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import USAGE, WRONG_RESULT
from oracle import brute_force, make_table, read_rows, read_table, write_inputs
from peaks import noise, run_within

ALL = ["-k", "all"]
UNFORESEEN = ["--where", "base.tag >= 0"]  # The planner then counts no matches for -k all.


def crowd(rows, crowded, seed):
    """The first rows lie close together, and the others far from all."""
    vectors = noise(rows, 24, seed)
    vectors[:crowded] = 1 + 0.05 * vectors[:crowded]
    return make_table(vectors, tag=np.arange(rows))


@pytest.mark.parametrize(
    "layout",
    [[], ["--passes", 3], ["--stream", "base"], ["--stream", "queries"], ["--stripes", 7, "--force-scratch"]],
    ids=str,
)
def test_a_query_gets_more_than_the_largest_k(nearjoin, cluster, tmp_path, layout):
    tables = crowd(30, 2, seed=1), crowd(14_000, 11_000, seed=2)
    join = [*write_inputs(tmp_path, *tables), *ALL, "--min-score", 0.9, "--base-columns", "tag"]
    report = nearjoin.json(*join, *layout, "--keep-unmatched", "--cluster", cluster.file)
    assert (report["result_rows"], report["queries_cut_off"]) == (2 * 11_000 + 28, 0)
    expected = brute_force(*tables, None, threshold=0.9, base_columns=["tag"], keep_unmatched=True)
    assert read_rows(tmp_path / "out") == expected


@pytest.mark.parametrize("k", ["all", 2500])
@pytest.mark.parametrize("method", [[], ["--approx", "--lists", 8, "--nprobe", 8]], ids=["exact", "approx"])
@pytest.mark.parametrize("is_foreseen", [True, False], ids=["foreseen", "unforeseen"])
def test_more_matches_than_the_memory_holds(nearjoin, tmp_path, k, method, is_foreseen):
    # Among so many queries, the planner's glance misses the crowded ones.
    queries = crowd(6000 if is_foreseen else 100_000, 3000, seed=1)
    join = write_inputs(tmp_path, queries, crowd(8000, 3000, seed=2), row_group_size=2000)
    options = ["-k", k, "--min-score", 0.9, *method]
    plan = nearjoin.json("explain", *join[1:5], *options, "--threads", 2, "--memory", "200M")
    assert (plan["layout"]["usual_matches"] == 6) != is_foreseen
    join += options
    report = json.loads(run_within(nearjoin, 200, *join, "--threads", 2, "--json").stdout)
    each = 3000 if k == "all" else k
    assert (report["result_rows"], report["queries_cut_off"]) == (3000 * each, 0 if k == "all" else 3000)
    nearjoin.run("verify", *join[1:], "--sample", 20)


@pytest.mark.parametrize("k", ["all", 10_000])
def test_few_matches_take_as_few_files_as_under_a_small_k(nearjoin, tmp_path, k):
    vectors = noise(40_000, 32)
    vectors[::20] = vectors[1::20]
    join = write_inputs(tmp_path, make_table(vectors), make_table(vectors), row_group_size=10_000)
    join += ["--exclude-self", "--min-score", 0.99, "--threads", 2, "--memory", "1G"]
    files = {}
    for each in (5, k):
        assert nearjoin.json(*join, "-k", each)["result_rows"] == 4000
        files[each] = len(nearjoin.json("files", tmp_path / "out")["files"])
    assert files[k] <= files[5]


def test_blocks_are_planned_for_the_matches_that_a_glance_finds(nearjoin, tmp_path):
    # Each row matches the 20 that lie beside it, as a document's passages do.
    vectors = np.repeat(noise(5000, 32, seed=1), 20, axis=0) + 0.01 * noise(100_000, 32, seed=2)
    tables = write_inputs(tmp_path, make_table(vectors), make_table(vectors), row_group_size=10_000)[1:5]

    def block_rows(*words):
        return nearjoin.json("explain", *tables, *words, "--threads", 2, "--memory", "2G")["layout"][
            "block_rows"
        ]

    few, some, most = (block_rows("-k", 2000, "--min-score", score) for score in (0.99, 0.55, 0))
    assert few >= block_rows("-k", 20)
    assert few > some > most
    assert most == pytest.approx(block_rows("-k", 2000), rel=0.01)
    assert block_rows("-k", 2000, "--min-score", 0, "--where", "base.id != query.id") < some


def test_an_approximate_join_reaches_its_recall(nearjoin, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", 6000, "--base-rows", "60k", "--dims", 32)
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base"]
    nearjoin.run(*join, "--out", tmp_path / "best", "-k", 30)
    best = read_table(tmp_path / "best")
    join += [*ALL, "--min-score", np.median(best.filter(pc.field("rank") == 30)["score"])]
    exact = nearjoin.json(*join, "--out", tmp_path / "exact")
    approx = nearjoin.json(*join, "--out", tmp_path / "approx", "--approx")
    assert approx["method"] == "approx"
    assert 0.9 * exact["result_rows"] < approx["result_rows"] <= exact["result_rows"]


@pytest.mark.parametrize("layout", [[], ["--stream", "base"], ["--passes", 2]], ids=str)
def test_a_query_with_over_a_million_fails_the_job(nearjoin, tmp_path, layout):
    queries = make_table([(0.0, -1.0), (1.0, 0.0)], np.array(["lonely", "crowded"]))
    vectors = np.ones((1_000_001, 2), np.float32)
    vectors[:, 1] = np.linspace(0, 0.1, len(vectors))
    options = [*ALL, "--min-score", 0.9, "--memory", "2G", "--threads", 2, *layout]
    join = write_inputs(tmp_path, queries, make_table(vectors), "out.parquet", row_group_size=100_000)
    assert "query 'crowded' has more than 1000000" in nearjoin.run(*join, *options, code=USAGE).stderr
    assert not (tmp_path / "out.parquet").exists()
    assert nearjoin.json(*join, *options, "--base-where", "id > 0")["result_rows"] == 1_000_000


@pytest.mark.parametrize(
    "words", [["all"], ["all", "--where", "score < 0.9"], [1_000_000, "--min-score", 0.9]]
)
def test_it_needs_a_threshold_and_is_no_number(nearjoin, small_tables, tmp_path, words):
    assert (
        "threshold"
        in nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "-k", *words, code=USAGE).stderr
    )


def test_verify_misses_no_match(nearjoin, tmp_path):
    join = write_inputs(tmp_path, crowd(5, 5, seed=1), crowd(12_000, 11_000, seed=2), "out.parquet")
    options = [*join[1:], "--min-score", 0.9]
    nearjoin.run("join", *options, *ALL)
    nearjoin.run("verify", *options, *ALL)
    rows = pq.read_table(tmp_path / "out.parquet")
    pq.write_table(rows.filter(pc.field("rank") < 11_000), tmp_path / "out.parquet")
    nearjoin.run("verify", *options, *ALL, code=WRONG_RESULT)


@pytest.mark.parametrize("where", [[], UNFORESEEN], ids=["foreseen", "unforeseen"])
def test_a_crowded_block_in_passes_makes_the_blocks_smaller(nearjoin, tmp_path, where):
    join = write_inputs(tmp_path, crowd(1000, 1000, seed=1), crowd(4000, 2000, seed=2), row_group_size=2000)
    join += [*ALL, "--min-score", 0.9]
    plan = ["--passes", 2, "--threads", 1, *where]
    report = json.loads(run_within(nearjoin, 200, *join, *plan, "--json").stdout)
    assert report["block_rows"] < 250
    assert report["result_rows"] == 2_000_000
    nearjoin.run("verify", *join[1:], "--sample", 20)
