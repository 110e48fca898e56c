"""A partition's commit copies the files, its own or another tool's, that would not have the table's types."""

import json
import shutil
import signal
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import defects
import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from foreign_files import deletion_vector
from harness import INPUT, TIMEOUT_SECONDS, USAGE, run_measured
from oracle import live_rows, make_table

MANY = 40_000
ORDER = [("day", "ascending"), ("query_id", "ascending"), ("rank", "ascending")]


@pytest.fixture
def night(tmp_path):
    """Gives the command for a partition that carries these columns."""

    def command(day, k=1, out="out", **columns):
        rows = len(next(iter(columns.values())))
        file = tmp_path / f"{day}.parquet"
        pq.write_table(make_table(np.random.default_rng(day).normal(size=(rows, 8)), **columns), file)
        tables = ["--queries", file, "--base", file, "--query-columns", ",".join(columns)]
        return ["join", *tables, "-k", k, "--out", tmp_path / out, "--partition", f"day={day}"]

    return command


def rows_of(nearjoin, out):
    """After a clean-up. Every file must have the table's types, since some readers cast nothing."""
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    rows = DeltaTable(out).to_pyarrow_table().sort_by(ORDER)
    stored = pl.from_arrow(rows).schema
    for file in nearjoin.json("files", out)["files"]:
        assert pl.read_parquet_schema(file).items() <= stored.items(), file
    assert pl.read_delta(str(out)).sort("day", "query_id", "rank").equals(pl.from_arrow(rows))
    return rows


def compact(out):
    assert DeltaTable(out).optimize.compact()["numFilesAdded"] > 0


@pytest.mark.parametrize("value", [7, [1.5], {"a": "x"}], ids=["integer", "list", "struct"])
def test_a_column_of_nulls_gets_its_type_after_a_compaction(nearjoin, night, tmp_path, value):
    out = tmp_path / "out"
    others = {
        "at": pa.array([datetime(9999, 1, 1, tzinfo=UTC), None] * 2),
        "on": pa.array([date(2027, 1, 1)] * 4),
        "price": pa.array([Decimal("1.25")] * 4),
        "tags": pa.array([[{"a": b"x"}], [], None, [None]]),
        "pairs": pa.array([[("k", 1)]] * 4, pa.map_(pa.string(), pa.int16())),
    }
    for day in 1, 2:
        nearjoin.run(*night(day, value=pa.nulls(4), **others), "--block-rows", 2)
    compact(out)
    before = DeltaTable(out).to_pyarrow_table().sort_by(ORDER)

    assert nearjoin.json(*night(3, value=pa.array([value] * 4)))["version"] == 3
    rows = rows_of(nearjoin, out)
    assert rows["query_value"].to_pylist() == [None] * 8 + [value] * 4
    assert rows[:8].drop(["query_value"]).equals(before.drop(["query_value"]))
    (copy,) = nearjoin.json("files", out, "--partition", "day=2")["files"]
    assert "/day=2/" in copy
    entry = (out / f"_delta_log/{3:020}.json").read_text()
    assert entry.count('"dataChange":true') == entry.count('"dataChange"') > 2
    tables = ["--queries", tmp_path / "2.parquet", "--base", tmp_path / "2.parquet"]
    nearjoin.run("verify", *tables, "-k", 1, "--out", out, "--partition", "day=2")


def test_two_columns_of_a_large_file_get_their_types_in_turn(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*night(1, k=20, one=pa.nulls(MANY), two=pa.nulls(MANY)), "--block-rows", 5000)
    compact(out)
    before = DeltaTable(out).to_pyarrow_table().sort_by(ORDER).drop(["query_one", "query_two"])
    nearjoin.run(*night(2, one=pa.array([1])))
    nearjoin.run(*night(3, two=pa.array([True])))
    rows = rows_of(nearjoin, out)
    assert rows[:-2].drop(["query_one", "query_two"]).equals(before)
    assert rows["query_one"][-2:].to_pylist() == [1, None]
    assert rows["query_two"][-2:].to_pylist() == [None, True]


