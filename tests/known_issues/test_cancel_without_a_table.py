"""A cancel that cannot tell whether its job has committed."""

import shutil

import defects
from harness import wait_until
from open_bugs import NIGHT, has_ended, known_issue, setting_up, status_after


@known_issue("a deleted folder looks like a bare mount point, behind which the job may have committed")
def test_a_job_that_wrote_its_entry_ends_once_its_table_is_deleted(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        (leader,) = cluster.coordinators
        defects.restart_with(cluster, leader, env=defects.pausing_after("*/_delta_log/0*.json", tmp_path))
        nearjoin.start("join", *small_tables, "--out", tmp_path / "out", *NIGHT, "--cluster", cluster.file)
        wait_until((tmp_path / "paused").exists)
        cluster.kill(leader)
        if trigger:
            shutil.rmtree(tmp_path / "out")
        cluster.restart(leader)
        nearjoin.start("cancel", "night", "--cluster", cluster.file)
        status = status_after(cluster)
    assert has_ended(status), status["activity"]
