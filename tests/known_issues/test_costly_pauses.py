"""Pauses that cost a job on scratch more than their length."""

import itertools
import time

import psutil
from open_bugs import (
    NIGHT,
    await_workers,
    has_ended,
    has_scored,
    job_status,
    known_issue,
    setting_up,
    status_after,
    submit,
)

from tests.e2e.conftest import generated_tables


@known_issue("each worker has repaid its last pause before its next", strict=False)
def test_a_job_does_not_wait_for_one_worker_after_another(start_cluster, tmp_path_factory, tmp_path, trigger):
    with setting_up():
        sizes = ["--base-rows", "300k", "--query-rows", "30k", "--dims", 256, "--clusters", 64]
        tables = generated_tables(tmp_path_factory, "--text-like", *sizes, "--rows-per-file", "50k")
        room = ["--memory", "150M", "--scratch", tmp_path, "--scratch-size", "700M"]
        cluster = start_cluster(4, "--threads", 1, *room)
        await_workers(cluster)
        submit(cluster, "join", *tables, "--approx", "-k", 10, "--out", tmp_path / "out", *NIGHT)
        assert not has_ended(status_after(cluster, has_scored(0), seconds=120))
    for worker in itertools.islice(itertools.cycle(cluster.workers if trigger else cluster.workers[:1]), 8):
        cluster.pause(worker)
        time.sleep(3.5)
        cluster.resume(worker)
        time.sleep(0 if trigger else 0.2)
    status = job_status(cluster)
    assert status["workers_lost"] > 0 or has_ended(status)


@known_issue("elevators that are ahead stop for every trickle of tiles", strict=False)
def test_a_short_pause_adds_little_to_the_reading(start_cluster, tmp_path_factory, tmp_path, trigger):
    def bytes_read(name, pause_seconds):
        room = ["--memory", "200M", "--scratch", tmp_path, "--scratch-size", "700M"]
        cluster = start_cluster(8, "--threads", 1, *room)
        await_workers(cluster)
        method = ["--approx", "-k", 10, "--calibrate-on", "quarter"]
        submit(cluster, "join", *tables, *method, "--out", tmp_path / name, *NIGHT)
        status_after(cluster, has_scored(0.4), seconds=120)
        cluster.pause(cluster.workers[3])
        time.sleep(pause_seconds)
        cluster.resume(cluster.workers[3])
        assert status_after(cluster, seconds=120)["state"] == "committed"
        return sum(psutil.Process(worker["pid"]).io_counters().read_chars for worker in cluster.workers)

    with setting_up():
        sizes = ["--base-rows", "600k", "--query-rows", "120k", "--dims", 256, "--clusters", 64]
        tables = generated_tables(tmp_path_factory, "--text-like", *sizes)
        calm, paused = bytes_read("calm", 0), bytes_read("paused", 3 if trigger else 0)
    assert paused < 4 / 3 * calm
