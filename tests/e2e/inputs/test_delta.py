"""Delta tables that deltalake wrote as input, and other tools at work on the output."""

import datetime
import json
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from foreign_files import deletion_vector
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows, write_inputs

K = 5
QUERIES = make_table(np.random.default_rng(0).normal(size=(20, 4)))


def rows(first, count, **columns):
    table = make_table(
        np.random.default_rng(first).normal(size=(count, 4)), first + np.arange(count), **columns
    )
    return table.set_column(1, "vector", table["vector"].cast(pa.list_(pa.float64())))


def as_deltalake_reads(path, version=None):
    """Through its SQL engine, which applies deletion vectors."""
    return pa.table(
        QueryBuilder().register("t", DeltaTable(path, version)).execute("select * from t").read_all()
    )


def join_on(nearjoin, base, *options, code=0):
    pq.write_table(QUERIES, base.parent / "queries.parquet")
    inputs = ["--queries", base.parent / "queries.parquet", "--base", base]
    return nearjoin.run("join", *inputs, "--out", base.parent / "out", "-k", K, *options, code=code)


def assert_reads_like_deltalake(nearjoin, base, version=None, columns=()):
    options = [] if version is None else ["--base-version", version]
    join_on(nearjoin, base, *options, *(["--base-columns", ",".join(columns)] if columns else []))
    expected = brute_force(QUERIES, as_deltalake_reads(base, version), K, base_columns=columns)
    assert read_rows(base.parent / "out") == expected


def log_file(table, version, suffix="json"):
    return table / "_delta_log" / f"{version:020}.{suffix}"


def test_every_version_through_deletes_compaction_and_checkpoints(nearjoin, tmp_path):
    base = tmp_path / "base"
    write_deltalake(base, rows(0, 50))
    write_deltalake(base, rows(50, 50), mode="append")
    DeltaTable(base).delete("id % 3 = 0")
    DeltaTable(base).create_checkpoint()
    write_deltalake(base, rows(100, 50), mode="append")
    DeltaTable(base).optimize.compact()
    write_deltalake(base, rows(200, 30), mode="overwrite")
    DeltaTable(base).restore(3)
    for version in [*range(7), None]:
        assert_reads_like_deltalake(nearjoin, base, version)

    for version in range(2):
        log_file(base, version).unlink()
    assert_reads_like_deltalake(nearjoin, base)
    for version in (1, 7):
        assert "versions 2 to 6" in join_on(nearjoin, base, "--base-version", version, code=INPUT).stderr


def test_a_multi_part_checkpoint(nearjoin, tmp_path):
    base = tmp_path / "base"
    for part in range(4):
        write_deltalake(base, rows(20 * part, 20), mode="append")
    DeltaTable(base).create_checkpoint()
    actions = pq.read_table(log_file(base, 3, "checkpoint.parquet"))
    for path in [
        log_file(base, 3, "checkpoint.parquet"),
        log_file(base, 0),
        base / "_delta_log/_last_checkpoint",
    ]:
        path.unlink()
    for part in range(3):
        share = actions.take(list(range(part, len(actions), 3)))
        pq.write_table(share, log_file(base, 3, f"checkpoint.{part + 1:010}.{3:010}.parquet"))
    assert_reads_like_deltalake(nearjoin, base)


@pytest.mark.parametrize("checkpoint", [False, True])
def test_partitions_with_awkward_values(nearjoin, tmp_path, checkpoint):
    base = tmp_path / "my base+é"
    partitions = {
        "shop": ["a b", "50%/é+", "x=y:#?", None] * 6,
        "day": [datetime.date(2027, 1, 1), None, datetime.date(1969, 12, 31)] * 8,
        "at": [datetime.datetime(2027, 1, 1, 2, 3, 4, 5, datetime.UTC)] * 24,
        "open": [True, False] * 12,
        "size": [-7] * 24,
    }
    write_deltalake(base, rows(0, 24, **partitions), partition_by=list(partitions))
    if checkpoint:
        DeltaTable(base).create_checkpoint()
    join_on(nearjoin, base, "--base-columns", ",".join(partitions))
    expected = brute_force(QUERIES, rows(0, 24, **partitions), K, base_columns=list(partitions))
    assert read_rows(tmp_path / "out") == expected


