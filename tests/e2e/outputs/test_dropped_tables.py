"""A store may deliver the log entry of a dropped table after another has been made in its folder."""

import json
import os
import shutil
import signal

import polars as pl
import pytest
from defects import A_LOG_ENTRY, A_PART, Before, paused_after, withdraw_a_first_job
from deltalake import DeltaTable
from harness import CANCELLED, INPUT


@pytest.fixture
def night(nearjoin, small_tables, tmp_path):
    def run(day, *options, **how):
        out = ["--out", tmp_path / "out", "--partition", f"day={day}"]
        return nearjoin.run("join", *small_tables, "-k", 1, *out, *options, **how)

    return run


def entry(tmp_path, version):
    return tmp_path / f"out/_delta_log/{version:020}.json"


def dropped_entry(night, tmp_path, version):
    for day in range(version + 1):
        night(f"old-{day}")
    late = entry(tmp_path, version).read_bytes()
    shutil.rmtree(tmp_path / "out")
    return late


@pytest.mark.parametrize("version", [1, 3], ids=["next", "beyond a gap"])
def test_a_late_entry_spoils_no_new_table(nearjoin, night, tmp_path, version):
    out = tmp_path / "out"
    late = dropped_entry(night, tmp_path, version)
    night("a")
    files = nearjoin.run("files", out).stdout
    entry(tmp_path, version).write_bytes(late)
    assert nearjoin.run("files", out).stdout == files

    night("b")
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    expected = ["a"] * 50 + ["b"] * 50
    assert sorted(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == expected
    assert sorted(pl.read_delta(str(out))["day"]) == expected


@pytest.mark.parametrize("version", [1, 3], ids=["next", "beyond a gap"])
@pytest.mark.parametrize("when", ["before", "during"])
def test_a_late_entry_stops_no_first_job(nearjoin, small_tables, night, tmp_path, version, when):
    out = tmp_path / "out"
    late = {entry(tmp_path, version): dropped_entry(night, tmp_path, version)}
    land(late if when == "before" else {})
    job = paused_after(nearjoin, A_PART, "join", *small_tables, "-k", 1, "--out", out, "--partition", "day=a")
    land(late)
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) == 0, job.stderr.read()
    assert DeltaTable(out).to_pyarrow_table()["day"].to_pylist() == ["a"] * 50
    night("b")
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert sorted(pl.read_delta(str(out))["day"]) == sorted("ab" * 50)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_log_that_has_lost_its_start_is_no_empty_folder(night, tmp_path, is_compacted):
    out = tmp_path / "out"
    for day in "ab":
        night(day)
    if is_compacted:
        DeltaTable(out).optimize.z_order(["query_id"])
        shutil.rmtree(out / "data")
        entry(tmp_path, 2).unlink()
    entry(tmp_path, 0).unlink()
    assert "is damaged" in night("c", code=INPUT).stderr


@pytest.mark.parametrize("lost", [1, 2], ids=["an inner one", "the last"])
def test_a_late_entry_hides_no_lost_one(night, tmp_path, lost):
    late = dropped_entry(night, tmp_path, 3)
    for day in "abc":
        night(day)
    entry(tmp_path, lost).unlink()
    entry(tmp_path, 3).write_bytes(late)
    assert "is damaged" in night("d", code=INPUT).stderr
    assert not entry(tmp_path, lost).exists()


def dropped_checkpoint(night, tmp_path, with_its_entry, dropped="out"):
    """Drops a table. Returns what a paused process then writes, by file, with the checkpoint first."""
    for day in range(11):
        night(f"old-{day}")
    checkpoint = entry(tmp_path, 10).with_suffix(".checkpoint.parquet")
    files = [checkpoint, checkpoint.with_name("_last_checkpoint"), *[entry(tmp_path, 10)] * with_its_entry]
    late = {file: file.read_bytes() for file in files}
    shutil.rmtree(tmp_path / dropped)
    return late


def land(late):
    for file, content in late.items():
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(content)


@pytest.fixture
def withdraw(nearjoin, small_tables, tmp_path):
    def run():
        withdraw_a_first_job(nearjoin, ["join", *small_tables, "--out", tmp_path / "out"], tmp_path / "out")

    return run


