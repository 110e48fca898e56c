"""A value reaches the job as it is, or the call is refused."""

import datetime
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock
from zoneinfo import ZoneInfo

import arro3.core
import duckdb
import lance
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin

ROWS = len(BASE)


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize(
    "column",
    [
        pl.Series([uuid.UUID(int=row) for row in range(ROWS)]),
        pl.Series([2**127 - 1] * ROWS, dtype=pl.Int128),
        pl.Series([[2**127 - 1]] * ROWS, dtype=pl.List(pl.Int128)),
    ],
    ids=["objects", "wide", "wide in lists"],
)
def test_a_polars_column_that_arrow_cannot_hold_fails_only_a_job_that_reads_it(column, lazy):
    frame = pl.DataFrame(make_table(BASE)).with_columns(extra=column)
    frame = frame.lazy() if lazy else frame
    assert_nearest(nearjoin.join(QUERIES, frame))
    with pytest.raises(nearjoin.InputError, match="extra"):
        nearjoin.join(QUERIES, frame, base_columns="extra")


def test_nested_nulls_beside_views_are_carried():
    cells = [{"name": f"item {row}", "none": [None] * 3} for row in range(ROWS)]
    frame = pl.DataFrame(make_table(BASE)).with_columns(extra=pl.Series(cells), nones=[None, None])
    rows = nearjoin.join(QUERIES, frame.slice(5), base_columns=["extra", "nones"]).to_arrow().to_pydict()
    assert rows["base_extra"] == [cells[row] for row in rows["base_id"]]
    assert rows["base_nones"] == [[None, None]] * len(rows["base_id"])


def test_duckdb_ids_of_128_bits():
    def with_ids_from(first):
        return duckdb.from_arrow(make_table(BASE)).project(
            f"'{first}'::UHUGEINT + id::UHUGEINT AS id, vector"
        )

    assert nearjoin.join(BASE[:1], with_ids_from(10**37), 1).to_arrow()["base_id"].to_pylist() == [10**37]
    with pytest.raises(nearjoin.InputError, match="DECIMAL"):
        nearjoin.join(QUERIES, with_ids_from(2**128 - ROWS))


@pytest.mark.parametrize("value", ["'13:05:00+02'::TIMETZ", "[{'at': '13:05:00+02'::TIMETZ}]"])
def test_duckdb_times_with_a_zone_are_refused_if_they_are_read(value):
    relation = duckdb.from_arrow(make_table(BASE)).project(f"*, {value} AS opens")
    assert_nearest(nearjoin.join(QUERIES, relation))
    with pytest.raises(nearjoin.InputError, match="'opens' holds times of day with a zone"):
        nearjoin.join(QUERIES, relation, base_columns=["opens"])


def test_pandas_periods_are_refused_if_they_are_read():
    frame = pd.DataFrame({"vector": list(BASE), "month": pd.Period("2027-01", "M")}).reset_index(names="id")
    assert_nearest(nearjoin.join(QUERIES, frame))
    with pytest.raises(nearjoin.InputError, match="holds pandas periods"):
        nearjoin.join(QUERIES, frame, base_columns=["month"])


def test_a_duckdb_relation_that_has_fetched_a_row_is_read_whole():
    relation = duckdb.from_arrow(make_table(BASE))
    relation.fetchone()
    assert_nearest(nearjoin.join(QUERIES, relation))


def test_a_lance_dataset_keeps_its_own_offset_and_limit(tmp_path):
    lance.write_dataset(make_table(BASE), tmp_path)
    some = lance.dataset(tmp_path, default_scan_options={"offset": 7, "limit": 100})
    assert_nearest(nearjoin.join(QUERIES, some), allowed=np.isin(np.arange(ROWS), range(7, 107)))


@pytest.mark.parametrize("filtered", [False, True])
def test_a_dataset_checks_its_pages(tmp_path, filtered):
    path = tmp_path / "base"
    pq.write_table(make_table(BASE), path, write_page_checksum=True, compression=None, use_dictionary=False)
    path.write_bytes(path.read_bytes().replace(BASE[9].tobytes(), BASE[8].tobytes()))
    dataset = ds.dataset(path, format=ds.ParquetFileFormat(page_checksum_verification=True))
    with pytest.raises(nearjoin.InputError, match="checksum"):
        nearjoin.join(QUERIES, dataset.filter(ds.field("id") > 0) if filtered else dataset)


