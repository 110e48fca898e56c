"""Filters, --where and keys agree on which values are equal, whatever their types."""

import datetime
import operator
import random
import uuid
from decimal import Decimal

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE
from oracle import make_table, read_rows

UUIDS = [uuid.UUID(int=random.Random(seed).getrandbits(128)) for seed in range(3)]


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def rows(**columns):
    return make_table([(1.0,)] * len(next(iter(columns.values()))), **columns)


def write(name, **columns):
    pq.write_table(rows(**columns), name)


def write_folders(name, values):
    pq.write_to_dataset(rows(x=values), name, partition_cols=["x"])


@pytest.fixture
def join(nearjoin, tmp_path):
    """Gives the pairs of ids, or with a `code` the refusal."""

    def run(*options, code=0):
        tables = ["--queries", "queries", "--base", "base", "--out", "out.parquet"]
        done = nearjoin.run("join", *tables, *options, code=code)
        return done.stderr if code else {(row[0], row[2]) for row in read_rows(tmp_path / "out.parquet")}

    return run


@pytest.mark.parametrize("real", [np.float64, np.float32, np.float16])
@pytest.mark.parametrize(
    "exact", [pa.decimal128(10, 2), pa.decimal128(38, 9), pa.decimal256(70, 35)], ids=str
)
def test_a_decimal_equals_its_nearest_float(join, real, exact):
    prices = [Decimal(cents) / 100 for cents in random.Random(1).sample(range(-9000, 9000), 200)]
    columns = {"exact": pa.array(prices, exact), "real": np.array([float(price) for price in prices], real)}
    write("queries", cents=[int(100 * price) for price in prices], **columns)
    write("base", **columns)
    equal = {tuple(pair) for pair in np.argwhere(columns["real"][:, None] == columns["real"])}
    assert join("--where", "base.real = query.exact") == equal
    assert join("--where", "query.cents * 0.01 = base.real", "--query-where", "real = exact") == equal


def test_a_decimal_bounds_the_score(join):
    write("queries", radius=pa.array([Decimal(radius) for radius in range(20)], pa.decimal128(38, 9)))
    pq.write_table(make_table(np.arange(1.0, 21)[:, None]), "base")
    within = {(radius, row) for radius in range(20) for row in range(radius)}
    assert join("--metric", "l2", "--where", "score < query.radius") == within


def test_infinite_dates_and_times_are_equal_and_stay_infinite(join):
    values = "(VALUES (0, '-infinity'), (1, '2027-01-01'), (2, 'infinity')) t(id, x)"
    for name, kind in ("queries", "DATE"), ("base", "TIMESTAMP"):
        duckdb.sql(f"SELECT id, [1]::FLOAT[] AS vector, x::{kind} AS x FROM {values}").write_parquet(name)
    for condition in "query.x = base.x", "query.x + INTERVAL 1 DAY <= base.x - INTERVAL 1 HOUR":
        both = "read_parquet('queries') query, read_parquet('base') base"
        expected = duckdb.sql(f"SELECT query.id, base.id FROM {both} WHERE {condition}").fetchall()
        assert join("--where", condition) == set(expected)


@pytest.mark.parametrize("kind", [pa.float64(), pa.decimal128(38, 0)], ids=str)
def test_bounds_that_polars_may_have_got_wrong_drop_no_row(join, tmp_path, kind):
    """The footer is given the writer and the least value that polars 1.44 would write."""

    def stored(value):
        return np.float64(value).tobytes() if kind == pa.float64() else value.to_bytes(16, signed=True)

    write("queries", x=[0])
    write("base", x=pa.array([7, -5, 9]).cast(kind))
    metadata, content = pq.read_metadata("base"), (tmp_path / "base").read_bytes()
    start, writer = -8 - metadata.serialized_size, metadata.created_by.encode()
    footer = content[start:].replace(stored(-5), stored(7)).replace(writer, b"Polars".ljust(len(writer)))
    (tmp_path / "base").write_bytes(content[:start] + footer)
    assert join("--base-where", "x < 0") == {(0, 1)}


@pytest.mark.parametrize("form", [lambda value: value.bytes, lambda value: str(value).encode()])
def test_a_filter_finds_uuids_among_plain_bytes(join, form):
    write("queries", x=[0])
    write("base", x=list(map(form, UUIDS)))
    assert join("--base-where", f"x = '{UUIDS[0]}'") == {(0, 0)}
    assert join("--base-where", f"x NOT IN ('{UUIDS[0]}', '{UUIDS[1]}')") == {(0, 2)}
    assert join("--where", f"'{UUIDS[1]}' != base.x") == {(0, 0), (0, 2)}
    assert "the bytes that they spell" in join("--base-where", f"x < '{UUIDS[0]}'", code=USAGE)


