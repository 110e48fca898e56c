"""A fault of a worker's disk or share costs nothing once it has passed."""

import time
from contextlib import ExitStack

import defects
import psutil
import pytest
from harness import wait_until
from oracle import make_table, write_inputs
from peaks import noise


def test_a_damaged_kept_stripe_costs_its_worker_one_job(nearjoin, start_cluster, tmp_path):
    (scratch := tmp_path / "scratch").mkdir()
    cluster = start_cluster(
        4, "--threads", 1, "--memory", "150M", "--scratch", scratch, "--scratch-size", "700M"
    )
    tables = make_table(noise(500, 32, seed=1)), make_table(noise(50_000, 32))
    join = write_inputs(tmp_path, *tables, row_group_size=5000)
    join += ["--force-scratch", "--no-prune", "--copies", 1, "--min-workers", 4, "--cluster", cluster.file]
    nearjoin.run(*join)
    with defects.damaging_scratch(cluster.workers[0], scratch):
        wait_until(lambda: "checksum" in str(nearjoin.json(*join)["sat_out"]))
    assert "checksum" not in str(nearjoin.json(*join)["sat_out"])


@pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can give a node its own mounts")
def test_a_share_that_is_away_just_after_the_acceptance_only_delays(
    nearjoin, start_cluster, small_tables, tmp_path
):
    (share := tmp_path / "share").mkdir()
    cluster = start_cluster(2, "--threads", 1, "--memory", "500M")
    (leader,), pausing = cluster.coordinators, defects.pausing_after("*/plan.json", tmp_path)
    for node in cluster.nodes:
        defects.restart_with(cluster, node, launcher=defects.OWN_MOUNTS, env=pausing)
    wait_until(lambda: sum(worker["alive"] for worker in cluster.status()["workers"]) == 2)
    join = ["join", *small_tables, "--out", share / "out", "--min-workers", 2]
    command = nearjoin.start(*join, "--cluster", cluster.file, "--patience", 60)
    wait_until(lambda: psutil.Process(leader["pid"]).status() == psutil.STATUS_STOPPED, 200)
    with ExitStack() as away:
        for node in cluster.nodes:
            away.enter_context(defects.unmounted_meanwhile(node["pid"], share))
        cluster.resume(leader)
        time.sleep(2)
    _, stderr = command.communicate(timeout=280)
    assert command.returncode == 0, stderr
