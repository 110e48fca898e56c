"""A job that was accepted should outlast a mount that was missing for a while."""

import time
from contextlib import ExitStack

import defects
import psutil
import pytest
from harness import wait_until
from open_bugs import NIGHT, await_workers, known_issue, setting_up


@pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can give a node its own mounts")
@known_issue("with no worker up, nobody can tell that the job's marker is on the leader's own disk")
def test_a_job_that_was_accepted_with_no_worker_up_commits(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        (leader,), (worker,) = cluster.coordinators, cluster.workers
        client = ["--cluster", cluster.file]
        cluster.kill(worker)
        defects.unmount(cluster, leader, tmp_path / ("share" if trigger else "other"))
        join = ["join", *small_tables, "--out", tmp_path / "share/out", *NIGHT]
        nearjoin.run(*join, *client, "--patience", 200, "--min-workers", 1, "--detach")
        defects.restart_with(cluster, leader, launcher=[])
        cluster.restart(worker)
        ending = nearjoin.run("wait", "night", *client, "--patience", 10 if trigger else 200, code=None)
    assert ending.returncode == 0, ending.stderr


@pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can give a node its own mounts")
@known_issue("one missed look at the job's marker is a lasting error", strict=False)
def test_a_share_that_is_away_just_after_the_acceptance_only_delays(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        (share := tmp_path / "share").mkdir()
        cluster = start_cluster(2, "--threads", 1, "--memory", "500M")
        (leader,), pausing = cluster.coordinators, defects.pausing_after("*/plan.json", tmp_path)
        for node in cluster.nodes:
            defects.restart_with(cluster, node, launcher=defects.OWN_MOUNTS, env=pausing)
        await_workers(cluster)
        join = ["join", *small_tables, "--out", share / "out", *NIGHT, "--min-workers", 2]
        command = nearjoin.start(*join, "--cluster", cluster.file, "--patience", 60)
        wait_until(lambda: psutil.Process(leader["pid"]).status() == psutil.STATUS_STOPPED, 200)
        with ExitStack() as away:
            for node in cluster.nodes if trigger else []:
                away.enter_context(defects.unmounted_meanwhile(node["pid"], share))
            cluster.resume(leader)
            time.sleep(2)
        _, stderr = command.communicate(timeout=280)
    assert command.returncode == 0, stderr
