"""A job that is killed, or whose output is deleted under it, should leave nothing for good."""

import os
import shutil
import signal
import time

from defects import flipping
from open_bugs import (
    NIGHT,
    known_issue,
    paused_after_a_part,
    setting_up,
)


@known_issue("a job with no record may still publish, so `clean` keeps its files")
def test_clean_frees_the_parts_of_a_job_that_was_killed_after_its_output_was_moved_away(
    nearjoin, endless_tables, small_tables, tmp_path, trigger
):
    out = tmp_path / "out"
    with setting_up():
        job = paused_after_a_part(nearjoin, ["join", *endless_tables, "--out", out, *NIGHT], out)
        job.kill()
        job.wait()
        if trigger:  # As if the part had been under way at the move.
            moved = out.rename(tmp_path / "moved")
            shutil.copytree(moved / "data", out / "data")
        nearjoin.run("join", *small_tables, "--out", out)
        cleaning = nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")
    assert not list(out.glob("data/night-*/*.pq")), cleaning


@known_issue("only the next upload of that file removes another's temporary one", strict=False)
def test_clean_frees_the_file_that_a_killed_job_was_putting_together(
    nearjoin, small_tables, tmp_path, trigger
):
    out, temporary = tmp_path / "out.parquet", ".nearjoin-tmp-*"
    with setting_up():
        nearjoin.run("join", *small_tables, "-k", 1, "--out", out)
        # The damage makes it try again and again.
        env = flipping(tmp_path / temporary, tmp_path / "flipped", always=trigger)
        job = nearjoin.start("join", *small_tables, "--out", out, env=env)
        while trigger:
            os.kill(job.pid, signal.SIGSTOP)
            change = os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if change.si_code != os.CLD_STOPPED or any(tmp_path.glob(temporary)):
                job.kill()
                break
            os.kill(job.pid, signal.SIGCONT)
            time.sleep(0.001)
        job.wait()
        nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert not list(tmp_path.glob(temporary))
