"""A worker is not to blame for a file that is slow for everyone, but is for its own way to the store."""

import time

import defects
import pytest
from minio import Minio
from s3_front import s3_front

PAST_THE_DEADLINE = 15


@pytest.fixture
def minio(tmp_path):
    with Minio(tmp_path / "minio") as server:
        yield server


@pytest.fixture
def join(nearjoin, minio):
    bucket = minio.new_bucket()
    sizes = ["--query-rows", 100, "--base-rows", "64k", "--rows-per-file", "8k"]
    nearjoin.run("generate", "--out", bucket, *sizes, env=minio.env)
    tables = ["--queries", f"{bucket}/queries", "--base", f"{bucket}/base", "--out", f"{bucket}/out"]
    return ["join", *tables, "-k", 5, "--stripes", 4, "--copies", 1]


def test_nobody_sits_out_for_a_file_that_stalls_for_everyone(nearjoin, start_cluster, minio, join):
    stalls = []

    def stalling(exchange):
        status, headers, body = exchange.ask_minio()
        if exchange.path.endswith("base/part-00003.parquet") and (stalls or len(body) > 1 << 20):
            stalls.append(time.monotonic())
            time.sleep(max(0, stalls[0] + PAST_THE_DEADLINE - time.monotonic()))
        exchange.answer(status, headers, body)

    with s3_front(minio, stalling) as env:
        cluster = start_cluster(4, "--threads", 1, env=env)
        report = nearjoin.json(*join, "--cluster", cluster.file, env=env)
    assert stalls
    assert (report["result_rows"], report["sat_out"]) == (500, [])
    assert "has not answered" not in cluster.logs()


def test_a_worker_whose_gateway_falls_silent_holds_up_no_job(nearjoin, start_cluster, minio, join):
    swallowed = []

    def dying(exchange):
        status, headers, body = exchange.ask_minio()
        if not swallowed and len(body) < 1 << 20:
            return exchange.answer(status, headers, body)
        swallowed.append(exchange.path)
        return exchange.rfile.read()

    with s3_front(minio, dying) as env:
        cluster = start_cluster(4, "--threads", 1, env=minio.env)
        defects.restart_with(cluster, cluster.workers[0], env=env)
        report = nearjoin.json(*join, "--min-workers", 4, "--cluster", cluster.file, env=minio.env)
    assert swallowed
    assert report["result_rows"] == 500