@pytest.mark.parametrize("rule", [("--match-on", "x"), ("--where", "query.x = base.x")])
def test_bytes_meet_uuids_and_no_text(join, rule):
    write("base", x=[value.bytes for value in UUIDS])
    write("queries", x=pa.array([UUIDS[1].bytes], pa.uuid()))
    assert join(*rule) == {(0, 1)}
    write("queries", x=[str(UUIDS[1])])
    assert "binary" in join(*rule, code=USAGE)


def test_a_filter_finds_shorter_ids_among_plain_bytes(join):
    write("queries", x=[0])
    write("base", x=[value.bytes[:12] for value in UUIDS])
    assert join("--base-where", f"x NOT IN ('{UUIDS[0].hex[:24]}')") == {(0, 1), (0, 2)}


@pytest.mark.parametrize("texts", ["a", "c"])
def test_a_column_of_text_in_one_file_and_uuids_in_another_is_refused(join, tmp_path, texts):
    (tmp_path / "base").mkdir()
    for name in "queries", "base/b":
        write(name, x=pa.array([UUIDS[0].bytes], pa.uuid()))
    write(f"base/{texts}", x=[str(UUIDS[0])])
    assert "with one type for it" in join("--match-on", "x", code=INPUT)


def test_a_key_of_only_nulls_fits_any_type(join):
    write("queries", x=pa.nulls(1))
    write("base", x=[1, None])
    assert join("--match-on", "x") == set()
    assert join("--differ-on", "x") == {(0, 0), (0, 1)}


@pytest.mark.parametrize(
    ("queries", "base", "condition", "pairs"),
    [
        (["09"], ["07", "08", "10"], "base.x >= query.x - 1", {(0, 1), (0, 2)}),
        (["0.5"], ["1.0", "1.5"], "base.x = query.x * 3", {(0, 1)}),
        (["9"], ["08", "09", "10"], "base.x <= query.x", {(0, 0), (0, 1)}),
        (["7"], ["007", "008"], "base.x = query.x + 0", {(0, 0)}),
        (["7"], ["7", "other"], "base.x = query.x", {(0, 0)}),
        (["a"], ["7", "10", "b"], "base.x < query.x", {(0, 0), (0, 1)}),
    ],
)
def test_folders_of_two_tables_are_compared(join, queries, base, condition, pairs):
    write_folders("queries", queries)
    write_folders("base", base)
    assert join("--where", condition) == pairs


@pytest.mark.parametrize(
    ("queries", "base", "option", "condition"),
    [
        (["1.1"], ["1.10"], "--where", "base.x = query.x"),
        (["7"], ["007"], "--where", "base.x NOT IN (query.x, 1)"),
        (["1.1"], ["1.1", "1.10"], "--where", "base.x <= query.x"),
        (["10.5"], ["9.5", "NaN"], "--where", "base.x < query.x"),
        (["10.5"], ["9.5"], "--where", "base.x < query.x OR base.x = '1'"),
        (["1"], ["9.5", "None"], "--base-where", "x < '10'"),
        (["1"], ["2027-01-01T09:00:00", "NaT"], "--base-where", "x = '2027-01-01 09:00:00'"),
        (["1", "2"], ["1.0", "2.0", "nan"], "--where", "base.x = query.x"),
        (["9", "10"], ["09", "10", "unknown"], "--where", "base.x = query.x"),
        (["10"], ["9", "unknown"], "--where", "base.x > query.x"),
        (["true"], ["True", "None"], "--where", "base.x = query.x"),
        (["true"], ["True", "None"], "--match-on", "x"),
        (["2027-01-04"], ["2027-01-04 00:00:00", "NaT"], "--match-on", "x"),
        (["1.5"], ["1.5", "NaN"], "--where", "base.x > query.x"),
        (["9.0"], ["10.0", "1.0E-40"], "--where", "base.x > query.x"),
        (["1"], ["2027-01-04", "NaT"], "--base-where", "x >= '2027-01-05'"),
        (["1"], ["9", "NaN"], "--base-where", "x <= x"),
    ],
)
def test_folders_whose_spellings_and_values_disagree_are_refused(join, queries, base, option, condition):
    write_folders("queries", queries)
    write_folders("base", base)
    assert "folder" in join(option, condition, code=USAGE)


@pytest.mark.parametrize("night", ["x = '2027-01-09'", "x IS NULL"])
def test_folders_of_dates_take_an_interval_beside_no_values(join, night):
    write_folders("queries", ["2027-01-02", None])
    write_folders("base", ["2027-01-02"])
    assert join("--query-where", night, "--where", "base.x + INTERVAL 7 DAY >= query.x") == set()


