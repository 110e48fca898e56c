"""Finds each peer's quickest knobs for each recall. It is untimed, and its findings are kept in tuned.csv."""

import csv
import itertools
import math
import os
import sys
import time
from collections.abc import Iterable, Iterator
from dataclasses import astuple, dataclass, replace
from pathlib import Path

import numpy as np

from bench.data.catalogue import DataSet
from bench.peers import engine
from bench.peers.engine import Index, Knobs
from bench.tables import Floats, Ids, read_vectors
from bench.truth import Truth

TUNED_FILE = Path(__file__).with_name("tuned.csv")
K = 20
RECALLS = (0.8, 0.9, 0.95, 0.98, 0.99)
CONTESTS = list(itertools.product(RECALLS, (True, False)))  # Each recall, with and without the build.
LISTS_PER_ROOT_OF_ROWS = (1, 0.25, 4)
CONTENDER_MARGIN = 2  # An engine further behind in every contest is tried with the first list count only.
REFINING_ENGINES = {"faiss-pq", "faiss-pq-residual", "faiss-rabitq", "scann-ah", "scann-soar"}
REFINES = (3, 10, 50)
BATCHING_ENGINES = {"faiss-big-batch", "scann-flat"}  # These need many queries to show their speed.
SAMPLE_QUERIES, BATCH_QUERIES = 2000, 16_000


@dataclass(frozen=True)
class Choice:
    """Knobs that reach a recall, with the core-seconds expected for all the queries."""

    data_set: str
    recall: float
    knobs: Knobs
    build_cost: float
    search_cost: float

    def cost(self, with_build: bool) -> float:
        return self.search_cost + (self.build_cost if with_build else 0)


def read_choices() -> list[Choice]:
    with TUNED_FILE.open() as file:
        return [
            Choice(name, float(recall), Knobs(peer, *map(int, knobs)), float(build), float(search))
            for name, recall, peer, *knobs, build, search in list(csv.reader(file))[1:]
        ]


def replace_choices(choices: list[Choice]) -> None:
    """Replaces the choices of the engines that are among `choices`."""
    tuned = {(choice.data_set, choice.knobs.engine) for choice in choices}
    kept = [choice for choice in read_choices() if (choice.data_set, choice.knobs.engine) not in tuned]
    header = ["set", "recall", "engine", "lists", "probes", "refine", "build_core_s", "search_core_s"]
    rows = sorted(
        [c.data_set, c.recall, *astuple(c.knobs), round(c.build_cost, 1), round(c.search_cost, 1)]
        for c in kept + choices
    )
    with TUNED_FILE.open("w") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])


def quickest(choices: Iterable[Choice], recall: float, with_build: bool) -> list[Choice]:
    """Each engine's best choice for a recall, quickest first."""
    best: dict[str, Choice] = {}
    for choice in sorted(choices, key=lambda choice: choice.cost(with_build)):
        if choice.recall == recall:
            best.setdefault(choice.knobs.engine, choice)
    return list(best.values())


def _timed_search(index: Index, queries: Floats, knobs: Knobs) -> tuple[Ids, float]:
    start = time.perf_counter()
    rows = index.search(queries, K, knobs)[1]
    return rows, time.perf_counter() - start


class Tuner:
    def __init__(self, data: DataSet, cores: list[int]) -> None:
        os.sched_setaffinity(0, cores)
        os.environ.update(engine.environment(hold_to_avx2=False))
        self._name = data.folder.name
        self._cores = len(cores)
        queries = read_vectors(data.queries, normalise=True)
        base = read_vectors(data.base, normalise=True)
        self._base = base.values
        self._truth = Truth(queries, base, K, "cosine", SAMPLE_QUERIES)
        others = np.delete(queries.values, self._truth.sample_rows, axis=0)
        self._queries = np.vstack([queries.values[self._truth.sample_rows], others])[:BATCH_QUERIES]
        self._exact_cost = self._measure(self._build(Knobs())[0], Knobs())[1]

    def tune(self, peers: Iterable[str]) -> list[Choice]:
        found = [Choice(self._name, recall, Knobs(), 0, self._exact_cost) for recall in RECALLS]
        usual, *others = LISTS_PER_ROOT_OF_ROWS
        for peer in peers:
            found += self._try(peer, usual)
        rankings = [quickest(found, *contest) for contest in CONTESTS]
        contenders = {
            choice.knobs.engine
            for (_, with_build), ranking in zip(CONTESTS, rankings, strict=True)
            for choice in ranking
            if choice.cost(with_build) <= CONTENDER_MARGIN * ranking[0].cost(with_build)
        }
        for peer, factor in itertools.product(sorted(contenders - {engine.EXACT, engine.GRAPH}), others):
            found += self._try(peer, factor)
        return list({choice for contest in CONTESTS for choice in quickest(found, *contest)})

    def _try(self, peer: str, lists_per_root: float) -> Iterator[Choice]:
        knobs = Knobs(peer, lists=round(lists_per_root * math.sqrt(len(self._base))))
        print(f"tuning {self._name}: {peer}, {knobs.lists} lists", file=sys.stderr)
        index, build_cost = self._build(knobs)
        for refine in REFINES if peer in REFINING_ENGINES else (0,):
            yield from self._choose_probes(index, replace(knobs, refine=refine), build_cost)

    def _build(self, knobs: Knobs) -> tuple[Index, float]:
        library = engine.library_of(knobs.engine)
        start = time.perf_counter()
        index = library.build(self._base, "dot", knobs)
        return index, (time.perf_counter() - start) * self._cores

    def _measure(self, index: Index, knobs: Knobs) -> tuple[float, float]:
        """Recall, and the cost of all the queries."""
        batching = knobs.engine in BATCHING_ENGINES
        queries = self._queries if batching else self._queries[:SAMPLE_QUERIES]
        rows, seconds = _timed_search(index, queries, knobs)
        few, few_seconds = 0, 0.0
        if batching:  # Walking the lists is paid once, however many queries there are.
            few = knobs.lists // knobs.probes + 2  # big_batch_search refuses fewer.
            few_seconds = min(_timed_search(index, queries[:few], knobs)[1], 0.9 * seconds)
        seconds_per_query = (seconds - few_seconds) / (len(queries) - few)
        total = few_seconds + seconds_per_query * (self._truth.query_count - few)
        return self._truth.recall_of_rows(rows[:SAMPLE_QUERIES]), total * self._cores

    def _choose_probes(self, index: Index, knobs: Knobs, build_cost: float) -> Iterator[Choice]:
        """Doubles the probes until no recall is left to gain, and interpolates between the steps."""
        steps: list[tuple[int, float, float]] = []
        for probes in (min(2**power, knobs.lists) for power in range(knobs.lists.bit_length() + 1)):
            recall, cost = self._measure(index, replace(knobs, probes=probes))
            stalled = bool(steps) and recall > 0.5 and recall - steps[-1][1] < 0.001
            steps.append((probes, recall, cost))
            if stalled or recall >= RECALLS[-1] or cost > self._exact_cost:
                break
        ladder, recalls, costs = np.array(steps).T
        log_misses = -np.log1p(-np.maximum.accumulate(recalls).clip(max=0.9999))
        for target in (target for target in RECALLS if target <= recalls.max()):
            probes = round(np.interp(-math.log1p(-target), log_misses, ladder) + 0.25)
            cost = float(np.interp(probes, ladder, costs))
            yield Choice(self._name, target, replace(knobs, probes=probes), build_cost, cost)
