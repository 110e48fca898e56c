"""A lasting fault of a store should end a job."""

from contextlib import suppress

from harness import wait_until
from minio import Minio
from open_bugs import NIGHT, has_ended, job_status, known_issue, setting_up, submit
from s3_front import s3_front


@known_issue("a job that has decided to commit tries again for ever")
def test_a_job_ends_if_its_log_entry_is_denied(nearjoin, start_cluster, small_tables, tmp_path, trigger):
    def deny_second_entry(exchange):
        if trigger and exchange.command == "PUT" and f"_delta_log/{1:020}.json" in exchange.path:
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, deny_second_entry) as env:
        join = ["join", *small_tables, "--out", f"{minio.new_bucket()}/out"]
        nearjoin.run(*join, env=env)
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=env)
        submit(cluster, *join, *NIGHT)
        with suppress(AssertionError):
            wait_until(lambda: has_ended(job_status(cluster)), 25)
        status = job_status(cluster)
    assert has_ended(status), status["activity"]
