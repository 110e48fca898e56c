"""A cancel that has to wait for the output."""

from contextlib import suppress
from subprocess import TimeoutExpired

from harness import wait_until
from minio import Minio
from open_bugs import NIGHT, job_status, known_issue, setting_up, submit

# A leader that has seen the output gives up on it after 20 s.
CANCEL_SECONDS = 45


@known_issue("a leader that has never seen the output cannot rule out a commit that restored records lack")
def test_a_job_whose_output_is_silent_can_be_cancelled_after_a_restart_of_the_leader(
    nearjoin, start_cluster, endless_tables, tmp_path, trigger
):
    with Minio(tmp_path / "minio") as minio:
        with setting_up():
            cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=minio.env)
            submit(cluster, "join", *endless_tables, "--out", f"{minio.new_bucket()}/out", *NIGHT)
            wait_until(lambda: (job_status(cluster)["activity"] or "").startswith("scoring"))
            minio.pause()
        try:
            with setting_up():
                if trigger:
                    cluster.kill(cluster.coordinators[0])
                    cluster.restart(cluster.coordinators[0])
            cancel = nearjoin.start("cancel", "night", "--cluster", cluster.file)
            with suppress(TimeoutExpired):
                cancel.communicate(timeout=CANCEL_SECONDS)
            code = cancel.returncode
        finally:
            minio.resume()
    assert code == 0
