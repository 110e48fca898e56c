"""An output is copied while its job ends, and a link then leads readers to the copy."""

import shutil
import signal

import pyarrow.parquet as pq
import pytest
from defects import A_LOG_ENTRY, THE_OUTCOME, THE_VERDICT, Before, paused_after
from deltalake import DeltaTable
from harness import TIMEOUT_SECONDS


@pytest.mark.parametrize("moment", ["outcome", "verdict", "last call"])
@pytest.mark.parametrize(
    ("out", "link", "target"),
    [
        ("current/out", "current", "."),
        ("current/out.parquet", "current", "."),
        ("link.parquet", "link.parquet", "out.parquet"),
    ],
    ids=["table", "file", "link to a file"],
)
def test_readers_see_the_commit_that_is_reported(nearjoin, small_tables, tmp_path, out, link, target, moment):
    out, link, is_file = tmp_path / out, tmp_path / link, out.endswith(".parquet")
    nearjoin.run("join", *small_tables, "--out", tmp_path / "old" / f"out{out.suffix}", "-k", 1)
    link.symlink_to(tmp_path / "old" / target)
    last_call = Before("*/out.parquet" if is_file else A_LOG_ENTRY)
    pattern = {"outcome": THE_OUTCOME, "verdict": THE_VERDICT, "last call": last_call}[moment]
    job = paused_after(nearjoin, pattern, "join", *small_tables, "--out", out, "-k", 2, "--job-id", "night")

    shutil.copytree(tmp_path / "old", tmp_path / "new")
    link.unlink()
    link.symlink_to(tmp_path / "new" / target)
    job.send_signal(signal.SIGCONT)
    _, errors = job.communicate(timeout=TIMEOUT_SECONDS)
    assert job.returncode == 0, errors
    assert (pq.read_table(out) if is_file else DeltaTable(out).to_pyarrow_table()).num_rows == 100
