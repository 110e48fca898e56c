"""`clean` should keep what a queued job reads, whichever cluster has that job."""

from open_bugs import NIGHT, known_issue, setting_up, submit


@known_issue("a table has no trace of a cluster that only reads it")
def test_clean_keeps_the_version_that_a_queued_job_reads(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    seen, state, join = tmp_path / "seen", tmp_path / "state", ["join", *small_tables, "-k", 1]
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
        nearjoin.run(*join, "--out", seen)
        submit(cluster, *join, "--out", tmp_path / "out", "--exclude", seen, "--min-workers", 2, *NIGHT)
        nearjoin.run(*join, "--out", seen)
        nearjoin.run(
            "clean", "--out", seen, "--retention", "0s", "--delete", *([] if trigger else ["--state", state])
        )
        cluster.add_worker()
        ending = nearjoin.run("wait", "night", "--cluster", cluster.file, code=None)
    assert ending.returncode == 0, ending.stderr
