"""A retry should have the turn of the command that it repeats, wherever it runs."""

import signal

from defects import other_clock
from harness import SUPERSEDED
from open_bugs import NIGHT, known_issue, setting_up
from oracle import read_rows


@known_issue("only its own machine knows of a command that no leader has heard")
def test_another_machines_retry_replaces_no_later_result(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        (leader,) = cluster.coordinators
        join = [
            "join",
            *small_tables,
            "--out",
            tmp_path / "out",
            "--cluster",
            cluster.file,
            "--patience",
            200,
        ]
        earlier = [*join, *NIGHT, "-k", 1]
        cluster.kill(leader)
        first = nearjoin.start(*earlier)
        assert any("trying for up to" in line for line in first.stderr)
        first.send_signal(signal.SIGSTOP)
        cluster.restart(leader)
        nearjoin.run(*join, "-k", 2)
        later = read_rows(tmp_path / "out")
        retry = nearjoin.run(*earlier, env=other_clock(tmp_path) if trigger else {}, code=None)
        assert retry.returncode in (0, SUPERSEDED), retry.stderr
    assert read_rows(tmp_path / "out") == later
