"""A command is run again, or one that is nearly the same."""

import math
import signal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from defects import A_LOG_ENTRY, A_PART, THE_OUTCOME, THE_VERDICT, Before, killed_at, paused_after
from harness import CANCELLED, INPUT, SUPERSEDED, USAGE
from oracle import read_rows


def folders_beside(out):
    """Those that hold a file."""
    return {path.parent.name for path in out.parent.rglob("*") if path.is_file() and path != out}


def test_a_job_whose_files_its_rerun_deletes_ends_as_superseded(nearjoin, small_tables, tmp_path):
    tables, out = tmp_path / "tables", tmp_path / "out.parquet"
    nearjoin.run("generate", "--out", tables, "--query-rows", "20k", "--base-rows", "100k", "--dims", 32)
    join = ["join", "--queries", tables / "queries", "--base", tables / "base", "--out", out, "--no-prune"]
    join += ["--threads", 1, "--block-rows", 500]
    first = paused_after(nearjoin, A_PART, *join, env={"NEARJOIN_SIMD": "portable"})
    nearjoin.run("join", *small_tables, "--out", out)
    nearjoin.run(*join)
    first.send_signal(signal.SIGCONT)
    _, stderr = first.communicate(timeout=300)
    assert first.returncode == SUPERSEDED, stderr
    assert sorted(path.name for path in tmp_path.iterdir()) == ["out.parquet", "tables"]


@pytest.mark.parametrize("is_killed", [False, True], ids=["ended", "killed after its commit"])
def test_a_retry_of_a_committed_job_replaces_no_later_file(nearjoin, small_tables, tmp_path, is_killed):
    out = tmp_path / "results/out.parquet"
    monday, tuesday, wednesday = (
        ["join", *small_tables, "--out", out, "--job-id", job, "-k", k]
        for k, job in enumerate(["night-1", "night-10", "night"], 1)
    )
    if is_killed:
        killed_at(nearjoin, "*/out.parquet", *monday)
    else:
        nearjoin.run(*monday)
    run = nearjoin.json(*tuesday)["run_id"]
    later = out.read_bytes()
    assert nearjoin.json(*monday)["state"] == "committed"
    assert nearjoin.json(*tuesday)["run_id"] == run
    assert out.read_bytes() == later
    nearjoin.run(*wednesday)
    assert len(read_rows(out)) == 150
    assert list(out.parent.iterdir()) == [out]


@pytest.mark.parametrize("moment", [Before(A_LOG_ENTRY), A_LOG_ENTRY], ids=["before", "after"])
def test_a_job_that_is_killed_at_its_entry_stops_no_later_job(nearjoin, small_tables, tmp_path, moment):
    join = ["join", *small_tables, "--out", tmp_path / "out", "-k"]
    nearjoin.run(*join, 1)
    killed_at(nearjoin, moment, *join, 2, "--job-id", "night")
    is_lost = isinstance(moment, Before)
    assert nearjoin.json(*join, 3)["version"] == (1 if is_lost else 2)
    nearjoin.run(*join, 2, "--job-id", "night", code=SUPERSEDED if is_lost else 0)
    assert len(read_rows(tmp_path / "out")) == 150


@pytest.mark.parametrize(("metric", "threshold"), [("l2", "--max-distance"), ("dot", "--min-score")])
def test_an_option_of_zero_makes_another_job(nearjoin, small_tables, tmp_path, metric, threshold):
    join = ["join", *small_tables, "--out", tmp_path / "out", "--metric", metric, "--job-id", "night"]
    join += ["-k", 20]
    nearjoin.run(*join, threshold, 0)
    nearjoin.run(*join, threshold, 0)
    assert "was used before, with other options" in nearjoin.run(*join, code=USAGE).stderr


def test_clean_frees_a_file_job_that_was_killed_after_its_verdict(nearjoin, small_tables, tmp_path):
    out = tmp_path / "results/out.parquet"
    join = ["join", *small_tables, "--out", out, "-k"]
    nearjoin.run(*join, 1)
    killed_at(nearjoin, THE_VERDICT, *join, 2)
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert list(out.parent.iterdir()) == [out]
    nearjoin.run(*join, 2)
    assert len(read_rows(out)) == 100


@pytest.mark.parametrize("is_killed", [False, True], ids=["paused", "killed"])
@pytest.mark.parametrize(
    ("moment", "code"), [(A_PART, CANCELLED), (THE_OUTCOME, CANCELLED), (THE_VERDICT, SUPERSEDED)]
)
def test_a_file_job_that_clean_gave_up_replaces_no_later_result(
    nearjoin, small_tables, tmp_path, moment, code, is_killed
):
    out = tmp_path / "results/out.parquet"
    join = ["join", *small_tables, "--out", out, "-k"]
    night = [*join, 2, "--job-id", "night"]
    first = paused_after(nearjoin, moment, *night)
    for k in (3, 1):
        nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
        nearjoin.run(*join, k)
    assert not list(out.parent.rglob("*.pq"))
    first.send_signal(signal.SIGKILL if is_killed else signal.SIGCONT)
    _, stderr = first.communicate(timeout=300)
    assert is_killed or first.returncode == code, stderr
    for _ in range(2):
        nearjoin.run(*night, code=code)
    assert folders_beside(out) == {"night"}
    assert len(read_rows(out)) == 50


