"""A job without a cluster goes on writing parts after its output is moved away, and then fails."""

import json
import shutil
import signal

import numpy as np
import pytest
from defects import A_PART, paused_after
from harness import INPUT, TIMEOUT_SECONDS


@pytest.fixture
def late_parts(nearjoin, tmp_path):
    rows, out = tmp_path / "rows.npy", tmp_path / "out"
    np.save(rows, np.random.default_rng(0).random((40_000, 8), np.float32))
    join = ["join", "--queries", rows, "--base", rows, "--out", out, "--job-id", "night", "-k", 1]
    join += ["--threads", 1, "--block-rows", 500, "--no-prune"]
    job = paused_after(nearjoin, A_PART, *join, env={"NEARJOIN_SIMD": "portable"})
    moved = out.rename(tmp_path / "moved")
    shutil.copytree(moved / "data", out / "data")  # How many it writes itself is up to chance.
    job.send_signal(signal.SIGCONT)
    _, errors = job.communicate(timeout=TIMEOUT_SECONDS)
    assert job.returncode == INPUT, errors
    return list(out.glob("data/**/*.pq"))


@pytest.mark.parametrize("job_id", ["night", "another"])
def test_clean_frees_them_after_the_retention(nearjoin, small_tables, tmp_path, late_parts, job_id):
    clean = ["clean", "--out", tmp_path / "out", "--delete"]
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--job-id", job_id)
    nearjoin.run(*clean)
    assert all(part.exists() for part in late_parts)
    assert nearjoin.json(*clean, "--retention", "0s")["unfinished_jobs"] == []
    assert not any(part.exists() for part in late_parts)
    nearjoin.run("verify", *small_tables, "--out", tmp_path / "out")


@pytest.mark.parametrize("change", [{"state": "COMMITTED"}, {"run_id": "night-0123456789abcdef"}], ids=str)
def test_no_other_ending_frees_them(nearjoin, small_tables, tmp_path, late_parts, change):
    file = tmp_path / "out/_nearjoin/jobs/night/ending.json"
    ending = json.loads(file.read_text())
    file.write_text(json.dumps(ending | {"status": ending["status"] | change}))
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out")
    nearjoin.run("clean", "--out", tmp_path / "out", "--delete", "--retention", "0s")
    assert all(part.exists() for part in late_parts)