def test_a_dataset_keeps_its_partitions_and_its_types(tmp_path):
    for shop, rows in enumerate([slice(0, 400), slice(400, None)]):
        (tmp_path / f"shop={shop}").mkdir()
        ids = np.arange(ROWS, dtype=[np.int64, np.int32][shop])[rows]
        pq.write_table(make_table(BASE[rows], ids), tmp_path / f"shop={shop}/rows.parquet")
    result = nearjoin.join(QUERIES, ds.dataset(tmp_path, partitioning="hive"), base_columns="shop")
    assert_nearest(result)
    rows = result.to_arrow().to_pydict()
    assert rows["base_shop"] == [row >= 400 for row in rows["base_id"]]


def test_numbered_dims_are_matched_by_name():
    base, queries = pd.DataFrame(BASE), pd.DataFrame(QUERIES)
    assert_nearest(nearjoin.join(queries.rename(columns=str).sort_index(axis=1), base))
    with pytest.raises(nearjoin.InputError, match="other names"):
        nearjoin.join(queries.rename(columns=lambda dim: dim + 1), base)


@pytest.mark.parametrize("form", [list, lambda rows: pd.Series(list(rows))])
def test_a_masked_value_in_a_row_is_missing(form):
    masked = np.ma.masked_equal(BASE, BASE[5, 2])
    with pytest.raises(nearjoin.InputError, match="row 5"):
        nearjoin.join(QUERIES, form(masked))


@pytest.mark.parametrize(
    "cells",
    [
        [datetime.date(2027, 1, 1), datetime.datetime(2027, 1, 1, 13, 5)],
        [datetime.datetime(2027, 1, 1), pd.Timestamp("2027-01-01 00:00:00.000000001")],
        [datetime.time(7), datetime.time(7, tzinfo=datetime.UTC)],
    ],
)
def test_times_among_objects_are_not_cut(cells):
    frame = pd.DataFrame({"id": [0, 1], "vector": list(BASE[:2]), "seen": pd.Series(cells, dtype=object)})
    assert_nearest(nearjoin.join(QUERIES, frame), base=BASE[:2])
    with pytest.raises(nearjoin.InputError, match="seen"):
        nearjoin.join(QUERIES, frame, base_columns="seen")


def test_an_arrow_array_is_a_matrix():
    assert_nearest(nearjoin.join(QUERIES, make_table(BASE)["vector"].chunk(0)))


def test_a_float32_threshold_keeps_the_row_at_it():
    limit = np.float32(0.1)
    assert len(nearjoin.join([[0.0]], np.array([[limit]]), metric="l2", max_distance=limit)) == 1


def test_a_name_with_a_comma_is_not_split():
    base = make_table(BASE, **dict.fromkeys(["a", "b", "a,b"], pa.nulls(ROWS)))
    with pytest.raises(nearjoin.UsageError, match="comma"):
        nearjoin.join(QUERIES, base, base_columns=["a,b"])


def test_a_filter_may_list_100_000_values():
    listed = ", ".join(map(str, range(0, 300_000, 3)))
    result = nearjoin.join(QUERIES, make_table(BASE), base_where=f"id IN ({listed})")
    assert_nearest(result, allowed=np.arange(ROWS) % 3 == 0)


def test_a_deadline_keeps_its_zone_and_may_have_passed():
    report = nearjoin.join(QUERIES, BASE, deadline=datetime.time(7, tzinfo=ZoneInfo("Asia/Tokyo"))).report
    assert datetime.datetime.fromtimestamp(report["deadline_us"] / 1e6, datetime.UTC).hour == 22
    assert nearjoin.join(QUERIES, BASE, deadline=datetime.timedelta(minutes=-5)).report["late"]


@pytest.mark.parametrize("name", ["big", 'a"b'])
@pytest.mark.parametrize("is_in_a_file", [False, True])
def test_a_filter_sees_the_wide_integers_that_it_names(tmp_path, name, is_in_a_file):
    frame = pl.from_arrow(make_table(BASE)).with_columns(pl.col("id").cast(pl.Int128).alias(name))
    where = '"{}" < 3'.format(name.replace('"', '""'))
    (file := tmp_path / "filter").write_text(where, "utf-8-sig")
    result = nearjoin.join(QUERIES[:1], frame, base_where=f"@{file}" if is_in_a_file else where)
    assert sorted(result.to_arrow()["base_id"].to_pylist()) == [0, 1, 2]


