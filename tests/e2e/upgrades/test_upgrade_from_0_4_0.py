"""What release 0.4.0 stored still opens whole, and each job that it left in the queue ends truly.

That release wrote release_0_4_0/ through bucket_samples.py.
"""

import json

import pytest
import test_upgrade_from_0_3_0 as earlier
from bucket_samples import ROOT, UNFINISHED, WITH_CONDITIONS, join_of, keys_in, out_of, serving
from harness import CANCELLED, E2E, INPUT, USAGE, wait_until
from test_upgrade_from_0_3_0 import rows_of_job, version_of
from test_upgrade_from_2475b0b import expected, rows_in, stored

RELEASE = E2E / "release_0_4_0"

# These hold for both releases.
upgraded = earlier.upgraded
test_a_file_is_verified_and_replaced = earlier.test_a_file_is_verified_and_replaced
test_a_join_takes_its_rows_from_that_index = earlier.test_a_join_takes_its_rows_from_that_index
test_that_index_is_refreshed_and_cleaned = earlier.test_that_index_is_refreshed_and_cleaned
test_offers_are_committed_once = earlier.test_offers_are_committed_to_their_iceberg_tables_once


@pytest.fixture
def minio(nearjoin, tmp_path):
    with serving(RELEASE / "bucket", tmp_path) as server:
        nearjoin.env |= server.env
        yield server


def run_of(records, job):
    return json.loads((RELEASE / f"bucket/{records}/jobs/{job}/plan.json").read_text())["run_id"]


@pytest.mark.parametrize("queries", [1, 2], ids=["codes", "rows"])
def test_a_worker_keeps_its_cache(nearjoin, minio, start_cluster, tmp_path, monkeypatch, queries):
    monkeypatch.setattr(earlier, "RELEASE", RELEASE)
    earlier.test_a_worker_keeps_its_cache_of_that_index(nearjoin, minio, start_cluster, tmp_path, queries)


def test_a_killed_job_without_a_cluster_finishes(nearjoin, minio):
    assert nearjoin.json(*UNFINISHED)["run_id"] == run_of("unfinished/_nearjoin", "night")
    assert rows_in(minio, "unfinished") == expected(minio)


@pytest.mark.parametrize("job", ["decided", "attempted", "decided-file", "attempted-file"])
def test_a_job_without_a_cluster_finishes_its_commit(nearjoin, minio, job):
    job = f"alone-{job}"
    records = f".{out_of(job)}.nearjoin" if job.endswith("-file") else f"{job}/_nearjoin"
    for _retry in range(2):
        assert nearjoin.json(*join_of(job))["run_id"] == run_of(records, job)
        assert rows_of_job(minio, job) == expected(minio)


def test_a_cluster_keeps_its_endings(nearjoin, minio, upgraded):
    endings = {
        "done": ("committed", 0),
        "done-file": ("committed", 0),
        "offered": ("offered", 0),
        "taken": ("offered", 0),
        "failed": ("failed", INPUT),
        "cancelled-offer": ("cancelled", CANCELLED),
    }
    client = ["--cluster", upgraded.file]
    for job, (state, code) in endings.items():
        assert nearjoin.json("wait", job, *client, code=code)["state"] == state
    assert rows_in(minio, "nights", day="1") == expected(minio)
    assert nearjoin.json(*join_of("done-file"), *client)["run_id"] == run_of("state", "done-file")
    nearjoin.run(*join_of("done-file"), *WITH_CONDITIONS, *client, code=USAGE)
    assert rows_of_job(minio, "done-file") == expected(minio)


def test_a_cluster_finishes_its_queue(nearjoin, minio, upgraded):
    client = ["--cluster", upgraded.file]
    assert nearjoin.json("wait", "queued", *client)["version"] == 1
    assert rows_in(minio, "nights", day="2") == expected(minio, WITH_CONDITIONS)
    assert nearjoin.json("wait", "refresh", *client)["result_rows"] == len(stored(minio, "grown"))
    assert nearjoin.json("wait", "cancelling", *client, code=CANCELLED)["state"] == "cancelled"
    tables = ["midway", "decided", "attempted", "published"]
    jobs = [*tables, "decided-file", "attempted-file", "published-file"]
    for job in jobs:
        assert nearjoin.json("wait", job, *client)["run_id"] == run_of("state", job)
        assert rows_of_job(minio, job) == expected(minio)
    wait_until(lambda: not {f"state/queue/{job}" for job in jobs} & set(keys_in(minio)))
    for table in tables:
        nearjoin.run("clean", "--out", f"{ROOT}/{table}", "--retention", "0s", "--delete")
        assert (version_of(minio, table), rows_in(minio, table)) == (0, expected(minio))
