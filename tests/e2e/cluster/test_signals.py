"""How nodes end, and what they leave in their logs."""

import signal

import pytest
from harness import wait_until


def restarted(cluster, node, *options):
    cluster.kill(node)
    node["command"] += options
    greeting = f"info: {node['role']} at "
    before = cluster.logs().count(greeting)
    # The tests themselves may run under nohup.
    node["launcher"] = ["env", "--default-signal", "prlimit", "--core=0"]
    cluster.restart(node)
    wait_until(lambda: cluster.logs().count(greeting) > before)
    return node


@pytest.mark.parametrize("role", ["coordinators", "workers"])
@pytest.mark.parametrize(("number", "name"), [(signal.SIGHUP, "Signal 1"), (signal.SIGSEGV, "SIGSEGV")])
def test_a_node_logs_the_signal_that_ends_it(start_cluster, role, number, name):
    cluster = start_cluster(1)
    node = restarted(cluster, getattr(cluster, role)[0])
    cluster.signal(node, number)
    assert wait_until(lambda: cluster.exit_status(node)) == -number
    assert f"{name} received" in cluster.logs()


def test_a_worker_leaves_unfinished_work_once_its_time_to_hand_over_is_up(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    cluster = start_cluster(2, "--threads", 1)
    patient, hasty = (
        restarted(cluster, node, "--hand-over", seconds)
        for node, seconds in zip(cluster.workers, ["600", "1"], strict=True)
    )
    nearjoin.run(
        "join",
        *endless_tables,
        "--out",
        tmp_path / "out",
        "--cluster",
        cluster.file,
        "--min-workers",
        2,
        "--detach",
    )
    wait_until(lambda: cluster.logs().count("working on job") >= 2)
    # Without a leader, nobody lets them go.
    cluster.kill(cluster.coordinators[0])
    for node in (patient, hasty):
        cluster.signal(node, signal.SIGTERM)
    wait_until(lambda: not cluster.is_running(hasty))
    assert cluster.exit_status(hasty) == 0
    assert cluster.is_running(patient)
    cluster.kill(patient)
