"""A job should end although one of its records was damaged in its commit."""

import subprocess
from contextlib import suppress

import defects
import pytest
from harness import wait_until
from open_bugs import HANG_SECONDS, NIGHT, has_ended, job_status, known_issue, setting_up, submit


@known_issue("an outcome or an ending has no stand-in, and only a sound plan can repeat an open upload")
@pytest.mark.parametrize(
    ("last_write", "damaged"),
    [("attempts/begun-*", "opened/*.json"), ("outcome.json", "outcome.json"), ("ending.json", "ending.json")],
    ids=["plan", "outcome", "ending"],
)
def test_a_cancel_ends_the_job(nearjoin, start_cluster, small_tables, tmp_path, trigger, last_write, damaged):
    state = tmp_path / "state"
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
        (leader,) = cluster.coordinators
        defects.restart_with(cluster, leader, env=defects.pausing_after(f"*/night/{last_write}", tmp_path))
        submit(cluster, "join", *small_tables, "--out", tmp_path / "out.parquet", "--min-workers", 2, *NIGHT)
        cluster.add_worker()
        wait_until((tmp_path / "paused").exists)
        cluster.kill(leader)
        record = min(state.glob(f"jobs/night/{damaged}"))
        if trigger:
            record.write_bytes(record.read_bytes()[:100])
        cluster.restart(leader)
        cancel = nearjoin.start("cancel", "night", "--cluster", cluster.file, "--patience", 200)
        with suppress(subprocess.TimeoutExpired):
            cancel.wait(HANG_SECONDS)
    assert has_ended(job_status(cluster))  # A damaged ending may fail `status` too.
