"""What release 0.3.0 stored still opens whole, and each job that it left in the queue ends truly.

That release wrote release_0_3_0/ through bucket_samples.py.
"""

import json
import shutil

import pytest
from bucket_samples import (
    BUCKET,
    INDEX,
    JOIN,
    ROOT,
    THROUGH_INDEX,
    UNFINISHED,
    WITH_CONDITIONS,
    items,
    join_of,
    keys_in,
    new_catalog,
    out_of,
    put_table,
    serving,
)
from deltalake import DeltaTable
from harness import BINARY, CANCELLED, E2E, INPUT, wait_until
from oracle import brute_force, read_rows, rows_of
from test_upgrade_from_2475b0b import expected, rows_in, stored

from nearjoin import wait

RELEASE = E2E / "release_0_3_0"


@pytest.fixture
def minio(nearjoin, tmp_path):
    with serving(RELEASE / "bucket", tmp_path) as server:
        nearjoin.env |= server.env
        yield server


@pytest.fixture
def upgraded(minio, start_cluster):
    return start_cluster(2, "--threads", 1, "--state", f"{ROOT}/state")


def rows_of_job(minio, job):
    return rows_of(stored(minio, out_of(job))) if job.endswith("-file") else rows_in(minio, job)


def run_of(records, job):
    return json.loads((RELEASE / f"bucket/{records}/jobs/{job}/plan.json").read_text())["run_id"]


def version_of(minio, name):
    return DeltaTable(f"{ROOT}/{name}", storage_options=minio.storage_options).version()


def test_a_file_is_verified_and_replaced(nearjoin, minio):
    out = ["--out", f"{ROOT}/finished.parquet"]
    nearjoin.run("verify", *JOIN[1:], *out)
    nearjoin.run(*JOIN, *out, *WITH_CONDITIONS)
    assert rows_of(stored(minio, "finished.parquet")) == expected(minio, WITH_CONDITIONS)


@pytest.mark.parametrize(
    "options", [[], WITH_CONDITIONS, ["--approx", "--nprobe", 2]], ids=["exact", "conditions", "approx"]
)
def test_a_join_takes_its_rows_from_that_index(nearjoin, minio, tmp_path, options):
    assert any("deletion_vector_" in key for key in keys_in(minio))
    join = [*JOIN, *THROUGH_INDEX, *options, "--out", tmp_path / "out"]
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == expected(minio, options)
    for key in keys_in(minio):
        if key.startswith("index/data/"):
            minio.client.delete_object(Bucket=BUCKET, Key=key)
    assert "index/data/" in nearjoin.run(*join, code=INPUT).stderr


@pytest.mark.parametrize("queries", [1, 2], ids=["codes", "rows"])
def test_a_worker_keeps_its_cache_of_that_index(nearjoin, minio, start_cluster, tmp_path, queries):
    cache = shutil.copytree(RELEASE / "cache", tmp_path / "cache")
    client = ["--cluster", start_cluster(1, "--threads", 1, "--cache", cache).file]
    put_table(minio, "batch.parquet", batch := stored(minio, "queries.parquet").slice(0, queries))
    tables = ["--queries", f"{ROOT}/batch.parquet", "--base", f"{ROOT}/items", *THROUGH_INDEX]
    report = nearjoin.json("join", *tables, "-k", queries, "--out", tmp_path / "out", *client)
    assert read_rows(tmp_path / "out") == brute_force(batch, stored(minio, "items"), queries)
    assert report["bytes_from_cache"] > 0


def test_that_index_is_refreshed_and_cleaned(nearjoin, minio, tmp_path):
    put_table(minio, "items/c.parquet", items(1000, 1))
    assert nearjoin.json(*INDEX)["kept_rows"] >= 260
    nearjoin.run("clean", "--out", f"{ROOT}/index", "--retention", "0s", "--delete")
    nearjoin.run(*JOIN, *THROUGH_INDEX, "--out", tmp_path / "out")
    assert read_rows(tmp_path / "out") == expected(minio)


