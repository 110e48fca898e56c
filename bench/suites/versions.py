"""This program and earlier ones in turn, on the jobs that a release may not slow."""

import shlex
import subprocess
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from bench.data.catalogue import NAMED, DataSet, ensure
from bench.harness import Harness, Job
from bench.results import Table
from bench.suites.approx import RECALL_QUERIES
from bench.suites.lists import from_copy
from bench.timing import Command, brief

# What `nearjoin generate` is given.
GENERATED = {
    "small": "--query-rows 5k --base-rows 100k --dims 256 --text-like",
    "night": "--query-rows 160k --base-rows 2M --dims 256 --text-like --rows-per-file 20k",
    "text": "--query-rows 1M --base-rows 12M --dims 256 --text-like",
    "slice": "--query-rows 600k --base-rows 7500k --dims 256 --clusters 12",
    "clusters": "--query-rows 400k --base-rows 8M --dims 256 --clusters 256",
}


@dataclass(frozen=True)
class Case:
    tables: str
    options: str = ""
    workers: str = ""
    """Options of `bench.data_path`, or none for one process."""


CASES = {
    **{f"{name}-exact": Case(name) for name in (*NAMED, "small")},
    **{f"{name}-approx": Case(name, "--approx") for name in (*NAMED, "small", "night", "text")},
    "slice-approx": Case("slice", "--approx", "--workers 4 --memory 2400M"),
    "slice-long-lists": Case("slice", "--approx --lists 268", "--workers 4 --memory 2400M"),
    "clusters-exact": Case("clusters", "", "--workers 12 --memory 2400M"),
}


def _tables(harness: Harness, name: str) -> DataSet:
    folder = harness.data_folder / name
    if name in NAMED:
        return ensure(folder, NAMED[name])
    if not folder.exists():
        draft = folder.with_suffix(".draft")
        subprocess.run([harness.binary, "generate", *GENERATED[name].split(), "--out", draft], check=True)
        draft.rename(folder)
    return DataSet(folder)


def _later_night(program: Harness, job: Job, join: Command) -> Command:
    """Refreshes an index that lacks one of the base's files, and joins through it."""
    index = program.nearjoin("index", "--base", job.data.base, out=f"{join.out.stem}-index")
    file = max(job.data.base.glob("*.parquet"))
    aside = file.rename(job.data.folder / file.name)
    try:
        program.run_once(index)
    finally:
        aside.rename(file)
    refresh = from_copy(index, index.out.rename(index.out.with_suffix(".earlier")))
    steps = f'rm -rf {shlex.quote(str(index.out))} && {shlex.join(map(str, refresh.argv))} >&2 && exec "$@"'
    return replace(join, argv=["sh", "-c", steps, "sh", *join.argv, "--index", index.out])


def _command(program: Harness, job: Job, case: Case, out: str) -> Command:
    join = program.nearjoin("join", *job.arguments(), *case.options.split(), out=out)
    if case.tables == "night":
        return _later_night(program, job, join)
    if not case.workers:
        return join
    options = [*case.workers.split(), *case.options.split(), "-k", job.k, "--out", join.out, "--json"]
    argv = [sys.executable, "-m", "bench.data_path", program.binary, job.data.folder, *options]
    return replace(join, argv=argv, charge=lambda _, report: report["seconds"])


def _rows(harness: Harness, case: Case, earlier: Sequence[Path]) -> Iterator[list[object]]:
    job = Job(_tables(harness, case.tables))
    commands = [
        replace(_command(replace(harness, binary=binary), job, case, f"{age}.parquet"), may_fail=age > 0)
        for age, binary in enumerate([harness.binary, *earlier])
    ]
    timings = harness.time(*commands)
    truth = job.truth(RECALL_QUERIES)
    for age, (command, timing) in enumerate(zip(commands, timings, strict=True)):
        if timing.failure:
            yield [age, timing.failure]
            continue
        (truth.require_complete if "--approx" in case.options else truth.require_exact)(command.out)
        gains = timing.median / timings[0].median, timing.cpu_median / timings[0].cpu_median
        recalls = f"{truth.recall_of_result(command.out):.3f}, {truth.worst_tenth_of_result(command.out):.2f}"
        yield [age, timing, brief(timing.cpu_seconds), "{:.2f}, {:.2f}".format(*gains), recalls]


def run(harness: Harness, earlier: Sequence[Path]) -> Table:
    table = Table(["case", "program", "seconds", "core-seconds", "both over 0's", "recall, worst tenth"])
    for name in filter(harness.wants, CASES):
        with harness.own_scratch() as for_case:
            for row in _rows(for_case, CASES[name], [path.resolve() for path in earlier]):
                table.add(name, *row)
    for age, binary in enumerate([harness.binary, *earlier]):
        table.note(f"Program {age} is {binary}.")
    return table
