"""A short pause or an early restart costs a job on scratch little more than what it has destroyed."""

import time

import psutil
import pytest
from defects import restart_with
from harness import wait_until
from test_blame import status_when, submit

from tests.e2e.conftest import generated_tables

LONG_SECONDS = 280


@pytest.fixture(scope="module")
def text_join(tmp_path_factory):
    """Workers of 200M search it with elevators, and those of 150M in passes."""
    sizes = ["--base-rows", "300k", "--query-rows", "30k", "--dims", 256, "--clusters", 64]
    tables = generated_tables(tmp_path_factory, "--text-like", *sizes, "--rows-per-file", "50k")
    return [*tables, "--approx", "-k", 10, "--calibrate-on", "quarter"]


def small_workers(start_cluster, scratch, memory):
    scratch.mkdir(exist_ok=True)
    return start_cluster(
        4, "--threads", 1, "--memory", memory, "--scratch", scratch, "--scratch-size", "700M"
    )


def committed(cluster):
    status = status_when(cluster, lambda _: False, LONG_SECONDS)
    assert status["state"] == "committed", status["failure"]
    return status


@pytest.mark.parametrize("memory", ["150M", "200M"])
def test_a_short_pause_has_no_stripe_loaded_again(start_cluster, text_join, tmp_path, memory):
    def has_scored_some(status):
        return (status["activity"] or "").startswith("scoring") and status["progress"] > 0.3

    cluster = small_workers(start_cluster, tmp_path / "scratch", memory)
    submit(cluster, *text_join, "--out", tmp_path / "out")
    status_when(cluster, has_scored_some, LONG_SECONDS)
    cluster.pause(cluster.workers[0])
    time.sleep(3)
    cluster.resume(cluster.workers[0])
    status = committed(cluster)
    assert (status["workers_lost"], status["stripes_reloaded"], status["tasks_redone"]) == (0, 0, 0)


def test_two_early_restarts_add_little_reading(start_cluster, text_join, tmp_path):
    def bytes_read(name, restarts):
        cluster = small_workers(start_cluster, tmp_path / "scratch", "200M")
        submit(cluster, *text_join, "--out", tmp_path / name)
        status_when(cluster, lambda status: status["state"] == "running")
        # Asking for the status may take so long on a busy machine that the next restart is not early.
        log = cluster.folder / "coordinator-0" / "node.log"
        for number, worker in enumerate(cluster.workers[:restarts]):
            # The system shares out CPU time by sessions, and the others each have their own.
            restart_with(cluster, worker, launcher=["setsid"])
            wait_until(lambda number=number: log.read_text().count("is back") > number)
        committed(cluster)
        return sum(psutil.Process(worker["pid"]).io_counters().read_chars for worker in cluster.workers)

    calm, disturbed = bytes_read("calm", 0), bytes_read("disturbed", 2)
    assert disturbed <= 1.5 * calm
