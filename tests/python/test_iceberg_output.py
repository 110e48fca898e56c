"""Iceberg tables as outputs, read back by PyIceberg from a real SQL catalog."""

import datetime
import errno
import json
import os
import shutil
import signal
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from defects import pausing_after
from harness import wait_until
from iceberg_tables import on_minio
from minio import Minio
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException, CommitStateUnknownException
from pyiceberg.table import StaticTable
from pyiceberg.types import StringType
from rest_catalog import through_rest

import nearjoin
from nearjoin._process import run

RESULT = {"query_id": pa.int64(), "rank": pa.int32(), "base_id": pa.int64(), "score": pa.float64()}
OPEN_TABLE = """
import os, nearjoin
from pyiceberg.catalog.sql import SqlCatalog
table = SqlCatalog("lake", uri="sqlite:///lake.db").load_table("db.matches")
"""


@pytest.fixture(autouse=True)
def inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    pq.write_table(make_table(QUERIES), "queries.parquet")
    pq.write_table(make_table(BASE, shop=np.arange(len(BASE)) % 7), "base.parquet")


def open_catalog(**settings):
    here = Path.cwd()
    catalog = SqlCatalog(
        "lake", uri=f"sqlite:///{here}/lake.db", **{"warehouse": f"file://{here}/lake"} | settings
    )
    catalog.create_namespace_if_not_exists("db")
    return catalog


def new_table(columns=(), partition_by=(), properties=None, **settings):
    table = open_catalog(**settings).create_table(
        "db.matches", pa.schema(columns), properties=properties or {}
    )
    for column, transform in dict(partition_by).items():
        table.update_spec().add_field(column, transform).commit()
    return table


def daily_table(kind=None):
    return new_table({"day": kind or pa.int32()}, {"day": "identity"})


def join(table, k=3, **options):
    return nearjoin.join("queries.parquet", "base.parquet", k, out=table, **options)


def offer(table, cluster, k=3, **options):
    """The id of a job that has ended and cleaned up, and that nobody has committed."""
    job_id = nearjoin.submit("queries.parquet", "base.parquet", k, out=table, cluster=cluster, **options)
    report = run(["wait"], {"job_id": job_id, "cluster": cluster})
    wait_until(lambda: not Path(report["out"], "_data", report["run_id"]).exists())
    return job_id


