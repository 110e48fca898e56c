"""A job that was accepted should outlast a mount that was missing for a while."""

import subprocess

import defects
import pytest
from harness import wait_until
from open_bugs import NIGHT, known_issue, setting_up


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
@known_issue(
    "for a new output, a lasting file or an empty folder in the bare mount point passes for the share"
)
@pytest.mark.parametrize("left", ["NOT_MOUNTED", "empty/", "tuesday/.first.parquet.nearjoin/part"])
def test_no_new_output_is_committed_beside_a_placeholder(
    nearjoin, start_cluster, small_tables, tmp_path, trigger, left
):
    with setting_up():
        share = tmp_path / "share"
        nearjoin.run("join", *small_tables, "--out", share / "monday.parquet")
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        (leader,), (worker,) = cluster.coordinators, cluster.workers
        defects.unmount(cluster, leader, share)
        wait_until(lambda: cluster.status()["leading"])
        inside = ["nsenter", "-t", str(leader["pid"]), "-m"]
        defects.restart_with(cluster, worker, launcher=inside)
        make = ["mkdir"] if left.endswith("/") else ["install", "-D", "/dev/null"]
        if trigger:
            subprocess.run([*inside, *make, share / left], check=True)
        if left.startswith("tuesday"):  # An earlier job of that night is still at work there.
            subprocess.run([*make, share / left], check=True)
        out = share / "tuesday/out.parquet"
        join = ["join", *small_tables, "--out", out, "--cluster", cluster.file]
        ending = nearjoin.run(*join, "--patience", 20 if trigger else 3, code=None)
    assert ending.returncode != 0 or out.exists()
