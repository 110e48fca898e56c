"""A job is planned again when its fleet halves or grows, and keeps the work that it has finished."""

import json
import shutil
import signal
import time
from pathlib import Path

import defects
import numpy as np
import pytest
from deltalake import DeltaTable
from harness import Nearjoin, wait_until
from minio import Minio
from s3_front import s3_front

# Without SIMD, small tables keep a core busy for some seconds.
SLOW = {"NEARJOIN_SIMD": "portable"}
# The tables need the memory of three such workers in four.
SMALL = ["--threads", 1, "--memory", "200M"]
METHODS = {"exact": [], "approx": ["--approx", "--lists", 48, "--recall", 0.99]}
BLOCKS = 100


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tables")
    Nearjoin().run("generate", "--out", folder, "--query-rows", "20k", "--base-rows", "600k", "--dims", 64)
    yield ["--queries", folder / "queries", "--base", folder / "base", "-k", 3]
    shutil.rmtree(folder)


class Night:
    def __init__(self, cluster, folder, options, *tuning, rows=20_000 // BLOCKS):
        self.cluster, self.nearjoin, self.options = cluster, cluster.nearjoin, options
        self.out = folder / "out"
        self.client = ["--cluster", cluster.file]
        join = ["join", *options, *tuning, "--block-rows", rows, "--out", self.out]
        self.nearjoin.run(*join, *self.client, "--job-id", "night", "--detach")
        (self.records,) = cluster.folder.glob("**/jobs/night")

    def plans(self):
        files = [self.records / "plan.json", *sorted(self.records.glob("opened/*.json"))]
        return [json.loads(file.read_text()) for file in files]

    def parts(self):
        return {part.name for part in self.out.glob("data/*/*.pq")}

    def carries(self, kind):
        """Those of the first plan's first step of that kind."""
        step = [step.get("kind") for step in self.plans()[0]["steps"]].index(kind)
        return list(self.records.glob(f"scratch/*/step-{step}-task-*"))

    def stores_a_waypoint_after_long_tiles(self):
        """Under churn one is due after 0.1 s of scoring. A pause makes a tile take that long on any CPU."""
        for worker in self.cluster.workers:
            self.cluster.pause(worker)
        time.sleep(0.15)
        for worker in self.cluster.workers:
            self.cluster.resume(worker)
        for _ in range(20):
            if any(self.records.glob("scratch/*/waypoint-*")):
                return True
            time.sleep(0.005)
        return False

    def revision(self, number):
        wait_until(lambda: len(self.plans()) > number)
        return self.plans()[number]

    def lose_half(self, how):
        for worker in self.cluster.workers[:2]:
            how(worker)
        return self.revision(1)["heritage"]

    def assert_right(self):
        """Returns the report."""
        report = self.nearjoin.json("wait", "night", *self.client)
        alone = self.out.with_name("alone.parquet")
        self.nearjoin.run("join", *self.options, "--out", alone)
        got, wanted = (self.nearjoin.json("digest", out)["digest"] for out in (self.out, alone))
        assert got == wanted
        assert self.parts() == {Path(uri).name for uri in DeltaTable(self.out).file_uris()}
        return report


def names_of_parts(heritage):
    return {Path(part["path"]).name for block in heritage["finished"] for part in block["parts"]}


@pytest.mark.parametrize("method", METHODS)
def test_finished_blocks_outlive_half_of_the_workers_and_the_leader(start_cluster, tables, tmp_path, method):
    # An elevator's stripes would fit in the memory of two workers, but not in this much scratch.
    cluster = start_cluster(4, *SMALL, *(["--scratch-size", "180M"] if method == "approx" else []), env=SLOW)
    night = Night(cluster, tmp_path, [*tables, *METHODS[method]])
    assert night.plans()[0]["layout"]["fewest_workers"] == 3
    wait_until(lambda: len(night.parts()) > BLOCKS / 4)
    kept = names_of_parts(night.lose_half(cluster.kill))
    defects.restart_with(cluster, cluster.coordinators[0])
    assert night.assert_right()["workers"] == 2
    assert len(kept) > BLOCKS / 8
    assert kept < night.parts()


@pytest.mark.parametrize(
    ("method", "sweep", "are_lost"),
    [
        ("exact", "PROBE_FURTHER", False),
        ("approx", "SCORE", False),
        ("approx", "PROBE_FURTHER", False),
        ("approx", "PROBE_FURTHER", True),
    ],
)
def test_answers_that_were_saved_between_passes_count(
    start_cluster, tables, tmp_path, method, sweep, are_lost
):
    cluster = start_cluster(4, *SMALL, env=SLOW)
    night = Night(cluster, tmp_path, [*tables, *METHODS[method]], "--passes", 2)
    wait_until(lambda: len(night.carries(sweep)) > BLOCKS / 3)
    assert len(night.lose_half(cluster.kill)["begun"]) > BLOCKS / 8
    for carry in night.carries(sweep)[:3] if are_lost else []:
        carry.unlink()
    report = night.assert_right()
    assert report["workers"] == 2
    assert "ANSWER_SAMPLE" not in [step.get("kind") for step in night.revision(1)["steps"]]


def test_a_job_does_not_wait_for_more_stopped_workers_than_it_can_spare(start_cluster, tables, tmp_path):
    cluster = start_cluster(4, *SMALL, env=SLOW)
    stopped = cluster.workers[:2]
    for worker in stopped:
        cluster.kill(worker)
        worker["command"] += ["--hand-over", "3600"]
        cluster.restart(worker)
    wait_until(lambda: sum(worker["alive"] for worker in cluster.status()["workers"]) == 4)
    night = Night(cluster, tmp_path, tables, "--passes", 2, "--min-workers", 4)
    wait_until(lambda: night.carries("SCORE"))
    for worker in stopped:
        cluster.signal(worker, signal.SIGTERM)
    assert night.assert_right()["workers"] == 2
    wait_until(lambda: not any(map(cluster.is_running, stopped)))


def test_workers_that_wake_up_in_the_old_plan_add_no_rows(start_cluster, tables, tmp_path):
    cluster = start_cluster(4, *SMALL, env=SLOW)
    night = Night(cluster, tmp_path, tables)
    wait_until(lambda: len(night.parts()) > BLOCKS / 4)
    kept = names_of_parts(night.lose_half(cluster.pause))
    for worker in cluster.workers[:2]:
        cluster.resume(worker)
    night.assert_right()
    assert kept < night.parts()


def test_a_survivor_that_sits_out_counts_if_the_job_needs_its_room(start_cluster, tables, tmp_path):
    cluster = start_cluster(4, *SMALL, "--scratch-size", "150M", env=SLOW)
    Night(cluster, tmp_path, [*tables, "--no-prune"], "--passes", 1)  # A streamed base would need no room.
    slow = cluster.workers[-1]

    def starve_until(text):
        cluster.pause(slow)
        time.sleep(0.3)
        cluster.resume(slow)
        return text in cluster.logs()

    wait_until(lambda: starve_until("far less CPU time"))
    for worker in cluster.workers[:2]:
        cluster.kill(worker)
    wait_until(lambda: starve_until("is planned again, for 2 workers"), 30)


def test_an_inherited_part_that_is_deleted_is_written_again(start_cluster, tables, tmp_path):
    cluster = start_cluster(4, *SMALL, env=SLOW)
    night = Night(cluster, tmp_path, tables, "--passes", 2)
    wait_until(lambda: len(night.parts()) > BLOCKS / 4)
    (night.out / night.lose_half(cluster.kill)["finished"][0]["parts"][0]["path"]).unlink()
    night.assert_right()


@pytest.mark.parametrize("method", [["--no-prune"], ["--approx", "--lists", 4, "--nprobe", 3, "--no-prune"]])
def test_a_long_block_goes_on_from_where_its_lost_owner_was(nearjoin, start_cluster, tmp_path, method):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", "4k", "--base-rows", "600k", "--dims", 64)
    options = ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "-k", 1, *method]
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=SLOW)
    night = Night(cluster, tmp_path, options, "--stripes", 64, "--stripe-by", "chunks", rows=4000)
    wait_until(lambda: nearjoin.json("status", "night", *night.client)["activity"] == "scoring")
    wait_until(lambda: list(night.records.glob("scratch/*/waypoint-*")))
    defects.restart_with(cluster, cluster.workers[0])
    blocks = sum(step["tasks"] for step in night.plans()[0]["steps"] if "pass" in step)
    assert night.assert_right()["tiles"] < 64 * blocks