def test_a_dataset_has_nested_categories_in_several_row_groups(tmp_path):
    tags = pl.Series("tags", [[f"tag{row}"] for row in range(ROWS)], pl.List(pl.Categorical))
    pl.from_arrow(make_table(BASE)).with_columns(tags).write_parquet(
        tmp_path / "rows", row_group_size=ROWS // 3
    )
    rows = nearjoin.join(QUERIES, ds.dataset(tmp_path / "rows"), base_columns=["tags"]).to_arrow().to_pydict()
    assert rows["base_tags"] == [[f"tag{row}"] for row in rows["base_id"]]


def test_a_datasets_folder_overrides_its_files_value(tmp_path):
    (tmp_path / "rows/shop=1").mkdir(parents=True)
    pq.write_table(make_table(BASE, shop=np.full(ROWS, 9, np.int32)), tmp_path / "rows/shop=1/0.parquet")
    dataset = ds.dataset(tmp_path / "rows", partitioning="hive")
    result = nearjoin.join(QUERIES, dataset, base_columns=["shop"]).to_arrow()
    assert set(result["base_shop"].to_pylist()) == set(dataset.to_table()["shop"].to_pylist()) == {1}


NOON = datetime.datetime(2027, 1, 1, 12)


@pytest.mark.parametrize(
    "cells",
    [
        [[NOON.date()], [NOON]],
        [{"at": NOON.date()}, {"at": NOON}],
        [NOON.replace(tzinfo=datetime.UTC), NOON],
        [NOON, NOON.replace(tzinfo=datetime.UTC)],
        [NOON.date(), 20270101],
        [NOON.date(), 45000.0],
        [{b"at": NOON.date()}, {b"at": NOON}],
        [np.timedelta64(1, "10s")] * 2,
    ],
    ids=[
        "lists",
        "dicts",
        "zoned first",
        "naive first",
        "a number",
        "a float",
        "bytes for keys",
        "tens of seconds",
    ],
)
def test_mixed_times_are_refused_at_any_depth(cells):
    frame = pd.DataFrame({"id": [0, 1], "vector": list(BASE[:2]), "at": pd.Series(cells, dtype=object)})
    with pytest.raises(nearjoin.InputError, match="cannot hold"):
        nearjoin.join(QUERIES, frame, base_columns=["at"])


@pytest.mark.parametrize("form", [np.asarray, list])
def test_half_floats_beside_a_vector_of_integers(form):
    halves = BASE.astype(np.float16)
    halves[-1] = 1
    cells = [*map(form, halves[:-1]), [1] * halves.shape[1]]
    base = pd.DataFrame({"id": range(len(cells)), "vector": cells})
    assert nearjoin.join(QUERIES, base).to_arrow() == nearjoin.join(QUERIES, halves).to_arrow()


def test_long_doubles_beside_a_vector_of_integers_are_refused():
    base = pd.DataFrame({"id": [0, 1], "vector": [BASE[0].astype(np.longdouble), [1] * BASE.shape[1]]})
    with pytest.raises(nearjoin.InputError, match="longdouble"):
        nearjoin.join(QUERIES, base)


def test_half_floats_beside_integers_in_a_carried_column():
    weights = pd.Series([np.float16(1.5), 2], dtype=object)
    base = pd.DataFrame({"id": [0, 1], "vector": list(BASE[:2]), "weight": weights})
    rows = nearjoin.join(QUERIES[:1], base, base_columns="weight").to_arrow()
    assert sorted(rows["base_weight"].to_pylist()) == [1.5, 2]


@pytest.mark.parametrize("stream", ["queries", "base", "exclude"])
def test_an_open_duckdb_stream_beside_relations_of_its_connection(stream):
    nearest = nearjoin.join(QUERIES, BASE, 1).to_arrow().select(["query_id", "base_id"])
    tables = {"queries": make_table(QUERIES), "base": make_table(BASE), "exclude": nearest}
    connection = duckdb.connect()
    for name, table in tables.items():
        connection.from_arrow(table).create(name)
    lazy = {name: connection.table(name) for name in tables}
    lazy[stream] = lazy[stream].to_arrow_reader()
    assert nearjoin.join(**lazy).to_arrow() == nearjoin.join(**tables).to_arrow()


