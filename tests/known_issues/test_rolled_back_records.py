"""A job that has committed should never end as cancelled, however its records were restored."""

import shutil
from contextlib import suppress
from subprocess import TimeoutExpired

from open_bugs import NIGHT, job_status, known_issue, setting_up, submit

SMALL = ["--threads", 1, "--memory", "1G"]


@known_issue("a disk's snapshot keeps the change times, so its rollback looks like a restart")
def test_a_cancel_after_a_rollback_waits_for_the_share(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    share, state = tmp_path / "share", tmp_path / "state"
    with setting_up():
        cluster = start_cluster(1, *SMALL, "--state", state)
        submit(cluster, "join", *small_tables, "--out", share / "out", "--min-workers", 2, *NIGHT)
        cluster.down()
        snapshot = state.rename(tmp_path / "snapshot")  # Its files keep their change times.
        shutil.copytree(snapshot, state)
        cluster = start_cluster(2, *SMALL, "--state", state)
        nearjoin.run("wait", "night", "--cluster", cluster.file)
        cluster.down()

        shutil.rmtree(state)
        snapshot.rename(state)
        if not trigger:
            (state / "queue/night").touch()
        away = share.rename(tmp_path / "away")
        share.mkdir()
        cluster = start_cluster(1, *SMALL, "--state", state)
        cancel = nearjoin.start("cancel", "night", "--cluster", cluster.file, "--patience", 200)
        with suppress(TimeoutExpired):
            cancel.wait(60)
        share.rename(tmp_path / "mount-point")
        away.rename(share)
        cancel.wait(200)
        status = job_status(cluster)
    assert status["state"] == "committed"
