"""The rule for probing, learnt on a quarter of the base."""

import json

import numpy as np
import pytest
from harness import wait_until
from oracle import make_table, read_rows, write_inputs
from vectors import DIMS, clustered, recalls

QUERIES, BASE_ROWS, K = 4000, 40_000, 8
ON_QUARTER = ["--calibrate-on", "quarter"]


def approx_join(folder, queries, base):
    tables = write_inputs(folder, make_table(queries), make_table(base), row_group_size=1000)
    return [*tables, "-k", K, "--approx"]


def phases_of(report, activity):
    return [phase for phase in report["timeline"] if phase["activity"] == activity]


def plan_of(cluster, job_id):
    return json.loads(next(cluster.file.parent.rglob(f"{job_id}/plan.json")).read_text())


def rows_of(ranges):
    return np.concatenate([each.get("first", 0) + np.arange(each["count"]) for each in ranges])


def test_readers_and_stripes_learn_the_same_rule(nearjoin, cluster, tmp_path):
    (queries, hot), (base, _) = clustered(QUERIES, 0.2, seed=1), clustered(BASE_ROWS, 0.08, seed=2)
    join = [*approx_join(tmp_path, queries, base), *ON_QUARTER]
    first = nearjoin.json(*join, "--stripe-by", "chunks")
    rows, found = read_rows(tmp_path / "out"), recalls(tmp_path / "out", queries, base, K)
    assert found.mean() >= 0.945
    assert found[hot].mean() >= 0.945
    assert abs(first["recall"]["mean"] - found.mean()) < 0.03
    assert not phases_of(first, "answering a sample on a quarter")
    for layout in ([], ["--cluster", cluster.file, "--force-scratch"]):
        report = nearjoin.json(*join, "--stripe-by", "lists", *layout)
        assert phases_of(report, "answering a sample on a quarter")
        assert phases_of(report, "checking the recall")
        assert not phases_of(report, "answering a sample")
        assert report["recall"] == first["recall"]
        assert read_rows(tmp_path / "out") == rows


def test_readers_answer_again_once_the_kept_stripes_are_gone(nearjoin, start_cluster, tmp_path):
    cluster = start_cluster(2)
    join = approx_join(tmp_path, clustered(QUERIES, 0, seed=1)[0], clustered(BASE_ROWS, 0, seed=2)[0])
    join += [*ON_QUARTER, "--cluster", cluster.file, "--stripe-by", "lists", "--min-workers", 2]
    nearjoin.run(*join)
    rows, old = read_rows(tmp_path / "out"), list(cluster.workers)
    for worker in old:
        cluster.kill(worker)
    wait_until(lambda: not any(worker["alive"] for worker in cluster.status()["workers"]))
    for worker in old:
        cluster.restart(worker)
    assert phases_of(nearjoin.json(*join), "answering a sample on a quarter")
    assert read_rows(tmp_path / "out") == rows


def test_the_rule_does_not_wait_for_the_last_read(nearjoin, cluster, tmp_path):
    join = approx_join(tmp_path, clustered(QUERIES, 0, seed=1)[0], clustered(BASE_ROWS, 0, seed=2)[0])
    nearjoin.run(*join, *ON_QUARTER, "--cluster", cluster.file, "--stripe-by", "lists", "--job-id", "early")
    plan = plan_of(cluster, "early")
    awaited = []
    for step in plan["steps"]:
        awaited.append({step.get("kind")}.union(*(awaited[earlier] for earlier in step.get("after", []))))
    kinds = [step.get("kind") for step in plan["steps"]]
    assert not awaited[kinds.index("CALIBRATE")] & {"READ_BASE", "ANSWER_HELD_OUT"}
    assert not awaited[kinds.index("SCORE")] & {"ANSWER_HELD_OUT", "CHECK_RECALL"}
    first_chunks = plan["chunks"][: plan["steps"][kinds.index("ANSWER_QUARTER")]["tasks"]]
    assert sorted(rows_of(first_chunks)) == list(rows_of(plan["approx"]["quarter"]))


@pytest.mark.parametrize("lists", [[], ["--lists", 400]], ids=["a little", "much"])
def test_a_quarter_that_flatters_costs_no_recall(nearjoin, cluster, tmp_path, lists):
    random = np.random.default_rng(0)
    queries, base = random.standard_normal((QUERIES, DIMS)), random.standard_normal((BASE_ROWS, DIMS))
    on_cluster = ["--cluster", cluster.file, "--stripe-by", "lists"]
    survey = nearjoin.json(*approx_join(tmp_path, queries, base), *ON_QUARTER, *on_cluster)
    quarter = rows_of(plan_of(cluster, survey["job_id"])["approx"]["quarter"])
    # Each query's best rows in the quarter are its copies, which any rule finds.
    base[random.choice(quarter, 2 * QUERIES, replace=False)] = np.repeat(queries, 2, axis=0)
    join = [*approx_join(tmp_path, queries, base), "--metric", "dot", *lists]
    nearjoin.run(*join, "--calibrate-on", "all")
    rows = read_rows(tmp_path / "out")
    for layout in ([], on_cluster):
        report = nearjoin.json(*join, *ON_QUARTER, *layout)
        assert report["method"] == "approx"
        assert len(phases_of(report, "choosing how far to probe")) == 2
        assert read_rows(tmp_path / "out") == rows
    assert recalls(tmp_path / "out", queries, base, K, "dot").mean() >= 0.945
    assert "held-out queries got a recall of only" in cluster.logs()


def test_a_quarter_that_lacks_the_neighbours_does_not_make_the_join_exact(nearjoin, tmp_path):
    random = np.random.default_rng(0)
    documents = random.standard_normal((QUERIES, 64))
    base = np.repeat(documents, 10, axis=0) + random.normal(0, 0.05, (BASE_ROWS, 64))
    report = nearjoin.json(*approx_join(tmp_path, documents, base), *ON_QUARTER, "--stripe-by", "lists")
    assert report["method"] == "approx"
    assert report["recall"]["mean_probes"] < report["recall"]["lists"] / 10
    assert recalls(tmp_path / "out", documents, base, K).mean() >= 0.945


def test_2048_held_out_queries_check_the_rule(nearjoin, tmp_path):
    join = approx_join(tmp_path, clustered(9000, 0, seed=1)[0], clustered(BASE_ROWS, 0, seed=2)[0])
    assert nearjoin.json(*join, *ON_QUARTER)["recall"]["sample_queries"] > 1900