def frame_with(extra):
    return pd.DataFrame({"id": range(len(extra)), "vector": list(BASE[: len(extra)]), "extra": extra})


def carried(base):
    rows = nearjoin.join(QUERIES[:1], base, base_columns="extra").to_arrow()
    return rows.sort_by("base_id")["base_extra"].to_pylist()


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([np.ma.array([2**53 + 1, 2], mask=[0, 1]), np.array([3])], [[2**53 + 1, None], [3]]),
        ([{"in": np.ma.array([1.0, 2], mask=[0, 1])}, None], [{"in": [1, None]}, None]),
        ([{1}, {np.float16(1.5)}], [[1], [1.5]]),
    ],
    ids=["masked integers", "a mask in a dict", "half floats in a set"],
)
def test_numpys_values_are_carried_from_any_depth(cells, expected):
    assert carried(frame_with(pd.Series(cells, dtype=object))) == expected


@pytest.mark.parametrize("form", [list, pd.Series])
def test_a_masked_value_in_a_batch_of_one_is_missing(form):
    masked = np.ma.masked_equal(BASE, BASE[5, 2])
    with pytest.raises(nearjoin.InputError, match="row 5"):
        nearjoin.join(QUERIES, form([[row] for row in masked]))


@pytest.mark.parametrize("first", [np.array([5], "m8[s]"), [datetime.timedelta(1)]])
def test_durations_of_two_units_are_refused(first):
    with pytest.raises(nearjoin.InputError, match="cannot hold"):
        carried(frame_with(pd.Series([first, np.array([5], "m8[ns]")], dtype=object)))


def test_categories_that_are_objects_are_carried_or_refused():
    days = [NOON.date(), None, NOON.date()]
    assert carried(frame_with(pd.Categorical(days))) == days
    mixed = pd.Categorical([NOON.date(), NOON])
    assert carried(frame_with(mixed[:1])) == [NOON.date()]
    with pytest.raises(nearjoin.InputError, match="cannot hold"):
        carried(frame_with(mixed))


def test_bins_fail_no_job_that_does_not_read_them():
    assert_nearest(nearjoin.join(QUERIES, frame_with(pd.cut(range(ROWS), 3))))


def test_times_among_a_wide_frames_dates_are_refused():
    base = pd.DataFrame(BASE[:2], pd.Index([NOON.date(), NOON], name="extra"))
    assert_nearest(nearjoin.join(QUERIES, base, base_row_ids=True), base=BASE[:2])
    with pytest.raises(nearjoin.InputError, match="cannot hold"):
        nearjoin.join(QUERIES, base, base_row_ids=True, base_columns="extra")


def test_duckdb_integers_of_any_size_are_refused_if_they_are_read():
    relation = duckdb.from_arrow(make_table(BASE)).project("*, id::BIGNUM AS extra")
    assert_nearest(nearjoin.join(QUERIES, relation))
    with pytest.raises(nearjoin.InputError, match="'extra' holds integers of any size"):
        carried(relation)


def test_maps_with_a_dictionary_in_each_chunk_are_carried():
    maps = [pa.MapArray.from_arrays([0, 1], ["key"], pa.array([text]).dictionary_encode()) for text in "ab"]
    assert carried(make_table(BASE[:2], extra=pa.chunked_array(maps))) == [[("key", "a")], [("key", "b")]]


def test_a_long_wide_frame_keeps_each_label_with_its_row():
    matrix = np.random.default_rng(0).normal(size=(20_000, 8))
    base = pd.DataFrame(matrix, pd.CategoricalIndex([f"row {row}" for row in range(len(matrix))], name="id"))
    nearest = nearjoin.join(matrix[::999], base, 1).to_arrow().sort_by("query_id")["base_id"]
    assert nearest.to_pylist() == list(base.index[::999])


def test_a_condition_in_a_file_names_the_columns_to_keep(tmp_path):
    stock = np.arange(len(BASE))
    base = pl.from_arrow(make_table(BASE, stock=stock)).cast({"stock": pl.Int128})
    (tmp_path / "rule").write_text("base.stock IS NULL OR base.stock > 400")
    assert_nearest(nearjoin.join(QUERIES, base, where=f"@{tmp_path}/rule"), allowed=stock > 400)