@pytest.mark.parametrize(("value", "gap"), [("DE", "None"), (1.5, "nan")])
def test_a_word_for_a_gap_may_name_a_folder_of_nulls(join, tmp_path, value, gap):
    write("queries", x=[0])
    for row, folder in enumerate([f"base/x={value}", f"base/x={gap}"]):
        (tmp_path / folder).mkdir(parents=True)
        pq.write_table(rows(x=[value, None]).slice(row, 1), f"{folder}/rows")
    assert join("--base-where", f"x = {value!r}") == {(0, 0)}


@pytest.mark.parametrize("day", ["2027-01-05", "20270105"])
def test_a_folder_that_sums_up_a_column_of_its_name_is_refused(join, tmp_path, day):
    (tmp_path / f"base/day={day}").mkdir(parents=True)
    write(f"base/day={day}/rows", day=[datetime.datetime(2027, 1, 5, hour) for hour in (0, 1)])
    write("queries", day=[datetime.datetime(2027, 1, 5)])
    for rule in ("--base-where", "day = '2027-01-05'"), ("--match-on", "day"):
        assert "unclear which column" in join(*rule, code=INPUT)
    assert join() == {(0, 0), (0, 1)}


@pytest.mark.parametrize(
    "values",
    [
        [0.1, 2.5],
        ["007", "a b"],
        [True, False],
        [Decimal("1.50"), Decimal("-2.00")],
        [datetime.date(2027, 1, day) for day in (4, 5)],
        [datetime.datetime(2027, 1, 4, hour, 0, 0, 5) for hour in (4, 5)],
        pa.array([0, 10**9], pa.timestamp("ms", "Asia/Tokyo")),
    ],
)
def test_files_may_repeat_their_folders_value(join, values):
    pl.from_arrow(rows(x=values)).write_parquet("base", partition_by="x")
    write("queries", x=values)
    assert join("--where", "base.x = query.x") == {(0, 0), (1, 1)}


def test_int96_keeps_the_zone_that_its_writer_noted(join):
    times = pa.array([0, 3600], pa.timestamp("s", "UTC"))
    pq.write_table(rows(x=times), "queries", flavor="spark")
    write("base", x=times)
    assert join("--where", "query.x > base.x") == {(1, 0)}


def test_files_may_repeat_their_folders_uuid_as_bytes(join, tmp_path):
    (tmp_path / f"base/x={UUIDS[0]}").mkdir(parents=True)
    for name in "queries", f"base/x={UUIDS[0]}/rows":
        write(name, x=[UUIDS[0].bytes])
    assert join("--match-on", "x") == {(0, 0)}


@pytest.mark.parametrize("rule", [("--base-where", "x > '2027-01-05 01:00:00'"), ("--match-on", "x")])
def test_times_are_not_cut_to_the_dates_of_folders(join, rule):
    for name in "queries", "base":
        write_folders(name, ["2027-01-05"])
    write("base/z", x=[datetime.datetime(2027, 1, 5, 5)])
    assert "a time of day would be lost" in join(*rule, code=INPUT)


def test_two_spellings_of_one_time_are_one_group(join):
    write("queries", x=[0])
    write_folders("base", ["2027-01-05 01:00:00", "2027-01-05 01:00:00.000000", "2027-01-05 02:00:00"])
    assert join("--distinct-on", "x") == {(0, 0), (0, 2)}


def test_the_hint_for_missing_ids_leaves_the_other_table_alone(join):
    pq.write_table(rows(x=[5]).drop_columns("id"), "queries")
    write("base", x=[5])
    assert '--query-id-column with one of "x", or pass --query-row-ids' in join(code=INPUT)


def test_the_hint_for_an_unclear_vector_leaves_the_other_table_alone(join):
    pq.write_table(rows(x=[[5.0]]).rename_columns({"vector": "y"}), "queries")
    write("base", x=[[5.0]])
    assert "pass --query-vector-column with one of" in join(code=INPUT)


def write_hours(tmp_path, own_hours):
    """One file in each folder, which has the column too if its value is given."""
    for number, (folder, own) in enumerate(own_hours.items()):
        (tmp_path / f"base/hour={folder}").mkdir(parents=True)
        columns = {} if own is None else {"hour": [own]}
        pq.write_table(make_table([(1.0,)], [number], **columns), f"base/hour={folder}/rows")
    write("queries", hour=["noon"])


@pytest.mark.parametrize("ids", [[], ["--row-ids"]], ids=["ids", "positions"])
@pytest.mark.parametrize("where", ["hour > 2.1", "hour < 2.1", "hour > 2.1 AND id >= 0"])
def test_a_later_files_column_of_its_folders_name_is_refused(join, tmp_path, where, ids):
    write_hours(tmp_path, {**dict.fromkeys(range(-70, 2)), 2: 2.5})
    assert "unclear which column" in join("--base-where", where, *ids, code=INPUT)


