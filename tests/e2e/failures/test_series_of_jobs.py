"""One cluster runs job after job, while its workers leave, return, and change in number and size."""

import os
import random

import pytest
from harness import Nearjoin, wait_until

SEEDS = range(int(os.environ.get("NEARJOIN_SERIES_SEEDS", "1")))
MEMORIES = ["300M", "400M", "512M", "700M"]
# Small tables get the layout of a large job only if they ask for it.
MANY_STRIPES = ["--stripes", 24, "--copies", 1, "--stripe-by", "lists"]
METHODS = {"exact": [], "approx": ["--approx", "--lists", 300]}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    """Fleets of several sizes read the same chunks, since each is one file."""
    folder = tmp_path_factory.mktemp("tables")
    sizes = ["--query-rows", "5k", "--base-rows", "210k", "--dims", 8, "--rows-per-file", 35_000]
    Nearjoin().run("generate", "--out", folder, *sizes)
    return ["--queries", folder / "queries", "--base", folder / "base", "-k", 10]


class Series:
    def __init__(self, cluster, folder, join, seed):
        self.cluster, self.nearjoin, self.dice = cluster, cluster.nearjoin, random.Random(seed)
        self.join, self.out = ["join", *join], folder / "out"
        self.up, self.jobs = list(cluster.workers), 0
        self.nearjoin.run(*self.join, "--out", folder / "alone")
        self.wanted = self.nearjoin.json("digest", folder / "alone")["digest"]

    def lose(self, count, how):
        lost = [self.up.pop(self.dice.randrange(len(self.up))) for _ in range(count)]
        for worker in lost:
            how(worker)
        return lost

    def add(self, count):
        memory = self.dice.choice(MEMORIES)
        self.up += [self.cluster.add_worker(memory) for _ in range(count)]

    def replace(self, count, by):
        self.lose(count, self.cluster.kill)
        self.add(by)

    def bring_back(self, workers):
        for worker in workers:
            self.cluster.resume(worker)
        self.up += workers

    def run_job(self, tuning, meanwhile=lambda: None):
        wait_until(
            lambda: sum(worker["alive"] for worker in self.cluster.status()["workers"]) == len(self.up)
        )
        self.jobs += 1
        job, client = f"job{self.jobs}", ["--cluster", self.cluster.file]
        self.nearjoin.run(*self.join, *tuning, *client, "--out", self.out, "--job-id", job, "--detach")
        meanwhile()
        self.nearjoin.run("wait", job, *client)
        assert self.nearjoin.json("digest", self.out)["digest"] == self.wanted, job

    def run_round(self, tuning):
        """Some workers miss a job of another fleet, and return with the stripes of the one before."""
        self.run_job(tuning)
        other_size = 4 if len(self.up) > 4 else 5
        early, late = self.lose(2, self.cluster.pause), self.lose(1, self.cluster.pause)
        self.replace(len(self.up), by=other_size)
        self.run_job(tuning)
        self.lose(2, self.cluster.kill)
        self.bring_back(early)
        self.run_job(tuning, lambda: self.bring_back(late))
        self.run_job(tuning, lambda: self.replace(3, by=self.dice.randint(2, 4)))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("method", METHODS)
def test_each_job_equals_the_join_on_one_machine(start_cluster, tables, tmp_path, method, seed):
    cluster = start_cluster(5, "--threads", 1, "--memory", "512M")
    series = Series(cluster, tmp_path, [*tables, *METHODS[method]], seed)
    for tuning in (MANY_STRIPES, [], []):
        series.run_round(tuning)
