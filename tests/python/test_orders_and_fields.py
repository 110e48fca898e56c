"""A copy keeps what its source says of a column's order, and of which field has the ids."""

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from iceberg_tables import new_table
from neighbours import BASE, assert_nearest
from oracle import make_table

import nearjoin
from nearjoin._iceberg import reading

GRADES = ["low", "mid", "high"]
COPIES = make_table(BASE[[0, 0, 0]], grade=GRADES)
ENUM = "grade::ENUM('low', 'mid', 'high')"


def in_struct(values):
    return pa.StructArray.from_arrays([values], ["grade"])


def with_grades(ordered, values=GRADES):
    grades = pa.DictionaryArray.from_arrays([0, 1, 2], values, ordered=ordered)
    return make_table(
        BASE[[0, 0, 0]], grade=grades, shop=in_struct(grades), mall=in_struct(in_struct(grades))
    )


def in_polars(kind):
    frame = pl.from_arrow(COPIES).cast({"grade": kind})
    return frame.with_columns(shop=pl.struct("grade"), mall=pl.struct(grade=pl.struct("grade")))


def in_duckdb(grade):
    fields = f"{grade} AS grade, {{grade: {grade}}} AS shop, {{grade: {{grade: {grade}}}}} AS mall"
    return duckdb.connect().from_arrow(COPIES).project(f"id, vector, {fields}")


SOURCES = {
    "arrow": with_grades,
    "arrow's views": lambda ordered: with_grades(ordered, pa.array(GRADES, pa.string_view())),
    "arrow's stream": lambda ordered: with_grades(ordered).to_reader(1),
    "pandas": lambda ordered: with_grades(ordered).to_pandas(types_mapper=pd.ArrowDtype),
    "polars": lambda ordered: in_polars(pl.Enum(GRADES) if ordered else pl.Categorical),
    "lazy polars": lambda ordered: in_polars(pl.Enum(GRADES) if ordered else pl.Categorical).lazy(),
    "duckdb": lambda ordered: in_duckdb(ENUM if ordered else "grade"),
}


def kept(table, **options):
    rows = nearjoin.dedup(table, min_score=0.99, **options).to_arrow()
    return rows.filter(rows["keep"])["id"].to_pylist()


@pytest.mark.parametrize("source", SOURCES)
def test_categories_with_an_order_are_never_ordered_by_their_text(source):
    for name in "grade", "Shop.Grade", "mall.grade.grade":
        with pytest.raises(nearjoin.UsageError, match="order"):
            kept(SOURCES[source](True), prefer=name)
        assert kept(SOURCES[source](False), prefer=name) == [2]
    with pytest.raises(nearjoin.UsageError, match="order"):
        kept(SOURCES[source](True), where="shop.grade > 'low'")
    assert kept(SOURCES[source](True), where="shop.grade = 'mid'") == [1]


@pytest.mark.parametrize("categories", [GRADES, [3, 1, 2], [True, False]])
def test_pandas_categories_of_any_type_keep_their_order(categories):
    grades = pd.Categorical.from_codes([0, 1, 1], categories, ordered=True)
    frame = COPIES.to_pandas().assign(grade=grades)
    for table in frame, frame.set_index("grade"), pa.Table.from_pandas(frame):
        with pytest.raises(nearjoin.UsageError, match="order"):
            kept(table, prefer="grade")


@pytest.mark.parametrize("name", ["grade", "shop.grade"])
def test_an_interval_of_duckdb_is_not_ordered_by_its_bytes(name):
    for options in {"prefer": name}, {"where": f"{name} > mall.grade.grade"}:
        with pytest.raises(nearjoin.Error, match=r"order|interval"):
            kept(in_duckdb("to_seconds(id * 30)"), **options)


def items(rows):
    return pa.table({"item": rows.to_struct_array()})


ITEMS = items(make_table(BASE[:40]))
FIELDS = {"id_column": "item.id", "vector_column": "item.vector"}
ONE_STRUCT = {
    "arrow": lambda rows: rows,
    "polars": pl.from_arrow,
    "duckdb": lambda rows: duckdb.connect().from_arrow(rows),
    "pandas": lambda rows: rows.to_pandas().set_axis(range(7, 7 + len(rows))),
}


@pytest.mark.parametrize("form", ONE_STRUCT)
def test_the_only_struct_may_have_the_ids(form):
    queries, base = ONE_STRUCT[form](ITEMS[30:]), ONE_STRUCT[form](ITEMS)
    found = nearjoin.join(queries, base, 3, exclude_self=True, **FIELDS).to_arrow()
    whole = nearjoin.join(BASE[:40], BASE[:40], 3, exclude_self=True).to_arrow()
    order = [("query_id", "ascending"), ("rank", "ascending")]
    assert found.sort_by(order).to_pylist() == whole.sort_by(order)[90:].to_pylist()
    for options in {}, {"exclude_self": True}:
        with pytest.raises(nearjoin.InputError, match=r"item\.id|index with no name"):
            nearjoin.join(queries, base, vector_column="item.vector", **options)


def test_a_struct_of_only_vectors_has_row_numbers():
    rows = items(make_table(BASE[:40]).select(["vector"]))
    options = {"vector_column": "item.vector", "exclude_self": True}
    assert_nearest(nearjoin.join(rows[:9], rows, **options), BASE[:9], BASE[:40], allowed=np.eye(9, 40) == 0)
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(rows[9:], rows, **options)


def test_a_filtered_scan_of_the_only_struct_has_its_ids(tmp_path):
    table = new_table(tmp_path, ITEMS.schema)
    table.append(ITEMS)
    found = nearjoin.join(table.scan("item.id >= 38"), table, 1, exclude_self=True, **FIELDS).to_arrow()
    assert sorted(found["query_id"].to_pylist()) == [38, 39]
    with pytest.raises(nearjoin.Error, match=r"row numbers|item\.id"):
        nearjoin.join(table.scan("item.id >= 38"), table, vector_column="item.vector")


def assert_one_snapshot(table):
    report = nearjoin.join(table, table, 1).report
    assert report["query_version"] == report["base_version"]
    assert report["queries"] == report["base_rows"]


def test_a_self_join_reads_one_snapshot_of_an_iceberg_table_that_is_appended_to(tmp_path, monkeypatch):
    table = new_table(tmp_path, ITEMS.flatten().rename_columns(["id", "vector"]).schema)

    def append():
        first = table.scan().count()
        table.append(make_table(BASE[first : first + 5], id=range(first, first + 5)))

    def plan_beside_a_writer(*arguments, plan=reading.plan_files):
        append()
        return plan(*arguments)

    append()
    monkeypatch.setattr(reading, "plan_files", plan_beside_a_writer)
    assert_one_snapshot(table)


def test_a_self_join_reads_one_version_of_a_delta_table_that_is_appended_to(tmp_path):
    class BesideAWriter(DeltaTable):
        def version(self):
            version = super().version()
            write_deltalake(tmp_path, make_table(BASE[:1], id=[version + 1]), mode="append")
            self.update_incremental()
            return version

    write_deltalake(tmp_path, make_table(BASE[:1]))
    assert_one_snapshot(BesideAWriter(tmp_path))
