"""What each join option, input format and interface costs, against the plain join of the same rows."""

import json
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.feather as feather
import pyarrow.parquet as pq

from bench.data import catalogue, synthetic
from bench.data.catalogue import DataSet
from bench.harness import Harness, Job
from bench.results import Table
from bench.tables import as_table, read_vectors, write_table
from bench.timing import Command

Options = dict[str, object]

SIZES = {"small": (1000, 10_000), "medium": (50_000, 1_000_000), "large": (320_000, 4_000_000)}
DIMS = 64
SEEN_ITEMS = 100
# As Python's keywords. A table to exclude is named within the data's folder.
OPTIONS: dict[str, Options] = {
    "l2": {"metric": "l2"},
    "dot": {"metric": "dot"},
    "exclude-self": {"exclude_self": True},
    "exclude-random": {"exclude": "random"},
    "exclude-shuffled": {"exclude": "shuffled"},
    "exclude-nearest": {"exclude": "nearest"},
    "differ-on": {"differ_on": "group"},
    "where-half": {"base_where": '"group" < 50'},
    "min-score": {"min_score": 0.8},
    "max-distance": {"metric": "l2", "max_distance": 0.6},
    "keep-unmatched": {"min_score": 0.8, "keep_unmatched": True},
    "carry-columns": {"query_columns": "label,group", "base_columns": "label,group"},
    "string-ids": {"id_column": "label"},
    "match-100-groups": {"match_on": "group"},
    "match-tiny-groups": {"match_on": "tiny_group"},
    "match-one-huge": {"match_on": "lopsided_group"},
    "invalid-skip": {"invalid": "skip"},
    "memory-512M": {"memory": "512M"},
}
FORMATS = ("npy", "arrow")
PYTHON_INPUTS = ("paths", "numpy", "arrow", "pandas", "polars")
CLUSTER_WORKERS = 4
VERIFIED_QUERIES = 20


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


def _write_seen(harness: Harness, data: DataSet) -> None:
    """Pairs to exclude: random ones, query by query or in no order, and the worst: each query's nearest."""
    search = harness.nearjoin("join", *Job(data, SEEN_ITEMS).arguments(), out="nearest.parquet")
    harness.run_once(search)
    rng = np.random.default_rng(0)
    nearest = pq.read_table(search.out, columns=["query_id", "base_id"])
    base_ids = pq.read_table(data.base, columns=["id"])["id"].to_numpy()
    random = nearest.set_column(1, "base_id", [rng.choice(base_ids, len(nearest))])
    write_table(data.folder / "nearest", nearest)
    write_table(data.folder / "random", random)
    write_table(data.folder / "shuffled", random.take(rng.permutation(len(random))))


def _as_words(options: Options) -> list[str]:
    flags = {"--" + name.replace("_", "-"): value for name, value in options.items()}
    return [flag if value is True else f"{flag}={value}" for flag, value in flags.items()]


def _from_python(harness: Harness, data: DataSet, kind: str, options: Options) -> Command:
    """Charged for the call alone, from tables in memory to the result in memory."""
    return Command(
        [sys.executable, "-m", "bench.python_join", kind, data.folder, json.dumps(options)],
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

    _write_seen(harness, data)
    variants = {
        name: options
        | ({"exclude": str(data.folder / str(options["exclude"]))} if "exclude" in options else {})
        for name, options in OPTIONS.items()
    }

    def join(name: str, *arguments: object) -> Command:
        return harness.nearjoin("join", *arguments, out=f"{name}.parquet")

    with _cluster(harness) as cluster_file:
        same_answer = {
            "plain": join("plain", *tables),
            "delta-output": harness.nearjoin("join", *tables, out="delta"),
            "partition": harness.nearjoin("join", *tables, "--partition", "day=1", out="nights"),
            "cluster": harness.nearjoin("join", *tables, "--cluster", cluster_file, out="from-cluster"),
            **{f"python-{kind}": _from_python(harness, job.data, kind, {}) for kind in PYTHON_INPUTS},
        }
        if release := harness.programs().get("release"):
            same_answer["release"] = release.nearjoin("join", *tables, out="release.parquet")
        commands = dict(same_answer)
        for name, options in variants.items():
            commands[name] = join(name, *tables, *_as_words(options))
            commands[f"python-{name}"] = _from_python(harness, data, "arrow", options)
        for suffix in FORMATS:
            commands[suffix] = join(
                suffix, "--queries", f"{data.queries}.{suffix}", "--base", f"{data.base}.{suffix}"
            )
        commands = {
            name: command for name, command in commands.items() if name == "plain" or harness.wants(name)
        }
        timings = dict(zip(commands, harness.time(*commands.values()), strict=True))

    job.truth().require_exact(harness.scratch / "plain.parquet")
    for name in variants.keys() & timings.keys():
        words = _as_words({key: value for key, value in variants[name].items() if key != "memory"})
        verify = [harness.binary, "verify", *tables, *words, "--out", commands[name].out]
        harness.run_once(
            Command([*verify, "--sample", VERIFIED_QUERIES, "--json"], harness.scratch / "verify")
        )
    plain = timings["plain"]
    for name, timing in timings.items():
        rows = timing.report["result_rows"]
        twin = plain if name in same_answer else timings.get(name.removeprefix("python-"), timing)
        if rows != twin.report["result_rows"]:
            raise SystemExit(f"WRONG ANSWER: {name} gave {rows} rows")
        ratio = timing.median / plain.median
        # A cluster's work is not done by the process that is timed.
        cpu = "" if name == "cluster" else f"{timing.cpu_median / plain.cpu_median:.3g}"
        table.add(size, name, f"{ratio:.3g}", timing, cpu, merit=-ratio)
    table.note(f"{size} is {job.data.size()}; its plain join takes {plain.cpu_median:.3g} CPU-seconds")


def run(harness: Harness, sizes: list[str]) -> Table:
    table = Table(["size", "variant", "of plain", "seconds", "in CPU time"])
    for size in sizes:
        with harness.own_scratch() as for_size:
            _time_size(for_size, size, table)
    return table
