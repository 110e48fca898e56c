"""A MinIO server that dies during a put can leave the object on one of its two drives."""

from minio import Minio
from open_bugs import known_issue, setting_up
from s3_front import s3_front


@known_issue("the store lists the entry and refuses another, but may deliver it to no read")
def test_the_next_job_commits(nearjoin, small_tables, tmp_path, trigger):
    def withhold_the_entry(exchange):
        if (
            trigger
            and exchange.command == "GET"
            and exchange.path.partition("?")[0].endswith(f"{0:020}.json")
        ):
            return exchange.refuse(404, "NoSuchKey")
        return exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, withhold_the_entry) as env:
        join = ["join", *small_tables, "--out", f"{minio.new_bucket()}/out"]
        nearjoin.run(*join, env=minio.env)
        following = nearjoin.run(*join, "--patience", 1, env=env, code=None)
    assert following.returncode == 0, following.stderr
