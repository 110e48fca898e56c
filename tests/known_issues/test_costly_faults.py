"""A fault should cost little more than what it has destroyed."""

import defects
import pytest
from open_bugs import NIGHT, await_workers, has_scored, known_issue, setting_up, status_after, submit
from oracle import make_table, write_inputs
from peaks import noise

from tests.e2e.conftest import generated_tables

LONG_SECONDS = 280


@pytest.fixture(scope="module")
def elevator_join(tmp_path_factory):
    """On small workers, its stripes lie on scratch."""
    sizes = ["--base-rows", "300k", "--query-rows", "30k", "--dims", 256, "--clusters", 64]
    tables = generated_tables(tmp_path_factory, "--text-like", *sizes, "--rows-per-file", "50k")
    return ["join", *tables, "--approx", "-k", 10, "--calibrate-on", "quarter", "--min-workers", 4]


def small_workers(start_cluster, scratch):
    scratch.mkdir(exist_ok=True)
    return start_cluster(
        4, "--threads", 1, "--memory", "150M", "--scratch", scratch, "--scratch-size", "700M"
    )


def committed(cluster):
    status = status_after(cluster, seconds=LONG_SECONDS)
    assert status["state"] == "committed", status["failure"]
    return status


@known_issue(
    "the readers' products go with their job, and each stripe needs some of every chunk", strict=False
)
def test_a_loss_on_kept_stripes_reads_only_part_of_the_base(nearjoin, start_cluster, tmp_path, trigger):
    with setting_up():
        cluster = start_cluster(4, "--threads", 1, "--memory", "300M")
        join = write_inputs(
            tmp_path, make_table(noise(5000, 32, seed=1)), make_table(noise(100_000, 32)), row_group_size=5000
        )
        join += ["--approx", "--lists", 64, "--nprobe", 32, "--stripe-by", "lists", "--copies", 1]
        join += ["--block-rows", 20, "--min-workers", 4]
        cold = nearjoin.json(*join, "--cluster", cluster.file)
        submit(cluster, *join, *NIGHT)
        status_after(cluster, has_scored(0))
        if trigger:
            cluster.kill(cluster.workers[0])
        warm = committed(cluster)
    assert warm["bytes_read"] <= cold["bytes_read"] / 2


@known_issue("reads that go on excuse a write that hangs", strict=False)
def test_a_worker_whose_scratch_takes_no_writes_holds_no_job_up(
    start_cluster, elevator_join, tmp_path, trigger
):
    with setting_up():
        cluster = small_workers(start_cluster, scratch := tmp_path / "scratch")
        bad, switch = cluster.workers[0], tmp_path / "switch"
        defects.restart_with(cluster, bad, env=defects.hanging_writes(scratch, switch))
        await_workers(cluster)
        submit(cluster, *elevator_join, "--out", tmp_path / "out", *NIGHT)
        status_after(cluster, has_scored(0.3), LONG_SECONDS)
        if trigger:
            switch.touch()
        else:
            cluster.kill(bad)
        status = status_after(cluster, lambda status: status["sat_out"], 12 if trigger else LONG_SECONDS)
        switch.unlink(missing_ok=True)
    assert status["sat_out"] or status["state"] == "committed", status["progress"]


@known_issue(
    "a new plan keeps blocks that it cannot split, and the cure for those begins again", strict=False
)
def test_a_join_for_every_match_keeps_its_parts_after_a_loss(start_cluster, tmp_path, trigger):
    with setting_up():
        queries, base, centre = noise(9000, 64, seed=1), noise(400_000, 64), noise(1, 64, seed=2)
        for rows in (queries[::300], base[::25]):
            rows[:] = centre + 0.3 * rows
        join = write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=10_000)
        cluster = start_cluster(4, "--threads", 1, "--memory", "200M", "--scratch-size", "600M")
        submit(cluster, *join, "-k", "all", "--min-score", 0.6, "--no-prune", "--min-workers", 4, *NIGHT)
        status_after(cluster, has_scored(0.4), LONG_SECONDS)
        for worker in cluster.workers[: 2 if trigger else 1]:
            cluster.kill(worker)

        def new_starts():
            return [event["text"] for event in cluster.status()["events"] if "begins again" in event["text"]]

        status_after(cluster, lambda _: new_starts(), LONG_SECONDS)
        starts = new_starts()
    assert starts == []
