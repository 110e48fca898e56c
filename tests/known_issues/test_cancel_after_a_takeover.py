"""A cancel that has to wait for the output."""

from minio import Minio
from open_bugs import NIGHT, exit_code, known_issue, setting_up, status_when, submit

# A leader that has seen the output gives up on it after 20 s.
CANCEL_SECONDS = 45


@known_issue("a leader that has never seen the output cannot rule out a commit that restored records lack")
def test_a_job_whose_output_is_silent_can_be_cancelled_under_a_new_leader(
    nearjoin, start_cluster, endless_tables, tmp_path, trigger
):
    with Minio(tmp_path / "minio") as minio:
        with setting_up():
            cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=minio.env)
            submit(cluster, "join", *endless_tables, "--out", f"{minio.new_bucket()}/out", *NIGHT)
            assert status_when(cluster, lambda job: job["activity"] == "scoring", 60)["state"] == "running"
            minio.pause()
        try:
            with setting_up():
                if trigger:
                    cluster.kill(cluster.coordinators[0])
                    cluster.restart(cluster.coordinators[0])
            code = exit_code(nearjoin.start("cancel", "night", "--cluster", cluster.file), CANCEL_SECONDS)
        finally:
            minio.resume()
    assert code == 0
