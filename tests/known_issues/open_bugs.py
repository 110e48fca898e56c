"""What the tests of open bugs share."""

import subprocess
import time
from contextlib import contextmanager

import defects
import numpy as np
import pytest
from harness import wait_until

HANG_SECONDS = 15
"""A job that needs a second or two, and has not ended by then, counts as hung."""
ATTEMPTS = 3
"""Where lucky timing could hide a bug, its test has to pass that many times."""
SLOW = {"NEARJOIN_SIMD": "portable"}
NIGHT = ["--job-id", "night"]

needs_mounts = pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can give a node its own mounts")


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def setting_up():
    """The harness asserts too, and its failures must not pass for the expected one."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the test did not get as far as its bug") from error


def noise(rows, dims, seed=0):
    return np.random.default_rng(seed).standard_normal((rows, dims), dtype=np.float32)


def npy_tables(folder, query_rows, base_rows, dims):
    """Returns the --queries and --base."""
    np.save(folder / "queries.npy", noise(query_rows, dims, seed=1))
    np.save(folder / "base.npy", noise(base_rows, dims))
    return ["--queries", folder / "queries.npy", "--base", folder / "base.npy"]


def exit_code(process, seconds=HANG_SECONDS):
    """None if it is still running by then."""
    try:
        process.communicate(timeout=seconds)
    except subprocess.TimeoutExpired:
        return None
    return process.returncode


def submit(cluster, *command):
    cluster.nearjoin.run(*command, "--cluster", cluster.file, "--detach")


def job_status(cluster, job="night"):
    return cluster.nearjoin.json("status", job, "--cluster", cluster.file)


def status_when(cluster, condition, seconds):
    """The job's status once that meets the condition, or the job has ended, or the time is up."""
    deadline = time.monotonic() + seconds
    while True:
        status = job_status(cluster)
        if condition(status) or status["state"] not in ("queued", "running") or time.monotonic() > deadline:
            return status
        time.sleep(0.05)


def status_after(cluster, seconds=HANG_SECONDS):
    return status_when(cluster, lambda _: False, seconds)


@contextmanager
def queue_held(cluster, endless_tables, folder):
    """A job that is accepted in the block starts only after it, so a fault there never comes too late."""
    submit(cluster, "join", *endless_tables, "--out", folder / "ahead", "--job-id", "ahead")
    wait_until(lambda: job_status(cluster, "ahead")["state"] == "running")
    yield
    cluster.nearjoin.run("cancel", "ahead", "--cluster", cluster.file)


def value_of(node, option):
    return node["command"][node["command"].index(option) + 1]


def wait_for_workers(cluster):
    """Until the leader counts just those that are running."""
    running = {value_of(node, "--listen") for node in cluster.workers if cluster.is_running(node)}
    wait_until(lambda: {each["address"] for each in cluster.status()["workers"] if each["alive"]} == running)


def restart_workers(cluster, workers, options=None, **changes):
    """With new values for `options`, and changes as in `defects.restart_with`. Waits until they are back."""
    for worker in workers:
        cluster.kill(worker)
    wait_for_workers(cluster)
    for worker in workers:
        for option, value in (options or {}).items():
            worker["command"][worker["command"].index(option) + 1] = str(value)
        worker.update(changes)
        cluster.restart(worker)
    wait_for_workers(cluster)
