"""A job that waits for workers should come to no harm, and do none."""

from contextlib import suppress

from harness import wait_until
from open_bugs import NIGHT, has_ended, job_status, known_issue, setting_up, status_after, submit
from peaks import npy_tables


@known_issue("the job is planned for the first worker alone", strict=False)
def test_an_accepted_job_outlasts_a_first_worker_that_is_too_small(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--scratch-size", 0)
        nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file)
        cluster.kill(cluster.workers[0])
        wait_until(lambda: not any(worker["alive"] for worker in cluster.status()["workers"]))
        tables = npy_tables(tmp_path, 10, 400_000, 64)
        submit(cluster, "join", *tables, "--out", tmp_path / "out", "--min-workers", 1, *NIGHT)
        cluster.add_worker("100M" if trigger else "1G")
        with suppress(AssertionError):
            wait_until(lambda: has_ended(job_status(cluster)), 5)
        for _ in range(3):
            cluster.add_worker()
        status = status_after(cluster)
    assert status["state"] == "committed", status["failure"]


@known_issue("any queued job counts as one that may keep the files of old versions")
def test_clean_frees_an_old_version_beside_a_queued_job(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    out, state = tmp_path / "out", tmp_path / "state"
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
        join = ["join", *small_tables, "--out", out]
        nearjoin.run(*join, "--cluster", cluster.file)
        old = set(out.rglob("*.pq"))
        assert old
        for _ in range(2):
            nearjoin.run(*join, "--cluster", cluster.file)
        if trigger:
            submit(cluster, *join, "--min-workers", 2)
        nearjoin.run("clean", "--out", out, "--state", state, "--retention", "0s", "--delete")
    assert not old & set(out.rglob("*.pq"))
