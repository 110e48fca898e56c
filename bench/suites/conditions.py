"""What --where and --distinct-on cost, against the plain join of the same rows."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa

from bench.data import synthetic
from bench.data.catalogue import DataSet
from bench.harness import Harness
from bench.results import Table
from bench.tables import Floats, Vectors, as_table, to_unit_length, write_table
from bench.timing import Command

QUERIES, BASE = 320_000, 4_000_000
DAY = 86_400_000_000
DAYS = 3000
LARGEST_GROUP = 4000
VERIFIED_QUERIES = 20

# The options, and the most times the plain join's time that an exact join may take.
Variants = dict[str, tuple[list[str], str]]
CONDITIONS: Variants = {
    "half": (["--where", "base.ts <= query.ts"], "1.3"),
    "window-1%": (["--where", "query.ts >= base.ts AND query.ts < base.until"], "3"),
    "window-0.1%": (["--where", "base.ts BETWEEN query.ts - INTERVAL '3' DAY AND query.ts"], ""),
    "no-row": (["--where", "query.ts < base.ts AND query.ts >= base.until"], "as no-prune"),
    "no-prune": (["--no-prune"], ""),
    "ceiling": (["--where", "score < query.positive * 0.95"], ""),
}
GROUPS: Variants = {
    "distinct": (["--distinct-on", "merchant"], "2"),
    "distinct-half": (["--distinct-on", "merchant", *CONDITIONS["half"][0]], ""),
}


def _write(folder: Path, values: Floats, **columns: object) -> None:
    """Times have nothing to do with the vectors, so no cluster can be skipped for its time."""
    rng = np.random.default_rng(len(values))
    times = rng.integers(DAYS * DAY, size=len(values))
    table = as_table(Vectors(rng.permutation(len(values)), values))
    columns |= {
        "ts": pa.array(times, pa.timestamp("us")),
        "until": pa.array(times + DAYS // 100 * DAY, pa.timestamp("us")),
        "positive": rng.uniform(0.7, 1, len(values)),
    }
    write_table(folder, pa.table({"id": table["id"], "vector": table["vector"], **columns}))


def write_rows(data: DataSet, dims: int) -> None:
    for folder, values in zip(
        (data.queries, data.base), synthetic.tallyway(QUERIES, BASE, dims), strict=True
    ):
        _write(folder, values)


def write_groups(data: DataSet, dims: int) -> None:
    """A merchant's rows lie close together. Their number, and that of its queries, follows Zipf's law."""
    rng = np.random.default_rng(0)
    sizes = rng.zipf(2, BASE)
    sizes = sizes[sizes <= LARGEST_GROUP]
    merchants = rng.permutation(np.repeat(np.arange(len(sizes)), sizes)[:BASE])
    query_values, base_values = synthetic.tallyway(QUERIES, BASE, dims)
    centres = 3 * base_values[: merchants.max() + 1]
    for folder, values, own in (
        (data.queries, query_values, rng.choice(merchants, QUERIES)),
        (data.base, base_values, merchants),
    ):
        values[:] += centres[own]
        _write(folder, to_unit_length(values), merchant=own)


def _time(harness: Harness, data: DataSet, variants: Variants, method: str, table: Table) -> None:
    tables = ["--queries", data.queries, "--base", data.base, *(["--approx"] if method == "approx" else [])]
    variants = {"plain": ([], "")} | variants
    commands = [
        harness.nearjoin("join", *tables, *words, out=f"{number}.parquet")
        for number, (words, _) in enumerate(variants.values())
    ]
    timings = harness.time(*commands)
    for (name, (words, target)), command, timing in zip(variants.items(), commands, timings, strict=True):
        verify = [harness.binary, "verify", *tables, *words, "--out", command.out, "--json"]
        harness.run_once(Command([*verify, "--sample", VERIFIED_QUERIES], harness.scratch / "verify"))
        ratio, cpu = timing.median / timings[0].median, timing.cpu_median / timings[0].cpu_median
        shown = target if method == "exact" else ""
        table.add(
            f"{data.folder.name} {method}", name, f"{ratio:.3g}", shown, timing, f"{cpu:.3g}", merit=-ratio
        )


def run(harness: Harness, dims: int, methods: list[str]) -> Table:
    table = Table(["set", "variant", "of plain", "target", "seconds", "in CPU time"])
    sets: dict[str, tuple[Callable[[DataSet, int], None], Variants]] = {
        "rows": (write_rows, CONDITIONS),
        "groups": (write_groups, GROUPS),
    }
    for name, (write, variants) in sets.items():
        if wanted := {variant: variants[variant] for variant in variants if harness.wants(variant)}:
            with harness.own_scratch() as for_set:
                write(data := DataSet(for_set.scratch / name), dims)
                for method in methods:
                    _time(for_set, data, wanted, method, table)
    table.note(f"{QUERIES:,} x {BASE:,} x {dims}")
    return table
