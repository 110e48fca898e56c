"""How EXACT's time and peak memory grow with ten times the base, and with ten times the queries."""

from functools import partial

from bench.data import catalogue, synthetic
from bench.harness import Harness, Job
from bench.results import Table

QUERIES, BASE_ROWS, DIMS = 50_000, 1_000_000, 64
FACTORS = {"start": (1, 1), "10x base": (1, 10), "10x queries": (10, 1)}


def run(harness: Harness) -> Table:
    jobs = []
    for query_factor, base_factor in FACTORS.values():
        queries, base = QUERIES * query_factor, BASE_ROWS * base_factor
        folder = harness.data_folder / "scaling" / f"{queries}x{base}"
        jobs.append(Job(catalogue.ensure(folder, partial(synthetic.tallyway, queries, base, DIMS))))
    commands = [harness.nearjoin("join", *job.arguments(), out=f"{i}.parquet") for i, job in enumerate(jobs)]
    timings = harness.time(*commands)

    table = Table(["job", "size", "seconds", "growth", "GB", "growth"])
    for name, job, command, timing in zip(FACTORS, jobs, commands, timings, strict=True):
        job.truth().require_exact(command.out)
        time_growth, memory_growth = (
            timing.median / timings[0].median,
            timing.peak_bytes / timings[0].peak_bytes,
        )
        table.add(
            name, job.data.size(), timing, f"{time_growth:.1f}x", timing.gigabytes, f"{memory_growth:.1f}x"
        )
    return table