@pytest.mark.parametrize("folders", [40, 200], ids=["opened by the leader", "opened by tasks"])
@pytest.mark.parametrize("place", [1, 2, -2, -1])
def test_a_folder_rules_out_no_file_that_has_a_column_of_its_name(join, tmp_path, folders, place):
    hours = range(100, 100 + folders)
    write_hours(tmp_path, {**dict.fromkeys(hours), hours[place]: 999, 999: None})
    assert "unclear which column" in join("--base-where", "hour = 999", code=INPUT)
    assert "unclear which column" in join("--base-where", "hour = 998", code=INPUT)


@pytest.mark.parametrize("first", [None, 1])
@pytest.mark.parametrize("option", ["--base-where=hour IS NULL", "--base-columns=hour"])
def test_values_in_a_folder_of_nulls_are_refused_however_they_are_read(join, tmp_path, first, option):
    write_hours(tmp_path, {1: first, "NULL": 1})
    assert "unclear which column" in join(option, code=INPUT)
    assert join() == {(0, 0), (0, 1)}


@pytest.mark.parametrize(
    ("value", "gap"),
    [(1, pa.scalar(None, pa.int64())), (1, pa.scalar(None)), (1.5, np.nan), ("a", ""), ("a", "NULL")],
)
def test_a_folder_of_nulls_may_hold_any_kind_of_gap(join, tmp_path, value, gap):
    write_hours(tmp_path, {value: value, "NULL": gap})
    assert join("--base-columns", "hour") == {(0, 0), (0, 1)}
    assert join("--base-where", f"hour = {value!r}") == {(0, 0)}


def test_a_later_files_values_in_a_folder_of_nulls_are_refused(join, tmp_path):
    write_hours(tmp_path, {1: None, "NULL": 1})
    assert "unclear which column" in join("--base-where", "hour = 1", code=INPUT)


def test_later_files_may_repeat_their_folders_value(join, tmp_path):
    write_hours(tmp_path, {1: None, 2: 2, 3: 3, "NULL": pa.scalar(None, pa.int64())})
    assert join("--base-where", "hour < 3") == {(0, 0), (0, 1)}


@pytest.mark.parametrize("kind", [pa.null(), pa.int64()], ids=str)
def test_a_column_of_nulls_in_a_folder_with_a_value_is_refused(join, tmp_path, kind):
    write_hours(tmp_path, {1: pa.scalar(None, kind)})
    assert "unclear which column" in join("--base-where", "hour = 1", code=INPUT)


def test_a_folder_of_only_nulls_fits_text(join, tmp_path):
    write_hours(tmp_path, {"NULL": None})
    assert join("--base-where", "hour = 'noon' OR hour IS NULL") == {(0, 0)}
    assert join("--base-where", "hour = 'noon' OR hour = 1 OR id = 0", "--base-columns", "hour") == {(0, 0)}
    assert join("--where", "base.hour = query.hour OR base.hour IS NULL") == {(0, 0)}
    assert join("--where", "base.hour + 1 > query.id OR base.hour IS NULL") == {(0, 0)}
    assert join("--match-on", "hour") == set()


@pytest.mark.parametrize("scale", [1, 38, 76])
def test_decimals_that_no_one_type_holds_are_compared_exactly(join, scale):
    whole = [Decimal(sign + digits) for sign in "+-" for digits in ("0", "1", "2", "9" * 76)]
    units = ["0", "1", "9" * 76, "9" * scale, "1" + "0" * min(scale, 75), "15" + "0" * min(scale - 1, 74)]
    fine = [Decimal(f"{sign}{digits}e-{scale}") for sign in "+-" for digits in units]
    write("queries", x=pa.array([*whole, None], pa.decimal256(76, 0)))
    write("base", x=pa.array([*fine, None], pa.decimal256(76, scale)))
    for sign, holds in ("<", operator.lt), ("=", operator.eq), (">=", operator.ge):
        pairs = {(q, b) for q, left in enumerate(whole) for b, right in enumerate(fine) if holds(left, right)}
        assert join("--where", f"query.x {sign} base.x") == pairs
    found = join("--query-where", "x > -1.5 AND x NOT IN (0.5, 1.0)")
    assert {query for query, _ in found} == {q for q, x in enumerate(whole) if x >= -1 and x != 1}


@pytest.mark.parametrize("option", [["--invalid", "skip"], ["--base-where", "embedding IS NOT NULL"]])
def test_vectors_are_found_by_their_type_after_a_file_of_nulls(join, tmp_path, option):
    (tmp_path / "base").mkdir()
    for number, vector in enumerate([None, [1.0], None]):
        pq.write_table(pa.table({"id": [number], "embedding": [vector]}), f"base/{number}")
    write("queries", x=[0])
    assert join(*option) == {(0, 1)}