def test_a_column_added_later_is_null_in_older_files(nearjoin, tmp_path):
    base = tmp_path / "base"
    write_deltalake(base, rows(0, 10))
    write_deltalake(base, rows(10, 10, label=list("abcdefghij")), mode="append", schema_mode="merge")
    assert_reads_like_deltalake(nearjoin, base, columns=["label"])


@pytest.mark.parametrize("storage", ["i", "u", "p"])
def test_deletion_vectors(nearjoin, tmp_path, storage):
    base = tmp_path / "base"
    write_deltalake(base, rows(0, 60), configuration={"delta.enableDeletionVectors": "true"})
    actions = map(json.loads, log_file(base, 0).read_text().splitlines())
    (add,) = [action["add"] for action in actions if "add" in action]
    for version, deleted in enumerate([range(0, 60, 2), [row for row in range(60) if row % 4 != 1]], start=1):
        before, add = add, add | {"deletionVector": deletion_vector(base, storage, deleted)}
        log_file(base, version).write_text(json.dumps({"add": add}) + "\n" + json.dumps({"remove": before}))
        assert len(as_deltalake_reads(base)) == 60 - len(deleted)
        assert_reads_like_deltalake(nearjoin, base)
    DeltaTable(base).create_checkpoint()
    assert_reads_like_deltalake(nearjoin, base)


def test_column_mapping_without_physical_names_is_refused(nearjoin, tmp_path):
    base = tmp_path / "base"
    write_deltalake(base, rows(0, 10))
    actions = map(json.loads, log_file(base, 0).read_text().splitlines())
    (metadata,) = [action["metaData"] for action in actions if "metaData" in action]
    upgrade = [
        {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
        {"metaData": metadata | {"configuration": {"delta.columnMapping.mode": "name"}}},
    ]
    log_file(base, 1).write_text("\n".join(map(json.dumps, upgrade)))
    assert "maps its columns, but not 'id'" in join_on(nearjoin, base, code=INPUT).stderr


def test_someone_elses_table_is_left_untouched(nearjoin, tmp_path):
    write_deltalake(tmp_path / "out", rows(0, 3))
    before = sorted((tmp_path / "out").rglob("*"))
    assert "did not create" in nearjoin.run(*write_inputs(tmp_path, QUERIES, QUERIES), code=USAGE).stderr
    assert sorted((tmp_path / "out").rglob("*")) == before


def test_the_output_outlives_other_tools(nearjoin, tmp_path):
    out = tmp_path / "out"

    def trim_log():
        DeltaTable(out).create_checkpoint()
        DeltaTable(out).cleanup_metadata()
        assert not log_file(out, 0).exists()

    def append():
        write_deltalake(out, DeltaTable(out).to_pyarrow_table().slice(0, 3), mode="append")

    chores = [
        lambda: DeltaTable(out).create_checkpoint(),
        append,
        lambda: (append(), DeltaTable(out).optimize.compact()),
        lambda: DeltaTable(out).delete("rank = 1"),
        lambda: DeltaTable(out).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True),
        lambda: DeltaTable(out).alter.set_table_properties({"delta.logRetentionDuration": "interval 0 days"}),
        trim_log,
        lambda: DeltaTable(out).alter.set_table_properties({"delta.enableChangeDataFeed": "true"}),
    ]
    for night, chore in enumerate([lambda: None, *chores]):
        chore()
        if out.exists():
            assert len(pl.read_delta(str(out))) >= len(QUERIES) * (K - 1)
        base = rows(100 * night, 30)
        report = nearjoin.json(*write_inputs(tmp_path, QUERIES, base), "-k", K)
        assert report["version"] == DeltaTable(out).version()
        assert read_rows(out) == sorted(pl.read_delta(str(out)).rows()) == brute_force(QUERIES, base, K)


def test_other_readers_use_its_checkpoints_and_history(nearjoin, tmp_path):
    out = tmp_path / "out"
    for night in range(12):
        nearjoin.run(*write_inputs(tmp_path, QUERIES, rows(night, 9)), "-k", K)
    history = DeltaTable(out).history()
    assert [entry["version"] for entry in history] == list(range(11, -1, -1))
    assert history[0]["nearjoinReport"]["result_rows"] == len(QUERIES) * K

    for version in range(10):
        log_file(out, version).unlink()
    assert read_rows(out) == sorted(pl.read_delta(str(out)).rows()) == brute_force(QUERIES, rows(11, 9), K)
    assert sorted(pl.read_delta(str(out), version=10).rows()) == brute_force(QUERIES, rows(10, 9), K)


