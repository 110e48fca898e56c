"""What may happen between an Iceberg job and the call that waits for it or repeats it."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pyarrow.parquet as pq
import pytest
from defects import A_PART, Before, pausing_after
from harness import wait_until
from test_iceberg_output import (
    assert_no_orphans,
    at_next_commit,
    history,
    inputs,  # noqa: F401
    join,
    new_table,
    offer,
    stopped,
)

import nearjoin
from nearjoin._iceberg.namesakes import INPUTS, OPTIONS
from nearjoin._iceberg.offers import Offers


def damage(job_id):
    part = next(Path("lake").glob(f"**/data/{job_id}-*/*.pq"))
    content = bytearray(part.read_bytes())
    scores = pq.read_metadata(part).row_group(0).column(3)
    content[
        (scores.dictionary_page_offset or scores.data_page_offset) + scores.total_compressed_size - 1
    ] ^= 4
    part.write_bytes(content)


def lose_records():
    shutil.rmtree(next(Path("lake").rglob("_nearjoin")))


@pytest.mark.parametrize("has_checksums", [True, False], ids=["new", "earlier release"])
@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "sound"])
def test_a_wait_commits_only_sound_parts(cluster, has_checksums, is_damaged):
    table = new_table()
    job_id = offer(table, cluster, job_id=f"night{has_checksums:d}{is_damaged:d}")
    if not has_checksums:
        file = next(Path("lake").rglob("_offers/*.json"))
        record = json.loads(file.read_text())
        del record["nearjoinCrc32"]
        for part in record["parts"]:
            del part["crc32"]
        file.write_text(json.dumps(record))
    if is_damaged:
        damage(job_id)
        with pytest.raises(nearjoin.InputError, match=r"\.pq is damaged"):
            nearjoin.wait(job_id, cluster, out=table)
    else:
        nearjoin.wait(job_id, cluster, out=table)
    assert history(table) == ([] if is_damaged else [3])


def test_a_retry_commits_no_damaged_part():
    def refuse(_commit):
        raise PermissionError

    table = new_table()
    at_next_commit(table, refuse)
    with pytest.raises(nearjoin.InputError, match="cannot commit"):
        join(table, job_id="night")
    damage("night")
    with pytest.raises(nearjoin.InputError, match=r"\.pq is damaged"):
        join(table, job_id="night")
    assert history(table) == []


def test_a_call_does_not_read_back_the_parts_that_it_has_just_made(monkeypatch):
    monkeypatch.delattr(Offers, "find_damaged")
    join(table := new_table(), patience=1)
    assert history(table) == [3]


def test_a_retry_without_records_replaces_no_later_result(cluster):
    table = new_table()
    monday = join(table, 1, job_id="remembered")
    join(table, 2)
    for _ in range(2):
        retry = join(table, 1, job_id="remembered", cluster=cluster)
        assert (retry.report["run_id"], retry.version) == (monday.report["run_id"], monday.version)
    join(table, 3)
    assert join(table, 1, job_id="remembered", cluster=cluster).report["state"] == "committed"
    assert history(table) == [1, 2, 3]
    assert_no_orphans(table)


def test_an_id_without_records_takes_other_options_but_no_changed_input():
    table = new_table()
    join(table, 1, job_id="night")
    lose_records()
    join(table, 2, job_id="night")
    lose_records()
    pq.write_table(pq.read_table("base.parquet").slice(1), "base.parquet")
    with pytest.raises(nearjoin.UsageError, match="has changed since"):
        join(table, 2, job_id="night")
    assert history(table) == [1, 2]


@pytest.mark.parametrize("kind", ["iceberg", "delta", "file.parquet"])
def test_a_retry_without_records_may_pass_the_same_rows_in_memory(cluster, tmp_path, kind):
    job = {"out": new_table() if kind == "iceberg" else tmp_path / kind, "job_id": f"in-memory-{kind}"}
    queries = pq.read_table("queries.parquet")
    first = nearjoin.join(queries, "base.parquet", 1, **job)
    retry = nearjoin.join(queries, "base.parquet", 1, cluster=cluster, **job)
    assert retry.report["run_id"] == first.report["run_id"]


def expire(table, result):
    table.refresh().maintenance.expire_snapshots().by_id(result.version).commit()


def test_a_retry_without_records_or_a_snapshot_replaces_no_later_result():
    table = new_table()
    monday = join(table, 1, job_id="a-monday")
    join(table, 2)
    lose_records()
    expire(table, monday)
    for _ in range(2):
        retry = join(table, 1, job_id="a-monday")
        assert (retry.report["run_id"], retry.version) == (monday.report["run_id"], None)
    join(table, 1, job_id="a")
    assert history(table) == [2, 1]


def test_such_an_id_takes_other_options_but_no_changed_input():
    table = new_table()
    first = join(table, 1, job_id="night")
    lose_records()
    join(table, 3)
    expire(table, first)
    second = join(table, 2, job_id="night")
    join(table, 4)
    expire(table, second)
    assert history(table) == [3, 4]
    lose_records()
    pq.write_table(pq.read_table("base.parquet").slice(1), "base.parquet")
    with pytest.raises(nearjoin.UsageError, match=r"base\.parquet has changed since"):
        join(table, 2, job_id="night")


def test_a_table_with_the_properties_of_another_knows_none_of_its_ids():
    join(table := new_table(), 1, job_id="night")
    table.catalog.drop_table(table.name())
    join(successor := new_table(properties=table.properties), 1, job_id="night")
    assert history(successor) == [1]


@pytest.mark.parametrize("retry", ["the same", "after an expiry", "with other rows"])
def test_a_job_that_0_4_0_committed_from_memory_is_known(monkeypatch, retry):
    def read_as_0_4_0(*arguments, read=Offers.read):
        if found := read(*arguments):
            found.record["notes"] = {name: found.record["notes"][name] for name in (INPUTS, OPTIONS)}
        return found

    table, queries = new_table(), pq.read_table("queries.parquet")
    with monkeypatch.context() as patch:
        patch.setattr(Offers, "read", read_as_0_4_0)
        first = nearjoin.join(queries, "base.parquet", 1, out=table, job_id="night")
    noted = [name for name in table.properties if name.startswith("nearjoin.run.")]
    table.transaction().remove_properties(*noted).commit_transaction()
    join(table, 2)
    lose_records()
    if retry == "after an expiry":
        expire(table, first)
    if retry == "with other rows":
        queries = queries.take(list(reversed(range(len(queries)))))
    nearjoin.join(queries, "base.parquet", 1, out=table, job_id="night", base_id_column="id")
    assert history(table)[-1] == (1 if retry == "with other rows" else 2)


@pytest.mark.parametrize("moment", [A_PART, "*/outcome.json"])
def test_a_rerun_without_an_id_follows_a_command_that_waits(tmp_path, monkeypatch, moment):
    def kill_at(pattern, folder, k, **options):
        folder.mkdir()
        with monkeypatch.context() as patch, ThreadPoolExecutor() as pool:
            patch.setenv("LD_PRELOAD", str(pausing_after(pattern, folder)["LD_PRELOAD"]))
            call = pool.submit(join, table, k, **options)
            wait_until(lambda: stopped(psutil.Process().children()))
            stopped(psutil.Process().children()).kill()
            assert call.exception()

    table = new_table()
    kill_at(moment, tmp_path / "first", 1)
    (plan,) = Path("lake").rglob("plan.json")
    kill_at(Before("*/_clock.probe"), tmp_path / "waits", 2, job_id="night")
    time.sleep(0.3)  # Commands that begin together may come in either order.
    assert join(table, 1).report["run_id"] == plan.parent.name
    with pytest.raises(nearjoin.CancelledError):
        join(table, 2, job_id="night")
    assert history(table) == [1]
