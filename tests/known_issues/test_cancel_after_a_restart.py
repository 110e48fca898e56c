"""A cancel should not have to wait for the job's output."""

from subprocess import TimeoutExpired

import defects
from minio import Minio
from open_bugs import HANG_SECONDS, NIGHT, has_ended, job_status, known_issue, setting_up, submit

GIVING_UP_SECONDS = 20
"""How long a leader that has seen the output waits for it."""


def cancel_returns(cluster, seconds):
    cancel = cluster.nearjoin.start("cancel", "night", "--cluster", cluster.file, "--patience", 200)
    try:
        errors = cancel.communicate(timeout=seconds)[1]
    except TimeoutExpired:
        return False
    assert has_ended(job_status(cluster)), errors
    return True


@known_issue("a leader that has never seen the output cannot rule out a commit that restored records lack")
def test_a_job_without_workers_whose_output_is_silent_can_be_cancelled_after_a_restart(
    start_cluster, small_tables, tmp_path, trigger
):
    with setting_up(), Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=minio.env)
        submit(
            cluster, "join", *small_tables, "--out", f"{minio.new_bucket()}/out", "--min-workers", 2, *NIGHT
        )
        minio.pause()
        if trigger:
            defects.restart_with(cluster, cluster.coordinators[0])
        has_returned = cancel_returns(cluster, GIVING_UP_SECONDS + HANG_SECONDS)
    assert has_returned