@pytest.mark.parametrize(
    "form", [np.ma.array, list, lambda rows: list(map(list, rows)), lambda rows: pd.Series(list(rows))]
)
def test_a_mask_leaves_the_other_rows_of_bfloat16_alone(form):
    halves = (BASE.view(np.uint32) >> 16).astype(np.uint16)
    (masked := np.ma.array(halves))[5, 2] = np.ma.masked
    result = nearjoin.join(QUERIES, form(masked), vector_type="bfloat16", invalid="skip")
    assert_nearest(
        result, base=(halves.astype(np.uint32) << 16).view(np.float32), allowed=np.arange(len(BASE)) != 5
    )


@pytest.mark.parametrize("form", [list, pd.Series, lambda rows: pd.DataFrame({"embedding": rows})])
def test_a_row_of_floats_makes_no_numbers_of_bfloat16(form):
    halves, dims = (BASE.view(np.uint32) >> 16).astype(np.uint16), BASE.shape[1]
    for stand_in in np.ma.masked_all(dims), np.full(dims, np.nan), np.zeros(dims):
        with pytest.raises(nearjoin.InputError, match="rows of integers beside rows of floats"):
            nearjoin.join(QUERIES, form([*halves, stand_in]), vector_type="bfloat16", invalid="skip")
    assert nearjoin.join(form([*QUERIES.tolist(), [0] * dims]), halves, vector_type="bfloat16")


@pytest.mark.parametrize(
    ("form", "options"),
    [
        (list, {}),
        (pd.Series, {}),
        (
            lambda rows: pd.DataFrame({"m": [{"e": row} for row in rows]}),
            {"base_vector_column": "M.e", "vector_type": "bfloat16"},
        ),
    ],
    ids=["no type", "no type in pandas", "a field in another case"],
)
def test_a_row_of_floats_does_not_hide_16_bit_integers(form, options):
    rows = [*(BASE.view(np.uint32) >> 16).astype(np.uint16), np.ones(BASE.shape[1])]
    with pytest.raises(nearjoin.InputError, match="rows of integers beside rows of floats"):
        nearjoin.join(QUERIES, form(rows), **options)


@pytest.mark.parametrize("form", [list, pd.Series])
def test_whole_numbers_beside_floats_are_numbers_if_no_list_is_packed(form):
    base = pa.array([row.tobytes() for row in np.eye(2, dtype=np.float32)])
    result = nearjoin.join(form([[0, 1], [0.5, 0.25]]), base, 1, vector_type="float32")
    assert result.to_numpy().base_ids.tolist() == [[1], [0]]


def test_a_polars_series_of_objects_is_refused():
    rows = pl.Series(list(np.ones((3, 4), np.uint8)), dtype=pl.Object)
    with pytest.raises(nearjoin.InputError, match="holds Python objects"):
        nearjoin.join(rows, rows, vector_type="bits", metric="hamming")


def test_duckdbs_padded_bits_are_refused():
    rows = duckdb.sql("select 1 as id, '10101010'::BIT as code")
    with pytest.raises(nearjoin.InputError, match="type BIT"):
        nearjoin.join(rows, rows, vector_type="bits", metric="hamming")


def test_bits_in_bytes_of_both_signs_are_refused(tmp_path):
    unsigned, bits = np.arange(12, dtype=np.uint8).reshape(3, 4), {"vector_type": "bits", "metric": "hamming"}
    np.save(tmp_path / "a.npy", unsigned)
    np.save(tmp_path / "b.npy", signed := unsigned.view(np.int8))
    for base in signed, tmp_path:
        with pytest.raises(nearjoin.InputError, match="partly in signed bytes"):
            nearjoin.join(unsigned, base, **bits)
    assert nearjoin.join(signed, signed, 1, **bits).to_numpy().base_ids.tolist() == [[0], [1], [2]]


@pytest.mark.parametrize("name", ["queries", "base", "exclude"])
def test_a_stream_that_has_ended_is_no_empty_table(name):
    pairs = pa.table({"query_id": [0], "base_id": [0]})
    tables = {"queries": make_table(QUERIES), "base": make_table(BASE), "exclude": pairs}
    (stream := tables[name].to_reader()).read_all()
    with pytest.raises(nearjoin.InputError, match=f"the stream of {name} gave no rows"):
        nearjoin.join(**tables | {name: stream})