def test_a_copy_of_long_texts_in_a_dictionary_stays_within_memory(nearjoin, night, tmp_path):
    texts = [np.random.default_rng(row).bytes(50_000).hex() for row in range(4)]
    nearjoin.run(*night(1, k=30, text=texts * 10, value=pa.nulls(40)))
    DeltaTable(tmp_path / "out").optimize.z_order(["query_id"])
    _, peak = run_measured(nearjoin, *night(2, value=pa.array([1])), "--memory", "200M", "--threads", 1)
    assert peak <= 200
    assert rows_of(nearjoin, tmp_path / "out")["query_text"].unique().to_pylist() == [*texts, None]


def test_a_copy_of_a_categorical_column_stays_within_memory(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    texts = [np.random.default_rng(row).bytes(50_000).hex() for row in range(4)]
    nearjoin.run(*night(1, text=["x"], value=pa.nulls(1)))
    rows = DeltaTable(out).to_pyarrow_table().drop(["day", "query_text"]).take([0] * 4000)
    column = pa.DictionaryArray.from_arrays(np.arange(4000, dtype=np.int8) % 4, texts)
    replace_files(out, [rows.append_column("query_text", column)], store_schema=True)
    _, peak = run_measured(nearjoin, *night(2, value=pa.array([1])), "--memory", "200M", "--threads", 1)
    assert peak <= 200
    (copy,) = nearjoin.json("files", out, "--partition", "day=1")["files"]
    copied = pq.ParquetFile(copy).iter_batches(100, columns=["query_text"])
    assert [texts.index(text) for batch in copied for text in batch[0].to_pylist()] == [0, 1, 2, 3] * 1000


def test_a_night_that_changes_a_type_takes_the_log_past_another_tools_checkpoint(nearjoin, night, tmp_path):
    """deltalake 1.8 cannot write a checkpoint on top of one whose statistics have the earlier type."""
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(4)))
    DeltaTable(out).alter.set_table_properties({"delta.checkpoint.writeStatsAsStruct": "true"})
    DeltaTable(out).create_checkpoint()
    for day in 2, 3:
        nearjoin.run(*night(day, value=[day]))
    assert sorted(int(file.name[:20]) for file in out.glob("_delta_log/*.checkpoint.parquet")) == [1, 2]
    DeltaTable(out).create_checkpoint()
    assert rows_of(nearjoin, out)["query_value"].to_pylist() == [None] * 4 + [2, 3]


def test_a_checkpoint_with_the_tombstone_of_a_null_partition_stops_no_night(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=[1]))
    rows = DeltaTable(out).to_pyarrow_table().drop(["day"]).append_column("day", pa.nulls(1, pa.string()))
    write_deltalake(out, rows, mode="append")
    (deleted,) = out.glob("day=*/*.parquet")
    DeltaTable(out).delete("day IS NULL")
    DeltaTable(out).create_checkpoint()
    for day in range(2, 12):
        nearjoin.run(*night(day, value=[day]))

    # The tombstone lives on in nearjoin's own checkpoint.
    assert (out / f"_delta_log/{12:020}.checkpoint.parquet").exists()
    DeltaTable(out).vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)
    assert not deleted.exists()
    DeltaTable(out).create_checkpoint()
    assert sorted(rows_of(nearjoin, out)["query_value"].to_pylist()) == list(range(1, 12))


