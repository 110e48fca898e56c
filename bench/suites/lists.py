"""What else APPROX costs: many stripes, a threshold, dense clusters, and building and refreshing an index."""

import shlex
import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np

from bench.data import catalogue
from bench.harness import Harness, Job
from bench.results import Table
from bench.tables import as_table, read_vectors, write_table
from bench.timing import Command, against

JOINS: dict[str, list[object]] = {
    "join": [],
    "join, 16 stripes": ["--stripes", 16],
    "join, 128 stripes": ["--stripes", 128],
    "join, rare matches": ["--min-score", 0.9999],
}
DENSE_JOINS = {
    "join, dense": "",
    # Lists, stripes and blocks are as long as with 1.5B rows on 600 workers of 4 GiB.
    "join, dense, on scratch": "--lists 143 --stripes 14 --stripe-by lists --block-rows 6743 --force-scratch",
}
BUILDS: dict[str, list[object]] = {"index": [], "index, 500M": ["--memory", "500M"]}


def _write_changed(source: Path, folder: Path) -> None:
    """Every file is new, but only one row in a hundred differs, as after a MERGE."""
    base = read_vectors(source)
    base.values[::100] = np.roll(base.values[::100], 1, axis=0)
    shutil.rmtree(folder)
    write_table(folder, as_table(base))


def from_copy(command: Command, earlier: Path) -> Command:
    """Runs the command on a copy of an earlier index, whose files are only linked."""
    copy = shlex.join(["cp", "--archive", "--link", str(earlier), str(command.out)])
    argv = ["sh", "-c", f'{copy} && exec "$@"', "sh", *command.argv]
    return replace(command, argv=argv)


def _refreshes(harness: Harness, source: Path) -> list[Command]:
    base = harness.scratch / "base"
    shutil.copytree(source, base)
    commands = []
    for name, program in harness.programs().items():
        build = program.nearjoin("index", "--base", base, out=f"refreshed-{name}")
        harness.run_once(build)
        commands.append(from_copy(build, build.out.rename(harness.scratch / f"earlier-{name}")))
    _write_changed(source, base)
    return commands


def run(harness: Harness) -> Table:
    table = Table(["case", "seconds", "of them scoring", "peak GB", *harness.release_header()])
    job = Job(catalogue.ensure(harness.data_folder / "tallyway64", catalogue.NAMED["tallyway64"]))
    programs = harness.programs().values()

    def add(case: str, commands: list[Command]) -> None:
        ours, *release = harness.time(*commands)
        scoring = f"{ours.report['scoring_seconds']:.2f}" if case.startswith("join") else ""
        table.add(case, ours, scoring, ours.gigabytes, *against(ours, release))

    for case in filter(harness.wants, JOINS):
        add(case, [each.nearjoin("join", *job.arguments(), "--approx", *JOINS[case]) for each in programs])
    for case in filter(harness.wants, DENSE_JOINS):
        dense = Job(catalogue.ensure(harness.data_folder / "dense256", catalogue.LARGE["dense256"]))
        options = [*dense.arguments(), "--approx", *DENSE_JOINS[case].split()]
        add(case, [each.nearjoin("join", *options) for each in programs])
    for case in filter(harness.wants, BUILDS):
        arguments = ["index", "--base", job.data.base, *BUILDS[case]]
        add(case, [each.nearjoin(*arguments, out="index") for each in programs])
    if harness.wants("refresh"):
        add("refresh", _refreshes(harness, job.data.base))
    return table
