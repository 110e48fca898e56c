"""`dedup`, exact and approximate, against SemDeDup. And then a table that is half copies of one row."""

import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from bench.harness import Harness
from bench.peers import engine
from bench.results import Table
from bench.tables import Ids, as_table, read_vectors, shape_of, write_table
from bench.timing import Command

MIN_SCORE = 0.95
ROWS_PER_CLUSTER = (1000, 4000, 16_000)
ORDERS = {"": [], ", highest id first": ["--prefer", "id DESC"]}


def _dropped(out: Path) -> Ids:
    rows = pq.read_table(out, columns=["id", "keep"])
    return np.asarray(rows["id"])[~np.asarray(rows["keep"])]


def _semdedup(harness: Harness, table: Path, clusters: int) -> Command:
    out = harness.scratch / f"semdedup-{clusters}.parquet"
    options = ["--table", table, "--out", out, "--min-score", MIN_SCORE, "--clusters", clusters]
    argv = [sys.executable, "-m", "bench.peers.semdedup", *options]
    return Command(argv, out, engine.environment(harness.hold_to_avx2))


def _dedup(harness: Harness, table: Path, out: str, *options: str) -> Command:
    return harness.nearjoin(
        "dedup", "--table", table, "--min-score", MIN_SCORE, *options, out=f"{out}.parquet"
    )


def _race(harness: Harness, base: Path) -> dict[str, Command]:
    counts = (max(shape_of(base)[0] // rows, 1) for rows in ROWS_PER_CLUSTER)
    return {
        "exact": _dedup(harness, base, "exact"),
        "--approx": _dedup(harness, base, "approx", "--approx"),
        **{f"SemDeDup, {count} clusters": _semdedup(harness, base, count) for count in counts},
    }


def _with_copies(harness: Harness, base: Path) -> dict[str, Command]:
    rows = read_vectors(base)
    rows.values[np.random.default_rng(0).random(len(rows.ids)) < 0.5] = rows.values[0]
    write_table(table := harness.scratch / f"copies-{base.parent.name}", as_table(rows))
    return {
        f"{method}, half copies{order}": _dedup(harness, table, "copies", *options, *prefer)
        for method, options in (("exact", []), ("--approx", ["--approx"]))
        for order, prefer in ORDERS.items()
    }


def run(harness: Harness) -> Table:
    table = Table(["set", "way", "seconds", "CPU seconds", "dropped", "share of the exact drops"])
    for data in harness.named_sets():
        race = _race(harness, data.base)
        for (way, command), timing in zip(race.items(), harness.time(*race.values()), strict=True):
            found, exact = _dropped(command.out), _dropped(race["exact"].out)
            share = np.isin(exact, found).mean()
            table.add(data.folder.name, way, timing, f"{timing.cpu_median:.3g}", len(found), f"{share:.3f}")
        copies = _with_copies(harness, data.base)
        for way, timing in zip(copies, harness.time(*copies.values()), strict=True):
            table.add(
                data.folder.name, way, timing, f"{timing.cpu_median:.3g}", timing.report["dropped_rows"], ""
            )
    return table
