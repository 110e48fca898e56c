"""A command is run again, or one that is nearly the same."""

import signal

import pytest
from defects import A_LOG_ENTRY, A_PART, THE_OUTCOME, THE_VERDICT, Before, killed_at, paused_after
from harness import CANCELLED, SUPERSEDED, USAGE
from oracle import read_rows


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
    if is_killed:
        nearjoin.run(*night, code=code)
    else:
        assert first.returncode == code, stderr
        assert list(out.parent.iterdir()) == [out]
    assert len(read_rows(out)) == 50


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
    assert (list(out.parent.iterdir()), len(read_rows(out))) == ([out], 50)
    nearjoin.run(*join, 2)
    assert len(read_rows(out)) == 100
