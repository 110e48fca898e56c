"""Writes a release's stored samples, and lays them out again for its tests.

They are the objects of a bucket, since a copy of an object keeps its ETag. So no record needs an edit.
Usage: PYTHONPATH=python python tests/e2e/bucket_samples.py tests/e2e/release_X_Y_Z
"""

import os
import re
import sys
import tempfile
import threading
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness import BINARY, INPUT, Cluster, Nearjoin, wait_until
from minio import REGION, Minio
from oracle import make_table
from pyiceberg.catalog.sql import SqlCatalog
from s3_front import s3_front

from nearjoin import submit, wait

BUCKET = "samples"
ROOT = f"s3://{BUCKET}"
K = 3
JOIN = ["join", "--queries", f"{ROOT}/queries.parquet", "--base", f"{ROOT}/items", "-k", K]
INDEX = ["index", "--base", f"{ROOT}/items", "--base-columns", "shop", "--out", f"{ROOT}/index", "--lists", 2]
INDEX_OF_GROWN = ["index", "--base", f"{ROOT}/grown", "--out", f"{ROOT}/grown-index", "--lists", 2]
THROUGH_INDEX = ["--index", f"{ROOT}/index"]
WITH_CONDITIONS = ["--where", "base.id > 20", "--distinct-on", "id"]
UNFINISHED = [*JOIN, "--out", f"{ROOT}/unfinished", "--block-rows", 1, "--job-id", "night"]
SIZES = ["--threads", 1, "--memory", "1G", "--scratch-size", 0]
# Jobs that were killed on their way to an ending, each with the write that it never got past. Those whose
# names end in -file or -offer have a .parquet file or an Iceberg table as their output.
STOPPED_AT = {
    "decided": "verdict",
    "decided-file": "verdict",
    "attempted": "/_delta_log/",
    "published": "/ending.json",
    "attempted-file": r"\.parquet$",
    "published-file": "/ending.json",
    "decided-offer": "verdict|/_offers/",
    "published-offer": "/ending.json",
    "cancelling": "/ending.json",
    "alone-decided": "verdict",
    "alone-decided-file": "verdict",
    "alone-attempted": "/_delta_log/",
    "alone-attempted-file": r"\.parquet$",
    "midway": "/0000001-",
}


def out_of(job):
    return f"{job}.parquet" if job.endswith("-file") else job


def join_of(job):
    return [*JOIN, "--out", f"{ROOT}/{out_of(job)}", "--block-rows", 1, "--job-id", job]


def items(first, count):
    """They have just enough dimensions for an index to keep codes."""
    ids = np.arange(first, first + count)
    return make_table(
        np.random.default_rng(first).integers(-4, 5, (count, 128)).astype("f4"), ids, shop=ids % 5
    )


def put_table(minio, key, table):
    pq.write_table(table, content := pa.BufferOutputStream())
    minio.client.put_object(Bucket=BUCKET, Key=key, Body=content.getvalue().to_pybytes())


def keys_in(minio):
    return [each["Key"] for each in minio.client.list_objects_v2(Bucket=BUCKET)["Contents"]]


def new_catalog(minio, folder):
    settings = {
        "s3.endpoint": minio.endpoint,
        "s3.region": REGION,
        "s3.access-key-id": minio.access_key,
        "s3.secret-access-key": minio.secret_key,
    }
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/lake.db", warehouse=f"{ROOT}/lake", **settings)
    catalog.create_namespace("db")
    return catalog


@contextmanager
def serving(objects, folder):
    with Minio(folder / "minio") as minio:
        minio.client.create_bucket(Bucket=BUCKET)
        for file in filter(Path.is_file, sorted(objects.rglob("*"))):
            minio.client.put_object(Bucket=BUCKET, Key=str(file.relative_to(objects)), Body=file.read_bytes())
        yield minio


def has_recorded_a_part(minio, job):
    records = (key for key in keys_in(minio) if f"/jobs/{job}/progress/" in key)
    return any(b".pq" in minio.client.get_object(Bucket=BUCKET, Key=key)["Body"].read() for key in records)


def kill_after_one_part(nearjoin, minio):
    is_first, is_killed = threading.Lock(), threading.Event()

    def behaviour(exchange):
        if (
            exchange.command == "PUT"
            and exchange.path.endswith(".pq")
            and not is_first.acquire(blocking=False)
        ):
            return is_killed.wait()
        return exchange.pass_on()

    with s3_front(minio, behaviour) as env:
        job = nearjoin.start(*UNFINISHED, *SIZES, env=env)
        wait_until(lambda: has_recorded_a_part(minio, "night"))
        job.kill()
        job.wait()
        is_killed.set()


