"""An Iceberg table is read in place, and gives the rows and values that its scan gives PyIceberg."""

import datetime
import json
import os
import signal
from decimal import Decimal
from pathlib import Path
from threading import Event
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import TIMEOUT_SECONDS, Cluster, Nearjoin, peak_mib, wait_until
from iceberg_tables import (
    DELETED,
    EQUALITY,
    commit,
    data_files,
    deletion_vectors,
    new_table,
    on_minio,
    position_deletes,
    write,
)
from minio import Minio, free_port
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table, read_table
from pyiceberg import expressions as ex
from pyiceberg import types
from pyiceberg.manifest import DataFile
from pyiceberg.transforms import BucketTransform
from pyiceberg.typedef import Record
from rest_catalog import through_rest
from s3_front import s3_front

import nearjoin
from nearjoin._iceberg.places import place
from nearjoin._iceberg.settings import s3_environment
from nearjoin._inputs import locate_stored
from nearjoin._process import run

IDS = np.arange(len(BASE))
ROWS = pa.table({"id": IDS, "vector": list(BASE), "shop": IDS % 3})
NOON = datetime.datetime(2027, 1, 5, 12, 0, 0, 7)
VALUES = {
    "flag": pa.array([True, False]),
    "small": pa.array([-7, 7], pa.int32()),
    "single": pa.array([0.1, 1e30], pa.float32()),
    "double": pa.array([0.1, -1e-300]),
    "price": pa.array([Decimal("1.50"), Decimal("-0.01")], pa.decimal128(9, 2)),
    "text": pa.array(["it's 100% é", ""]),
    "day": pa.array([NOON.date(), datetime.date(1969, 1, 1)]),
    "time": pa.array([NOON.time(), datetime.time()]),
    "local": pa.array([NOON, NOON.replace(year=1960)]),
    "instant": pa.array([NOON, NOON.replace(year=1960)], pa.timestamp("us", "UTC")),
    "bytes": pa.array([b"\\u0041", b"\xff\x00"]),
    "fixed": pa.array([b"12", b"\xff\x00"], pa.binary(2)),
}


def in_three_files(folder, **settings):
    table = new_table(folder, ROWS.schema, **settings)
    for start in range(0, len(ROWS), 300):
        table.append(ROWS.slice(start, 300))
    return table


