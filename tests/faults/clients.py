"""Clients that use the program as people and schedulers do, and record each call."""

import json
import math
import random
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import pyarrow as pa

from tests.e2e.harness import UNAVAILABLE, Nearjoin
from tests.faults import inventory, storage
from tests.faults.recipes import WORKER_MEMORY, Recipe, Tables, parquet_bytes
from tests.faults.record import PATIENCE_SECONDS, Call, Job, Overwrite, Recorder, is_one_file

FINISH_SECONDS = 180
"""No call may take longer, and none is repeated this long after the load has stopped."""
JOINS = ["plain", "filtered", "options", "options", "passes", "approx", "approx-options", "approx-passes"]
JOINS += ["where", "approx-distinct", "int8", "bits", "every-match", "crowded", "dedup", "approx-dedup"]
JOINS_OF_FOUR_COLUMNS = ["plain", "filtered", "approx"]
SCHEDULES: list[list[str]] = [[], [], [], ["--priority=1"], ["--priority=-1"], ["--min-workers", "2"]]
INDEX_STORY = ["index", "index-refresh", "approx-indexed", "index-after-delete", "exact-indexed"]


@dataclass
class Site:
    """What the clients and readers of one run share."""

    nearjoin: Nearjoin
    recorder: Recorder
    cluster: str
    root: str
    state: str
    tables: Tables
    recipes: dict[str, Recipe]
    scratch_share: float = 0.25
    """Of the joins, those that use scratch even if they fit in memory."""
    kills_clean: bool = False
    stop_at: float = math.inf
    jobs: list[tuple[Job, list[str]]] = field(default_factory=list)
    """Each with the command that submits it."""

    @property
    def deadline(self) -> float:
        return self.stop_at + FINISH_SECONDS

    @property
    def shared_out(self) -> str:
        return f"{self.root}/out/shared"

    @property
    def partitioned_out(self) -> str:
        return f"{self.root}/out/days"

    @property
    def cluster_words(self) -> list[str]:
        return ["--cluster", self.cluster, "--patience", str(PATIENCE_SECONDS)]

    def call(self, job: str, words: list[str], kill_after: float | None = None) -> Call:
        start = time.time()
        process = self.nearjoin.start(*words, "--json", "--quiet")
        try:
            stdout, stderr = process.communicate(timeout=kill_after or FINISH_SECONDS)
            call = Call(
                job, words, start, time.time(), process.returncode, json.loads(stdout or "{}"), stderr
            )
        except subprocess.TimeoutExpired:
            process.kill()
            call = Call(job, words, start, time.time(), None, {}, process.communicate()[1])
        self.recorder.add(call)
        return call

    def insist(self, job: str, words: list[str]) -> Call:
        """Repeats a call for as long as its exit code says to try again, or the store refuses writes."""
        while True:
            call = self.call(job, words)
            is_passing = call.exit_code == UNAVAILABLE or call.met_read_only_store
            if not is_passing or call.has_outcome or time.time() > self.deadline:
                return call
            time.sleep(0.2)

    def clean(self, out: str, retention: str, kill_after: Sequence[float] = ()) -> None:
        """It is first killed after each of those times. The table is checked around every try."""
        words = ["clean", "--out", out, "--state", self.state, "--retention", retention, "--delete"]
        self.take_inventory(out)
        for seconds in [*kill_after, None]:
            self.call("", words, kill_after=seconds) if seconds else self.insist("", words)
            self.take_inventory(out)
            self.read_back(out, None)

    def take_inventory(self, out: str) -> None:
        if not is_one_file(out):
            self.recorder.add(storage.once_reachable(lambda: inventory.take(out), FINISH_SECONDS))

    def read_back(self, out: str, version: int | None) -> None:
        while True:
            read = storage.read(out, version)
            self.recorder.add(read)
            if not read.error or time.time() > self.deadline:
                return
            time.sleep(1)


