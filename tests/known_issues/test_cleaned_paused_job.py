"""A job that `clean` has ended should say so."""

import signal

from defects import A_PART, paused_after
from harness import CANCELLED
from open_bugs import NIGHT, known_issue, setting_up


@known_issue("without an id, a file's job has no record left that tells of its ending")
def test_a_paused_job_for_a_file_exits_as_cancelled(nearjoin, small_tables, tmp_path, trigger):
    out = tmp_path / "out.parquet"
    with setting_up():
        join = ["join", *small_tables, "--out", out, "--patience", 1, *([] if trigger else NIGHT)]
        job = paused_after(nearjoin, A_PART, *join)
        nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
        job.send_signal(signal.SIGCONT)
        _, stderr = job.communicate(timeout=60)
        assert not out.exists()
    assert job.returncode == CANCELLED, stderr
