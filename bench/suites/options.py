"""What each join option, input format and interface costs, against the plain join of the same rows."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.feather as feather

from bench.data import catalogue, synthetic
from bench.data.catalogue import DataSet
from bench.harness import Harness, Job
from bench.results import Table
from bench.tables import as_table, read_vectors, write_table
from bench.timing import Command

SIZES = {"small": (1000, 10_000), "medium": (50_000, 1_000_000), "large": (200_000, 2_000_000)}
DIMS = 64
OPTIONS = {
    "l2": ["--metric", "l2"],
    "dot": ["--metric", "dot"],
    "exclude-self": ["--exclude-self"],
    "min-score": ["--min-score", "0.8"],
    "max-distance": ["--metric", "l2", "--max-distance", "0.6"],
    "keep-unmatched": ["--min-score", "0.8", "--keep-unmatched"],
    "carry-columns": ["--query-columns", "label,group", "--base-columns", "label,group"],
    "string-ids": ["--id-column", "label"],
    "match-100-groups": ["--match-on", "group"],
    "match-tiny-groups": ["--match-on", "tiny_group"],
    "match-one-huge": ["--match-on", "lopsided_group"],
    "invalid-skip": ["--invalid", "skip"],
    "memory-512M": ["--memory", "512M"],
}
FORMATS = ("npy", "arrow")
PYTHON_INPUTS = ("paths", "numpy", "arrow", "pandas", "polars")
CLUSTER_WORKERS = 4


def _export(plain: DataSet, folder: Path) -> DataSet:
    """The same rows with key and label columns, and in the other formats."""
    rng = np.random.default_rng(0)
    base = read_vectors(plain.base)
    for side, vectors in (("queries", read_vectors(plain.queries)), ("base", base)):
        table, rows = as_table(vectors), len(vectors.ids)
        feather.write_feather(table, folder / f"{side}.arrow", compression="uncompressed")
        np.save(folder / f"{side}.npy", vectors.values)
        tiny_groups = rng.integers(len(base.ids) // 2, size=rows)
        columns = {
            "label": pc.binary_join_element_wise("merchant", table["id"].cast(pa.string()), "-"),
            "group": rng.integers(100, size=rows),
            "tiny_group": tiny_groups,
            "lopsided_group": np.where(rng.random(rows) < 0.5, -1, tiny_groups),
        }
        write_table(folder / side, pa.table({"id": table["id"], "vector": table["vector"], **columns}))
    return DataSet(folder)


def _from_python(harness: Harness, data: DataSet, kind: str) -> Command:
    """Charged for the call alone, from tables in memory to the result in memory."""
    return Command(
        [sys.executable, "-m", "bench.python_join", kind, data.folder],
        harness.scratch / "python",
        {"PYTHONPATH": str(Path(__file__).parents[2] / "python"), "NEARJOIN_BIN": str(harness.binary)},
        charge=lambda _, report: report["call_seconds"],
    )


@contextmanager
def _cluster(harness: Harness) -> Iterator[Path]:
    folder = harness.scratch / "cluster"
    threads = max(1, len(harness.cores) // CLUSTER_WORKERS)

    def order(*arguments: object) -> None:
        harness.run_once(
            Command([harness.binary, "cluster", *arguments, "--dir", folder, "--json"], folder / "output")
        )

    order("up", "--workers", CLUSTER_WORKERS, "--threads", threads)
    try:
        yield folder / "cluster.json"
    finally:
        order("down")


def _time_size(harness: Harness, size: str, table: Table) -> None:
    recipe = partial(synthetic.tallyway, *SIZES[size], DIMS)
    job = Job(catalogue.ensure(harness.data_folder / "options" / size, recipe))
    data = _export(job.data, harness.scratch)
    tables = ["--queries", data.queries, "--base", data.base]

    def join(name: str, *arguments: object) -> Command:
        return harness.nearjoin("join", *arguments, out=f"{name}.parquet")

    with _cluster(harness) as cluster_file:
        same_answer = {
            "plain": join("plain", *tables),
            "delta-output": harness.nearjoin("join", *tables, out="delta"),
            "cluster": harness.nearjoin("join", *tables, "--cluster", cluster_file, out="from-cluster"),
            **{f"python-{kind}": _from_python(harness, job.data, kind) for kind in PYTHON_INPUTS},
        }
        commands = same_answer | {name: join(name, *tables, *options) for name, options in OPTIONS.items()}
        for suffix in FORMATS:
            commands[suffix] = join(
                suffix, "--queries", f"{data.queries}.{suffix}", "--base", f"{data.base}.{suffix}"
            )
        commands = {
            name: command for name, command in commands.items() if name == "plain" or harness.wants(name)
        }
        timings = dict(zip(commands, harness.time(*commands.values()), strict=True))

    job.truth().require_exact(harness.scratch / "plain.parquet")
    plain = timings["plain"]
    for name, timing in timings.items():
        rows = timing.report["result_rows"]
        if name in same_answer and rows != plain.report["result_rows"]:
            raise SystemExit(f"WRONG ANSWER: {name} gave {rows} rows")
        ratio = timing.median / plain.median
        table.add(size, name, f"{ratio:.2f}", timing, merit=-ratio)
    table.note(f"{size} is {job.data.size()}")


def run(harness: Harness, sizes: list[str]) -> Table:
    table = Table(["size", "variant", "of plain", "seconds"])
    for size in sizes:
        with harness.own_scratch() as for_size:
            _time_size(for_size, size, table)
    return table