def history(table):
    """The k of each snapshot, all of which must be whole."""
    found = []
    for snapshot in table.refresh().snapshots():
        scan = table.scan(snapshot_id=snapshot.snapshot_id)
        found.append(int(snapshot.summary["total-records"]) // len(QUERIES))
        assert_nearest(scan, k=found[-1])
    return found


def stored(pattern="*.pq"):
    return {f"file://{file}" for file in Path("lake").absolute().rglob(pattern)}


def assert_no_orphans(table):
    snapshots = table.refresh().snapshots()
    manifests = {manifest for snapshot in snapshots for manifest in snapshot.manifests(table.io)}
    files = {entry.data_file.file_path for each in manifests for entry in each.fetch_manifest_entry(table.io)}
    assert stored() | stored("*.parquet") == files
    assert stored("*.avro") == {m.manifest_path for m in manifests} | {s.manifest_list for s in snapshots}


def at_next_commit(table, action):
    """`action` gets the commit, as a function to call or not."""

    def commit_table(*arguments):
        del table.catalog.commit_table
        return action(lambda: table.catalog.commit_table(*arguments))

    table.catalog.commit_table = commit_table


def stopped(processes):
    return next((process for process in processes if process.status() == psutil.STATUS_STOPPED), None)


def test_each_job_is_one_snapshot_that_replaces_all_rows():
    table = new_table()
    first = join(table, 2, block_rows=16)
    assert table.schema().as_arrow() == pa.schema(RESULT)
    second = join(table, 5, job_id="second", base_columns=["shop"])
    assert table.current_snapshot().snapshot_id == second.version
    assert history(table) == [2, 5]
    assert_nearest(first, k=2)
    assert_nearest(second, k=5)
    rows = table.scan().to_arrow()
    assert rows["base_shop"].to_pylist() == [id_ % 7 for id_ in rows["base_id"].to_pylist()]
    summary = table.current_snapshot().summary
    assert summary["nearjoinJobId"] == second.report["run_id"]
    assert json.loads(summary["nearjoinInputs"])["base"]["rows"] == len(BASE)
    assert json.loads(summary["nearjoinOptions"])["k"] == 5

    table.append(rows)
    table.manage_snapshots().create_branch(
        table.current_snapshot().snapshot_id, "main", min_snapshots_to_keep=9
    ).commit()
    join(table, 1)
    assert table.refs()["main"].min_snapshots_to_keep == 9
    assert_nearest(table.scan(), k=1)
    assert len(table.current_snapshot().manifests(table.io)) == 2
    assert len(stored("_offers/*")) == 1
    assert_no_orphans(table)


def test_files_get_the_ids_and_types_of_the_table():
    columns = [("gone", pa.int64()), ("note", pa.string()), ("score", pa.float64()), ("rank", pa.int64())]
    columns += [pa.field("Base_ID", pa.int32(), nullable=False), pa.field("old", pa.int64(), nullable=False)]
    table = new_table(columns)
    table.update_schema().delete_column("gone").rename_column("old", "query_id").commit()
    assert_nearest(join(table), k=3)
    ids = {field.name: int(field.metadata[b"PARQUET:field_id"]) for field in pq.read_schema(stored().pop())}
    assert ids == {"score": 3, "rank": 4, "base_id": 5, "query_id": 6}
    table.update_schema().rename_column("Base_ID", "base_id").commit()
    assert_nearest(table.scan(), k=3)
    assert table.scan().to_arrow()["note"].null_count == 3 * len(QUERIES)


CARRIED = {
    "small": pa.array([-1, None], pa.int8()),
    "text": pa.array(["a", None]),
    "price": pa.array([Decimal("1.50"), None]),
    "seen": pa.array([datetime.datetime(2027, 1, 5, 3), None]),
    "zoned": pa.array([datetime.datetime(2027, 1, 5, 3, tzinfo=datetime.UTC), None]),
    "tags": pa.array([["a", None], None]),
    "shop": pa.array([{"name": "a", "hours": [{"from": 9}]}, None]),
    "counts": pa.array([[("a", [1])], None], pa.map_(pa.string(), pa.list_(pa.int64()))),
    "levels": pa.array([{"low": 1}, None], pa.struct({"low": pa.int8()})),
}
ONLY_IF_DECLARED = {
    "key": pa.array([uuid.UUID(int=7).bytes, None], pa.uuid()),
    "hash": pa.array([b"abc", None], pa.binary(3)),
    "opens": pa.array([datetime.time(9), None]),
}


@pytest.mark.parametrize("is_declared", [False, True])
def test_carried_columns_of_each_kind(is_declared):
    carried = CARRIED | (ONLY_IF_DECLARED if is_declared else {})
    declared = RESULT | {f"base_{name}": values.type for name, values in carried.items()}
    table = new_table(declared if is_declared else ())
    for _ in range(2):
        nearjoin.join(QUERIES[:1], make_table(BASE[:2], **carried), out=table, base_columns=list(carried))
        rows = table.scan().to_arrow().sort_by("base_id")
        for name, values in carried.items():
            assert rows[f"base_{name}"].to_pylist() == values.to_pylist()


@pytest.mark.parametrize(
    ("kind", "one", "respelt", "other"),
    [
        (pa.string(), "a", "a", "b"),
        (pa.int64(), 0, "00", 1),
        (pa.date32(), datetime.date(2027, 1, 5), "20270105", datetime.date(2027, 1, 6)),
    ],
)
def test_a_job_replaces_only_its_partition(cluster, kind, one, respelt, other):
    table = daily_table(kind)
    earliest = offer(table, cluster, 4, partition={"day": other})
    join(table, 2, partition={"day": one})
    assert_nearest(nearjoin.wait(earliest, cluster, out=table), k=4)
    result = join(table, 3, partition={"day": respelt})
    assert set(result.to_arrow()["day"].to_pylist()) == {one}
    assert_nearest(table.scan(f"day = '{one}'"), k=3)
    assert_nearest(table.scan(f"day = '{other}'"), k=4)
    table.delete(f"day = '{one}'")
    assert_nearest(table.scan(), k=4)


def test_partitions_that_another_tool_has_rewritten_together():
    table = daily_table()
    for day in 1, 3:
        join(table, day, partition={"day": day})
    table.overwrite(table.scan().to_arrow())
    join(table, 2, partition={"day": 2})
    join(table, 5, partition={"day": 3})
    for day, k in {1: 1, 2: 2, 3: 5}.items():
        assert_nearest(table.scan(f"day = {day}"), k=k)
    assert table.current_snapshot().summary["total-records"] == str(8 * len(QUERIES))


def required(name):
    return [
        *((other, kind) for other, kind in RESULT.items() if other != name),
        pa.field(name, pa.int64(), False),
    ]


DAY = {"partition": {"day": "2027-01-05"}}


@pytest.mark.parametrize(
    ("table", "options", "message"),
    [
        (
            [{"id": pa.int64(), "score": pa.float64()}],
            {},
            "no table of results: it lacks query_id, rank, base_id",
        ),
        ([RESULT | {"score": pa.float32()}], {}, "'score' of the Iceberg table db.matches has type float"),
        ([RESULT | {"base_id": pa.string()}], {}, "'base_id' .* cannot hold the result's int64"),
        ([required("note")], {}, "'note' .* is required, and the result lacks it"),
        ([required("base_id")], {"keep_unmatched": True}, "'base_id' .* may have nulls"),
        ([required("base_shop")], {"base_columns": "shop"}, "'base_shop' .* may have nulls"),
        ([RESULT], DAY, "has no partitions"),
        ([RESULT, {"rank": "identity"}], {"partition": {"rank": 1}}, "'rank' is a column of the result"),
        ([{"day": pa.date32()}, {"day": "identity"}], {}, "is partitioned by day"),
        ([{"day": pa.int32()}, {"day": "identity"}], DAY, "int day, which cannot be '2027-01-05'"),
        ([{"day": pa.int32()}, {"day": "identity"}], {"partition": {"day": 2**31}}, "cannot be '2147483648'"),
        ([{"day": pa.date32()}, {"day": "month"}], DAY, r"month\(day\), which nearjoin cannot write"),
        (
            [{"day": pa.date32(), "n": pa.int32()}, {"day": "identity", "n": "identity"}],
            DAY,
            r"identity\(n\)",
        ),
        ([RESULT, {}, {"format-version": "1"}], {}, "format version 1"),
    ],
)
def test_what_a_table_cannot_take_is_refused_before_any_work(table, options, message):
    table = new_table(*table)
    before = {file for file in stored("*") if os.path.isfile(file.removeprefix("file://"))}
    with pytest.raises(nearjoin.UsageError, match=message):
        join(table, **options)
    assert {file for file in stored("*") if os.path.isfile(file.removeprefix("file://"))} == before


def test_a_job_is_called_committed_only_once_the_table_has_it(cluster):
    table = new_table()
    job = {"job_id": offer(table, cluster), "cluster": cluster}
    (listed,) = (
        each for each in run(["status"], {"cluster": cluster})["jobs"] if each["job_id"] == job["job_id"]
    )
    assert [report["state"] for report in (run(["wait"], job), run(["status"], job), listed)] == [
        "offered"
    ] * 3
    assert history(table) == []
    assert nearjoin.wait(**job, out=table).report["state"] == "committed"
    assert join(table, 2).report["state"] == "committed"
    assert history(table) == [3, 2]


def test_a_job_is_committed_only_to_its_own_table(cluster):
    table = new_table()
    job_id = offer(table, cluster)
    with pytest.raises(nearjoin.UsageError, match="pass that as `out`"):
        nearjoin.wait(job_id, cluster)
    with pytest.raises(nearjoin.UsageError, match="StaticTable"):
        nearjoin.wait(job_id, cluster, out=StaticTable.from_metadata(table.metadata_location))
    with pytest.raises(TypeError, match="IcebergTable"):
        join(table.metadata)
    renamed = table.catalog.rename_table("db.matches", "db.renamed")
    namesake = new_table()
    assert namesake.location() == renamed.location()
    with pytest.raises(nearjoin.UsageError, match="and not to the Iceberg table"):
        nearjoin.wait(job_id, cluster, out=namesake)
    with pytest.raises(nearjoin.InputError, match="made anew"):
        nearjoin.wait(job_id, cluster, out=table)
    folder = join(namesake, 1).out
    with pytest.raises(nearjoin.UsageError, match="pass the PyIceberg table"):
        join(folder)
    nearjoin.wait(job_id, cluster, out=renamed)
    assert (history(renamed), history(namesake)) == ([3], [1])


def test_empty_inputs_replace_no_rows_and_give_no_types():
    table = new_table()
    named = make_table(QUERIES, ids=[f"q{row}" for row in range(len(QUERIES))])
    assert nearjoin.join(QUERIES[:0], BASE, out=table).to_numpy().base_ids.size == 0
    nearjoin.join(named, BASE, 3, out=table)
    for nothing in {"query_where": "id = 'none'"}, {"base_where": "id < 0", "keep_unmatched": True}:
        with pytest.raises(nearjoin.InputError, match=r"db.matches as they were\n.*allow_empty=True"):
            nearjoin.join(named, "base.parquet", out=table, **nothing)
    assert table.refresh().scan().count() == 3 * len(QUERIES)
    nearjoin.join(named[:0], BASE, out=table, allow_empty=True)
    assert table.scan().count() == 0
    assert_no_orphans(table)


@pytest.mark.parametrize("fault", [CommitStateUnknownException, CommitFailedException, ConnectionError])
@pytest.mark.parametrize("lands", ["at once", "never", "during the retry"])
def test_a_commit_with_a_lost_reply_counts_once(fault, lands):
    table = new_table()

    def lose_reply(commit):
        if lands == "at once":
            commit()
        elif lands == "during the retry":
            at_next_commit(table, lambda retry: (commit(), retry()))
        raise fault("no reply")

    at_next_commit(table, lose_reply)
    assert_nearest(join(table), k=3)
    assert history(table) == [3]
    assert_no_orphans(table)


def test_a_catalog_that_stays_away_leaves_the_job_to_a_retry():
    table = new_table()

    def refuse(_):
        raise ConnectionError("no route")

    at_next_commit(table, refuse)
    with pytest.raises(nearjoin.UnavailableError, match="no route") as raised:
        join(table, patience=0.001)
    parts = stored()
    join(table, job_id=raised.value.job_id)
    assert (history(table), stored()) == ([3], parts)


@pytest.mark.parametrize("on_cluster", [False, True])
@pytest.mark.parametrize("last_act", ["None", "commit(*arguments)"])
def test_a_client_that_is_killed_at_the_commit(cluster, on_cluster, last_act):
    table = new_table()
    options = {"job_id": uuid.uuid4().hex, "cluster": str(cluster) if on_cluster else None}
    script = f"""{OPEN_TABLE}
commit = table.catalog.commit_table
table.catalog.commit_table = lambda *arguments: ({last_act}, os.kill(os.getpid(), 9))
nearjoin.join("queries.parquet", "base.parquet", 3, out=table, scratch=".", **{options})
"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == -signal.SIGKILL
    assert history(table) == ([] if last_act == "None" else [3])
    parts = stored()
    if on_cluster:
        assert_nearest(nearjoin.wait(**options, out=table), k=3)
    assert_nearest(join(table, **options), k=3)
    assert history(table) == [3]
    assert stored() <= parts


def test_an_earlier_job_never_replaces_a_later_one(cluster):
    table = new_table()
    first, second, third, fourth = (offer(table, cluster, k) for k in (1, 2, 3, 4))
    nearjoin.wait(second, cluster, out=table)
    with pytest.raises(nearjoin.CancelledError, match="later job"):
        nearjoin.wait(first, cluster, out=table)
    # The one that loses a race looks at the turns again.
    at_next_commit(table, lambda commit: (nearjoin.wait(fourth, cluster, out=table), commit()))
    with pytest.raises(nearjoin.CancelledError, match="later job"):
        nearjoin.wait(third, cluster, out=table)
    fifth = offer(table, cluster, 5)
    at_next_commit(table, lambda commit: (nearjoin.wait(fifth, cluster, out=table), commit()))
    join(table, 6)
    assert_nearest(nearjoin.wait(second, cluster, out=table), k=2)
    assert history(table) == [2, 4, 5, 6]
    assert_no_orphans(table)


def test_jobs_that_race_each_with_two_waiters(cluster):
    table = new_table()
    jobs = [
        nearjoin.submit("queries.parquet", "base.parquet", k, out=table, cluster=cluster) for k in range(1, 7)
    ]

    def committed_k(job_id):
        with suppress(nearjoin.CancelledError):
            return len(nearjoin.wait(job_id, cluster, out=table)) // len(QUERIES)
        return None

    with ThreadPoolExecutor(12) as threads:
        heard = list(threads.map(committed_k, jobs * 2))
    assert heard[:6] == heard[6:]
    assert history(table) == [*filter(None, heard[:5]), 6]


def test_turns_and_files_outlast_their_snapshots(cluster):
    table = daily_table()
    early, late = (offer(table, cluster, k, partition={"day": 1}) for k in (1, 2))
    expired = nearjoin.wait(late, cluster, out=table).version
    kept = join(table, partition={"day": 2}).version
    table.maintenance.expire_snapshots().by_id(expired).commit()
    for is_replaced in False, True:
        if is_replaced:
            join(table, 4, partition={"day": 1})
        with pytest.raises(nearjoin.CancelledError):
            nearjoin.wait(early, cluster, out=table)
        result = nearjoin.wait(late, cluster, out=table)
        assert (result.report["state"], result.version) == ("committed", None)
        with pytest.raises(nearjoin.InputError, match=r"was committed.* has expired"):
            result.to_arrow()
    assert_nearest(table.scan("day = 1", snapshot_id=kept), k=2)
    assert len(table.snapshots()) == 2


def test_a_new_column_never_takes_the_id_of_anothers():
    table = new_table(RESULT)
    at_next_commit(
        table, lambda commit: (table.update_schema().add_column("note", StringType()).commit(), commit())
    )
    with pytest.raises(nearjoin.InputError, match="no longer fit: base_shop"):
        join(table, base_columns="shop")
    join(table, base_columns="shop")
    assert history(table) == [3]
    assert_no_orphans(table)


@pytest.mark.parametrize("damage", ["missing", "damaged"])
def test_an_offer_that_is_not_whole_is_not_committed(cluster, damage):
    table = new_table()
    job_id = offer(table, cluster)
    if damage == "missing":
        next(Path("lake").rglob("*.pq")).unlink()
    else:
        record = next(Path("lake").rglob("_offers/*"))
        record.write_text(record.read_text().replace('"rows":', '"rows":1'))
    with pytest.raises(nearjoin.InputError, match=f"is {damage}"):
        nearjoin.wait(job_id, cluster, out=table)
    assert history(table) == []


@pytest.mark.parametrize("fate", ["killed", "cancelled"])
def test_a_worker_that_stops_after_its_first_part(tmp_path, monkeypatch, fate):
    table = new_table()
    join(table, 1)
    for name, value in pausing_after("*.pq", tmp_path).items():
        monkeypatch.setenv(name, str(value))
    with nearjoin.local_cluster(4, threads=1) as cluster:
        nodes = [psutil.Process(node["pid"]) for node in json.loads(cluster.read_text())["nodes"]]
        job_id = nearjoin.submit(
            "queries.parquet", "base.parquet", 3, out=table, cluster=cluster, block_rows=4
        )
        worker = wait_until(lambda: stopped(nodes))
        if fate == "killed":
            worker.kill()
            nearjoin.wait(job_id, cluster, out=table)
        else:
            nearjoin.cancel(job_id, cluster)
            worker.kill()
            with pytest.raises(nearjoin.CancelledError):
                nearjoin.wait(job_id, cluster, out=table)
            join(table)
        wait_until(lambda: not stored("*.probe"))
    assert history(table) == [1, 3]
    assert_no_orphans(table)


def test_a_failed_job_leaves_no_parts_even_late_ones():
    table = new_table(RESULT | {"query_id": pa.int32()})
    ids = [*range(len(QUERIES) - 1), 2**40]
    with pytest.raises(nearjoin.InputError, match="cannot write column 'query_id'"):
        nearjoin.join(make_table(QUERIES, ids), BASE, out=table, block_rows=4)
    assert (history(table), stored()) == ([], set())
    withdrawal = next(Path("lake").rglob("_offers/*"))
    (folder := withdrawal.parents[1] / "data" / withdrawal.stem).mkdir(parents=True, exist_ok=True)
    (folder / "late.pq").touch()
    join(table)
    assert_no_orphans(table)


def test_cleaning_leaves_an_interrupted_jobs_parts_to_the_next_commit(cluster, tmp_path):
    table = daily_table()
    folder = join(table, 1, partition={"day": 1}).out
    join(table, 2, partition={"day": 1}, cluster=cluster)
    wait_until(lambda: not stored("*.probe"))
    shutil.rmtree(f"{folder}/_offers")  # As a removal of orphan files may.
    waiting = offer(table, cluster, 3, partition={"day": 1})
    needed = stored()

    script = OPEN_TABLE + 'nearjoin.join("queries.parquet", "base.parquet", out=table, partition="day=1")'
    env = os.environ | pausing_after("*.pq", tmp_path)
    with psutil.Popen([sys.executable, "-c", script], env=env, stderr=subprocess.DEVNULL) as client:
        wait_until((tmp_path / "paused").exists)
        wait_until(lambda: stopped(client.children())).kill()
    cleaning = {"out": folder, "retention": "0s", "state": cluster.parent / "state"}
    with_parts = stored()
    assert with_parts > needed
    assert not [file for file in run(["clean"], cleaning)["files"] if file.endswith(".pq")]
    run(["clean", "--delete"], cleaning)
    with pytest.raises(nearjoin.UsageError):
        run(["clean", "--delete"], cleaning | {"out": table.location().removeprefix("file://")})
    assert stored() == with_parts
    nearjoin.wait(waiting, cluster, out=table)
    assert stored() == needed
    assert history(table) == [1, 2, 3]


def test_a_table_on_s3(tmp_path, monkeypatch):
    with Minio(tmp_path / "minio") as server:
        settings = on_minio(server)
        table, bucket = new_table(**settings), settings["warehouse"]
        items = table.catalog.create_table("db.items", make_table(BASE).schema)
        items.append(make_table(BASE))
        assert_nearest(nearjoin.join(QUERIES, items, 5, out=table), k=5)  # With the catalog's keys alone.
        read = json.loads(table.current_snapshot().summary["nearjoinInputs"])
        assert read["base"]["version"] == items.current_snapshot().snapshot_id
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        with nearjoin.local_cluster(2, threads=1) as cluster:
            first, superseded = offer(table, cluster, 1), offer(table, cluster, 2)
            nearjoin.wait(first, cluster, out=table)
            assert_nearest(join(table), k=3)
            with pytest.raises(nearjoin.CancelledError):
                nearjoin.wait(superseded, cluster, out=table)
        join(table, 4)
        assert history(table) == [5, 1, 3, 4]
        objects = server.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"))["Contents"]
        assert not [each for each in objects if f"/data/{superseded}" in each["Key"]]


@pytest.mark.parametrize("only_refs", [False, True])
def test_snapshots_that_a_catalog_does_not_load_keep_their_files(only_refs):
    table = new_table()
    with through_rest(table, {"snapshot-loading-mode": "refs"}, only_refs) as out:
        versions = [join(out, k, job_id=f"night-{k}").version for k in (1, 2, 3)]
        if not only_refs:
            assert join(out, 2, job_id="night-2").version == versions[1]
    assert history(table) == [1, 2, 3]


def test_a_backup_from_before_a_jobs_end_costs_its_snapshot_no_file(tmp_path):
    table = new_table()
    script = OPEN_TABLE + 'nearjoin.join("queries.parquet", "base.parquet", 1, out=table)'
    with psutil.Popen(
        [sys.executable, "-c", script], env=os.environ | pausing_after("*.pq", tmp_path)
    ) as client:
        wait_until((tmp_path / "paused").exists)
        program = wait_until(lambda: stopped(client.children()))
        shutil.copytree("lake", "backup")
        program.resume()
    folder = join(table, 2).out
    shutil.rmtree(f"{folder}/_nearjoin")
    shutil.copytree("backup", "lake", dirs_exist_ok=True)
    run(["clean", "--delete"], {"out": folder, "retention": "0s"})
    join(table, 3)
    assert history(table) == [1, 2, 3]


def test_manifests_are_synced_before_the_catalog_names_them(monkeypatch):
    table, synced = new_table(), set()
    monkeypatch.setattr(
        os, "fsync", lambda file: synced.add(f"file://{os.readlink(f'/proc/self/fd/{file}')}")
    )
    early = set()
    at_next_commit(table, lambda commit: (early.update(synced), commit()))
    join(table)
    assert early > stored("*.avro") | stored("metadata")
    assert table.metadata_location in synced


def test_the_metadata_is_synced_before_the_catalog_names_it(monkeypatch):
    table, early = new_table(), set()

    def note(file):
        if not table.catalog.load_table(table.name()).snapshots():
            early.add(f"file://{os.readlink(f'/proc/self/fd/{file}')}")

    monkeypatch.setattr(os, "fsync", note)
    join(table)
    assert table.metadata_location in early


@pytest.mark.parametrize("moment", ["after", "just before", "just after"])
def test_a_job_on_a_second_registration_spares_the_commits_of_the_first(moment):
    join(table := new_table(), 1)
    trial = table.catalog.register_table("db.trial", table.metadata_location)
    if moment == "just before":
        at_next_commit(table, lambda commit: (join(trial, 3), commit()))
    elif moment == "just after":
        at_next_commit(table, lambda commit: (commit(), join(trial, 3)))
    join(table, 2)
    join(trial, 4)
    assert history(table) == [1, 2]
    join(table, 5)
    assert history(trial)[-1] == 4


def test_a_job_through_a_restored_catalog_spares_the_commits_that_it_lacks():
    join(table := new_table(), 1)
    backup = table.metadata_location
    join(table, 2)
    table.catalog.drop_table(table.name())
    join(table.catalog.register_table(table.name(), backup))
    assert_nearest(table.scan(), k=2)
    assert len(stored("_marks/*")) == 1


def test_an_offer_that_a_second_registration_is_deleting_is_not_committed(cluster, monkeypatch):
    table = new_table()
    trial = table.catalog.register_table("db.trial", table.metadata_location)
    job_id = offer(table, cluster)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("nearjoin._iceberg.offers.Offers._delete_folder", Mock(side_effect=KeyboardInterrupt))
        join(trial)
    with pytest.raises(nearjoin.InputError, match="cannot be committed"):
        nearjoin.wait(job_id, cluster, out=table)
    assert history(table) == []


def move_data_path(table, name):
    table.transaction().set_properties(
        {"write.data.path": Path(name).absolute().as_uri()}
    ).commit_transaction()


def test_a_job_id_commits_once_whatever_the_data_path_becomes():
    table, versions = new_table(), {}
    for k in 1, 2, 3:
        versions[k] = join(table, k, job_id=f"night-{k}").version
        move_data_path(table, f"after-{k}")
    assert {k: join(table, k, job_id=f"night-{k}").version for k in versions} == versions
    with pytest.raises(nearjoin.UsageError, match="was used before"):
        join(table, 4, job_id="night-2")
    assert "/after-3/" in join(table, 4, job_id="night-4").out
    assert history(table) == [1, 2, 3, 4]


@pytest.mark.parametrize("change", ["data path", "name"])
def test_a_job_whose_snapshot_has_expired_stays_committed_after_a_change(change):
    expired = join(table := new_table(), 1, job_id="night").version
    if change == "data path":
        move_data_path(table, "second")
    join(table, 2)
    table.maintenance.expire_snapshots().by_id(expired).commit()
    if change == "data path":
        move_data_path(table, "third")
    else:
        table = table.catalog.rename_table(table.name(), "db.renamed")
    assert join(table, 1, job_id="night").report["state"] == "committed"
    assert history(table) == [2]


def test_a_job_is_committed_after_the_data_path_has_changed(cluster):
    job_id = offer(table := new_table(), cluster)
    move_data_path(table, "elsewhere")
    nearjoin.wait(job_id, cluster, out=table)
    assert history(table) == [3]


def test_a_relative_location_is_refused(tmp_path):
    table = new_table(warehouse=f"file:/{tmp_path}/lake")
    with pytest.raises(nearjoin.UsageError, match="absolute path"):
        join(table)
    assert not stored()


def test_a_table_is_told_from_its_inputs_by_its_uuid(tmp_path):
    table = new_table(properties={"write.data.path": f"file://{tmp_path}/apart"})
    join(table, 1)
    for itself in table, table.scan(), table.scan(limit=5):
        with pytest.raises(nearjoin.UsageError, match="both out and exclude"):
            join(table, exclude=itself)
    seen = table.catalog.rename_table("db.matches", "db.seen")
    second = join(new_table(), 1, exclude=seen).to_numpy().base_ids
    np.testing.assert_array_equal(second, join(None, 2).to_numpy().base_ids[:, 1:])
    assert history(seen) == [1]


def test_ctrl_c_in_a_commit_says_that_it_may_have_landed(caplog):
    def interrupt(commit):
        commit()
        raise KeyboardInterrupt

    at_next_commit(table := new_table(), interrupt)
    with pytest.raises(KeyboardInterrupt, match="may have committed"):
        join(table)
    assert "may have committed" in caplog.text


def test_ctrl_c_after_a_commit_says_so_and_leaves_no_copy(monkeypatch, temporary_folder):
    table, remove = new_table(), shutil.rmtree

    def interrupt(*_, **__):
        monkeypatch.setattr(shutil, "rmtree", remove)
        raise KeyboardInterrupt

    monkeypatch.setattr(shutil, "rmtree", interrupt)
    with pytest.raises(KeyboardInterrupt, match="too late to stop"):
        nearjoin.join(QUERIES, BASE, 3, out=table)
    assert history(table) == [3]
    assert not any(temporary_folder.iterdir())


def test_a_file_system_that_cannot_sync_folders(monkeypatch):
    def sync_only_files(descriptor):
        if os.path.isdir(descriptor):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", sync_only_files)
    join(table := new_table(), patience=1)
    assert history(table) == [3]


def test_a_partition_whose_column_was_renamed():
    table = daily_table()
    table.update_schema().rename_column("day", "night").commit()
    for night, k in (1, 1), (2, 2), (1, 3):
        join(table, k, partition={"night": night}, patience=1)
    assert_nearest(table.scan("night = 1"), k=3)
    assert_nearest(table.scan("night = 2"), k=2)


@pytest.mark.parametrize("kind", [pa.uuid(), pa.binary(16)])
def test_uuids_as_ids(kind):
    ids = [uuid.UUID(int=row).bytes for row in range(9)]
    rows = pa.table({"id": pa.array(ids, pa.uuid()), "vector": list(BASE[:9])})
    table = new_table(RESULT | {"base_id": kind})
    nearjoin.join(BASE[:9], rows, 1, out=table)
    assert (
        table.scan().to_arrow().sort_by("query_id")["base_id"].to_pylist() == pa.array(ids, kind).to_pylist()
    )


def with_a_minute(table, unit, **options):
    minute = pa.array([60], pa.duration("s")).cast(pa.duration(unit))
    rows = make_table(BASE[:1], wait=minute)
    nearjoin.join(rows, rows, base_columns="wait", out=table, **options)


def waits(table):
    return table.refresh().scan().to_arrow()["base_wait"].to_pylist()


def test_partitions_keep_to_one_unit_of_time():
    table = daily_table()
    with_a_minute(table, "s", partition={"day": 1})
    with_a_minute(table, "s", partition={"day": 2})
    with pytest.raises(nearjoin.UsageError, match=r"holds duration\[s\], and the result has duration\[ms\]"):
        with_a_minute(table, "ms", partition={"day": 3})
    assert waits(table) == [60, 60]
    table.update_schema().delete_column("base_wait").commit()
    with_a_minute(table, "ms", partition={"day": 3})
    assert set(waits(table)) == {None, 60_000}


def test_a_unit_of_time_that_comes_first_while_a_job_runs():
    table = new_table(RESULT | {"day": pa.int32(), "base_wait": pa.int64()}, {"day": "identity"})
    at_next_commit(table, lambda commit: (with_a_minute(table, "s", partition={"day": 1}), commit()))
    with pytest.raises(nearjoin.InputError, match="no longer fit: base_wait"):
        with_a_minute(table, "ms", partition={"day": 2})
    assert waits(table) == [60]


def test_a_job_that_replaces_all_rows_may_change_the_unit_of_time():
    table = new_table()
    with_a_minute(table, "s")
    with_a_minute(table, "ms")
    assert waits(table) == [60_000]
    assert table.properties["nearjoin.units.5"] == "duration[ms]"


@pytest.mark.parametrize(
    ("name", "nested"),
    [("a.b", [{"b": 1}]), ("a.element", [[1]]), ("a.value", CARRIED["counts"][:1])],
)
def test_two_fields_with_one_path_are_refused_before_any_work(name, nested):
    table, rows = new_table(), make_table(BASE[:1], a=nested, **{name: [2]})
    with pytest.raises(nearjoin.UsageError, match=f"two fields named 'base_{name}'"):
        nearjoin.join(rows, rows, base_columns=["a", name], out=table, patience=1)
    assert not stored()
    nearjoin.join(rows, rows, base_columns=[name], out=table)
    with pytest.raises(nearjoin.UsageError, match=f"two fields named 'base_{name}'"):
        nearjoin.join(rows, rows, base_columns=["a"], out=table, patience=1)
