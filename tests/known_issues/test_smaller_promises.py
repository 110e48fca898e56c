"""Open bugs that share no cause with another."""

import shutil
from datetime import date

import pyarrow.parquet as pq
from deltalake import DeltaTable
from open_bugs import known_issue, setting_up
from oracle import make_table
from peaks import join_of_many_files, noise, run_within


@known_issue("a log that holds only such an entry looks like one that has lost the others")
def test_a_log_entry_that_lands_after_its_table_was_dropped_spoils_no_empty_folder(
    nearjoin, small_tables, tmp_path, trigger
):
    """As when a write that the store first refused is delivered late."""
    with setting_up():
        join = ["join", *small_tables, "--out", tmp_path / "out"]
        for _ in range(3):
            nearjoin.run(*join)
        entry = tmp_path / f"out/_delta_log/{2:020}.json"
        late = entry.read_bytes()
        shutil.rmtree(tmp_path / "out")
        if trigger:
            entry.parent.mkdir(parents=True)
            entry.write_bytes(late)
        following = nearjoin.run(*join, code=None)
    assert following.returncode == 0, following.stderr


def late_file(nearjoin, join, out, jobs, name):
    """Leaves a new table of one version. Returns a file of the log of the one before it, and its bytes."""
    for _ in range(jobs):
        nearjoin.run(*join)
    file = out / "_delta_log" / name
    late = file.read_bytes()
    shutil.rmtree(out)
    nearjoin.run(*join)
    return file, late


@known_issue("nearjoin deletes nothing in a log, and every reader starts from the latest checkpoint")
def test_a_late_checkpoint_of_a_dropped_table_stops_no_job(nearjoin, small_tables, tmp_path, trigger):
    with setting_up():
        join = ["join", *small_tables, "--out", tmp_path / "out"]
        file, late = late_file(nearjoin, join, tmp_path / "out", 11, f"{10:020}.checkpoint.parquet")
        if trigger:
            file.write_bytes(late)
        following = nearjoin.run(*join, code=None)
    assert following.returncode == 0, following.stderr


@known_issue("a copy would shift that file's dates")
def test_a_column_gets_its_type_beside_a_file_in_sparks_old_calendar(nearjoin, tmp_path, trigger):
    rows, out = tmp_path / "rows.parquet", tmp_path / "out"

    def night(day, value, **how):
        pq.write_table(make_table(noise(2, 4), value=[value] * 2, on=[date(1500, 1, 10)] * 2), rows)
        tables = ["--queries", rows, "--base", rows, "--query-columns", "value,on"]
        return nearjoin.run("join", *tables, "-k", 1, "--out", out, "--partition", f"day={day}", **how)

    with setting_up():
        night(1, None)
        DeltaTable(out).optimize.z_order(["query_id"])
        (file,) = DeltaTable(out).file_uris()
        compacted = pq.ParquetFile(file).read()
        with pq.ParquetWriter(file, compacted.schema) as writer:
            writer.write_table(compacted)
            writer.add_key_value_metadata({"org.apache.spark.version": "2.4.8" if trigger else "3.5.0"})
        typed = night(2, 7, code=None)
        assert typed.returncode == 0 or "Spark's old calendar" in typed.stderr, typed.stderr
    assert typed.returncode == 0, typed.stderr


@known_issue("a table's files are counted only once all of them are listed")
def test_listing_very_many_files_stays_within_memory(nearjoin, tmp_path, trigger):
    with setting_up():
        join = join_of_many_files(tmp_path, 20_000 if trigger else 20, below="/".join(["x" * 250] * 12))
    run_within(nearjoin, 150, *join, "--threads", 1, code=None)
