"""A join takes an index's rows only while they are just those that the base would give."""

import datetime
import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from index_workspace import (
    Workspace,
    add_folder,
    assert_joins_give,
    assert_rows_come_from_the_index,
)
from oracle import make_table, read_table
from vectors import clustered

ROWS = 1200
VECTORS = clustered(ROWS, 0.2, seed=1)[0]
NUMBERS = np.arange(ROWS)


@pytest.fixture
def work(nearjoin, tmp_path):
    return Workspace(nearjoin, tmp_path)


@pytest.mark.parametrize("first_rows", [ROWS // 2, ROWS // 3])
def test_positions_follow_the_joins_order_of_paths(work, first_rows):
    first, second = paths = [work.base / "a.npy", work.base / "b.npy"]
    np.save(first, VECTORS[:first_rows])
    np.save(second, VECTORS[first_rows:])
    work.nearjoin.run("index", "--base", second, first, "--out", work.index)
    assert sorted(work.base.iterdir()) == paths
    assert_joins_give(work, make_table(VECTORS))
    assert_rows_come_from_the_index(work)


def swap_rows(index):
    others = read_table(index).filter(pc.field("tag") == 2)
    DeltaTable(index).delete("tag = 3")
    write_deltalake(index, others, mode="append")


@pytest.mark.parametrize(
    "edit",
    [
        lambda index: DeltaTable(index).update({"id": "id + 5000"}, predicate="tag = 3"),
        lambda index: DeltaTable(index).update({"tag": "9"}, predicate="tag = 3"),
        swap_rows,
    ],
)
def test_another_tools_edits_reach_no_result(work, edit):
    base = make_table(VECTORS, tag=NUMBERS % 4)
    work.add("a", base)
    work.build("--base-columns", "tag")
    edit(work.index)
    assert len(read_table(work.index)) == ROWS
    for _ in range(2):
        assert_joins_give(work, base, "--base-columns", "tag", base_columns=["tag"])
        work.build("--base-columns", "tag")
    assert_rows_come_from_the_index(work)


def test_a_filters_column_that_is_widened_keeps_other_rows(work):
    """As a double, the float 0.3 is above 0.3."""
    base = make_table(VECTORS, price=(NUMBERS % 5 / 10).astype("float32"))
    write_deltalake(work.base, base)
    where = ["--base-where", "price <= 0.3"]
    work.build(*where)
    assert_joins_give(work, base.filter(NUMBERS % 5 <= 3), *where)

    log = work.base / "_delta_log"
    (action,) = [line for line in (log / f"{0:020}.json").read_text().splitlines() if "metaData" in line]
    action = json.loads(action)
    schema = json.loads(action["metaData"]["schemaString"])
    schema["fields"][2]["type"] = "double"
    action["metaData"]["schemaString"] = json.dumps(schema)
    (log / f"{1:020}.json").write_text(json.dumps(action))
    for _ in range(2):
        assert_joins_give(work, base.filter(NUMBERS % 5 < 3), *where)
        work.build(*where)
    assert len(read_table(work.index)) == ROWS * 3 // 5


@pytest.mark.parametrize("ids", [[], ["--row-ids"]])
@pytest.mark.parametrize("rest", ["", " OR id < 0"])
def test_a_refresh_follows_a_folder_that_turns_times_into_text(work, ids, rest):
    """As text, a T comes after a space."""
    base = make_table(VECTORS)
    options = ["--base-where", "at >= '2027-01-01 10:00:00'" + rest, *ids]
    add_folder(work, "at=2027-01-01T09:00:00", base[:400])
    add_folder(work, "at=2027-01-01T11:00:00", base[400:1100])
    work.build(*options)
    assert_joins_give(work, base[400:1100], *options)
    add_folder(work, "at=latest", base[1100:])
    work.build(*options)
    assert_joins_give(work, base, *options)


def test_an_index_with_ids_serves_positions_under_a_filter_on_folders(work):
    for part in range(2):
        add_folder(work, f"part={part}", make_table(VECTORS, -NUMBERS)[600 * part :][:600])
    where = ["--base-where", "part = 1"]
    work.build(*where)
    assert_joins_give(work, make_table(VECTORS)[600:], *where, "--base-row-ids")
    assert_rows_come_from_the_index(work, *where, "--base-row-ids")


def test_folders_of_times_differ_as_times_through_an_index(work):
    times = [datetime.datetime(2027, 1, day, tzinfo=datetime.UTC) for day in (1, 2)]
    base = make_table(VECTORS)
    for part, time in enumerate(times):
        add_folder(work, f"batch={time:%F} 00%3A00%3A00", base[600 * part :][:600])
    work.queries = work.queries.append_column("batch", pa.array(times * 20))
    pq.write_table(work.queries, work.queries_file)
    work.build("--base-columns", "batch")
    base = base.append_column("batch", pa.array(np.repeat(times, 600)))
    assert_joins_give(work, base, "--differ-on", "batch", differ_on=["batch"])