@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.parametrize("with_its_entry", [False, True])
def test_a_late_checkpoint_replaces_no_rows(
    nearjoin, night, withdraw, tmp_path, with_its_entry, is_withdrawn
):
    out = tmp_path / "out"
    late = dropped_checkpoint(night, tmp_path, with_its_entry)
    if is_withdrawn:
        withdraw()
    night("a")
    land(late)

    checkpoint = next(iter(late))
    refusal = night("b", code=INPUT).stderr
    assert f"{checkpoint} is of a table that was dropped" in refusal
    nearjoin.run("files", out, code=INPUT)
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete", code=INPUT)
    for file in late:
        if file.name in refusal:
            file.unlink()
    if not with_its_entry:  # Which only the next job takes the log past.
        assert DeltaTable(out).to_pyarrow_table()["day"].to_pylist() == ["a"] * 50
    night("b")
    expected = ["a"] * 50 + ["b"] * 50
    assert sorted(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == expected
    assert sorted(pl.read_delta(str(out))["day"]) == expected


@pytest.mark.parametrize(("with_its_entry", "is_withdrawn"), [(False, False), (True, False), (False, True)])
def test_a_late_checkpoint_in_an_empty_folder_is_no_table(
    nearjoin, night, withdraw, tmp_path, with_its_entry, is_withdrawn
):
    out = tmp_path / "out"
    late = dropped_checkpoint(night, tmp_path, with_its_entry)
    if is_withdrawn:
        withdraw()
    land(late)

    assert "delete _delta_log" in night("a", code=INPUT).stderr
    nearjoin.run("files", out, code=INPUT)
    shutil.rmtree(out / "_delta_log")
    night("a")
    assert DeltaTable(out).to_pyarrow_table()["day"].to_pylist() == ["a"] * 50


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_late_checkpoint_whose_files_were_kept_replaces_no_rows(nearjoin, night, tmp_path, is_restored):
    late = dropped_checkpoint(night, tmp_path, with_its_entry=True, dropped="out/_delta_log")
    night("a")
    land(late)
    if is_restored:  # Entry 0 is then the later file.
        night("b", code=INPUT)
        land({entry(tmp_path, 0): entry(tmp_path, 0).read_bytes()})
    assert "is of a table that was dropped" in night("b", code=INPUT).stderr
    nearjoin.run("clean", "--out", tmp_path / "out", "--retention", "0s", "--delete", code=INPUT)


def test_a_job_that_replaces_all_rows_mends_such_a_folder(nearjoin, small_tables, tmp_path):
    out = tmp_path / "out"

    def join(_=None):
        nearjoin.run("join", *small_tables, "-k", 1, "--out", out)

    land(dropped_checkpoint(join, tmp_path, with_its_entry=False))
    assert "none of the files" in nearjoin.run("files", out, code=INPUT).stderr
    join()
    assert DeltaTable(out).to_pyarrow_table().num_rows == 50


@pytest.mark.parametrize("change", ["none", "rewritten", "emptied", "one night lost"])
def test_a_log_that_was_trimmed_to_its_checkpoint_is_a_table(nearjoin, night, tmp_path, change):
    out = tmp_path / "out"
    for day in "ab":
        night(day)
    if change == "rewritten":
        DeltaTable(out).optimize.z_order(["query_id"])
    if change == "emptied":
        DeltaTable(out).delete()
    table = DeltaTable(out)
    table.vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False, full=True)
    DeltaTable(out).create_checkpoint()
    for file in out.glob("_delta_log/*.json"):
        file.unlink()
    if change == "one night lost":
        shutil.rmtree(next(out.glob("data/*/day=b")))

    nearjoin.run("files", out)
    night("b")
    expected = ["a"] * 50 * (change != "emptied") + ["b"] * 50
    assert sorted(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == expected


def test_a_table_that_another_tool_replaced_is_not_taken_for_a_dropped_one(night, tmp_path):
    out = tmp_path / "out"
    night(0)
    # Earlier releases gave their transactions a time, so that they can expire.
    actions = [json.loads(line) for line in entry(tmp_path, 0).read_text().splitlines()]
    next(action["txn"] for action in actions if "txn" in action)["lastUpdated"] = 1
    entry(tmp_path, 0).write_text("".join(json.dumps(action) + "\n" for action in actions))
    table = DeltaTable(out)
    expiring = table.metadata().configuration | {"delta.setTransactionRetentionDuration": "interval 1 days"}
    settings = {"configuration": expiring, "raise_if_key_not_exists": False}
    DeltaTable.create(out, table.schema(), mode="overwrite", partition_by=["day"], **settings)
    assert DeltaTable(out).metadata().id != table.metadata().id
    night(1)
    DeltaTable(out).create_checkpoint()
    night(2)
    assert set(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == {"1", "2"}


@pytest.mark.parametrize("has_metadata", [False, True])
@pytest.mark.parametrize("other_tool", ["writes", "writes and checkpoints"])
def test_a_late_entry_under_another_tools_adds_no_files(nearjoin, night, tmp_path, other_tool, has_metadata):
    out = tmp_path / "out"
    night("old")
    night("older", *["--query-columns", "vector"] * has_metadata)
    late = entry(tmp_path, 1).read_bytes()
    assert (b'"metaData"' in late) == has_metadata
    shutil.rmtree(out)
    night("a")
    files = nearjoin.json("files", out)["files"]
    entry(tmp_path, 1).write_bytes(late)
    DeltaTable(out).alter.set_table_properties({"delta.logRetentionDuration": "interval 60 days"})
    if "checkpoints" in other_tool:
        DeltaTable(out).create_checkpoint()
    assert nearjoin.json("files", out)["files"] == files

    for day in "bc":
        night(day)
    assert sorted(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == sorted("abc" * 50)


@pytest.mark.parametrize("version", [9, 11])
def test_a_late_checkpoint_and_another_entry_in_an_empty_folder_are_no_table(night, tmp_path, version):
    for day in range(12):
        night(day)
    files = [entry(tmp_path, 10).with_suffix(".checkpoint.parquet"), entry(tmp_path, version)]
    late = {file: file.read_bytes() for file in files}
    shutil.rmtree(tmp_path / "out")
    land(late)
    assert "none of the files" in night("new", code=INPUT).stderr


@pytest.fixture
def paused_first_job(night, tmp_path):
    """A job found the folder empty, and wrote entry 0 once others' log had been trimmed to version 1."""

    def lay_out(marker):
        out = tmp_path / "out"
        night("paused")
        alone = out.rename(tmp_path / "alone")
        for day in "ab":
            night(day)
        DeltaTable(out).create_checkpoint()
        for file in out.glob("_delta_log/*"):
            os.utime(file, (file.stat().st_mtime - 60,) * 2)
        (parts,) = alone.glob("data/*")
        if marker:
            land({alone / "_data" / parts.name / marker: b""})
        shutil.copytree(alone, out, copy_function=shutil.copy, dirs_exist_ok=True)

    return lay_out


def test_a_paused_first_job_spoils_no_trimmed_log(night, paused_first_job, tmp_path):
    paused_first_job("_put_if_absent.probe")
    night("c")
    DeltaTable(tmp_path / "out").create_checkpoint()
    night("d")
    assert sorted(DeltaTable(tmp_path / "out").to_pyarrow_table()["day"].to_pylist()) == sorted("abcd" * 50)


def test_a_first_job_that_clean_gave_up_spoils_no_trimmed_log(nearjoin, small_tables, night, tmp_path):
    """It has a verdict and no marker when its entry 0 lands."""
    out = tmp_path / "out"
    join = ["join", *small_tables, "-k", 1, "--out", out, "--partition", "day=paused"]
    job = paused_after(nearjoin, Before(A_LOG_ENTRY), *join)
    for day in "ab":
        night(day)
    for _ in range(2):
        nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert not any(out.glob("_data/*/_put_if_absent.probe"))
    table = DeltaTable(out)
    table.create_checkpoint()
    for version in range(table.version()):
        entry(tmp_path, version).unlink()
    for file in out.glob("_delta_log/*"):
        os.utime(file, (file.stat().st_mtime - 60,) * 2)
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) == CANCELLED
    assert "day=paused" in entry(tmp_path, 0).read_text()

    night("c")
    DeltaTable(out).create_checkpoint()
    night("d")
    assert sorted(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == sorted("abcd" * 50)


def test_a_log_of_two_tables_with_rows_gives_both_choices(night, paused_first_job, tmp_path):
    paused_first_job(marker=None)
    refusal = night("c", code=INPUT).stderr
    (first_night,) = tmp_path.glob("out/data/*/day=a")
    assert f"or {entry(tmp_path, 0)} came after the log was trimmed" in refusal
    assert f"the table that job {first_night.parent.name} began, move the second file" in refusal
    entry(tmp_path, 0).unlink()
    night("c")
    assert sorted(DeltaTable(tmp_path / "out").to_pyarrow_table()["day"].to_pylist()) == sorted("abc" * 50)


def test_a_late_first_entry_needs_no_times_once_the_log_has_gone_on(night, paused_first_job, tmp_path):
    paused_first_job("_put_if_absent.probe")
    night("c")
    land({file: file.read_bytes() for file in sorted(tmp_path.glob("out/_delta_log/0*"))})
    night("d")
    assert sorted(DeltaTable(tmp_path / "out").to_pyarrow_table()["day"].to_pylist()) == sorted("abcd" * 50)


def test_a_late_entry_under_another_tools_takes_no_partitions(nearjoin, small_tables, night, tmp_path):
    out = tmp_path / "out"
    for options in [], ["--query-columns", "vector"]:
        nearjoin.run("join", *small_tables, "--out", out, *options)
    late = entry(tmp_path, 1).read_bytes()
    shutil.rmtree(out)
    night("a")
    entry(tmp_path, 1).write_bytes(late)
    DeltaTable(out).alter.set_table_properties({"delta.logRetentionDuration": "interval 60 days"})
    night("b")
    assert sorted(DeltaTable(out).to_pyarrow_table()["day"].to_pylist()) == sorted("ab" * 50)
