"""Times whole processes in turn."""

import json
import os
import shutil
import statistics
import subprocess
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

Report = dict[str, Any]


@dataclass(frozen=True)
class Command:
    """A program that writes `out` and prints one JSON object."""

    argv: Sequence[object]
    out: Path
    environment: Mapping[str, str] = field(default_factory=dict)
    charge: Callable[[float, Report], float] = lambda wall_seconds, _: wall_seconds
    """The seconds that a run counts for."""
    may_fail: bool = False
    """If it fails, it drops out, and the suite goes on."""


@dataclass
class Timing:
    seconds: list[float] = field(default_factory=list)
    cpu_seconds: list[float] = field(default_factory=list)
    peak_bytes: int = 0
    report: Report = field(default_factory=dict)
    failure: str = ""

    @property
    def median(self) -> float:
        return statistics.median(self.seconds)

    @property
    def cpu_median(self) -> float:
        return statistics.median(self.cpu_seconds)

    @property
    def gigabytes(self) -> str:
        return f"{self.peak_bytes / 1e9:.1f}"

    def __str__(self) -> str:
        return brief(self.seconds)


def brief(seconds: Sequence[float]) -> str:
    """The median, and the range in brackets."""
    low, median, high = (f"{float(f'{pick(seconds):.3g}'):g}" for pick in (min, statistics.median, max))
    return f"{median} ({low}-{high})" if len(seconds) > 1 else median


def against(ours: Timing, others: Sequence[Timing]) -> list[object]:
    """For each of the others, two cells of a table: our speed-up over it, and its time."""
    return [cell for other in others for cell in (f"{other.median / ours.median:.2f}x", other)]


def alternate(commands: Sequence[Command], cores: Sequence[int], repeats: int) -> list[Timing]:
    """Runs the commands in turn, `repeats` times over. Each one's last output stays."""
    timings = [Timing() for _ in commands]
    for _ in range(repeats):
        for command, timing in zip(commands, timings, strict=True):
            if not timing.failure:
                _touch_memory(max(each.peak_bytes for each in timings))
                _run(command, cores, timing)
    return timings


def _touch_memory(size: int) -> None:
    """A virtual machine hands idle memory back to its host, and whoever uses it next pays to get it again.

    Without this, a program that follows a long or small one would lose to one that follows its like.
    """
    np.ones(size, np.uint8)


def _run(command: Command, cores: Sequence[int], timing: Timing) -> None:
    if command.out.is_dir():
        shutil.rmtree(command.out)
    command.out.unlink(missing_ok=True)
    argv = [str(word) for word in command.argv]
    process = subprocess.run(
        [sys.executable, "-m", "bench.stopwatch", json.dumps(list(cores)), *argv],
        env=os.environ | dict(command.environment),
        capture_output=True,
        text=True,
    )
    if process.returncode != 0 and command.may_fail:
        print(process.stdout, process.stderr, file=sys.stderr)
        timing.failure = f"failed with exit code {process.returncode}"
        return
    if process.returncode != 0:
        raise SystemExit(f"failed: {' '.join(argv)}\n{process.stdout}{process.stderr}")
    output, _, last_line = process.stdout.rstrip().rpartition("\n")
    measured = json.loads(last_line)
    timing.report = json.loads(output)
    timing.seconds.append(command.charge(measured["seconds"], timing.report))
    timing.cpu_seconds.append(timing.report.get("call_cpu_seconds", measured["cpu_seconds"]))
    timing.peak_bytes = max(timing.peak_bytes, measured["peak_bytes"])