def without_sevens(table):
    """Deletes the multiples of 7 from a table in three files."""
    paths = data_files(table)
    return commit(table, [position_deletes(table, [(paths[id_ // 300], id_ % 300) for id_ in IDS[::7]])])


def with_thirds(rows, values):
    """Gives each column its two values, and a null, in turn."""
    turn = pa.array(IDS % 3, mask=IDS % 3 == 2)
    return pa.table(
        dict(zip(rows.column_names, rows, strict=True)) | {name: values[name].take(turn) for name in values}
    )


def assert_reads(base, expected, **options):
    """`expected` has the ids, and the columns to compare. Every row is some query's neighbour."""
    names = [name for name in expected.column_names if name not in ("id", "vector")]
    result = nearjoin.join(QUERIES[:1], base, len(BASE), base_columns=names or None, **options)
    assert_nearest(result, QUERIES[:1], k=len(BASE), allowed=np.isin(IDS, expected["id"]))
    found, expected = result.to_arrow().sort_by("base_id"), expected.sort_by("id")
    for name in names:
        assert found[f"base_{name}"].to_pylist() == expected[name].to_pylist(), name


def assert_reads_as_scanned(scan):
    assert_reads(scan, scan.to_arrow())


def ids(wanted):
    return pa.table({"id": IDS[wanted]})


def test_columns_are_found_by_id_through_every_change_of_schema(tmp_path):
    places = [{"x": int(id_), "y": -int(id_)} for id_ in IDS]
    rows = ROWS.append_column("place", [places]).append_column("route", [[[place] for place in places]])
    rows = with_thirds(rows, {name: VALUES[name] for name in ("small", "single", "price", "text")})
    rows = rows.set_column(0, "id", rows["id"].cast(pa.int32()))
    table = new_table(tmp_path, rows.schema)
    table.append(rows.slice(0, 500))
    for change in (
        lambda schema: schema.rename_column("shop", "old shop").delete_column("text"),
        lambda schema: schema.add_column("text", types.StringType()).add_column("shop", types.LongType()),
        lambda schema: schema.rename_column("place.x", "east").delete_column("route.element.y"),
        lambda schema: schema.add_column(("place", "x"), types.LongType()).move_first("place.y"),
        lambda schema: schema.add_column(("route", "element", "y"), types.LongType()).move_first("single"),
        lambda schema: schema.update_column("id", types.LongType()).update_column("small", types.LongType()),
        lambda schema: schema.update_column("single", types.DoubleType()),
        lambda schema: schema.update_column("price", types.DecimalType(30, 2)),
        lambda schema: schema.update_column("vector.element", types.DoubleType()),
    ):
        change(table.update_schema()).commit()
    later = ROWS.slice(500).append_column("text", [["new"] * 400]).append_column("small", [IDS[500:] << 40])
    table.append(later.append_column("route", rows["route"][500:]))
    assert table.scan().to_arrow()["text"].null_count == 500
    assert_reads_as_scanned(table.scan())
    assert_reads(table, ids((IDS % 3 == 1) | (IDS >= 500)), base_where="small > 0")
    assert_reads(table, ids(IDS >= 500), base_where=f"small > {1 << 40}")
    assert_reads(table, ids((IDS % 3 == 0) & (IDS < 500)), base_where="single > 0.1 AND price > 1")


def test_columns_that_differ_only_in_case_stay_apart(tmp_path):
    table = in_three_files(tmp_path)
    table.update_schema().add_column("Shop", types.LongType(), default_value=9).commit()
    table.update_schema().add_column("SHOP", types.LongType()).commit()
    for name in ("shop", "Shop", "SHOP"):
        assert_reads(table, table.scan().to_arrow().select(["id", name]))


@pytest.mark.parametrize("name", VALUES)
def test_each_type_as_a_partition_a_default_and_in_a_filter(tmp_path, name):
    rows = with_thirds(ROWS, {name: VALUES[name]})
    table, value = new_table(tmp_path, rows.schema), VALUES[name][0].as_py()
    table.update_spec().add_identity(name).commit()
    table.append(rows.slice(0, 600))
    assert_reads(table, rows.slice(0, 600))
    table.update_spec().remove_field(name).add_field("id", BucketTransform(2), "bucket").commit()
    table.update_schema().add_column("added", table.schema().find_type(name), default_value=value).commit()
    table.append(rows.append_column("added", rows[name]).slice(600))
    added = pa.chunked_array([pa.repeat(VALUES[name][0], 600), *rows[name][600:].chunks])
    assert_reads(table, rows.append_column("added", added))
    assert_reads(table.scan(ex.EqualTo(name, value)), rows.append_column("added", added).filter(IDS % 3 == 0))
    assert_reads(table.scan(ex.EqualTo("added", value)), ids((IDS % 3 == 0) | (IDS < 600)))


def test_uuids_as_ids_and_in_a_filter(tmp_path):
    keys = [UUID(int=int(id_)) for id_ in IDS]
    rows = ROWS.set_column(0, "id", pa.array([key.bytes for key in keys], pa.uuid()))
    (table := new_table(tmp_path, rows.schema)).append(rows)
    result = nearjoin.join(table.scan(ex.In("id", keys[5:7])), table, 1).to_arrow()
    assert sorted(result["base_id"].to_pylist()) == keys[5:7]


def test_files_without_ids_go_by_the_name_mapping(tmp_path):
    rows = ROWS.append_column("place", [[{"x": int(id_)} for id_ in IDS]])
    table = new_table(tmp_path, rows.schema)
    pq.write_table(rows.slice(0, 500), file := tmp_path / "100%41 é.parquet")
    table.add_files([str(file)])
    table.append(rows.slice(500))
    table.update_schema().rename_column("shop", "store").rename_column("place.x", "east").commit()
    assert_reads_as_scanned(table.scan())
    table.transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    with pytest.raises(nearjoin.InputError, match="by their field ids, and it has none"):
        nearjoin.join(QUERIES, table)


def test_a_partition_column_that_a_file_lacks(tmp_path):
    table = new_table(tmp_path, ROWS.schema)
    table.update_spec().add_identity("shop").commit()
    table.append(ROWS.slice(0, 600))
    written = [task.file for task in table.scan().plan_files()]
    table.delete()
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        for file in written:
            path = Path(file.file_path.removeprefix("file://"))
            pq.write_table(pq.ParquetFile(path).read(["id", "vector"]), path)
            file[5] = path.stat().st_size
            append.append_data_file(file)
    assert_reads(table, ROWS.slice(0, 600))
    table.update_spec().remove_field("shop").commit()
    table.append(ROWS.slice(600))
    assert_reads(table, ROWS)
    assert_reads(table, ROWS.filter(IDS % 3 == 1), base_where="shop = 1")


def test_a_filter_on_an_added_column_gives_the_scans_rows_or_is_refused(tmp_path):
    table = new_table(tmp_path, ROWS.schema)
    table.append(ROWS[:100])
    table.update_schema().add_column("status", types.StringType()).commit()
    table.append(ROWS[100:130].append_column("status", [["banned", "fine", None] * 10]))
    unsure = [
        "status != 'banned'",
        "NOT status = 'banned'",
        "status NOT LIKE 'b%'",
        "NOT (status < 'c' OR id = 5)",
    ]
    for condition in unsure:
        with pytest.raises(nearjoin.UsageError, match="only in the files that lack"):
            nearjoin.join(table.scan(condition), QUERIES)
    sure = ["status = 'fine'", "status NOT IN ('banned', 'gone')", "NOT status != 'fine'", "id != 5"]
    ways = ["({}) OR status IS NULL", "({}) AND status IS NOT NULL", "({}) AND id >= 100"]
    for scan in map(table.scan, sure + [way.format(condition) for way in ways for condition in unsure]):
        assert_reads(scan.select("id", "vector"), scan.to_arrow().select(["id"]))


def test_a_filter_on_an_added_column_that_no_manifest_counts(tmp_path):
    table = new_table(tmp_path, pa.schema([]))
    nearjoin.join(ROWS[:30], QUERIES, k=1, query_columns=["vector", "shop"], out=table)
    scan = table.refresh().scan("query_shop != 1")
    found = nearjoin.join(scan, QUERIES, k=1, query_id_column="query_id", query_vector_column="query_vector")
    assert sorted(found.to_arrow()["query_id"].to_pylist()) == [id_ for id_ in range(30) if id_ % 3 != 1]


def test_a_scan_keeps_its_filter(tmp_path):
    numbers = pa.array(np.where(IDS % 5 == 0, np.nan, IDS % 5), mask=IDS % 5 == 4)
    words = pa.array(np.array(["a", "ab", "ab'c", "ac", "\ud7ffa", "\U0010ffffa", None], object)[IDS % 7])
    rows = ROWS.append_column("x", numbers).append_column('a "word"', words)
    table = new_table(tmp_path, rows.schema)
    table.update_spec().add_field("id", BucketTransform(4), "bucket").commit()
    table.append(rows)
    conditions = [
        *(
            "x IS NAN",
            "x IS NOT NAN",
            "x IS NULL",
            "x != 1",
            "NOT x < 2",
            "x NOT IN (1, 2)",
            "NOT x IN (1, 2)",
        ),
        *("id IN (5, 77)", "(x <= 1 OR x >= 3) AND NOT (shop = 1 AND x IS NOT NULL)", ex.AlwaysFalse()),
        *(ex.StartsWith('a "word"', prefix) for prefix in ("ab", "ab'", "", "\ud7ff", "\U0010ffff")),
        ex.NotStartsWith('a "word"', "ab"),
    ]
    for scan in map(table.scan, conditions):
        assert_reads(scan.select("id", "vector"), scan.to_arrow().select(["id"]))
    both = ids((IDS % 3 != 2) & ((IDS < 9) | (IDS > 800)))
    assert_reads(
        table.scan("SHOP = 0 OR shop = 1", case_sensitive=False), both, base_where="id < 9 OR id > 800"
    )
    with pytest.raises(nearjoin.InputError, match='no column "shop"'):
        nearjoin.join(QUERIES, table.scan().select("id", "vector"), base_columns="shop")


def test_the_result_records_the_snapshots_that_it_read(tmp_path):
    table = in_three_files(tmp_path)
    first, second, third = (snapshot.snapshot_id for snapshot in table.snapshots())
    table.manage_snapshots().create_tag(second, "monday").commit()
    table.update_schema().rename_column("shop", "store").commit()
    table.catalog.load_table(table.name()).delete("id < 100")
    result = nearjoin.join(table.scan().use_ref("monday"), table, 2, out=tmp_path / "out")
    assert_nearest(result, BASE[:600], k=2)
    assert (result.report["query_version"], result.report["base_version"]) == (second, third)
    recorded = DeltaTable(tmp_path / "out").history(1)[0]["nearjoinInputs"]["queries"]
    assert (recorded["format"], recorded["version"]) == ("Iceberg", second)
    assert f"file://{recorded['url']}" == table.location()

    assert_reads(table, ROWS.slice(0, 300), base_version=first)
    since = table.incremental_append_scan(from_snapshot_id_exclusive=first, to_snapshot_id_inclusive=second)
    assert_reads(since, ids(IDS // 300 == 1))
    with pytest.raises(nearjoin.InputError, match="Snapshot not found: 5"):
        nearjoin.join(QUERIES, table, base_version=5)
    with pytest.raises(nearjoin.UsageError, match="has its own snapshots"):
        nearjoin.join(QUERIES, table.scan(snapshot_id=first), base_version=second)


def test_a_retry_is_the_same_job_unless_it_chooses_other_rows(tmp_path):
    table = in_three_files(tmp_path)
    job = {"out": tmp_path / "out", "job_id": "night"}
    first = nearjoin.join(table, table, 1, **job).report
    table.delete("id < 100")
    assert nearjoin.join(table, table, 1, **job).report["base_version"] == first["base_version"]
    for other in (table.scan(snapshot_id=table.snapshots()[0].snapshot_id), table.scan("shop = 1")):
        with pytest.raises(nearjoin.UsageError, match="was used before"):
            nearjoin.join(table, other, 1, **job)


def test_row_numbers_are_those_of_the_scan(tmp_path):
    table = without_sevens(in_three_files(tmp_path))
    rows = BASE[table.scan().to_arrow()["id"]]
    result = nearjoin.join(table, table, 2, row_ids=True, exclude_self=True)
    assert_nearest(result, rows, rows, 2, allowed=~np.eye(len(rows), dtype=bool))
    with pytest.raises(nearjoin.UsageError, match="those of its scan or of its whole table"):
        nearjoin.join(QUERIES, table.scan("shop = 1"), row_ids=True)
    latest = table.incremental_append_scan(from_snapshot_id_exclusive=table.snapshots()[0].snapshot_id)
    with pytest.raises(nearjoin.UsageError, match="may name other rows"):
        nearjoin.join(latest, table, row_ids=True, exclude_self=True)
    with pytest.raises(nearjoin.UsageError, match="one number may name two rows"):
        nearjoin.join(latest, table, row_ids=True, min_score=0.99).groups()


def test_a_scan_of_exclusions(tmp_path):
    allowed = np.random.default_rng(0).random((len(QUERIES), len(BASE))) < 0.5
    pairs = pa.table(list(np.nonzero(~allowed)), ["query_id", "base_id"])
    (table := new_table(tmp_path, pairs.schema)).append(pairs)
    assert_nearest(nearjoin.join(QUERIES, BASE, exclude=table), allowed=allowed)
    assert_nearest(
        nearjoin.join(QUERIES, BASE, exclude=table.scan("base_id > 99")), allowed=allowed | (IDS < 100)
    )


def test_position_deletes_may_overlap_and_come_in_any_order(tmp_path):
    table = without_sevens(in_three_files(tmp_path))
    paths, random = data_files(table), np.random.default_rng(0)
    gone = random.integers(0, 600, 200)
    pairs = [(paths[id_ // 300], id_ % 300) for id_ in gone] + [("file:///compacted.parquet", 5000)] * 120_000
    shuffled = position_deletes(table, [pairs[place] for place in random.permutation(len(pairs))])
    from_before_its_file = position_deletes(table, [(paths[2], 1)]) | {"sequence": 1}
    table = commit(table, [shuffled, from_before_its_file])
    live = (IDS % 7 != 0) & ~np.isin(IDS, gone)
    assert_reads(table, ROWS.filter(live))
    table = commit(table, [position_deletes(table, [(paths[1], row) for row in range(300)])])
    assert_reads(table.scan("shop = 1"), ROWS.filter(live & (IDS // 300 != 1) & (IDS % 3 == 1)))
    with pytest.raises(nearjoin.InputError, match="names rows that it lacks"):
        nearjoin.join(QUERIES, commit(table, [position_deletes(table, [(paths[0], 300)])]))


def test_position_deletes_across_pages_and_row_groups(tmp_path):
    table = in_three_files(tmp_path)
    paths, gone = data_files(table), np.random.default_rng(0).random(len(IDS)) < 0.7
    pairs = [(paths[id_ // 300], id_ % 300) for id_ in IDS[gone]]
    for others in (0, 70, 49_700, 50_000):
        deletes = position_deletes(table, [("file:///compacted.parquet", 1)] * others + pairs)
        changed = commit(table, [deletes])
        assert_reads(changed, ids(~gone))
        assert_reads(changed.scan("id >= 600"), ids(~gone & (IDS >= 600)))


def test_a_long_file_with_most_rows_deleted_keeps_to_the_memory(tmp_path):
    ids = np.arange(12_000_000)
    rows = make_table(np.ones((len(ids), 1), np.float32))
    table = new_table(tmp_path, ROWS.select(["id", "vector"]).schema)
    table.append(rows.cast(ROWS.select(["id", "vector"]).schema))
    (path,) = data_files(table)
    gone = ids[ids % 1000 != 7]
    paths = pa.DictionaryArray.from_arrays(np.zeros(len(gone), np.int32), [path])
    pq.write_table(
        pa.table({"file_path": paths, "pos": gone}), sink := pa.BufferOutputStream(), store_schema=False
    )
    table = commit(table, [write(table, "parquet", sink.getvalue()) | {"record_count": len(gone)}])
    cluster = Cluster(Nearjoin(), tmp_path / "cluster", 1, "--threads", 2, "--memory", "160M")
    try:
        result = nearjoin.join(
            np.ones((1, 1), np.float32), table, 3, out=tmp_path / "out", cluster=cluster.file
        )
        assert result.report["base_rows"] == 12_000
        assert peak_mib(cluster.workers[0]["pid"]) <= 160
    finally:
        cluster.down()
    assert sorted(read_table(tmp_path / "out")["base_id"].to_pylist()) == [7, 1007, 2007]


def test_deletion_vectors(tmp_path):
    table = without_sevens(in_three_files(tmp_path))
    paths = data_files(table)
    live = (IDS % 7 != 0) & ((IDS % 2 == 0) | (IDS >= 600))
    gone = [np.flatnonzero(~part).tolist() for part in np.split(live, 3)]
    replaced, second, too_early = deletion_vectors(table, {paths[0]: [0], paths[1]: gone[1], paths[2]: [1]})
    (first,) = deletion_vectors(table, {paths[0]: gone[0]})
    table = commit(table, [first, replaced | {"status": DELETED}, second, too_early | {"sequence": 1}], 3)
    assert_reads(table, ROWS.filter(live))
    assert_reads(table.scan("id < 600"), table.scan("id < 600").to_arrow())
    with open(first["file_path"].removeprefix("file://"), "r+b") as puffin:
        puffin.seek(60)
        puffin.write(b"\xff")
    with pytest.raises(nearjoin.InputError, match=r"its deletion vector .*\.puffin is corrupt"):
        nearjoin.join(QUERIES, table)


@pytest.mark.parametrize(
    ("suffix", "entry", "cause"),
    [
        ("parquet", {"content": EQUALITY, "equality_ids": [1]}, "base has equality deletes"),
        ("orc", {"content": 0}, "base has the ORC file"),
        ("avro", {}, "base has the AVRO file"),
        ("parquet", {"content": 0, "key_metadata": b"key"}, "base is an encrypted Iceberg table"),
        ("parquet", {"content": 0, "file_path": "gs://bucket/rows"}, "gs://bucket/rows is neither on S3 nor"),
        ("parquet", {"content": 0, "file_size_in_bytes": 1}, "of its Iceberg table, has changed in size"),
        ("parquet", {"file_size_in_bytes": 1}, "this delete file has changed in size"),
    ],
)
def test_what_cannot_be_read_is_refused_by_name(tmp_path, suffix, entry, cause):
    table = in_three_files(tmp_path)
    table = commit(table, [write(table, suffix, b"rows") | {"record_count": 1} | entry])
    with pytest.raises(nearjoin.InputError, match=cause):
        nearjoin.join(QUERIES, table)


def test_nested_fields_take_a_filter_but_no_default(tmp_path):
    rows = ROWS.append_column("place", [[{"shop": int(id_), "town": "x"} for id_ in IDS]])
    (table := new_table(tmp_path, rows.schema)).append(rows)
    assert_reads(table.scan("place.shop < 9"), ROWS.slice(0, 9))
    assert_reads(table.scan("place.shop < 9", ("id", "vector", "shop")), ROWS.slice(0, 9))
    with pytest.raises(nearjoin.UsageError, match=r"the field 'place\.shop', which the scan leaves out"):
        nearjoin.join(QUERIES, table.scan("place.shop < 9", ("id", "vector", "place.town")))
    table.update_schema().add_column(("place", "floor"), types.LongType(), default_value=1).commit()
    assert_reads(table, ROWS)
    assert_reads(table.scan("place.shop < 9"), ROWS.slice(0, 9))
    for name in ("place", "place.floor"):
        with pytest.raises(nearjoin.InputError, match="holds a default value within a struct"):
            nearjoin.join(QUERIES, table, base_columns=name)


def test_fields_are_found_by_their_ids(tmp_path):
    def nested(rows, **fields):
        return pa.table(
            {"item": pa.table({"key": rows["id"], "emb": rows["vector"], **fields}).to_struct_array()}
        )

    early, late = ROWS.slice(0, 9), ROWS.slice(9)
    first = nested(early, price=early["id"], gone=early["id"])
    (table := new_table(tmp_path, first.schema)).append(first)
    table.update_schema().rename_column("item.price", "cost").delete_column("item.gone").commit()
    table.update_schema().add_column(("item", "price"), types.LongType()).commit()
    table.append(nested(late, cost=late["id"], price=late["id"]))
    table.update_schema().rename_column("item", "thing").commit()
    names = {"base_id_column": "thing.key", "base_vector_column": "thing.emb"}
    found = nearjoin.join(QUERIES, table, k=len(ROWS), base_columns=["thing.cost", "thing.price"], **names)
    carried = found.to_arrow().select(["base_id", "base_thing_cost", "base_thing_price"]).to_pylist()
    assert {tuple(row.values()) for row in carried} == {(id_, id_, id_ if id_ >= 9 else None) for id_ in IDS}


def test_a_cluster_refuses_a_damaged_listing_and_goes_on(tmp_path, cluster):
    table = without_sevens(in_three_files(tmp_path))
    job = locate_stored({"queries": table, "base": table, "out": tmp_path / "out", "cluster": cluster})
    listing = json.loads(job["base_listing"])
    for damage in (
        {"table_version": None},
        {"table_schema": "AAAA"},
        {"delete_files": []},
        {"files": [listing["files"][0] | {"delete_files": [], "deletion_vector": "[{}]"}]},
    ):
        with pytest.raises(nearjoin.Error) as refusal:
            run(["join"], job | {"base_listing": json.dumps(listing | damage)})
        assert not isinstance(refusal.value, nearjoin.UnavailableError)
    assert run(["join"], job)["base_rows"] == np.count_nonzero(IDS % 7)


def test_an_index_follows_the_table(tmp_path):
    table, index = in_three_files(tmp_path), tmp_path / "index"

    def assert_refreshes(table, expected):
        with pytest.raises(nearjoin.InputError, match=r"it with: nearjoin\.index on this base, with out /"):
            assert_reads(table, expected, index=index)
        report = nearjoin.index(table, index, lists=4, base_columns="shop").report
        assert_reads(table, expected, index=index, approx=True, nprobe=4)
        assert_reads(table, expected, index=index, stripe_by="lists")
        return report

    table.delete("id >= 850")
    assert_refreshes(table, ROWS.slice(0, 850))
    table.append(ROWS.slice(850))
    assert assert_refreshes(table, ROWS)["kept_rows"] == 850
    table = commit(table, [position_deletes(table, [(data_files(table)[-1], 49)])])
    assert_refreshes(table, ROWS.slice(0, 899))
    table.update_schema().delete_column("shop").commit()
    table.update_schema().add_column("shop", types.LongType()).commit()
    assert_refreshes(table, ROWS.set_column(2, "shop", pa.nulls(len(ROWS))).slice(0, 899))


def test_an_index_has_a_files_rows_as_often_as_the_table_lists_it(tmp_path):
    table, index = new_table(tmp_path, ROWS.schema), tmp_path / "index"
    pq.write_table(ROWS, path := str(tmp_path / "rows.parquet"))
    table.add_files([path])
    nearjoin.index(table, index, lists=4)
    table.add_files([path], check_duplicate_files=False)
    with pytest.raises(nearjoin.InputError, match="listed more often"):
        nearjoin.join(QUERIES, table, 4, index=index)
    assert nearjoin.index(table, index, lists=4).report["result_rows"] == 2 * len(ROWS)
    found = nearjoin.join(BASE[:50], table, 2, index=index, stripe_by="lists").to_arrow()
    assert sorted(found["base_id"].to_pylist()) == sorted([*range(50)] * 2)


def test_an_index_notices_that_a_name_now_finds_a_column_in_another_letter_case(tmp_path):
    rows = ROWS.append_column("branch", [IDS // 300])
    table, index = new_table(tmp_path, rows.schema), tmp_path / "index"
    table.append(rows)
    nearjoin.index(table, index, lists=4, base_columns="shop")
    table.update_schema().delete_column("shop").commit()
    table.update_schema().rename_column("branch", "Shop").commit()
    with pytest.raises(nearjoin.InputError, match="renamed or replaced"):
        nearjoin.join(QUERIES, table, 4, index=index, base_where="shop = 1")


def test_an_index_serves_a_scan_of_one_of_the_files_that_share_a_delete_file(tmp_path):
    table, index = without_sevens(in_three_files(tmp_path)), tmp_path / "index"
    nearjoin.index(table, index, lists=4, base_columns="shop")
    expected = ROWS.filter((IDS < 300) & (IDS % 7 > 0))
    assert_reads(table.scan("id < 300"), expected, index=index, stripe_by="lists")


@pytest.fixture
def minio(tmp_path, monkeypatch):
    with Minio(tmp_path / "minio") as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server


def test_a_job_on_this_machine_reaches_s3_as_the_catalog_does(tmp_path, minio, monkeypatch):
    table = without_sevens(in_three_files(tmp_path, **on_minio(minio)))
    out = f"{minio.new_bucket()}/out"
    assert_nearest(nearjoin.join(QUERIES, table, out=out), allowed=IDS % 7 != 0)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "another")
    monkeypatch.setenv("AWS_SESSION_TOKEN", "another")
    with pytest.raises(nearjoin.InputError):  # A plain URL never gets a catalog's keys.
        nearjoin.join(QUERIES, table, out=out)
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{free_port()}")
    assert_nearest(nearjoin.join(QUERIES, table), allowed=IDS % 7 != 0)
    monkeypatch.delenv("AWS_ENDPOINT_URL_S3")
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    with pytest.raises(nearjoin.UsageError, match="other settings for S3"):
        s3_environment([table, out])


def test_a_shared_delete_file_is_not_read_anew_for_each_data_file(tmp_path, minio, monkeypatch):
    table = new_table(
        tmp_path, ROWS.schema, properties={"write.target-file-size-bytes": 5000}, **on_minio(minio)
    )
    table.append(ROWS)
    paths = sorted(data_files(table))
    others = [
        ("s3://a/compacted.parquet", row) for row in np.random.default_rng(0).integers(1 << 60, size=10**6)
    ]
    rows = pa.table(list(zip(*others, *((path, 0) for path in paths), strict=True)), ["file_path", "pos"])
    pq.write_table(rows, sink := pa.BufferOutputStream(), use_dictionary=["file_path"])
    deletes = write(table, "parquet", sink.getvalue()) | {"record_count": len(rows)}
    table, sizes = commit(table, [deletes]), []

    def count(exchange):
        if exchange.command == "GET" and Path(deletes["file_path"]).name in exchange.path:
            first, last = map(int, exchange.headers["Range"].removeprefix("bytes=").split("-"))
            sizes.append(last + 1 - first)
        exchange.pass_on()

    with s3_front(minio, count) as env:
        for name, value in env.items():
            monkeypatch.setenv(name, value)
        table.io.properties["s3.endpoint"] = env["AWS_ENDPOINT_URL"]
        report = nearjoin.join(QUERIES, table, out=f"{minio.new_bucket()}/out").report
    assert report["base_rows"] == len(ROWS) - len(paths) <= len(ROWS) - 20
    assert 0 < len(sizes) < 10 * len(paths)
    assert sum(sizes) < 3 * deletes["file_size_in_bytes"]


def test_a_job_on_many_files_in_s3_survives_a_worker(tmp_path, minio, monkeypatch):
    random = np.random.default_rng(3)
    base, queries = (random.standard_normal((rows, 128), np.float32) for rows in (100_000, 20_000))
    tables, settings = [], on_minio(minio)
    for name, vectors in {"queries": queries, "base": base}.items():
        rows = pa.table({"id": np.arange(len(vectors)), "vector": list(vectors)})
        tables.append(
            new_table(tmp_path, rows.schema, name, {"write.target-file-size-bytes": 200_000}, **settings)
        )
        tables[-1].append(rows)
    paths = data_files(tables[1])
    assert len(paths) > 200
    deletes = position_deletes(
        tables[1], [(path, row) for path in sorted(paths[1:-1:2]) for row in range(99)]
    )
    vectors = deletion_vectors(tables[1], dict.fromkeys(paths[2:-1:2], range(50, 150)))
    tables[1] = commit(tables[1], [deletes, *vectors], 3)
    live = np.sort(tables[1].scan().select("id").to_arrow()["id"])
    assert len(live) < 80_000

    writing, released = Event(), Event()

    def hold_the_parts(exchange):
        if exchange.command == "PUT" and "/out/data/" in exchange.path:
            writing.set()
            released.wait(TIMEOUT_SECONDS)
        exchange.pass_on()

    # Most blocks wait for the first parts, and then need the stripe that only the dead worker had.
    job = {"out": f"{minio.new_bucket()}/out", "metric": "dot", "no_prune": True, "block_rows": 200}
    job |= {"stripe_by": "chunks", "stripes": 4, "copies": 1}
    with s3_front(minio, hold_the_parts) as env:
        for name, value in env.items():
            monkeypatch.setenv(name, value)
        for table in tables:
            table.io.properties["s3.endpoint"] = env["AWS_ENDPOINT_URL"]
        with nearjoin.local_cluster(4, threads=1) as cluster:
            job_id = nearjoin.submit(*tables, 1, cluster=cluster, **job)
            assert writing.wait(TIMEOUT_SECONDS)
            os.kill(json.loads(cluster.read_text())["nodes"][-1]["pid"], signal.SIGKILL)
            wait_until(lambda: run(["status", job_id], {"cluster": cluster}).get("workers_lost"))
            released.set()
            result = nearjoin.wait(job_id, cluster)
        query_ids, base_ids, _ = result.to_numpy()
    assert result.report["workers_lost"] == 1
    assert result.report["stripes_reloaded"] >= 1
    kept = base[live].astype(np.float64)
    nearest = [live[(part @ kept.T).argmax(axis=1)] for part in np.split(queries, 100)]
    np.testing.assert_array_equal(query_ids, np.arange(len(queries)))
    np.testing.assert_array_equal(base_ids[:, 0], np.concatenate(nearest))


def test_a_listing_or_a_filter_that_no_request_holds_is_refused(tmp_path, monkeypatch):
    table = in_three_files(tmp_path)
    with pytest.raises(nearjoin.UsageError, match="longer than 1,000 KiB"):
        nearjoin.join(QUERIES, table, base_where=f"id IN {tuple(range(200_000))}")

    # Three names that do not compress stand for very many.
    monkeypatch.setattr(
        "nearjoin._iceberg.reading.place",
        lambda url: f"/{os.urandom(6 << 20).hex()}" if url.endswith(".parquet") else place(url),
    )
    with pytest.raises(nearjoin.UsageError, match="too many files"):
        nearjoin.join(QUERIES, table)


def test_a_catalog_that_plans_scans_gives_the_snapshot_that_was_loaded(tmp_path):
    table = in_three_files(tmp_path)
    with through_rest(table, {"scan-planning-mode": "server"}) as loaded:
        table.append(ROWS)
        assert_nearest(nearjoin.join(QUERIES, loaded))


def test_an_incremental_scan_needs_all_snapshots(tmp_path):
    with (
        through_rest(in_three_files(tmp_path), {"snapshot-loading-mode": "refs"}) as loaded,
        pytest.raises(nearjoin.InputError, match="without all its snapshots"),
    ):
        nearjoin.join(QUERIES, loaded.incremental_append_scan())


def test_an_incremental_scan_numbers_its_rows_by_their_files_names(tmp_path):
    table = new_table(tmp_path, ROWS.schema)
    for start in range(0, len(ROWS), 100):
        table.append(ROWS.slice(start, 100))
    order = np.concatenate([pq.read_table(file)["id"] for file in sorted(data_files(table))])
    assert_nearest(nearjoin.join(QUERIES, table.incremental_append_scan().select("vector")), base=BASE[order])


def test_a_column_that_only_a_scans_filter_names_is_no_default(tmp_path):
    rows = pa.table({"id": -IDS, "vector": list(-BASE), "key": IDS, "embedding": list(BASE)})
    (table := new_table(tmp_path, rows.schema)).append(rows)
    scan = table.scan("vector IS NOT NULL AND id <= 0", selected_fields=("key", "embedding"))
    named = {"base_id_column": "key", "base_vector_column": "embedding"}
    for option in named:
        with pytest.raises(nearjoin.UsageError, match=option):
            nearjoin.join(QUERIES, scan, **named | {option: None})
    assert_nearest(nearjoin.join(QUERIES, scan, **named))


@pytest.mark.parametrize("values", [[0.1, 0.1 + 1e-12], [b"true", b"false"]])
def test_partition_values_that_only_a_manifest_has(tmp_path, values):
    table = new_table(tmp_path, ROWS.schema.append(pa.field("part", pa.array(values).type)))
    table.update_spec().add_identity("part").commit()
    with table.transaction() as change:
        change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with change.update_snapshot().fast_append() as snapshot:
            for half, value in enumerate(values):
                pq.write_table(ROWS.filter(half == IDS % 2), sink := pa.BufferOutputStream())
                entry = write(table, "parquet", sink.getvalue())
                file = DataFile.from_args(content=0, partition=Record(value), record_count=450, **entry)
                file.spec_id = table.spec().spec_id
                snapshot.append_data_file(file)
    result = nearjoin.join(QUERIES, table.scan(ex.EqualTo("part", values[0])), base_columns="part")
    assert_nearest(result, allowed=IDS % 2 == 0)
    assert set(result.to_arrow()["base_part"].to_pylist()) == {values[0]}


def test_a_float_at_a_files_bound_meets_a_scans_filter(tmp_path):
    rows = ROWS.append_column("stars", pa.array(np.where(IDS % 2, 0.7, 0.1), pa.float32()))
    (table := new_table(tmp_path, rows.schema)).append(rows)
    for condition in "stars >= 0.7", "NOT (stars < 0.7 OR id < 0)", "stars IN (0.7, 9.5)":
        assert_nearest(nearjoin.join(QUERIES, table.scan(condition)), allowed=IDS % 2 == 1)


def test_exclude_self_looks_at_files_in_the_catalogs_s3(tmp_path, minio, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "another")
    settings = on_minio(minio)
    table = in_three_files(tmp_path, properties={"write.data.path": settings.pop("warehouse")}, **settings)
    table.transaction().remove_properties("write.data.path").commit_transaction()
    result = nearjoin.join(table.scan("id < 9"), table, exclude_self=True, patience=1)
    assert_nearest(result, BASE[:9], allowed=~np.eye(9, len(BASE), dtype=bool))
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(table.scan().select("vector"), ROWS, exclude_self=True)


def id_bounds(low, high):
    sides = {"lower_bounds": low, "upper_bounds": high}
    return {side: {1: id_.to_bytes(8, "little", signed=True)} for side, id_ in sides.items()}


@pytest.mark.parametrize(
    ("entry", "may_hit"),
    [
        ({"sequence": 1}, False),
        ({"sequence": 2}, True),
        (id_bounds(900, 999), False),
        (id_bounds(-9, -1), False),
        (id_bounds(899, 999), True),
        (id_bounds(-9, 0), True),
        (id_bounds(900, 999) | {"equality_ids": [3]}, True),
    ],
)
def test_equality_deletes_that_hit_no_row_are_read(tmp_path, entry, may_hit):
    table = in_three_files(tmp_path)
    delete = write(table, "parquet", b"rows") | {"record_count": 1, "content": EQUALITY, "equality_ids": [1]}
    table = commit(table, [delete | entry])
    if may_hit:
        with pytest.raises(nearjoin.InputError, match="equality deletes"):
            nearjoin.join(QUERIES, table)
    else:
        assert_nearest(nearjoin.join(QUERIES, table))


@pytest.mark.parametrize("shop", [2, 3, None])
def test_an_equality_delete_hits_only_its_partition_or_all(tmp_path, shop):
    table = new_table(tmp_path, ROWS.schema)
    table.update_spec().add_identity("shop").commit()
    table.append(ROWS)
    if shop is None:
        table.update_spec().remove_field("shop").commit()
    delete = {"content": EQUALITY, "equality_ids": [1], "partition": Record(shop) if shop else Record()}
    table = commit(table, [write(table, "parquet", b"rows") | {"record_count": 1} | delete])
    if shop == 3:
        assert_nearest(nearjoin.join(QUERIES, table))
    else:
        with pytest.raises(nearjoin.InputError, match="equality deletes"):
            nearjoin.join(QUERIES, table)


def test_a_filter_does_not_hide_an_equality_delete(tmp_path):
    table, shop = in_three_files(tmp_path), {3: (9).to_bytes(8, "little")}
    entry = {"content": EQUALITY, "equality_ids": [1], "lower_bounds": shop, "upper_bounds": shop}
    table = commit(table, [write(table, "parquet", b"rows") | {"record_count": 1} | entry])
    with pytest.raises(nearjoin.InputError, match="equality deletes"):
        nearjoin.join(QUERIES, table.scan("shop < 2"))


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64()], ids=str)
def test_position_deletes_in_a_partition_of_nan(tmp_path, kind):
    table = new_table(tmp_path, ROWS.schema.append(pa.field("part", kind)))
    table.update_spec().add_identity("part").commit()
    pq.write_table(ROWS, sink := pa.BufferOutputStream())
    entry, partition = write(table, "parquet", sink.getvalue()), {"partition": Record(np.nan)}
    file = DataFile.from_args(content=0, record_count=len(ROWS), **entry, **partition)
    file.spec_id = table.spec().spec_id
    with table.transaction() as change:
        change.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
        with change.update_snapshot().fast_append() as snapshot:
            snapshot.append_data_file(file)
    deletes = position_deletes(table, [(file.file_path, row) for row in range(100)])
    assert_reads(commit(table, [deletes | partition]), ids(IDS >= 100))


def test_no_filter_escapes_that_of_a_scan(tmp_path):
    rows = ROWS.append_column(")", pa.array(["a"] * len(ROWS)))
    (table := new_table(tmp_path, rows.schema)).append(rows)
    scan = table.scan("shop = 1")
    for where in ("id < 0) OR (id >= 0", """")" = '(') OR (id >= 0""", "id >= 0 --"):
        with pytest.raises(nearjoin.UsageError, match="bracket"):
            nearjoin.join(QUERIES, scan, base_where=where)
    assert_reads(scan, ids(IDS % 3 == 1), base_where="""(")" != 'it'')s') AND `)` = 'a'""")


@pytest.mark.parametrize("place", ["variable", "file"])
def test_a_catalogs_endpoint_is_never_ignored(tmp_path, minio, monkeypatch, place):
    table = new_table(tmp_path, ROWS.schema, **on_minio(minio))
    (config := tmp_path / "config").write_text("[default]\nignore_configured_endpoint_urls = true\n")
    settings = {
        "variable": ("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true"),
        "file": ("AWS_CONFIG_FILE", str(config)),
    }
    monkeypatch.setenv(*settings[place])
    # This sends no request.
    assert run(["s3-settings"], {"environment": s3_environment([table])})["endpoint"] == minio.endpoint