@pytest.mark.parametrize("int96", [False, True])
@pytest.mark.parametrize(
    "notes",
    [
        {"version": "2.4.8"},
        {"version": "3.0.1"},
        {"version": "3.5.0", "legacyDateTime": "", "timeZone": "UTC"},
    ],
    ids=lambda notes: notes["version"],
)
def test_a_copy_keeps_sparks_old_calendar(nearjoin, night, tmp_path, notes, int96):
    out, probe = tmp_path / "out", tmp_path / "probe.parquet"
    then = datetime(1500, 1, 10, 1, 2, 3, 4, tzinfo=UTC)
    carried = {"on": [then.date()] * 4, "at": [then] * 4, "times": [[{"at": then}]] * 4, "place": [[1.0]] * 4}
    nearjoin.run(*night(1, value=pa.nulls(4), **carried), "--block-rows", 2)
    compact(out)
    (file,) = DeltaTable(out).file_uris()
    rows = pq.ParquetFile(file).read()
    with pq.ParquetWriter(
        file, rows.schema, use_deprecated_int96_timestamps=int96, store_schema=False
    ) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({f"org.apache.spark.{key}": note for key, note in notes.items()})

    def readings(path):
        """By a reader that heeds the notes, and by one that does not."""
        names = ["query_on", "query_at", "query_times"]
        columns = [
            "--id-column",
            "query_id",
            "--vector-column",
            "query_place",
            "--query-columns",
            ",".join(names),
        ]
        alone = shutil.copy(path, tmp_path / "alone.parquet")
        nearjoin.run("join", "--queries", alone, "--base", alone, *columns, "-k", 1, "--out", probe)
        plain = pq.ParquetFile(alone, coerce_int96_timestamp_unit="us").read(names)
        return pq.read_table(probe).to_pylist(), plain.to_pylist()

    before = readings(file)
    nearjoin.run(*night(2, value=[1]))
    (copy,) = nearjoin.json("files", out, "--partition", "day=1")["files"]
    assert pq.read_schema(copy).field("query_value").type == pa.int64()
    assert readings(copy) == before


@pytest.mark.parametrize("value", ["text", 7, [1.5], {"a": "x"}], ids=str)
def test_nights_that_carry_the_same_columns_have_files_of_one_schema(nearjoin, night, tmp_path, value):
    out = tmp_path / "out"
    nearjoin.run(*night(0, last=[0]))
    (without,) = nearjoin.json("files", out)["files"]
    nights = [(None, None), (value, None), (None, None), (value, value)]
    for day, (one, two) in enumerate(nights, 1):
        nearjoin.run(*night(day, one=[one], two=[two], last=[day]))
        DeltaTable(out).create_checkpoint()
        files = nearjoin.json("files", out)["files"]
        files.remove(without)
        assert len({tuple(pl.read_parquet_schema(file).items()) for file in files}) == 1
    rows = duckdb.read_parquet(files, hive_partitioning=True).order("day")
    assert rows.select("query_one, query_two").fetchall() == nights
    assert rows_of(nearjoin, out)["query_last"].to_pylist() == list(range(5))


def test_a_night_of_nulls_that_commits_second_gets_the_type(nearjoin, night, tmp_path):
    nulls = defects.paused_after(nearjoin, defects.A_PART, *night(1, value=[None]))
    nearjoin.run(*night(2, value=[7]))
    nulls.send_signal(signal.SIGCONT)
    assert nulls.wait(TIMEOUT_SECONDS) == 0, nulls.stderr.read()
    one, other = map(pl.read_parquet_schema, nearjoin.json("files", tmp_path / "out")["files"])
    assert one == other


def test_a_lost_night_of_nulls_fails_no_later_one(nearjoin, night, tmp_path):
    nearjoin.run(*night(1, value=[None]))
    next(tmp_path.glob("out/data/**/*.pq")).unlink()
    nearjoin.run(*night(2, value=[7]))
    nearjoin.run(*night(1, value=[None]))
    assert rows_of(nearjoin, tmp_path / "out")["query_value"].to_pylist() == [None, 7]


@pytest.mark.parametrize("is_needed", [False, True])
def test_a_damaged_copy_is_made_again(nearjoin, night, tmp_path, is_needed):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(4)), "--block-rows", 2)
    if is_needed:
        compact(out)
    job = defects.paused_after(nearjoin, "*/0-copy-*.pq", *night(2, value=[7]))
    (copy,) = out.rglob("0-copy-*.pq")
    sound = copy.read_bytes()
    copy.write_bytes(sound[:30] + bytes([sound[30] ^ 1]) + sound[31:])
    job.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_SECONDS) == 0, job.stderr.read()
    assert str(copy) in nearjoin.json("files", out)["files"]
    assert copy.read_bytes() == sound


