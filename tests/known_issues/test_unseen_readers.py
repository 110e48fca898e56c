"""`clean` should keep what a queued job reads, whichever cluster has that job."""

from minio import Minio
from open_bugs import NIGHT, known_issue, queue_held, setting_up, submit
from s3_front import s3_front


@known_issue("a table has no trace of a cluster that may not write it")
def test_clean_keeps_the_version_that_a_queued_job_reads(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path, trigger
):
    def only_read(exchange):
        if trigger and exchange.command == "PUT":
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, only_read) as env:
        seen, join = f"{minio.new_bucket()}/seen", ["join", *small_tables, "-k", 1]
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=env)
        nearjoin.run(*join, "--out", seen, env=minio.env)
        with queue_held(cluster, endless_tables, tmp_path):
            submit(cluster, *join, "--out", tmp_path / "out", "--exclude", seen, *NIGHT)
            nearjoin.run(*join, "--out", seen, env=minio.env)
            nearjoin.run("clean", "--out", seen, "--retention", "0s", "--delete", env=minio.env)
        ending = nearjoin.run("wait", "night", "--cluster", cluster.file, code=None)
        cluster.down()
    assert ending.returncode == 0, ending.stderr
