"""What the release at commit 2475b0b stored still opens whole, and a job that it left unfinished finishes.

That release wrote release_2475b0b/ through bucket_samples.py.
"""

import json
import shutil

import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from bucket_samples import (
    BUCKET,
    INDEX,
    JOIN,
    ROOT,
    THROUGH_INDEX,
    UNFINISHED,
    WITH_CONDITIONS,
    K,
    items,
    keys_in,
    new_catalog,
    put_table,
    serving,
)
from deltalake import DeltaTable
from harness import BINARY, E2E
from oracle import brute_force, read_rows, rows_of

from nearjoin import wait

RELEASE = E2E / "release_2475b0b"


@pytest.fixture
def minio(nearjoin, tmp_path):
    with serving(RELEASE / "bucket", tmp_path) as server:
        nearjoin.env |= server.env
        yield server


def stored(minio, key):
    return pq.read_table(f"{BUCKET}/{key}", filesystem=minio.filesystem)


def expected(minio, options=()):
    base = stored(minio, "items")
    return brute_force(
        stored(minio, "queries.parquet"),
        base.filter(pc.field("id") > 20) if options == WITH_CONDITIONS else base,
        K,
    )


def rows_in(minio, name, day=None):
    rows = DeltaTable(f"{ROOT}/{name}", storage_options=minio.storage_options).to_pyarrow_table()
    return rows_of(rows.filter(pc.field("day") == day).drop_columns("day") if day else rows)


def test_a_file_is_verified_and_replaced(nearjoin, minio):
    out = ["--out", f"{ROOT}/finished.parquet"]
    nearjoin.run("verify", *JOIN[1:], *out)
    nearjoin.run(*JOIN, *out, *WITH_CONDITIONS)
    assert rows_of(stored(minio, "finished.parquet")) == expected(minio, WITH_CONDITIONS)


@pytest.fixture
def cached(minio, start_cluster, tmp_path):
    cache = shutil.copytree(RELEASE / "cache", tmp_path / "cache")
    return [
        *THROUGH_INDEX,
        "--out",
        tmp_path / "out",
        "--cluster",
        start_cluster(1, "--threads", 1, "--cache", cache).file,
    ]


@pytest.mark.parametrize("query", [0, 1])
def test_a_small_batch_is_answered_from_the_base(nearjoin, minio, cached, tmp_path, query):
    put_table(minio, "one.parquet", one := stored(minio, "queries.parquet").slice(query, 1))
    report = nearjoin.json(
        "join", "--queries", f"{ROOT}/one.parquet", "--base", f"{ROOT}/items", "-k", 1, *cached
    )
    base = stored(minio, "items")
    assert read_rows(tmp_path / "out") == brute_force(one, base, 1)
    assert report["bytes_from_cache"] == 0


@pytest.mark.parametrize(
    "options", [[], WITH_CONDITIONS, ["--approx", "--nprobe", 2]], ids=["exact", "conditions", "approx"]
)
def test_a_join_takes_no_row_from_that_index_or_its_cache(nearjoin, minio, cached, tmp_path, options):
    assert any("deletion_vector_" in key for key in keys_in(minio))
    files = [key for key in keys_in(minio) if key.startswith("index/data/")]
    assert files
    for key in files:
        minio.filesystem.delete_file(f"{BUCKET}/{key}")
    report = nearjoin.json(*JOIN, *options, *cached)
    assert read_rows(tmp_path / "out") == expected(minio, options)
    assert report["bytes_from_cache"] == 0


def test_an_index_is_built_afresh_and_cleaned(nearjoin, minio, tmp_path):
    put_table(minio, "items/b.parquet", items(1000, 1))
    report = nearjoin.json(*INDEX)
    assert (report["kept_rows"], report["result_rows"]) == (0, len(stored(minio, "items")))
    nearjoin.run("clean", "--out", f"{ROOT}/index", "--retention", "0s", "--delete")
    nearjoin.run(*JOIN, *THROUGH_INDEX, "--out", tmp_path / "out")
    assert read_rows(tmp_path / "out") == expected(minio)


def test_an_unfinished_join_finishes(nearjoin, minio):
    plan = json.loads((RELEASE / "bucket/unfinished/_nearjoin/jobs/night/plan.json").read_text())
    assert nearjoin.json(*UNFINISHED)["run_id"] == plan["run_id"]
    assert rows_in(minio, "unfinished") == expected(minio)


def test_a_cluster_keeps_its_jobs(nearjoin, minio, start_cluster):
    client = ["--cluster", start_cluster(2, "--threads", 1, "--state", f"{ROOT}/state").file]
    assert [nearjoin.json("wait", job, *client)["version"] for job in ("done", "queued")] == [0, 1]
    assert rows_in(minio, "nights", day="1") == expected(minio)
    assert rows_in(minio, "nights", day="2") == expected(minio, WITH_CONDITIONS)


def test_a_refresh_that_waited_for_workers_builds_its_index_afresh(nearjoin, minio, start_cluster):
    cluster = start_cluster(2, "--threads", 1, "--state", f"{ROOT}/state")
    report = nearjoin.json("wait", "refresh", "--cluster", cluster.file)
    assert (report["kept_rows"], report["result_rows"]) == (0, len(stored(minio, "grown")))


def test_an_offer_is_committed_to_its_iceberg_table(nearjoin, minio, start_cluster, tmp_path, monkeypatch):
    for name, value in (nearjoin.env | {"NEARJOIN_BIN": str(BINARY)}).items():
        monkeypatch.setenv(name, value)
    metadata = max(key for key in keys_in(minio) if key.endswith(".metadata.json"))
    table = new_catalog(minio, tmp_path).register_table("db.matches", f"{ROOT}/{metadata}")
    wait("offered", start_cluster(1, "--threads", 1, "--state", f"{ROOT}/state").file, out=table)
    assert rows_of(table.scan().to_arrow()) == expected(minio)
