"""What the tests of open bugs share."""

import signal
import time
from contextlib import contextmanager

import pytest
from harness import wait_until

HANG_SECONDS = 30
"""A job that needs a second or two, and has not ended by then, counts as hung."""
NIGHT = ["--job-id", "night"]


def known_issue(reason, strict=True):
    """A mark is not strict if timing can hide its bug."""
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


@contextmanager
def setting_up():
    """The harness asserts too, and its failures must not pass for the expected one."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the test did not get as far as its bug") from error


def paused_after_a_part(nearjoin, join, out):
    """Starts a join of many blocks into a new table, and stops its process once it has written one."""
    process = nearjoin.start(
        *join, "--threads", 1, "--block-rows", 500, "--no-prune", env={"NEARJOIN_SIMD": "portable"}
    )
    wait_until(lambda: any(out.glob("data/**/*.pq")))
    process.send_signal(signal.SIGSTOP)
    assert not any(out.glob("_delta_log/*.json"))
    return process


def submit(cluster, *command):
    cluster.nearjoin.run(*command, "--cluster", cluster.file, "--detach")


def await_workers(cluster):
    """Returns once the leader knows how many are running."""
    running = sum(map(cluster.is_running, cluster.workers))
    wait_until(lambda: sum(worker["alive"] for worker in cluster.status()["workers"]) == running)


def job_status(cluster, job="night"):
    return cluster.nearjoin.json("status", job, "--cluster", cluster.file)


def has_ended(status):
    return status["state"] not in ("queued", "running")


def status_after(cluster, condition=has_ended, seconds=HANG_SECONDS):
    """The job's status once that meets the condition, or the job has ended or counts as hung."""
    deadline = time.monotonic() + seconds
    while True:
        status = job_status(cluster)
        if condition(status) or has_ended(status) or time.monotonic() > deadline:
            return status
        time.sleep(0.05)


def has_scored(share):
    """A condition for `status_after`."""
    return lambda status: (status["activity"] or "").startswith("scoring") and status["progress"] > share
