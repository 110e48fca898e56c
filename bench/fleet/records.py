"""Each machine's CPU account, and its logs in a size that can be fetched from hundreds."""

import gzip
import math
import os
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
