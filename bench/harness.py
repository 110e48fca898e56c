"""What the suites share: their settings, the commands that they time, and the table that they return."""

import json
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, replace
from fnmatch import fnmatch
from pathlib import Path

from bench.data import catalogue
from bench.data.catalogue import DataSet
from bench.peers import engine
from bench.peers.engine import Knobs
from bench.tables import read_vectors
from bench.timing import Command, Timing, alternate
from bench.truth import Truth

CHECKED_QUERIES = 256


@dataclass(frozen=True)
class Job:
    data: DataSet
    k: int = 20
    metric: str = "cosine"

    def arguments(self) -> list[object]:
        return [
            "--queries",
            self.data.queries,
            "--base",
            self.data.base,
            "-k",
            self.k,
            "--metric",
            self.metric,
        ]

    def truth(self, sample_size: int = CHECKED_QUERIES) -> Truth:
        queries, base = read_vectors(self.data.queries), read_vectors(self.data.base)
        return Truth(queries, base, self.k, self.metric, sample_size)


@dataclass(frozen=True)
class Harness:
    binary: Path
    data_folder: Path
    scratch: Path
    cores: list[int]
    repeats: int
    only: list[str]
    """Patterns for the sets, cells or variants to run; empty for all."""
    hold_to_avx2: bool
    release: Path | None
    """An earlier program, to time beside `binary`."""

    @contextmanager
    def own_scratch(self) -> Iterator["Harness"]:
        with tempfile.TemporaryDirectory(prefix="scratch-", dir=self.scratch) as folder:
            yield replace(self, scratch=Path(folder))

    def wants(self, name: str) -> bool:
        return not self.only or any(fnmatch(name, pattern) for pattern in self.only)

    def named_sets(self) -> list[DataSet]:
        recipes = catalogue.NAMED | (catalogue.LARGE | catalogue.made_by(self.binary) if self.only else {})
        wanted = filter(self.wants, recipes)
        return [catalogue.ensure(self.data_folder / name, recipes[name]) for name in wanted]

    def nearjoin(self, *arguments: object, out: str = "nearjoin.parquet") -> Command:
        path = self.scratch / out
        argv = [self.binary, *arguments, "--out", path, "--json"]
        return Command(argv, path, {"NEARJOIN_SIMD": "avx2"} if self.hold_to_avx2 else {})

    def programs(self) -> dict[str, "Harness"]:
        """This harness, and then one that runs the release, if there is one."""
        release = {"release": replace(self, binary=self.release)} if self.release else {}
        return {"nearjoin": self} | release

    def matmul(self, data: DataSet) -> Command:
        # A current OpenBLAS picks its best kernel, unless settings meant for an old one hold it back.
        settings = ["OPENBLAS_CORETYPE=Haswell"] if self.hold_to_avx2 else []
        start = ["env", "-u", "OPENBLAS_CORETYPE", "-u", "OPENBLAS_L2_SIZE", *settings, sys.executable]
        return Command(
            [*start, "-m", "bench.matmul", data.queries, data.base],
            self.scratch / "matmul",
            charge=lambda _, report: report["seconds"],
        )

    def release_header(self) -> list[str]:
        return ["over the release", "release s"] if self.release else []

    def peer(self, *arguments: object, knobs: Knobs, every: int = 1, out: str = "") -> Command:
        """With `every`, the peer searches only every n-th query, and its search time is scaled up."""
        path = self.scratch / (out or knobs.engine)
        options = ["--out", path, "--knobs", json.dumps(asdict(knobs)), "--every", every]
        return Command(
            [sys.executable, "-m", "bench.peers", *arguments, *options],
            path,
            engine.environment(self.hold_to_avx2),
            charge=lambda wall_seconds, report: wall_seconds + (every - 1) * report.get("search_seconds", 0),
        )

    def time(self, *commands: Command) -> list[Timing]:
        return alternate(commands, self.cores, self.repeats)

    def run_once(self, command: Command) -> None:
        alternate([command], self.cores, repeats=1)

    def conditions(self) -> str:
        simd = ", held to AVX2" if self.hold_to_avx2 else ""
        return f"{len(self.cores)} cores{simd}; seconds as median (range) of {self.repeats}"