@pytest.mark.parametrize(("mebibytes", "memory"), [(8, 200), (20, 200), (20, 350)])
def test_a_night_of_nulls_with_a_long_text_is_copied_only_within_memory(
    nearjoin, night, tmp_path, mebibytes, memory
):
    texts = ["a", np.random.default_rng(0).bytes(mebibytes << 19).hex(), ""]
    nearjoin.run(*night(1, text=texts, value=pa.nulls(3)))
    _, peak = run_measured(nearjoin, *night(2, value=[1]), "--memory", f"{memory}M", "--threads", 1)
    assert peak <= memory
    assert rows_of(nearjoin, tmp_path / "out")["query_text"].to_pylist() == [*texts, None]
    files = nearjoin.json("files", tmp_path / "out")["files"]
    assert all("query_value" in pq.read_schema(file).names for file in files) == (memory > 15 * mebibytes)


def test_a_lost_copy_of_a_night_of_nulls_fails_no_later_night(nearjoin, night, tmp_path):
    nearjoin.run(*night(1, one=[None], two=[None]))
    nearjoin.run(*night(2, one=[7]))
    next(tmp_path.glob("out/data/**/0-copy-*.pq")).unlink()
    assert nearjoin.json(*night(3, two=[7]))["version"] == 2


def test_values_that_another_tool_wrote_fix_the_type(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(4)))
    DeltaTable(out).update({"query_value": "'text'"}, predicate="query_id = 3")
    assert "query_value: string" in nearjoin.run(*night(2, value=pa.array([1])), code=USAGE).stderr
    assert rows_of(nearjoin, out)["query_value"].to_pylist() == [None, None, None, "text"]
    nearjoin.run(*night(1, value=pa.array([1])))
    assert rows_of(nearjoin, out)["query_value"].to_pylist() == [1]


def test_another_tools_partitions_keep_their_values(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(2)))
    appended = DeltaTable(out).to_pyarrow_table().drop(["day"]).append_column("day", [["a/b c%", None]])
    write_deltalake(out, appended, mode="append")
    nearjoin.run(*night(2, value=pa.array([1])))
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    rows = DeltaTable(out).to_pyarrow_table().sort_by(ORDER)
    assert rows["day"].to_pylist() == ["1", "1", "2", "a/b c%", None]


def replace_files(out, tables, store_schema=False, **options):
    """Gives the first partition these files, as a tool would that compacts it."""
    (old,) = DeltaTable(out).file_uris()
    actions = [{"remove": {"path": old.removeprefix(f"{out}/"), "dataChange": False}}]
    for number, table in enumerate(tables):
        pq.write_table(table, file := out / f"{number}.parquet", store_schema=store_schema, **options)
        add = {"path": file.name, "size": file.stat().st_size, "partitionValues": {"day": "1"}}
        actions.append({"add": add | {"modificationTime": 0, "dataChange": False}})
    (out / f"_delta_log/{1:020}.json").write_text("\n".join(map(json.dumps, actions)))


def test_files_in_the_manner_of_spark_are_copied(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(1), at=pa.array([datetime(9999, 1, 1, tzinfo=UTC)])))
    before = DeltaTable(out).to_pyarrow_table().drop(["day"])
    replace_files(out, [before, before[:0]], use_deprecated_int96_timestamps=True)
    nearjoin.run(*night(2, value=[1]))
    assert rows_of(nearjoin, out)["query_at"][:1].equals(before["query_at"])


