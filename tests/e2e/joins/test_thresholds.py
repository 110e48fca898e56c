"""A threshold is cut only at a k that somebody chose."""

import numpy as np
import pytest
from harness import USAGE
from oracle import make_table, read_rows, write_inputs

DEFAULT_K = 20


def join_of(folder, copies):
    """Only the query "crowded" has matches near it: so many copies."""
    others = [(-1.0, float(row)) for row in range(100)]
    queries = make_table([(0.0, -1.0), (1.0, 0.0)], np.array(["lonely", "crowded"]))
    return write_inputs(folder, queries, make_table([(1.0, 0.0)] * copies + others))


@pytest.mark.parametrize(
    "threshold",
    [
        ["--min-score", 0.9],
        ["--max-distance", 0.1, "--metric", "l2"],
        ["--where", "score >= 0.9"],
        ["--where", "score = 1"],
        ["--where", "NOT score > 0.1", "--metric", "l2"],
        ["--min-score", 0.9, "--approx", "--lists", 4, "--nprobe", 2],
        ["--min-score", 0.9, "--passes", 3],
    ],
    ids=lambda words: " ".join(map(str, words)),
)
def test_the_default_k_cuts_no_query_off(nearjoin, tmp_path, threshold):
    assert nearjoin.json(*join_of(tmp_path, DEFAULT_K), *threshold)["queries_cut_off"] == 0
    before = read_rows(tmp_path / "out")
    assert len(before) == DEFAULT_K

    join = [*join_of(tmp_path, DEFAULT_K + 1), *threshold]
    refusal = nearjoin.run(*join, "--quiet", code=USAGE).stderr
    assert "query 'crowded'" in refusal and "-k" in refusal
    assert read_rows(tmp_path / "out") == before

    report = nearjoin.json(*join, "-k", DEFAULT_K)
    assert (report["version"], report["result_rows"], report["queries_cut_off"]) == (1, DEFAULT_K, 1)


@pytest.mark.parametrize("bound", [["score < 0.9"], ["score <> 1"], ["score > 0.1", "--metric", "l2"]])
def test_a_bound_on_better_scores_is_no_threshold(nearjoin, tmp_path, bound):
    report = nearjoin.json(*join_of(tmp_path, 30), "--where", *bound)
    assert (report["result_rows"], report.get("queries_cut_off")) == (2 * DEFAULT_K, None)


def test_a_cluster_blames_the_job_and_no_worker(nearjoin, tmp_path, start_cluster):
    cluster = start_cluster(3)
    join = [*join_of(tmp_path, 30), "--min-score", 0.9, "--cluster", cluster.file]
    assert "query 'crowded'" in nearjoin.run(*join, code=USAGE).stderr
    # A worker that fails is named in the log, beside its error.
    assert not [line for line in cluster.logs().splitlines() if "crowded" in line and "worker" in line]
    assert nearjoin.json(*join, "-k", 30)["result_rows"] == 30


def test_a_retry_may_leave_out_the_k_that_its_job_chose(nearjoin, tmp_path):
    """That is how the command of a job from 0.3.0 meets its stored plan."""
    join = [*join_of(tmp_path, 30), "--min-score", 0.9, "--job-id", "night"]
    nearjoin.run(*join, "-k", DEFAULT_K)
    report = nearjoin.json(*join)
    assert (report["state"], report["version"]) == ("committed", 0)


def test_a_job_that_is_given_k_is_not_the_one_that_lacked_it(nearjoin, tmp_path, cluster):
    join = [*join_of(tmp_path, 30), "--min-score", 0.9, "--cluster", cluster.file, "--job-id", "lacks-k"]
    nearjoin.run(*join, code=USAGE)
    assert "other options" in nearjoin.run(*join, "-k", DEFAULT_K, code=USAGE).stderr