def test_other_kinds_of_spent_stream_are_told_from_empty_tables():
    pairs = pa.table({"query_id": [0], "base_id": [0]})
    (reader := pairs.to_reader()).read_all()
    for spent in arro3.core.RecordBatchReader.from_arrow(pairs[:0]), ds.Scanner.from_batches(reader):
        with pytest.raises(nearjoin.InputError, match="the stream of exclude gave no rows"):
            nearjoin.join(QUERIES, BASE, exclude=spent)
    none = pairs[:0]
    for empty in none, ds.dataset(none).scanner(), pl.from_arrow(none).lazy(), duckdb.from_arrow(none):
        assert_nearest(nearjoin.join(QUERIES, BASE, exclude=empty))


class OtherLibrarysStream(Iterator):
    def __init__(self, reader):
        self.reader = reader

    def __next__(self):
        return next(self.reader)

    def __arrow_c_stream__(self, requested_schema=None):
        return self.reader.__arrow_c_stream__(requested_schema)


ONE_SHOT = {
    "reader": lambda rows: rows.to_reader(100),
    "other": lambda rows: OtherLibrarysStream(rows.to_reader(100)),
    "relation": lambda rows: duckdb.from_arrow(rows.to_reader(100)),
}


@pytest.mark.parametrize("kind", ONE_SHOT)
def test_a_second_call_takes_no_stream_for_empty(kind):
    base = ONE_SHOT[kind](make_table(BASE))
    assert_nearest(nearjoin.join(QUERIES, base))
    with pytest.raises(nearjoin.InputError, match="has been read before"):
        nearjoin.join(QUERIES, base, allow_empty=True)


@pytest.mark.parametrize("kind", ONE_SHOT)
def test_a_retry_joins_no_rest_of_a_stream(kind, monkeypatch):
    base = ONE_SHOT[kind](make_table(BASE))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(pa.ipc.RecordBatchFileWriter, "write_table", Mock(side_effect=KeyboardInterrupt))
        nearjoin.join(QUERIES, base)
    with pytest.raises(nearjoin.InputError, match="has been read before"):
        nearjoin.join(QUERIES, base)


def test_a_stream_that_says_it_is_closed_is_bad_input():
    base = arro3.core.RecordBatchReader.from_arrow(make_table(BASE))  # As deltalake's queries give.
    assert_nearest(nearjoin.join(QUERIES, base))
    with pytest.raises(nearjoin.InputError, match=r"base cannot be read: .*closed"):
        nearjoin.join(QUERIES, base)


def test_a_relation_over_a_table_serves_many_calls():
    (over_arrow := (connection := duckdb.connect()).from_arrow(make_table(BASE))).create("items")
    items = connection.table("items")
    for base in over_arrow, over_arrow, items:
        assert_nearest(nearjoin.join(QUERIES, base))
    connection.execute("delete from items")
    assert not nearjoin.join(QUERIES, items)


def test_a_relation_over_a_reader_has_the_rows_that_are_left():
    """A stream's rows are those that it gives nearjoin."""
    (reader := make_table(BASE).to_reader(100)).read_next_batch()
    assert_nearest(nearjoin.join(QUERIES, duckdb.from_arrow(reader)), allowed=np.arange(ROWS) >= 100)
    (reader := pa.table({"query_id": [0], "base_id": [0]}).to_reader()).read_all()
    assert_nearest(nearjoin.join(BASE[:1], BASE, exclude=duckdb.from_arrow(reader)), BASE[:1])


def test_the_hint_for_a_list_of_bytes_works():
    rows = [row.tobytes() for row in QUERIES]
    with pytest.raises(nearjoin.InputError, match=r"pyarrow.array\(queries\)"):
        nearjoin.join(rows, BASE, vector_type="float32")
    assert_nearest(nearjoin.join(pa.array(rows), BASE, vector_type="float32"))


@pytest.mark.parametrize("form", [pl.LazyFrame.lazy, pl.LazyFrame.collect_batches])
def test_a_lazy_frame_that_panics_is_not_cut_short(tmp_path, form):
    days = pa.array([0] * 49_999 + [2**31 - 1], pa.date32())
    pl.from_arrow(make_table(np.ones((len(days), 2), np.float32), day=days)).write_parquet(
        tmp_path / "rows", row_group_size=2000
    )
    frame = pl.scan_parquet(tmp_path / "rows").with_columns(pl.col("day").dt.strftime("%Y"))
    with pytest.raises(nearjoin.InputError, match="base cannot be read"):
        nearjoin.join([[1.0, 1.0]], form(frame))


