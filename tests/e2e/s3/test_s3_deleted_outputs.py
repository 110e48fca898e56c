"""The upload that replaces a `.parquet` output is refused, or files are deleted while it is on its way."""

import re
import threading

import pyarrow.parquet as pq
import pytest
from harness import INPUT, UNAVAILABLE, wait_until
from minio import Minio
from s3_front import s3_front

NIGHT = ["--job-id", "night"]


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def out(nearjoin, minio, small_tables):
    url = f"{minio.new_bucket()}/out.parquet"
    nearjoin.run("join", *small_tables, "-k", 1, "--out", url, env=minio.env)
    return url


def delete_beside(minio, out, pattern):
    bucket = out.split("/")[2]
    for each in minio.client.list_objects_v2(Bucket=bucket)["Contents"]:
        if re.search(pattern, each["Key"]):
            minio.client.delete_object(Bucket=bucket, Key=each["Key"])


def is_last_upload(exchange):
    """The rehearsal before it sends the file as a part."""
    path, _, query = exchange.path.partition("?")
    return exchange.command == "PUT" and path.endswith("/out.parquet") and "uploadId" not in query


@pytest.mark.parametrize(("name", "denied"), [("out.parquet", "/out.parquet"), ("table", "/_delta_log/")])
def test_a_job_whose_commit_is_denied_from_the_start_fails(nearjoin, minio, small_tables, name, denied):
    def deny(exchange):
        is_denied = exchange.command in ("PUT", "POST") and denied in exchange.path
        return exchange.refuse(403, "AccessDenied") if is_denied else exchange.pass_on()

    bucket = minio.new_bucket()
    with s3_front(minio, deny) as env:
        join = ["join", *small_tables, "--out", f"{bucket}/{name}", "--patience", 2]
        assert "AccessDenied" in nearjoin.run(*join, env=env, code=INPUT).stderr
    nearjoin.run(*join, env=minio.env)
    assert "Uploads" not in minio.client.list_multipart_uploads(Bucket=bucket.removeprefix("s3://"))


def test_a_job_whose_upload_found_the_file_gone_is_unknown(nearjoin, minio, start_cluster, small_tables, out):
    is_deleted = threading.Event()

    def delete_first(exchange):
        if not is_last_upload(exchange):
            return exchange.pass_on()
        delete_beside(minio, out, "")
        is_deleted.set()
        return exchange.refuse(404, "NoSuchKey")  # Amazon's answer to If-Match. MinIO would take the file.

    with s3_front(minio, delete_first) as env:
        cluster = ["--cluster", start_cluster(1, env=env).file]
        nearjoin.run("join", *small_tables, "--out", out, *NIGHT, *cluster, "--detach", env=env)
        wait_until(is_deleted.is_set)
        assert nearjoin.json("cancel", "night", *cluster, code=UNAVAILABLE)["state"] == "running"
    assert minio.client.list_objects_v2(Bucket=out.split("/")[2])["KeyCount"] == 0


def test_a_job_whose_upload_is_denied_lets_an_earlier_one_commit_and_goes_on_later(
    nearjoin, minio, start_cluster, small_tables, out
):
    is_denied, is_mended = threading.Event(), threading.Event()

    def deny(exchange):
        is_later = is_last_upload(exchange) and b":later-" in exchange.body
        if is_later and not is_mended.is_set():
            is_denied.set()
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    def k_of_file():
        return pq.read_table(out.removeprefix("s3://"), filesystem=minio.filesystem).num_rows // 50

    with s3_front(minio, deny) as env:
        cluster = start_cluster(1, env=env)
        client = ["--cluster", cluster.file]
        join = ["join", *small_tables, "--out", out, *client, "--detach", "--job-id"]
        nearjoin.run(*join, "earlier", "-k", 2, "--min-workers", 2, env=env)
        nearjoin.run(*join, "later", "-k", 3, env=env)
        wait_until(is_denied.is_set)
        cluster.add_worker()
        nearjoin.run("wait", "earlier", *client)
        assert (
            "AccessDenied" in nearjoin.run("wait", "later", *client, "--patience", 1, code=UNAVAILABLE).stderr
        )
        assert k_of_file() == 2
        is_mended.set()
        nearjoin.run("wait", "later", *client)
        assert k_of_file() == 3


@pytest.mark.parametrize(
    "deleted",
    ["/_data/", "/data/|_verdict", ".nearjoin/", ""],
    ids=["notes", "all but the marker", "side folder", "all"],
)
def test_a_job_does_not_end_while_its_upload_may_land(
    nearjoin, minio, start_cluster, small_tables, out, deleted
):
    is_held, may_land, has_landed = threading.Event(), threading.Event(), threading.Event()

    def hold(exchange):
        if not is_last_upload(exchange):
            return exchange.pass_on()
        is_held.set()
        may_land.wait()
        reply = exchange.ask_minio()
        has_landed.set()
        return exchange.answer(*reply)

    with s3_front(minio, hold) as env:
        try:
            cluster = start_cluster(1, env=env)
            job = [*NIGHT, "--cluster", cluster.file]
            nearjoin.run("join", *small_tables, "-k", 2, "--out", out, *job, "--detach", env=env)
            wait_until(is_held.is_set)
            cluster.kill(cluster.coordinators[0])
            delete_beside(minio, out, deleted)
            cluster.restart(cluster.coordinators[0])
            assert nearjoin.json("cancel", *job, code=UNAVAILABLE)["state"] == "running"
        finally:
            may_land.set()
        wait_until(has_landed.is_set)
        assert nearjoin.json("wait", *job)["result_rows"] == 100
    assert pq.read_table(out.removeprefix("s3://"), filesystem=minio.filesystem).num_rows == 100


@pytest.mark.parametrize("name", ["out.parquet", "table"])
@pytest.mark.parametrize("denied", ["uploads", "partNumber"])
def test_a_small_commit_needs_no_right_to_upload_in_parts(nearjoin, minio, small_tables, name, denied):
    def deny(exchange):
        is_denied = denied in exchange.path.partition("?")[2]
        return exchange.refuse(403, "AccessDenied") if is_denied else exchange.pass_on()

    bucket = minio.new_bucket()
    with s3_front(minio, deny) as env:
        nearjoin.run("join", *small_tables, "--out", f"{bucket}/{name}", "--patience", 2, env=env)
    stored = minio.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"))["Contents"]
    assert not [each for each in stored if each["Key"].endswith(".probe")]