def test_plain_parquet_readers_fail_instead_of_mixing_versions(nearjoin, tmp_path):
    for _ in range(2):
        nearjoin.run(*write_inputs(tmp_path, QUERIES, QUERIES))
    with pytest.raises(pa.ArrowInvalid):
        pd.read_parquet(tmp_path / "out")
    with pytest.raises(duckdb.IOException):
        duckdb.read_parquet(f"{tmp_path}/out/**/*.parquet")


MOMENT = datetime.datetime(2027, 1, 2, 3, 4, 5)
CARRIED = {
    "naive": pa.array([MOMENT], pa.timestamp("ns")),
    "zoned": pa.array([MOMENT.replace(tzinfo=datetime.UTC)], pa.timestamp("ms", "Asia/Tokyo")),
    "day": pa.array([MOMENT.date()], pa.date64()),
    "price": pa.array([Decimal("-12.34")], pa.decimal128(6, 2)),
    "digest": pa.array([b"\0\xff"], pa.binary(2)),
    "small": pa.array([255], pa.uint8()),
    "half": pa.array([1.5], pa.float16()),
    "kind": pa.array(["x"]).dictionary_encode(),
    "nothing": pa.nulls(1),
    "nested": pa.array([{"n": [7, None]}], pa.struct([("n", pa.large_list(pa.uint32()))])),
    "labels": pa.array([[("k", 1)]], pa.map_(pa.string(), pa.uint16())),
}


def test_carried_types_keep_their_values(nearjoin, tmp_path):
    table = make_table([(1.0, 0.0)], pa.array([2**64 - 1], pa.uint64()), **CARRIED)
    join = write_inputs(tmp_path, table, table)
    nearjoin.run(*join)
    nearjoin.run(*join, "--base-columns", ",".join(CARRIED))
    expected = brute_force(table, table, 1, base_columns=list(CARRIED))
    assert read_rows(tmp_path / "out") == expected
    assert pl.read_delta(str(tmp_path / "out")).row(0)[:-1] == expected[0][:-1]
    assert "timestampNtz" in DeltaTable(tmp_path / "out").protocol().reader_features


def test_times_and_durations_are_carried_as_text_and_counts(nearjoin, tmp_path):
    columns = {"at": pa.array([MOMENT.time()], pa.time32("ms")), "wait": pa.array([9], pa.duration("ms"))}
    table = make_table([(1.0, 0.0)], **columns)
    nearjoin.run(*write_inputs(tmp_path, table, table), "--base-columns", "at,wait")
    assert read_rows(tmp_path / "out") == [(0, 1, 0, 1.0, "03:04:05.000", 9)]


def test_nanoseconds_are_never_dropped_silently(nearjoin, tmp_path):
    table = make_table([(1.0, 0.0)], at=pa.array([1], pa.timestamp("ns")))
    assert (
        "base_at"
        in nearjoin.run(*write_inputs(tmp_path, table, table), "--base-columns", "at", code=INPUT).stderr
    )


@pytest.mark.parametrize("as_json", ["true", "false"])
def test_checkpoints_have_statistics_in_the_form_that_the_table_asks_for(
    nearjoin, small_tables, tmp_path, as_json
):
    night = ["join", *small_tables, "-k", 1, "--out", tmp_path, "--partition"]
    nearjoin.run(*night, "day=0")
    forms = {"delta.checkpoint.writeStatsAsStruct": "true", "delta.checkpoint.writeStatsAsJson": as_json}
    DeltaTable(tmp_path).alter.set_table_properties(forms)
    for day in range(1, 20):
        nearjoin.run(*night, f"day={day}")
    adds = pq.read_table(log_file(tmp_path, 20, "checkpoint.parquet"))["add"].drop_null().to_pylist()
    assert sum(add["stats_parsed"]["numRecords"] for add in adds) == 20 * 50
    assert {add["partitionValues_parsed"]["day"] for add in adds} == set(map(str, range(20)))
    assert {"stats" in add for add in adds} == {as_json == "true"}
    assert DeltaTable(tmp_path).to_pyarrow_table(filters=[("day", "=", "3"), ("rank", "<", 5)]).num_rows == 50