def test_jobs_without_a_cluster_finish(nearjoin, minio):
    assert nearjoin.json(*UNFINISHED)["run_id"] == run_of("unfinished/_nearjoin", "night")
    assert rows_in(minio, "unfinished") == expected(minio)
    for job, records in [("alone-attempted", "{}/_nearjoin"), ("alone-attempted-file", ".{}.nearjoin")]:
        assert nearjoin.json(*join_of(job))["run_id"] == run_of(records.format(out_of(job)), job)
        assert rows_of_job(minio, job) == expected(minio)
    assert not [key for key in keys_in(minio) if key.startswith(".alone-")]


def test_a_cluster_keeps_its_endings(nearjoin, minio, upgraded):
    endings = {
        "done": ("committed", 0),
        "done-file": ("committed", 0),
        "offered": ("offered", 0),
        "taken": ("offered", 0),
        "withdrawn": ("failed", INPUT),
        "cancelled-offer": ("cancelled", CANCELLED),
    }
    for job, (state, code) in endings.items():
        assert nearjoin.json("wait", job, "--cluster", upgraded.file, code=code)["state"] == state
    listed = {job["job_id"]: job["state"] for job in upgraded.status()["jobs"]}
    assert {job: listed[job] for job in endings} == {job: state for job, (state, _) in endings.items()}
    assert rows_in(minio, "nights", day="1") == expected(minio)
    assert nearjoin.json(*join_of("withdrawn")[:-2])["version"] == 1
    assert rows_in(minio, "withdrawn") == expected(minio)


def test_a_cluster_finishes_its_queue(nearjoin, minio, upgraded):
    client = ["--cluster", upgraded.file]
    assert nearjoin.json("wait", "queued", *client)["version"] == 1
    assert rows_in(minio, "nights", day="2") == expected(minio, WITH_CONDITIONS)
    report = nearjoin.json("wait", "refresh", *client)
    assert report["result_rows"] == len(stored(minio, "grown"))
    assert nearjoin.json("wait", "cancelling", *client, code=CANCELLED)["state"] == "cancelled"
    jobs = ["midway", "decided", "attempted", "published", "attempted-file", "published-file"]
    for job in jobs:
        assert nearjoin.json("wait", job, *client)["run_id"] == run_of("state", job)
        assert rows_of_job(minio, job) == expected(minio)
    wait_until(lambda: not {f"state/queue/{job}" for job in jobs} & set(keys_in(minio)))
    for table in jobs[:4]:
        nearjoin.run("clean", "--out", f"{ROOT}/{table}", "--retention", "0s", "--delete")
        assert (version_of(minio, table), rows_in(minio, table)) == (0, expected(minio))
    assert not [key for key in keys_in(minio) if "_writes_version_" in key and "alone-" not in key]


def test_a_job_that_was_withdrawing_commits_nothing(nearjoin, minio, upgraded):
    assert nearjoin.run(
        "wait", "withdrawing", "--cluster", upgraded.file, "--patience", 5, code=None
    ).returncode
    assert version_of(minio, "withdrawing") == 0
    nearjoin.run(*join_of("withdrawing")[:-2], "--cluster", upgraded.file)
    assert rows_in(minio, "withdrawing") == expected(minio)


def test_offers_are_committed_to_their_iceberg_tables_once(nearjoin, minio, upgraded, tmp_path, monkeypatch):
    for name, value in (nearjoin.env | {"NEARJOIN_BIN": str(BINARY)}).items():
        monkeypatch.setenv(name, value)
    catalog = new_catalog(minio, tmp_path)
    for job in "offered", "taken", "decided-offer", "published-offer":
        metadata = max(key for key in keys_in(minio) if key.startswith(f"lake/db/{job}/metadata/0"))
        table = catalog.register_table(("db", job), f"{ROOT}/{metadata}")
        assert wait(job, upgraded.file, out=table).report["state"] == "committed"
        assert (len(table.snapshots()), rows_of(table.scan().to_arrow())) == (1, expected(minio))