@pytest.mark.parametrize("deleted", [[3, 2000], [3, 1999]], ids=["all", "not all"])
def test_values_that_a_deletion_vector_hides_fix_no_type(nearjoin, night, tmp_path, deleted):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(3000)), "--block-rows", 3000)
    before = DeltaTable(out).to_pyarrow_table().drop(["day", "query_value"]).sort_by("query_id")
    values = ["text" if row in (3, 2000) else None for row in range(3000)]
    replace_files(out, [before.append_column("query_value", [values])])
    entry = out / f"_delta_log/{1:020}.json"
    remove, add = map(json.loads, entry.read_text().splitlines())
    add["add"] |= {"deletionVector": deletion_vector(out, "u", deleted), "stats": '{"numRecords": 3000}'}
    features = {"readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}
    entry.write_text("\n".join(map(json.dumps, [protocol, remove, add])))

    if 2000 not in deleted:
        assert "query_value: string" in nearjoin.run(*night(2, value=[1]), code=USAGE).stderr
        return
    nearjoin.run(*night(2, value=[1]))
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    rows = live_rows(DeltaTable(out)).select(["query_id", "query_value"]).sort_by("query_id")
    assert rows.drop_null().to_pylist() == [{"query_id": 0, "query_value": 1}]
    assert rows["query_id"].to_pylist() == [0, *(row for row in range(3000) if row not in deleted)]


def test_a_copy_drops_no_field_of_a_struct(nearjoin, night, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*night(1, value=pa.nulls(1), point=[{"x": 1}]))
    before = DeltaTable(out).to_pyarrow_table().drop(["day", "query_point"])
    replace_files(out, [before.append_column("query_point", [[{"X": 1}]])])
    assert "other fields" in nearjoin.run(*night(2, value=[1]), code=INPUT).stderr
    assert DeltaTable(out).version() == 1


def overtaken(nearjoin, slow, quick, out):
    """Runs `quick` while `slow` is scoring the table's first partition. Returns how `slow` ends."""
    slowly = ["--threads", 1, "--block-rows", 500, "--no-prune"]
    process = defects.paused_after(
        nearjoin, defects.A_PART, *slow, *slowly, env={"NEARJOIN_SIMD": "portable"}
    )
    assert not any(out.glob("_delta_log/*.json"))
    nearjoin.run(*quick)
    process.send_signal(signal.SIGCONT)
    _, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    return process.returncode, errors


def test_two_first_partitions_at_once_are_as_one_after_the_other(nearjoin, night, tmp_path):
    numbers = np.arange(MANY, dtype=np.int32)
    own = {"n": numbers, "x": numbers / np.float32(7), "price": numbers, "none": pa.nulls(MANY)}
    own["x"] = own["x"].astype(np.float32)
    first = {"N": [1], "x": [0.1], "price": pa.array([Decimal(1)], pa.decimal128(12, 2)), "none": [True]}
    code, errors = overtaken(nearjoin, night(1, **own), night(2, **first), tmp_path / "out")
    assert code == 0, errors
    nearjoin.run(*night(2, out="in-turn", **first))
    nearjoin.run(*night(1, out="in-turn", **own))
    assert len(list((tmp_path / "out").glob("data/**/*.pq"))) == len(DeltaTable(tmp_path / "out").file_uris())
    assert rows_of(nearjoin, tmp_path / "out").equals(rows_of(nearjoin, tmp_path / "in-turn"))


def test_lists_of_the_null_type_take_the_types_of_a_job_that_overtakes_them(nearjoin, night, tmp_path):
    lists = [[], None, [None, None], [None]] * (MANY // 4)
    own = {
        "numbers": pa.array(lists),
        "points": pa.array(lists, pa.large_list(pa.null())),
        "rows": pa.array(lists),
        "nested": pa.array([[each] for each in lists]),
    }
    first = {"numbers": [[1]], "points": [[{"x": 1}]], "rows": [[[1.5]]], "nested": [[[{"x": True}]]]}
    code, errors = overtaken(nearjoin, night(1, **own), night(2, **first), tmp_path / "out")
    assert code == 0, errors
    nearjoin.run(*night(2, out="in-turn", **first))
    nearjoin.run(*night(1, out="in-turn", **own))
    rows = rows_of(nearjoin, tmp_path / "out")
    assert rows.equals(rows_of(nearjoin, tmp_path / "in-turn"))
    assert rows["query_points"].to_pylist() == [*lists, [{"x": 1}]]


@pytest.mark.parametrize(
    ("values", "expected"),
    [(np.arange(MANY), INPUT), (["text"] * MANY, USAGE), ([timedelta(0)] * MANY, USAGE)],
    ids=["too large", "text", "duration"],
)
def test_a_first_partition_that_cannot_be_converted_leaves_nothing(
    nearjoin, night, tmp_path, values, expected
):
    out = tmp_path / "out"
    code, errors = overtaken(nearjoin, night(1, value=values), night(2, value=np.int16([1])), out)
    assert code == expected, errors
    assert "query_value" in errors
    assert len(list(out.glob("data/**/*.pq"))) == 1
    assert rows_of(nearjoin, out)["day"].to_pylist() == ["2"]


@pytest.mark.parametrize(
    ("first", "fitting", "misfits"),
    [
        ([0.5], 30, [2**53 + 1]),
        ([1], 30.0, [30.5, float("nan"), 2.0**63]),
        (pa.array([1], pa.int8()), 30.0, [300.0]),
        (pa.array([1.5], pa.float32()), 0.25, [0.1, 1e300, 2**24 + 1]),
        (pa.array([[1.5]], pa.list_(pa.float32())), [0.25, None], [[0.1]]),
        ([Decimal("19.99")], Decimal("1.250"), [Decimal("1.255")]),
        (pa.array([Decimal(1)], pa.decimal128(38, 18)), Decimal(2), [Decimal(1234567890123456789012345)]),
        ([1], np.float16(3), [np.float16(2.5)]),
        (pa.array([1.5], pa.float32()), np.float16(0.25), [np.uint64(2**64 - 1)]),
        ([1], Decimal("2.00"), [Decimal("2.01"), Decimal(f"{2**64}.0")]),
    ],
)
def test_later_numbers_are_converted_only_if_they_fit(nearjoin, night, tmp_path, first, fitting, misfits):
    nearjoin.run(*night(1, value=first))
    nearjoin.run(*night(2, value=[fitting, None]))
    for misfit in misfits:
        assert (
            "cannot write column 'query_value'" in nearjoin.run(*night(3, value=[misfit]), code=INPUT).stderr
        )
    assert rows_of(nearjoin, tmp_path / "out")["query_value"].to_pylist()[1:] == [fitting, None]


def test_a_narrow_decimal_goes_into_wider_integers(nearjoin, night, tmp_path):
    def narrow(text):
        return pa.array([Decimal(text)], pa.decimal32(9, 1))

    nearjoin.run(*night(1, value=[1]))
    nearjoin.run(*night(2, value=narrow("-3.0")))
    assert "cannot write column" in nearjoin.run(*night(3, value=narrow("3.5")), code=INPUT).stderr
    assert rows_of(nearjoin, tmp_path / "out")["query_value"].to_pylist() == [1, -3]


@pytest.mark.parametrize("item", [7, "a", Decimal("1.5"), [0.5], {"a": 1}], ids=str)
def test_lists_get_their_type_from_the_first_night_with_items(nearjoin, night, tmp_path, item):
    nights = [[None], [[], None, [None]], [None], [[]], [[item]], [[]]]
    nearjoin.run(*night(0, other=[1]))
    for day, value in enumerate(nights, 1):
        nearjoin.run(*night(day, value=value))
    assert "the result has the column" in nearjoin.run(*night(9, value=[[True]]), code=USAGE).stderr
    expected = [None, *(value for values in nights for value in values)]
    assert rows_of(nearjoin, tmp_path / "out")["query_value"].to_pylist() == expected


def test_only_lists_without_items_are_retyped(nearjoin, night, tmp_path):
    nearjoin.run(*night(1, value=[[]]))
    assert "the result has the column" in nearjoin.run(*night(2, value=[7]), code=USAGE).stderr
    rows = DeltaTable(tmp_path / "out").to_pyarrow_table()
    edited = pa.Table.from_pylist([rows.to_pylist()[0] | {"query_value": ["007"]}], rows.schema)
    write_deltalake(tmp_path / "out", edited, mode="append")
    assert "the result has the column" in nearjoin.run(*night(2, value=[[7]]), code=USAGE).stderr
    assert sorted(DeltaTable(tmp_path / "out").to_pyarrow_table()["query_value"].to_pylist()) == [[], ["007"]]


@pytest.mark.parametrize(("slow", "quick"), [(None, [7]), ([], [7]), ([7], []), ([7], [8])])
def test_lists_get_their_type_while_another_night_runs(nearjoin, night, tmp_path, slow, quick):
    nearjoin.run(*night(0, value=[[]]))
    paused = defects.paused_after(nearjoin, defects.A_PART, *night(1, value=[slow]))
    nearjoin.run(*night(2, value=[quick]))
    paused.send_signal(signal.SIGCONT)
    assert paused.wait(TIMEOUT_SECONDS) == 0, paused.stderr.read()
    assert rows_of(nearjoin, tmp_path / "out")["query_value"].to_pylist() == [[], slow, quick]
