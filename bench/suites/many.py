"""EXACT on sets with many queries, where the staircase matters most. Give it a --release to compare with."""

from collections.abc import Callable
from functools import partial

from bench.data import catalogue, real, synthetic
from bench.harness import Harness, Job
from bench.results import Table
from bench.tables import Floats
from bench.timing import against


def _with_itself(make: Callable[[], Floats]) -> tuple[Floats, Floats]:
    values = make()
    return values, values


SETS: dict[str, tuple[catalogue.Recipe, str]] = {
    "many64": (partial(synthetic.tallyway, 8_000_000, 4_000_000, 64), "cosine"),
    "many256": (partial(synthetic.tallyway, 2_000_000, 4_000_000, 256), "cosine"),
    "sheets": (partial(synthetic.sheets, 1_000_000, 2_000_000, 96), "l2"),
    "all-fashion": (partial(_with_itself, real.fashion_images), "l2"),
    "all-sentences": (partial(_with_itself, real.sentence_vectors), "cosine"),
}


def run(harness: Harness) -> Table:
    table = Table(["set", "size", "nearjoin s", "GB", *harness.release_header()])
    for name, (recipe, metric) in SETS.items():
        if not harness.wants(name):
            continue
        job = Job(catalogue.ensure(harness.data_folder / name, recipe), metric=metric)
        joins = [
            program.nearjoin("join", *job.arguments(), out=f"{label}.parquet")
            for label, program in harness.programs().items()
        ]
        ours, *release = harness.time(*joins)
        job.truth().require_exact(joins[0].out)
        table.add(name, job.data.size(), ours, ours.gigabytes, *against(ours, release))
    return table
