"""A bad worker sits out. Neither the sound ones nor the job are blamed in its place."""

import time

import defects
import numpy as np
import pytest
from harness import wait_until

needs_mounts = pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can give a node its own mounts")
# Who is blamed depends on the order of events, so one attempt may miss a mistake.
three_times = pytest.mark.parametrize("attempt", range(3))


def npy_tables(folder, query_rows, base_rows):
    random = np.random.default_rng(0)
    for name, rows in (("queries", query_rows), ("base", base_rows)):
        np.save(folder / f"{name}.npy", random.standard_normal((rows, 64), dtype=np.float32))
    return ["--queries", folder / "queries.npy", "--base", folder / "base.npy"]


def address_of(node):
    return node["command"][node["command"].index("--listen") + 1]


def submit(cluster, *options):
    running = {address_of(node) for node in cluster.workers}
    wait_until(lambda: {each["address"] for each in cluster.status()["workers"] if each["alive"]} == running)
    night = ["--job-id", "night", "--min-workers", len(running), "--detach"]
    cluster.nearjoin.run("join", *options, *night, "--cluster", cluster.file)


def status_when(cluster, condition, seconds=120):
    """The job's status once that meets the condition, or the job has ended, or the time is up."""
    deadline = time.monotonic() + seconds
    while True:
        status = cluster.nearjoin.json("status", "night", "--cluster", cluster.file)
        if condition(status) or status["state"] not in ("queued", "running") or time.monotonic() > deadline:
            return status
        time.sleep(0.05)


def named(status):
    return {each["worker"]: each["cause"] for each in status["sat_out"]}


@needs_mounts
@three_times
def test_a_worker_that_loses_the_state_folder_between_passes_fails_no_job(start_cluster, tmp_path, attempt):
    cluster = start_cluster(4, "--threads", 1, "--memory", "1G")
    bad, *sound = cluster.workers
    defects.restart_with(cluster, bad, launcher=defects.OWN_MOUNTS)
    layout = ["--approx", "--stripe-by", "lists", "--passes", 6, "--block-rows", 150]
    submit(cluster, *npy_tables(tmp_path, 20_000, 100_000), "-k", 10, *layout, "--out", tmp_path / "out")
    # A worker that has returned is offered tasks last, so single tasks then go to the bad one.
    status_when(cluster, lambda status: status["progress"] > 0)
    for worker in sound:
        defects.restart_with(cluster, worker)
    status_when(cluster, lambda status: (status["activity"] or "").startswith("scoring"))
    with defects.unmounted_meanwhile(bad["pid"], cluster.folder / "state"):
        status = status_when(cluster, lambda _: False)
    assert (status["state"], status["result_rows"]) == ("committed", 200_000), status["failure"]
    assert set(named(status)) <= {address_of(bad)}


@three_times
def test_no_worker_sits_out_when_all_have_equally_slow_scratch(start_cluster, tmp_path, attempt):
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    cluster = start_cluster(4, "--threads", 1, "--memory", "300M", "--scratch", scratch)
    for worker in cluster.workers:
        defects.slow_scratch(cluster, worker, scratch, 3)
    layout = ["--force-scratch", "--stripes", 4, "--copies", 2, "--block-rows", 2]
    submit(cluster, *npy_tables(tmp_path, 200, 40_000), "-k", 1, *layout, "--out", tmp_path / "out")
    status = status_when(cluster, named, 40)
    for node in cluster.nodes:
        cluster.kill(node)
    assert named(status) == {}
    assert "is very slow" in cluster.logs()


def test_a_worker_whose_reads_of_the_input_never_return_is_named(start_cluster, tmp_path):
    inputs = tmp_path / "inputs"
    inputs.mkdir()
    cluster = start_cluster(4, "--threads", 1, "--memory", "1G")
    bad = cluster.workers[0]
    defects.slow_scratch(cluster, bad, inputs, 600)
    submit(
        cluster, *npy_tables(inputs, 2000, 400_000), "--stripes", 4, "--copies", 1, "--out", tmp_path / "out"
    )
    status = status_when(cluster, lambda _: False)
    cluster.kill(bad)
    assert list(named(status)) == [address_of(bad)]
    assert str(inputs) in named(status)[address_of(bad)]
    assert status["state"] == "committed"
