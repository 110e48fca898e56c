"""Where a job's time went, from the records that `logs` has packed."""

import bisect
import csv
import gzip
import itertools
import json
import re
import statistics
from datetime import datetime
from pathlib import Path
from typing import Any

from bench.fleet.records import COUNTERS

FINISHED_TASK = re.compile(r"^(\S+) debug: (\S+) finished task \d+ of step (\d+)$", re.MULTILINE)


def _text(file: Path) -> str:
    return gzip.decompress(file.read_bytes()).decode()


def account(_: Path, fetched: Path, report: Path, since: float = 0, until: float = 0) -> None:
    """Sums up each cpu.csv.gz below a folder, by role, over the time of the job in a JOB-report.json.gz, or
    over some of its seconds."""
    job = json.loads(_text(report))
    start, end = (job["submitted_us"] / 1e6 + seconds for seconds in (since, until or job["seconds"]))
    roles: dict[str, list[list[float]]] = {}
    for file in fetched.rglob("cpu.csv.gz"):
        lines = list(csv.reader(_text(file).splitlines()))
        times = [int(line[0]) for line in lines]
        during = lines[max(0, bisect.bisect_right(times, start) - 1) : bisect.bisect_left(times, end) + 1]
        # A server's counters start again with it.
        spent = [
            sum(max(0, float(after[at]) - float(before[at])) for before, after in itertools.pairwise(during))
            for at in range(3, 3 + len(COUNTERS))
        ]
        role = max(line[1] for line in during) or "other"
        roles.setdefault(role, []).append([*spent, max(int(line[2]) for line in during)])
    for role, machines in sorted(roles.items()):
        columns = zip((*COUNTERS, "server_mb"), zip(*machines, strict=True), strict=True)
        figures = [f"{name} {statistics.median(values):.0f} ({max(values):.0f})" for name, values in columns]
        print(f"{len(machines)} x {role}, median (most):", ", ".join(figures))


def _finishes(job: Any, logs: list[Path]) -> dict[int, dict[str, list[float]]]:
    """By step and worker, the seconds at which it finished tasks."""
    planned = max(phase["ended_seconds"] for phase in job["timeline"] if phase["kind"] == "admission")
    steps: dict[int, dict[str, list[float]]] = {}
    for stamp, worker, step in FINISHED_TASK.findall("".join(map(_text, logs))):
        seconds = datetime.fromisoformat(stamp).timestamp() - job["submitted_us"] / 1e6
        if planned < seconds <= job["seconds"]:
            steps.setdefault(int(step), {}).setdefault(worker, []).append(seconds)
    return steps


def tails(_: Path, logs: list[Path], report: Path) -> None:
    """For each step, when half of its workers had finished their tasks, nine tenths, and all. LOGS are the
    server.log.gz of coordinators that ran with --verbose."""
    job = json.loads(_text(report))
    phases = {phase.get("step"): phase for phase in reversed(job["timeline"])}
    for step, workers in sorted(_finishes(job, logs).items()):
        ends = sorted((max(times), worker) for worker, times in workers.items())
        half, most, last = (ends[round(share * (len(ends) - 1))][0] for share in (0.5, 0.9, 1))
        usual = statistics.median(map(len, workers.values()))
        latest = ", ".join(f"{worker} ({len(workers[worker])})" for _, worker in ends[-3:])
        print(
            f"{phases[step]['activity']}: began {phases[step]['began_seconds']:.0f}, half {half:.0f},",
            f"90% {most:.0f}, last {last:.0f}. {len(ends)} workers, {usual:.0f} tasks each. Last: {latest}",
        )
