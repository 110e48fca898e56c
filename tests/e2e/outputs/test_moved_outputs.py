"""A job without a cluster goes on writing parts after its output is moved away, and then stays unknown."""

import json
import os
import shutil
import signal

import numpy as np
import pytest
from defects import A_PART, paused_after, pausing_after
from harness import TIMEOUT_SECONDS, UNAVAILABLE


@pytest.fixture
def late_parts(nearjoin, tmp_path):
    rows, out = tmp_path / "rows.npy", tmp_path / "out"
    np.save(rows, np.random.default_rng(0).random((40_000, 8), np.float32))
    join = ["join", "--queries", rows, "--base", rows, "--out", out, "--job-id", "night", "-k", 1]
    join += ["--threads", 1, "--block-rows", 500, "--no-prune", "--patience", 1]
    job = paused_after(nearjoin, A_PART, *join, env={"NEARJOIN_SIMD": "portable"})
    moved = out.rename(tmp_path / "moved")
    shutil.copytree(moved / "data", out / "data")  # How many it writes itself is up to chance.
    job.send_signal(signal.SIGCONT)
    _, errors = job.communicate(timeout=TIMEOUT_SECONDS)
    assert job.returncode == UNAVAILABLE, errors
    parts = list(out.glob("data/**/*.pq"))
    assert parts
    return parts


@pytest.fixture
def ending(tmp_path, late_parts):
    """0.4.0 failed such a job. If it was killed before it tidied, only its ending tells."""
    records = tmp_path / "out/_nearjoin/jobs/night"
    shutil.rmtree(tmp_path / "out/_data")
    return shutil.copy(records / "outcome.json", records / "ending.json")


@pytest.mark.parametrize("job_id", ["night", "another", None])
def test_clean_frees_them_after_the_retention(nearjoin, small_tables, tmp_path, late_parts, job_id):
    clean = ["clean", "--out", tmp_path / "out", "--delete"]
    if job_id:
        nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--job-id", job_id)
    nearjoin.run(*clean)
    assert all(part.exists() for part in late_parts)
    assert nearjoin.json(*clean, "--retention", "0s")["unfinished_jobs"] == []
    assert not any(part.exists() for part in late_parts)
    if job_id:
        nearjoin.run("verify", *small_tables, "--out", tmp_path / "out")


@pytest.mark.usefixtures("ending")
@pytest.mark.parametrize("job_id", ["night", "another"])
def test_an_earlier_release_s_ending_frees_them_too(nearjoin, small_tables, tmp_path, late_parts, job_id):
    test_clean_frees_them_after_the_retention(nearjoin, small_tables, tmp_path, late_parts, job_id)


@pytest.mark.parametrize("change", [{"state": "COMMITTED"}, {"run_id": "night-0123456789abcdef"}], ids=str)
def test_no_other_ending_frees_them(nearjoin, small_tables, tmp_path, late_parts, ending, change):
    record = json.loads(ending.read_text())
    ending.write_text(json.dumps(record | {"status": record["status"] | change}))
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out")
    nearjoin.run("clean", "--out", tmp_path / "out", "--delete", "--retention", "0s")
    assert all(part.exists() for part in late_parts)


def test_clean_frees_those_of_a_job_that_was_then_killed(nearjoin, endless_tables, small_tables, tmp_path):
    out = tmp_path / "out"
    join = ["join", *endless_tables, "--out", out, "--threads", 1, "--block-rows", 500, "--no-prune"]
    job = nearjoin.start(*join, env=pausing_after(A_PART, tmp_path))

    def await_a_part():
        assert os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WEXITED).si_code == os.CLD_STOPPED

    await_a_part()
    out.rename(tmp_path / "moved")
    # More than it can have been writing at the move.
    while len(parts := list(out.glob("data/**/*.pq"))) < 12:
        (tmp_path / "paused").rmdir()
        job.send_signal(signal.SIGCONT)
        await_a_part()
    job.kill()
    job.wait()

    nearjoin.run("join", *small_tables, "--out", out)
    nearjoin.run("clean", "--out", out, "--delete")
    assert all(part.exists() for part in parts)
    assert nearjoin.json("clean", "--out", out, "--delete", "--retention", "0s")["unfinished_jobs"] == []
    assert not any(part.exists() for part in parts)


def test_a_killed_second_run_does_not_make_committed_parts_pass_for_such(nearjoin, small_tables, tmp_path):
    rows, out = tmp_path / "rows.npy", tmp_path / "out"
    np.save(rows, np.random.default_rng(0).random((20_000, 8), np.float32))
    nearjoin.run("join", *small_tables, "--out", out)
    join = ["join", "--queries", rows, "--base", rows, "--out", out, "--job-id", "night", "-k", 1]
    join += ["--threads", 1, "--block-rows", 250, "--no-prune"]
    second = nearjoin.start(*join, env=pausing_after(A_PART, tmp_path) | {"NEARJOIN_SIMD": "portable"})

    def pauses():
        return (
            os.waitid(os.P_PID, second.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED
        )

    assert pauses()
    nearjoin.run(*join)
    committed = list(out.glob("data/night-*/*.pq"))
    # More than it can have been writing at the commit, unless it learns of that first.
    for _ in range(12):
        (tmp_path / "paused").rmdir()
        second.send_signal(signal.SIGCONT)
        if not pauses():
            break
    second.kill()
    second.wait()

    # As in a restore that has yet to bring these.
    shutil.rmtree(out / "_nearjoin")
    (out / f"_delta_log/{1:020}.json").unlink()
    nearjoin.run("clean", "--out", out, "--delete", "--retention", "0s")
    assert committed
    assert all(part.exists() for part in committed)
