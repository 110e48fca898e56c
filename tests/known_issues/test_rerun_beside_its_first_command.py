"""A command that waits keeps its place before those that begin meanwhile."""

import signal
import time

from defects import A_LOG_ENTRY, Before, killed_at, paused_after
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


@known_issue("a process that has begun to commit has read its turn before the rerun raises it")
def test_a_rerun_beside_a_living_first_command_follows_one_that_waits(
    nearjoin, small_tables, tmp_path, trigger
):
    join = ["join", *small_tables, "--out", tmp_path / "out"]
    with setting_up():
        first = paused_after(nearjoin, Before(A_LOG_ENTRY), *join, "-k", 1)
        if not trigger:
            first.kill()
        killed_at(nearjoin, Before("*/_clock.probe"), *join, *NIGHT, "-k", 2)
        time.sleep(0.3)  # Commands that begin together may come in either order.
        rerun = paused_after(nearjoin, "*/_put_if_absent.probe", *join, "-k", 1)
        for process in first, rerun:
            process.send_signal(signal.SIGCONT)
            process.wait(60)
        assert rerun.returncode == 0
    nearjoin.run(*join, *NIGHT, "-k", 2, code=None)
    assert read_table(tmp_path / "out").num_rows == 50