@pytest.mark.parametrize("is_heard", [True, False], ids=["heard", "killed at its ending"])
def test_a_superseded_file_job_stays_so_however_often_it_is_retried(
    nearjoin, small_tables, tmp_path, is_heard
):
    out = tmp_path / "results/out.parquet"
    join = ["join", *small_tables, "--out", out, "-k"]
    night = [*join, 2, "--job-id", "night"]
    killed_at(nearjoin, A_PART, *night)
    nearjoin.run(*join, 3)
    if not is_heard:
        killed_at(nearjoin, "*/night/ending.json", *night)
    for _ in range(3):
        nearjoin.run(*night, code=SUPERSEDED)
    assert folders_beside(out) == {"night"}
    assert len(read_rows(out)) == 150


def test_two_commands_of_a_file_job_both_hear_that_clean_gave_it_up(nearjoin, small_tables, tmp_path):
    out = tmp_path / "results/out.parquet"
    join = ["join", *small_tables, "--out", out, "--patience", 1, "-k"]
    night = [*join, 2, "--job-id", "night"]
    commands = [paused_after(nearjoin, A_PART, *night) for _ in range(2)]
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    nearjoin.run(*join, 3)
    for command in commands:
        command.send_signal(signal.SIGCONT)
        assert command.wait(300) == CANCELLED
    nearjoin.run(*night, code=CANCELLED)
    assert len(read_rows(out)) == 150


@pytest.mark.parametrize("has_later_job", [False, True], ids=["alone", "with a later job"])
@pytest.mark.parametrize(("k", "code"), [(2, 0), (4, USAGE)], ids=["same options", "other options"])
def test_a_command_whose_twin_commits_before_it_is_accepted_is_no_second_job(
    nearjoin, small_tables, tmp_path, k, code, has_later_job
):
    out = tmp_path / "results/out.parquet"
    join = ["join", *small_tables, "--out", out, "-k"]
    slow = paused_after(nearjoin, Before("*/night/plan.json"), *join, k, "--job-id", "night")
    run = nearjoin.json(*join, 2, "--job-id", "night")["run_id"]
    if has_later_job:
        nearjoin.run(*join, 3)
    result = out.read_bytes()
    slow.send_signal(signal.SIGCONT)
    _, stderr = slow.communicate(timeout=300)
    assert slow.returncode == code, stderr
    assert not folders_beside(out)
    assert nearjoin.json(*join, 2, "--job-id", "night")["run_id"] == run
    assert out.read_bytes() == result


def test_a_file_job_that_failed_replaces_no_later_result(nearjoin, tmp_path):
    out, rows = tmp_path / "results/out.parquet", tmp_path / "rows.parquet"
    join = ["join", "--queries", rows, "--base", rows, "--out", out, "-k"]
    pq.write_table(pa.table({"id": [1, 2], "vector": [[1.0, 2.0], [math.nan, 1.0]]}), rows)
    nearjoin.run(*join, 1, "--job-id", "night", code=INPUT)
    pq.write_table(pa.table({"id": [1, 2], "vector": [[1.0, 2.0], [3.0, 1.0]]}), rows)
    nearjoin.run(*join, 2)
    assert "give a new --job-id" in nearjoin.run(*join, 1, "--job-id", "night", code=INPUT).stderr
    assert len(read_rows(out)) == 4


def test_a_file_job_may_end_while_clean_gives_it_up(nearjoin, small_tables, tmp_path):
    out = tmp_path / "results/out.parquet"
    job = paused_after(nearjoin, A_PART, "join", *small_tables, "--out", out)
    clean = paused_after(nearjoin, "*/outcome.json", "clean", "--out", out, "--retention", "0s", "--delete")
    for process, code in [(job, CANCELLED), (clean, 0)]:
        process.send_signal(signal.SIGCONT)
        _, stderr = process.communicate(timeout=300)
        assert process.returncode == code, stderr
    assert not folders_beside(out)


def test_a_hundred_later_jobs_keep_no_unfinished_one_from_ending(nearjoin, small_tables, tmp_path):
    out = tmp_path / "results/out.parquet"
    join = ["join", *small_tables, "--out", out, "--threads", 1, "-k"]
    killed_at(nearjoin, A_PART, *join, 2)
    slow = paused_after(nearjoin, A_PART, *join, 3, "--job-id", "slow")
    for _ in range(100):
        nearjoin.run(*join, 1)
    slow.send_signal(signal.SIGCONT)
    assert slow.wait(60) == SUPERSEDED
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert (folders_beside(out), len(read_rows(out))) == ({"slow"}, 50)
    nearjoin.run(*join, 2)
    assert len(read_rows(out)) == 100
