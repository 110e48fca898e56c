"""What Spark leaves in footers and folders: its legacy calendar, and the log of a stream."""

import datetime
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from foreign_files import part
from harness import INPUT, USAGE
from oracle import make_table

DAY = 86_400_000_000
INSTANT = pa.timestamp("us", "UTC")
LEGACY = {"version": "3.5.1", "legacyDateTime": "", "legacyINT96": "", "timeZone": "UTC"}
DATES = [(1, 1, 1), (100, 2, 28), (100, 3, 1), (250, 6, 1), (400, 3, 1), (1500, 2, 28), (1500, 3, 1)]
DATES += [(1582, 10, 4), (1582, 10, 15), (1899, 12, 31), (2027, 1, 1), (9999, 12, 31)]


def todays_day(year, month, day):
    return (datetime.date(year, month, day) - datetime.date(1970, 1, 1)).days


def legacy_day(year, month, day):
    if (year, month, day) >= (1582, 10, 15):
        return todays_day(year, month, day)
    lengths = [31, 28 if year % 4 else 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31]
    return todays_day(1, 1, 1) - 2 + 365 * (year - 1) + (year - 1) // 4 + sum(lengths[: month - 1]) + day - 1


def dated(day_of, dates=DATES):
    days = [day_of(*date) for date in dates] + [None]
    d = pa.array(days, pa.date32())
    t = pa.array([day and day * DAY + DAY - 1 for day in days], INSTANT)
    pairs = pa.StructArray.from_arrays([pa.array(days), d, t], ["n", "d", "t"])
    nested = pa.ListArray.from_arrays(range(len(days) + 1), pairs)
    return make_table(np.ones((len(days), 2), np.float32), d=d, t=t, nested=nested)


def write(path, table, notes, int96=True):
    options = {"store_schema": False, "use_deprecated_int96_timestamps": int96}
    with pq.ParquetWriter(path, table.schema, **options) as writer:
        writer.write_table(table, row_group_size=1 if int96 else 5)
        writer.add_key_value_metadata({f"org.apache.spark.{key}": value for key, value in notes.items()})


@pytest.fixture
def join(nearjoin, tmp_path):
    """Gives all rows of the base, or else the error."""
    pq.write_table(make_table(np.ones((1, 2), np.float32)), tmp_path / "queries")

    def run(*options, base=tmp_path / "base", code=0):
        paths = ["--queries", tmp_path / "queries", "--base", base, "--out", tmp_path / "out.parquet"]
        done = nearjoin.run("join", *paths, "-k", 100, *options, code=code)
        return done.stderr if code else pq.read_table(tmp_path / "out.parquet").sort_by("base_id")

    return run


@pytest.mark.parametrize(
    ("notes", "int96", "old"),
    [
        (LEGACY, True, "dt"),
        (LEGACY, False, "dt"),
        ({"version": "2.4.8"}, True, "dt"),
        ({"version": "3.0.3"}, True, "t"),
        ({"version": "3.0.3"}, False, ""),
        ({"version": "3.5.1", "legacyDateTime": ""}, True, "d"),
        ({"version": "4.0.0"}, True, ""),
    ],
)
def test_dates_and_times_keep_their_day_in_either_calendar(join, tmp_path, notes, int96, old):
    wanted, legacy = dated(todays_day), dated(legacy_day)
    stored = {name: (legacy if name in old else wanted)[name].chunk(0) for name in "dt"}
    pairs = pa.StructArray.from_arrays(
        [wanted["nested"].chunk(0).values.field(0), *stored.values()], [*"ndt"]
    )
    stored["nested"] = pa.ListArray.from_arrays(range(len(wanted) + 1), pairs)
    write(
        tmp_path / "base", pa.table({"id": wanted["id"], "vector": wanted["vector"], **stored}), notes, int96
    )
    result = join("--base-columns", "d,t,nested")
    for name in ("d", "t", "nested"):
        assert result[f"base_{name}"].cast(wanted[name].type) == wanted[name]
    for where in ("d = '0001-01-01'", "t = '0001-01-01 23:59:59.999999'"):
        assert join("--base-where", where)["base_id"].to_pylist() == [0]
    for where in ("d = '1500-03-01'", "t = '1500-03-01 23:59:59.999999'"):
        assert join("--base-where", where)["base_id"].to_pylist() == [6]


def test_legacy_times_of_another_zone_are_refused_only_before_1900(join, tmp_path):
    notes = LEGACY | {"timeZone": "America/New_York"}
    write(tmp_path / "base", dated(legacy_day), notes)
    assert join("--base-columns", "d")["base_d"] == dated(todays_day)["d"]
    for options in (["--base-columns", "nested"], ["--base-where", "t > '2000-01-01'"]):
        assert "a time before 1900 in Spark's legacy calendar" in join(*options, code=INPUT)
    recent = dated(legacy_day, [(1900, 1, 1), (2027, 1, 1)])
    write(tmp_path / "base", recent, notes)
    assert join("--base-columns", "t")["base_t"] == recent["t"]


