"""Several jobs on one cluster at once."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import INPUT, fetch, wait_until
from oracle import brute_force, make_table, read_rows


def job_of(cluster, job_id):
    return cluster.nearjoin.json("status", job_id, "--cluster", cluster.file)


def crews(cluster):
    return sorted(worker["job_id"] for worker in cluster.status()["workers"] if worker["alive"])


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, "--threads", 1, "--memory", "1G", "--standbys", 1)


@pytest.fixture
def submit(nearjoin, cluster, tmp_path):
    def run(job_id, *options, out=None, **expectation):
        where = ["--out", tmp_path / (out or job_id), "--job-id", job_id, "--cluster", cluster.file]
        return nearjoin.json("join", *options, *where, **expectation)

    return run


@pytest.fixture
def night(cluster, submit, endless_tables):
    submit("night", *endless_tables, "--block-rows", 100, "--detach")
    wait_until(lambda: job_of(cluster, "night")["queries_per_second"])


@pytest.mark.usefixtures("night")
@pytest.mark.parametrize("priority", [0, 9])
@pytest.mark.parametrize("files", [1, 60])
def test_a_small_job_runs_beside_a_large_one(cluster, submit, small_tables, tmp_path, priority, files):
    queries, base = (pq.read_table(small_tables[place]) for place in (1, 3))
    (tmp_path / "pieces").mkdir()
    for number, rows in enumerate(np.array_split(np.arange(len(base)), files)):
        pq.write_table(base.take(rows), tmp_path / f"pieces/{number:02}.parquet")
    submit("small", *small_tables[:3], tmp_path / "pieces", "-k", 3, "--priority", priority)
    assert read_rows(tmp_path / "small") == brute_force(queries, base, 3)
    wait_until(lambda: crews(cluster) == ["night"] * 4)
    assert job_of(cluster, "night")["workers_lost"] == 0
    assert "gives its workers" not in cluster.logs()


def test_a_tiny_job_takes_one_worker_only_while_there_are_other_jobs(nearjoin, submit, tmp_path):
    nearjoin.run("generate", "--out", tmp_path / "in", "--base-rows", 20_000, "--query-rows", 1000)
    tables = ["--queries", tmp_path / "in/queries", "--base", tmp_path / "in/base"]
    assert submit("alone", *tables)["bytes_shipped"] > 0
    submit("waiting", *tables, "--min-workers", 5, "--detach")
    assert submit("beside", *tables)["bytes_shipped"] == 0
    assert read_rows(tmp_path / "beside") == read_rows(tmp_path / "alone")


@pytest.mark.usefixtures("night")
def test_a_job_for_the_same_rows_or_of_a_lower_priority_waits(cluster, submit, small_tables, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "night")
    submit("same", *small_tables, "--detach", out="link")
    submit("lower", *small_tables, "--detach", "--priority", -1)
    submit("other", *small_tables)
    assert [job_of(cluster, job)["state"] for job in ("same", "lower")] == ["queued"] * 2


@pytest.mark.usefixtures("night")
def test_a_job_that_gives_up_its_workers_keeps_its_finished_blocks(nearjoin, cluster, submit, endless_tables):
    submit("urgent", *endless_tables, "--priority", 1, "--detach")
    wait_until(lambda: crews(cluster) == ["urgent"] * 4)
    assert job_of(cluster, "night")["state"] == "queued"
    lines = nearjoin.run("status", "--cluster", cluster.file).stdout.splitlines()
    first = next(line for line in lines if line.startswith("Job "))
    assert first.startswith("Job urgent")
    assert first.endswith("on 4 of 4 workers")
    metrics = cluster.status()["page_url"] + "metrics"
    wait_until(lambda: 'job_workers{job_id="urgent"} 4' in fetch(metrics, cluster.page_token))

    nearjoin.run("cancel", "urgent", "--cluster", cluster.file)
    wait_until(lambda: crews(cluster) == ["night"] * 4)
    assert job_of(cluster, "night")["resumed_tasks"] > 0


@pytest.mark.usefixtures("night")
def test_an_urgent_job_with_a_bad_row_fails_beside_a_large_one(cluster, submit, tmp_path):
    bad = tmp_path / "bad.parquet"
    pq.write_table(make_table(np.array([[1.0, 2.0]] * 999 + [[1.0, np.nan]])), bad)
    report = submit("small", "--queries", bad, "--base", bad, "--priority", 9, code=INPUT)
    assert report["state"] == "failed"
    wait_until(lambda: crews(cluster) == ["night"] * 4)