@pytest.mark.parametrize("method", METHODS)
def test_under_churn_the_sample_and_short_blocks_are_stored(start_cluster, tables, tmp_path, method):
    cluster = start_cluster(4, "--threads", 1, "--memory", "1G", env=SLOW)
    options = [*tables, *METHODS[method], "--no-prune"]
    night = Night(cluster, tmp_path, options, "--stripes", 4, rows=200 if method == "exact" else 500)
    if method == "approx":
        wait_until(lambda: night.carries("ANSWER_SAMPLE"))
    wait_until(night.parts)
    for turn, worker in enumerate(list(cluster.workers)):
        if turn >= 2:
            wait_until(night.stores_a_waypoint_after_long_tiles)
        defects.restart_with(cluster, worker)
    assert night.assert_right()["passes"] == 1


def test_a_fleet_that_grows_takes_fewer_passes(nearjoin, start_cluster, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", "20k", "--base-rows", "1500k", "--dims", 64)
    tables = ["--queries", tmp_path / "queries", "--base", tmp_path / "base"]
    # Two workers lack the scratch to hold all stripes at once.
    cluster = start_cluster(2, *SMALL, "--scratch-size", "450M", env=SLOW)
    night = Night(cluster, tmp_path, [*tables, *METHODS["approx"]])
    wait_until(lambda: night.carries("ANSWER_SAMPLE"))
    for _ in range(4):
        cluster.add_worker()
    assert night.assert_right()["passes"] < night.plans()[0]["layout"]["passes"]


def test_a_refresh_is_planned_again_although_repeated_rows_then_pair_up_otherwise(
    nearjoin, start_cluster, tmp_path
):
    random = np.random.default_rng(0)
    vectors = random.standard_normal((240_000, 128), np.float32)
    vectors[random.random(len(vectors)) < 0.7] = vectors[0]
    queries, base = tmp_path / "queries.npy", tmp_path / "base.npy"
    np.save(queries, vectors[:100])
    np.save(base, vectors)
    join = ["join", "--queries", queries, "--base", base, "--out"]
    moves = set()

    def pause_at_the_first_moves(exchange):
        if exchange.command == "PUT" and "/_moves-" in exchange.path:
            moves.add(exchange.path)
            for worker in cluster.workers[:6]:
                cluster.pause(worker)
        exchange.pass_on()

    with Minio(tmp_path / "minio") as minio, s3_front(minio, pause_at_the_first_moves) as env:
        nearjoin.env |= env
        index = f"{minio.new_bucket()}/index"
        build = ["index", "--base", base, "--out", index, "--deletion-vectors", "--runs", 64, "--lists", 128]
        nearjoin.run(*build)
        np.save(base, vectors[random.random(len(vectors)) > 0.004])
        cluster = start_cluster(8, "--threads", 1, "--memory", "190M")
        nearjoin.run(*build, "--cluster", cluster.file)
        nearjoin.run(*join, tmp_path / "with", "--index", index)
    assert len(moves) > len({path.rpartition("-")[0] for path in moves}), "two plans gave a run other moves"
    nearjoin.run(*join, tmp_path / "without")
    assert len({nearjoin.json("digest", tmp_path / out)["digest"] for out in ("with", "without")}) == 1
