"""A command that waits keeps its place before those that begin meanwhile."""

import signal

from defects import A_PART, killed_at
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_table


@known_issue("a rerun without an id has its job's old turn, and a command that waits has left no marker")
def test_a_rerun_without_an_id_follows_a_command_that_waits(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        join = ["join", *small_tables, "--out", tmp_path / "out"]
        killed_at(nearjoin, A_PART, *join, "-k", 1 if trigger else 3)
        cluster.kill(cluster.coordinators[0])
        waiting = nearjoin.start(*join, *NIGHT, "-k", 2, "--cluster", cluster.file, "--patience", 100)
        assert "trying for up to" in waiting.stderr.readline()
        waiting.send_signal(signal.SIGSTOP)
        nearjoin.run(*join, "-k", 1)
        cluster.restart(cluster.coordinators[0])
        waiting.send_signal(signal.SIGCONT)
        waiting.wait(60)
    assert read_table(tmp_path / "out").num_rows == 50
