"""Each machine's CPU account, and its logs in a size that can be fetched from hundreds."""

import bisect
import csv
import gzip
import itertools
import json
import math
import os
import statistics
import time
from contextlib import suppress
from pathlib import Path

from bench.fleet.machine import Processes, process_fields, ticks

COUNTERS = ("busy_s", "idle_s", "disk_wait_s", "stolen_s", "server_user_s", "server_system_s")


def meter(home: Path, gap: float = 2) -> None:
    """Adds a line to cpu.csv after each gap, for good. `setup` starts it."""
    hertz = os.sysconf("SC_CLK_TCK")
    for _ in ticks(math.inf, gap):
        user, nice, system, idle, disk, hard, soft, stolen = map(
            int, Path("/proc/stat").read_text().split()[1:9]
        )
        own, role = [0, 0, 0], ""
        if pid := Processes(home).pid("server"):
            with suppress(OSError, IndexError):
                fields = process_fields(pid)
                own = [
                    int(fields[at]) for at in (Processes.USER_TICKS, Processes.SYSTEM_TICKS, Processes.PAGES)
                ]
                role = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
        counters = [user + nice + system + hard + soft, idle, disk, stolen, *own[:2]]
        megabytes = own[2] * os.sysconf("SC_PAGE_SIZE") // 10**6
        with (home / "cpu.csv").open("a") as file:
            print(
                round(time.time()),
                role,
                megabytes,
                *(round(count / hertz, 1) for count in counters),
                sep=",",
                file=file,
            )


def logs(home: Path, to: Path, kilobytes: int = 64) -> None:
    """Compresses the records into a folder, with as much of the start and end of each log as fits."""
    to.mkdir(parents=True, exist_ok=True)
    room = kilobytes * 1000
    for record in (*home.glob("*.json"), *home.glob("*.csv")):
        room -= (to / f"{record.name}.gz").write_bytes(gzip.compress(record.read_bytes()))
    files = sorted(home.glob("*.log"), key=lambda file: file.stat().st_size)
    for done, file in enumerate(files):
        share = max(0, room) // (len(files) - done)
        text, kept = file.read_bytes(), 30 * share
        while True:
            cut = (
                text
                if len(text) <= kept
                else text[: kept // 4] + b"\n...\n" + text[len(text) - kept * 3 // 4 :]
            )
            if len(packed := gzip.compress(cut)) <= share or kept == 0:
                break
            kept = kept * 2 // 3
        room -= (to / f"{file.name}.gz").write_bytes(packed)


def account(_: Path, fetched: Path, report: Path) -> None:
    """Sums up each cpu.csv.gz below a folder, by role, over the time of the job in a JOB-report.json.gz."""
    job = json.loads(gzip.decompress(report.read_bytes()))
    start = job["submitted_us"] / 1e6
    roles: dict[str, list[list[float]]] = {}
    for file in fetched.rglob("cpu.csv.gz"):
        lines = list(csv.reader(gzip.decompress(file.read_bytes()).decode().splitlines()))
        times = [int(line[0]) for line in lines]
        first = max(0, bisect.bisect_right(times, start) - 1)
        during = lines[first : bisect.bisect_left(times, start + job["seconds"]) + 1]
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
