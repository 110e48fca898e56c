"""Another tool deletes a job's files between its last look at them and its log entry."""

import os
import signal
import time

import pytest
from defects import A_LOG_ENTRY, A_PART, Before, paused_after
from deltalake import DeltaTable
from harness import INPUT
from oracle import make_table, write_inputs
from peaks import noise


def rows_of(out):
    return DeltaTable(out).to_pyarrow_table().to_pylist()


@pytest.mark.parametrize("is_first", [True, False], ids=["first", "later"])
@pytest.mark.parametrize("partition", [[], ["--partition", "day=1"]], ids=["table", "partition"])
def test_readers_get_the_previous_result_back(nearjoin, small_tables, tmp_path, is_first, partition):
    out = tmp_path / "out"
    join = ["join", *small_tables, "--out", out, *partition]
    if not is_first:
        nearjoin.run(*join, "-k", 1)
    before, parts = [] if is_first else rows_of(out), set(out.glob("data/**/*.pq"))
    job = paused_after(nearjoin, Before(A_LOG_ENTRY), *join, "-k", 2)
    (set(out.glob("data/**/*.pq")) - parts).pop().unlink()
    job.send_signal(signal.SIGCONT)
    assert "VACUUM" in job.communicate(timeout=60)[1]
    assert job.returncode == INPUT
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert rows_of(out) == before
    if not is_first:
        nearjoin.run("verify", *join[1:], "-k", 1)
    nearjoin.run(*join, "-k", 3)
    assert len(rows_of(out)) == 3 * 50


def test_the_next_leader_looks_at_the_files_too(nearjoin, small_tables, tmp_path):
    out = tmp_path / "out"
    join = ["join", *small_tables, "--out", out]
    nearjoin.run(*join, "-k", 1)
    before = rows_of(out)
    job = paused_after(nearjoin, "*/_delta_log/*.json", *join, "--job-id", "night")
    job.kill()
    job.wait()
    next(out.glob("data/night-*/*.pq")).unlink()
    assert "VACUUM" in nearjoin.run(*join, "--job-id", "night", code=INPUT).stderr
    assert rows_of(out) == before


def test_a_deleted_copy_costs_no_other_partition_its_rows(nearjoin, tmp_path):
    def night(day, note):
        join = write_inputs(tmp_path, make_table(noise(1, 4), note=[note]), make_table(noise(3, 4)))
        return [*join, "--query-columns", "note", "--partition", f"day={day}"]

    out = tmp_path / "out"
    nearjoin.run(*night(1, None))
    DeltaTable(out).optimize.z_order(["query_id"])
    before = rows_of(out)
    job = paused_after(nearjoin, Before(A_LOG_ENTRY), *night(2, 7))
    next(out.glob("data/**/0-copy-*")).unlink()
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) == INPUT
    assert rows_of(out) == before


@pytest.mark.parametrize(
    "moment", [A_PART, Before(A_LOG_ENTRY), A_LOG_ENTRY], ids=["scoring", "before", "after"]
)
def test_a_vacuum_whose_retention_exceeds_the_job_takes_none_of_its_files(
    nearjoin, small_tables, tmp_path, moment
):
    out = tmp_path / "out"
    join = ["join", *small_tables, "--out", out]
    nearjoin.run(*join, "-k", 1)
    (orphan := out / "data/orphan.pq").touch()
    os.utime(orphan, (time.time() - 7200,) * 2)
    job = paused_after(nearjoin, moment, *join, "-k", 2)
    DeltaTable(out).vacuum(retention_hours=1, dry_run=False, enforce_retention_duration=False, full=True)
    assert not orphan.exists()
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) == 0
    nearjoin.run("verify", *join[1:], "-k", 2)
