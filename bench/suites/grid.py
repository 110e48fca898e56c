"""EXACT against Faiss over dims, k, metrics, table proportions and awkward data."""

import itertools
import math
import random
from dataclasses import dataclass
from functools import partial

from bench.data import catalogue, synthetic
from bench.harness import Harness, Job
from bench.results import Table
from bench.suites.exact import duel
from bench.timing import against

SHAPES: dict[str, synthetic.Shape] = {
    "tallyway": synthetic.tallyway,
    "isotropic": synthetic.isotropic,
    "mean": synthetic.common_mean,
    "outliers": synthetic.outlier_dims,
    "norms": synthetic.uneven_norms,
    "repeats": synthetic.duplicates,
    "sorted": synthetic.sorted_by_cluster,
}
DIMS = (16, 50, 128, 384, 768, 1536)
KS = (1, 10, 100, 1000)
METRICS = ("cosine", "dot", "l2")
BASE_ROWS_PER_QUERY = {"wide": 1 / 50, "even": 10, "deep": 1000}
CELLS = 30
SEED = 1

# Sizes that cost Faiss a few seconds on 8 cores: a pair costs it about as much as 40 more dims would.
WORK = 3.5e11
OVERHEAD_DIMS = 40
MAX_RESULT_ROWS = 20_000_000
MAX_TABLE_VALUES = 250_000_000


@dataclass(frozen=True)
class Cell:
    shape: str
    dims: int
    k: int
    metric: str
    proportion: str

    @property
    def name(self) -> str:
        return f"{self.shape}-d{self.dims}-k{self.k}-{self.metric}-{self.proportion}"

    def recipe(self) -> catalogue.Recipe:
        pairs = WORK / (self.dims + OVERHEAD_DIMS)
        max_rows = MAX_TABLE_VALUES / self.dims
        queries = math.sqrt(pairs / BASE_ROWS_PER_QUERY[self.proportion])
        queries = min(max(queries, pairs / max_rows), max_rows, MAX_RESULT_ROWS / self.k)
        base = min(pairs / queries, queries * BASE_ROWS_PER_QUERY[self.proportion])
        return partial(SHAPES[self.shape], round(queries), max(round(base), 5 * self.k), self.dims)


def covering_sample() -> list[Cell]:
    """Picks cells greedily, each showing the most pairs of levels that no earlier cell has shown."""
    candidates = list(itertools.product(SHAPES, DIMS, KS, METRICS, BASE_ROWS_PER_QUERY))
    random.Random(SEED).shuffle(candidates)
    pairs_of = {levels: set(itertools.combinations(enumerate(levels), 2)) for levels in candidates}
    cells = []
    for _ in range(CELLS):
        best = max(candidates, key=lambda levels: len(pairs_of[levels]))
        cells.append(Cell(*best))
        pairs_of = {levels: pairs - pairs_of[best] for levels, pairs in pairs_of.items()}
    return cells


def run(harness: Harness) -> Table:
    table = Table(["cell", "speed-up", "nearjoin s", "Faiss s", *harness.release_header()])
    folder = harness.data_folder / "grid"

    def add(name: str, job: Job, is_ranked: bool) -> None:
        result = duel(harness, job)
        table.add(
            *(name, f"{result.speedup:.1f}", result.ours, f"{result.faiss.median:.3g}"),
            *against(result.ours, result.release),
            merit=result.speedup if is_ranked else math.inf,
        )

    for cell in covering_sample():
        if harness.wants(cell.name):
            data = catalogue.ensure(folder / cell.name, cell.recipe())
            add(cell.name, Job(data, cell.k, cell.metric), is_ranked=True)
    if harness.wants("tiny"):
        data = catalogue.ensure(folder / "tiny", partial(synthetic.tallyway, 100, 1000, 64))
        add("tiny", Job(data), is_ranked=False)
    return table