def test_threads_may_share_a_duckdb_connection():
    connection = duckdb.connect()
    tables = [
        connection.sql("select range as id, [range::float] as vector from range(500000)") for _ in range(4)
    ]
    with ThreadPoolExecutor(4) as threads:
        results = list(threads.map(lambda base: nearjoin.join([[1e6]], base, 1, metric="l2"), tables))
    assert [result.to_numpy().base_ids.item() for result in results] == [499_999] * 4


LONG_QUERY = "select range as id, [range::float] as vector from range(500000)"


@pytest.mark.parametrize("keeps_order", [True, False])
def test_a_relation_that_another_query_cuts_short(monkeypatch, keeps_order):
    connection = duckdb.connect(config={"preserve_insertion_order": keeps_order})
    connection.sql(LONG_QUERY).create("items")
    base = connection.table("items")
    assert nearjoin.join([[1e6]], base, 1).report["base_rows"] == 500_000
    backwards = base.order("id desc").select("vector")
    assert nearjoin.join([[7.0]], backwards, 1, metric="l2").to_numpy().base_ids.item() == 499_992

    class InterruptedWriter(pa.ipc.RecordBatchFileWriter):
        def write_table(self, piece):
            connection.sql("select 1").fetchall()  # As another thread may.
            super().write_table(piece)

    monkeypatch.setattr(pa.ipc, "new_file", InterruptedWriter)
    with pytest.raises(nearjoin.InputError, match="another query of its connection"):
        nearjoin.join([[1e6]], base, 1)


def test_a_reader_that_its_caller_cuts_short_has_the_rows_that_it_gave():
    """A stream's rows are those that it gives nearjoin."""
    connection, given = duckdb.connect(), []
    reader = connection.sql(LONG_QUERY).to_arrow_reader(1000)

    def batches():
        for batch in reader:
            connection.sql("select 1").fetchall()
            given.extend(batch["id"].to_pylist())
            yield batch

    result = nearjoin.join(
        [[1e6]], pa.RecordBatchReader.from_batches(reader.schema, batches()), 1, metric="l2"
    )
    assert result.report["base_rows"] == len(given) < 500_000
    assert result.to_numpy().base_ids.item() == max(given)


@pytest.mark.parametrize(
    "use",
    [
        lambda frame: frame,
        lambda frame: frame.join(frame.select("id"), on="id"),
        lambda frame: pl.concat([frame.clear(), frame.map_batches(lambda rows: rows).cache()]),
    ],
    ids=["alone", "joined", "deep"],
)
def test_a_lazy_frame_of_duckdb_1_is_refused(use):
    relation = duckdb.connect().from_arrow(make_table(BASE))
    with pytest.raises(nearjoin.InputError, match="pass the relation"):
        nearjoin.join(QUERIES, use(relation.pl(lazy=True)))
    assert_nearest(nearjoin.join(QUERIES, use(relation.pl().lazy())))


def test_other_scans_in_python_are_read_beside_duckdb(tmp_path):
    duckdb.connect().sql("select 1").pl(lazy=True)
    pq.write_table((rows := make_table(BASE))[600:], tmp_path / "rest")
    parts = [
        pl.scan_pyarrow_dataset(ds.dataset(rows[:300])),
        pl.defer(lambda: pl.DataFrame(rows[300:600]), schema=pl.DataFrame(rows).schema),
        pl.scan_parquet(tmp_path / "rest"),
    ]
    assert_nearest(nearjoin.join(QUERIES, pl.concat(parts)))


@pytest.mark.parametrize(
    ("fault", "seen"), [(KeyboardInterrupt, KeyboardInterrupt), (KeyError, nearjoin.InputError)]
)
def test_a_readers_generator_that_is_stopped(fault, seen):
    def batches():
        yield from make_table(BASE).to_batches()
        raise fault

    with pytest.raises(seen):
        nearjoin.join(QUERIES, pa.RecordBatchReader.from_batches(make_table(BASE).schema, batches()))


def test_a_relation_with_two_columns_of_one_name_is_refused():
    rows = duckdb.connect().sql("SELECT 1 AS id, [1.0]::FLOAT[] AS vector").set_alias("a")
    twice = rows.join(rows.project("id").set_alias("b"), "a.id = b.id")
    with pytest.raises(nearjoin.Error, match="several columns"):
        nearjoin.join(twice, rows)