class Obstacles:
    """Holds back the writes of STOPPED_AT, and denies the parts of the job that is to fail."""

    def __init__(self):
        self.stopped, self.are_killed = set(), threading.Event()

    def __call__(self, exchange):
        path = exchange.path.partition("?")[0]
        if exchange.command != "PUT":
            return exchange.pass_on()
        for job, write in STOPPED_AT.items():
            if re.search(rf"/\.?{job}(/|\.parquet|-\w{{16}})", path) and re.search(write, path):
                self.stopped.add(job)
                return self.are_killed.wait()
        if "/failed/data/" in path:
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()


def submit_offer(catalog, job, cluster, **options):
    table = catalog.create_table(("db", job), pa.schema([]))
    inputs = f"{ROOT}/queries.parquet", f"{ROOT}/items"
    submit(*inputs, k=K, out=table, job_id=job, cluster=cluster.file, **options)
    return table


def end_jobs(nearjoin, catalog, cluster):
    client = ["--cluster", cluster.file]
    nearjoin.run(*join_of("done-file"), *client)
    nearjoin.run(*join_of("failed"), *client, code=INPUT)
    submit_offer(catalog, "offered", cluster)
    nearjoin.run("wait", "offered", *client)
    wait("taken", cluster.file, out=submit_offer(catalog, "taken", cluster))
    submit_offer(catalog, "cancelled-offer", cluster, min_workers=2)
    nearjoin.run("cancel", "cancelled-offer", *client)


def stop_jobs(nearjoin, catalog, cluster, obstacles):
    client = ["--cluster", cluster.file]
    for job in STOPPED_AT:
        if job.endswith("-offer"):
            submit_offer(catalog, job, cluster)
        elif job.startswith("alone-"):
            nearjoin.start(*join_of(job), *SIZES, env=cluster.env)
        elif job == "cancelling":
            nearjoin.run(*join_of(job), *client, "--detach", "--min-workers", 2)
            nearjoin.start("cancel", job, *client)
        else:
            nearjoin.run(*join_of(job), *client, "--detach")
        wait_until(lambda job=job: job in obstacles.stopped, 120)


def run_jobs(nearjoin, minio, folder, cache):
    put_table(minio, "queries.parquet", items(1000, 2))
    put_table(minio, "items/a.parquet", items(0, 260))  # Enough for one query to read only their codes.
    put_table(minio, "items/b.parquet", items(1000, 2))  # Each query's best row, until the refresh hides it.
    nearjoin.run(*INDEX, "--deletion-vectors")
    put_table(minio, "items/b.parquet", items(260, 4))
    nearjoin.run(*INDEX)
    put_table(minio, "grown/a.parquet", items(0, 100))
    nearjoin.run(*INDEX_OF_GROWN)
    put_table(minio, "grown/b.parquet", items(100, 1))
    nearjoin.run(*JOIN, "--out", f"{ROOT}/finished.parquet")
    kill_after_one_part(nearjoin, minio)

    catalog, obstacles = new_catalog(minio, folder), Obstacles()
    with s3_front(minio, obstacles) as env:
        options = [*SIZES, "--state", f"{ROOT}/state", "--cache", cache]
        cluster = Cluster(nearjoin, folder / "cluster", 1, *options, env=env)
        try:
            client = ["--cluster", cluster.file]
            night = [*JOIN, *THROUGH_INDEX, *client, "--out", f"{ROOT}/nights", "--partition"]
            nearjoin.run(*night, "day=1", "--job-id", "done")
            end_jobs(nearjoin, catalog, cluster)
            queue = ["--min-workers", 2, "--detach"]
            nearjoin.run(*night, "day=2", *WITH_CONDITIONS, "--job-id", "queued", *queue)
            nearjoin.run(*INDEX_OF_GROWN, *client, "--job-id", "refresh", *queue)
            stop_jobs(nearjoin, catalog, cluster, obstacles)
            wait_until(lambda: has_recorded_a_part(minio, "midway"))
        finally:
            for node in cluster.nodes:
                cluster.kill(node)
            nearjoin.close()
            obstacles.are_killed.set()


def write_samples(release):
    with tempfile.TemporaryDirectory() as folder, serving(Path(folder) / "nothing", Path(folder)) as minio:
        os.environ |= minio.env | {"XDG_STATE_HOME": folder, "NEARJOIN_BIN": str(BINARY)}
        run_jobs(Nearjoin(), minio, Path(folder), release / "cache")
        for key in keys_in(minio):
            (file := release / "bucket" / key).parent.mkdir(parents=True, exist_ok=True)
            minio.client.download_file(BUCKET, key, file)


if __name__ == "__main__":
    write_samples(Path(sys.argv[1]).resolve())
