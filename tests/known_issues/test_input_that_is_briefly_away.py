"""A share that is away for a moment should only delay a job, whether it holds the output or an input."""

import shutil

from open_bugs import NIGHT, await_workers, known_issue, setting_up, status_after, submit


@known_issue("a missing input is a lasting fault at once", strict=False)
def test_an_input_that_is_away_as_the_job_begins_only_delays(start_cluster, small_tables, tmp_path, trigger):
    share, away = tmp_path / "share", tmp_path / "away"
    with setting_up():
        base = shutil.copytree(small_tables[3], share / "base")
        cluster = start_cluster(1, "--threads", 1, "--memory", "500M")
        join = ["join", *small_tables[:3], base, "--out", tmp_path / "out", "--min-workers", 2]
        submit(cluster, *join, *NIGHT)
        share.rename(away)
        if trigger:
            cluster.add_worker()
            await_workers(cluster)
            status_after(cluster, seconds=3)
        away.rename(share)
        if not trigger:
            cluster.add_worker()
        status = status_after(cluster)
    assert status["state"] == "committed", status["failure"]