class Client:
    """Tells one story after another. Its own output has no other writer, so it may clean that at once."""

    def __init__(self, site: Site, name: str, rng: random.Random) -> None:
        self._site, self._name, self._rng = site, name, rng
        self._own_out = f"{site.root}/out/{name}"
        self._count = 0

    def run(self) -> None:
        stories = [
            self._join_and_wait,
            self._die_and_retry,
            self._detach_twice,
            self._cancel,
            self._clean_meanwhile,
            self._overwrite_an_input,
            self._build_and_use_an_index,
            self._join_in_one_process,
            self._replace_partitions,
            self._replace_one_file,
            self._repeat_on_one_base,
        ]
        while True:
            for story in self._rng.sample(stories, len(stories)):
                if time.time() > self._site.stop_at:
                    return
                story()

    def join_once(self) -> Job:
        job, words = self._new_job(self._site.recipes["plain"], self._own_out)
        self._finish(job, words)
        return job

    def _new_job(
        self,
        recipe: Recipe | None = None,
        out: str = "",
        on_cluster: bool = True,
        partition: str = "",
        tuning: list[str] | None = None,
    ) -> tuple[Job, list[str]]:
        site, rng = self._site, self._rng
        recipe = recipe or site.recipes[rng.choice(JOINS)]
        self._count += 1
        # The root is in the id, since one cluster may serve many runs.
        job_id = f"{site.root.rpartition('/')[2]}-{self._name}-{self._count}"
        job = Job(
            job_id, recipe.name, out or rng.choice([site.shared_out, self._own_out]), on_cluster, partition
        )
        words = [*recipe.arguments(job.out), "--job-id", job.id]
        words += ["--partition", f"{storage.PARTITION_KEY}={partition}"] if partition else []
        words += site.cluster_words if on_cluster else ["--threads", "2", "--memory", WORKER_MEMORY]
        words += rng.choice(SCHEDULES) if on_cluster else []
        words += self._tuning(recipe) if tuning is None else tuning
        site.recorder.add(job)
        site.jobs.append((job, words))
        return job, words

    def _tuning(self, recipe: Recipe) -> list[str]:
        rng = self._rng
        if recipe.command == "index":
            return []
        queries = self._site.tables.of(recipe)[0].num_rows
        words = ["--block-rows", str(max(queries // rng.choice([4, 15, 40]), 10))]
        words += rng.choice([[], ["--stripes", "3"], ["--stripes", "8"], ["--stripes", "20"]])
        words += ["--force-scratch"] if rng.random() < self._site.scratch_share else []
        words += rng.choice([[]] * 6 + [["--stream", "base"], ["--stream", "queries"]])
        exchange = ["--stripe-by", "lists"]
        return words + rng.choice(
            [[], ["--copies", "1"], ["--copies", "2"], ["--copies", "2", *exchange], exchange]
        )

    def _finish(self, job: Job, words: list[str] | None = None) -> bool:
        """Tells whether it committed."""
        reply = self._site.insist(job.id, words or ["wait", job.id, *self._site.cluster_words]).reply
        self._site.take_inventory(job.out)
        if reply.get("state") != "committed":
            return False
        self._site.read_back(job.out, reply["version"])
        return True

    def _detach(self, job: Job, words: list[str]) -> None:
        self._site.insist(job.id, [*words, "--detach"])

    def _join_and_wait(self) -> None:
        self._finish(*self._new_job())

    def _die_and_retry(self) -> None:
        job, words = self._new_job()
        self._site.call(job.id, words, kill_after=self._rng.uniform(0.02, 0.5))
        self._finish(job, words)

    def _detach_twice(self) -> None:
        job, words = self._new_job()
        self._detach(job, words)
        self._detach(job, words)
        self._finish(job)

    def _cancel(self) -> None:
        job, words = self._new_job()
        self._detach(job, words)
        time.sleep(self._rng.uniform(0, 1))
        self._site.insist(job.id, ["cancel", job.id, *self._site.cluster_words])
        self._finish(job)

    def _clean_meanwhile(self) -> None:
        site = self._site
        job, words = self._new_job(out=self._own_out)
        self._detach(job, words)
        for out, retention in [(self._own_out, "0s"), (site.shared_out, "1d"), (self._own_out, "0s")]:
            time.sleep(self._rng.uniform(0, 0.3))
            site.clean(out, retention, [self._rng.uniform(0.01, 0.08) for _ in range(4 * site.kills_clean)])
        self._finish(job)

    def _overwrite_an_input(self) -> None:
        site = self._site
        inputs = f"{site.root}/in-{self._name}-{self._count}"

        def write(name: str, table: pa.Table) -> None:
            content = parquet_bytes(table)
            storage.once_reachable(lambda: storage.put(f"{inputs}/{name}", content), FINISH_SECONDS)

        for name, table in site.tables.files.items():
            write(name, table)
        recipe = site.recipes[self._rng.choice(["plain", "options", "approx"])]
        job, words = self._new_job(replace(recipe, inputs=inputs))
        self._detach(job, words)
        time.sleep(self._rng.uniform(0, 1))
        name, table = self._rng.choice(list(site.tables.files.items()))
        site.recorder.add(Overwrite(job.id, f"{inputs}/{name}"))
        write(name, table.set_column(1, "vector", table["vector"][::-1]))
        self._finish(job)

    def _build_and_use_an_index(self) -> None:
        recipes = self._site.recipes
        index = f"{self._site.root}/out/index-{self._name}-{self._count}"
        for recipe in (recipes[name].with_index(index) for name in INDEX_STORY):
            if recipe.hides_rows:
                storage.once_reachable(lambda: storage.allow_deletion_vectors(index), FINISH_SECONDS)
            if recipe.command == "join":
                self._finish(*self._new_job(recipe))
            elif not self._finish(*self._new_job(recipe, index)):
                return

    def _join_in_one_process(self) -> None:
        """It races with the cluster's jobs for the shared output."""
        job, words = self._new_job(out=self._site.shared_out, on_cluster=False)
        self._site.call(job.id, words, kill_after=self._rng.uniform(0.05, 0.6))
        self._finish(job, words)

    def _replace_partitions(self) -> None:
        """A cluster's job and a process of its own race for one table, and perhaps for one partition."""
        site, rng = self._site, self._rng
        queued, alone = (
            self._new_job(
                site.recipes[rng.choice(JOINS_OF_FOUR_COLUMNS)], site.partitioned_out, on_cluster, day
            )
            for on_cluster, day in zip((True, False), rng.choices("abc", k=2), strict=True)
        )
        self._detach(*queued)
        self._finish(*alone)
        self._finish(queued[0])

    def _replace_one_file(self) -> None:
        self._finish(*self._new_job(out=f"{self._site.root}/out/one.parquet"))

    def _repeat_on_one_base(self) -> None:
        """They are queued together, so each is likely to find the stripes of the one before, right or not."""
        recipes, rng = self._site.recipes, self._rng
        first, other = rng.choice([("plain", "filtered"), ("approx", "approx-options"), ("options", "plain")])
        tuning = self._tuning(recipes[first])
        jobs = [self._new_job(recipes[name], self._own_out, tuning=tuning) for name in (first, first, other)]
        for job, words in jobs:
            self._detach(job, words)
        for job, _ in jobs:
            self._finish(job)