def write_sink(folder, entries, files):
    """File number n holds the id n. The log was written where the folder lay before."""
    (folder / "_spark_metadata").mkdir(parents=True)
    (folder / "p=a b").mkdir()
    for number in files:
        rows = make_table(np.ones((1, 2), np.float32), [number])
        pq.write_table(rows, folder / "p=a b" / part(number))
    for name, numbers in entries.items():
        added = [{"path": f"s3a://old/p=a%20b/{part(number)}", "action": "add"} for number in numbers]
        (folder / "_spark_metadata" / name).write_text("\n".join(["v1", *map(json.dumps, added)]))


@pytest.mark.parametrize(
    "entries",
    [
        {"0": [0], "1": [], "2": [1, 3], ".3.tmp": [2]},
        {"8": [0], "9.compact": [0, 1], "10": [3]},
    ],
)
def test_a_streams_files_count_once_its_log_names_them(join, tmp_path, entries):
    write_sink(tmp_path / "base/sink", entries, range(5))
    for base in ("base/sink/*", "base/sink/p=a b", "base/sink/*/*.parquet", f"base/sink/p=a b/{part(2)}"):
        assert f"does not name {tmp_path}/base/sink/p=a b/{part(2)}" in join(base=tmp_path / base, code=INPUT)
    assert join(base=tmp_path / "base/sink/*/part-0000[013]*")["base_id"].to_pylist() == [0, 1, 3]
    for base in ("base", "base/sink", "base/*"):
        assert f"does not name {tmp_path}/base/sink/p=a b/{part(2)}" in join(base=tmp_path / base, code=INPUT)
        assert join(base=tmp_path / base / "_spark_metadata")["base_id"].to_pylist() == [0, 1, 3]


def test_a_stream_may_have_lost_its_old_files(join, tmp_path):
    write_sink(tmp_path / "base", {"0": [0], "1": [1]}, [1])
    assert join()["base_id"].to_pylist() == [1]


@pytest.mark.parametrize(
    ("entries", "name"),
    [
        ({"0": [0], "2": [1]}, part(2)),
        ({"0": [0, 5]}, part(2)),
        ({"0": [0, 1]}, "by-hand.parquet"),
        ({"0": [0, 1]}, "part-0.parquet"),
        ({"0": [0, 1]}, "part-0-6f1e2a34-0b5c-4d6e-8f70-91a2b3c4d5e6.parquet"),
    ],
)
def test_a_streams_folder_that_others_changed_is_refused(join, tmp_path, entries, name):
    write_sink(tmp_path / "base", entries, range(3))
    (tmp_path / "base/p=a b" / part(2)).rename(tmp_path / "base/p=a b" / name)
    assert "the log of the Spark stream" in join(code=INPUT)
    if name == part(2):
        assert "the log of the Spark stream" in join(base=tmp_path / "base/*", code=INPUT)
    else:  # The stream cannot have written it.
        assert join(base=tmp_path / "base/*")["base_id"].to_pylist() == [0, 1, 2]


@pytest.mark.parametrize("entries", [{"0": [0], "2": [1]}, {"0": [0, 5]}, {}])
def test_a_log_that_does_not_fit_its_folder_is_not_followed(join, tmp_path, entries):
    write_sink(tmp_path / "base", entries, range(3))
    error = join(base=tmp_path / "base/_spark_metadata", code=INPUT)
    assert ("the log of the Spark stream" if entries else "no committed batch") in error


@pytest.mark.parametrize("leaves_a_mark", [True, False])
def test_a_batch_jobs_files_in_a_streams_folder_are_not_left_out(join, tmp_path, leaves_a_mark):
    write_sink(tmp_path / "base", {"0": [0, 1]}, range(3))
    if leaves_a_mark:
        (tmp_path / "base/_SUCCESS").touch()
    assert "the log of the Spark stream" in join(code=INPUT)
    assert "the log of the Spark stream" in join(base=tmp_path / "base/*", code=INPUT)

    (tmp_path / "base/p=a b" / part(2)).unlink()
    assert join()["base_id"].to_pylist() == [0, 1]


@pytest.mark.parametrize("entries", [{}, {".0.tmp": [0]}])
def test_a_stream_that_has_committed_nothing_is_refused(join, tmp_path, entries):
    write_sink(tmp_path / "base", entries, range(2))
    for base in ("base", "base/*", "base/p=a b"):
        assert "the log of the Spark stream" in join(base=tmp_path / base, code=INPUT)


def test_a_stream_is_found_behind_a_link_and_in_a_folder_that_is_named_like_a_partition(join, tmp_path):
    write_sink(tmp_path / "all/source=a", {"0": [0]}, range(2))
    (tmp_path / "link").symlink_to("all/source=a/p=a b")
    for base in ("link", "all/source=a/p=a b", "all/source=a/*"):
        assert "the log of the Spark stream" in join(base=tmp_path / base, code=INPUT)


def test_a_stream_that_is_named_by_its_log_is_indexed_and_guarded(nearjoin, join, tmp_path):
    write_sink(tmp_path / "base", {"0": [0, 1]}, range(3))
    log = tmp_path / "base/_spark_metadata"
    nearjoin.run("index", "--base", log, "--out", tmp_path / "index")
    assert join("--index", tmp_path / "index", base=log)["base_id"].to_pylist() == [0, 1]
    nearjoin.run("index", "--base", log, "--out", tmp_path / "base/index", code=USAGE)
