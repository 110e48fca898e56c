"""What every peer offers, and how to start one fairly."""

import importlib
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from bench.tables import Floats, Ids

EXACT = "faiss-exact"
GRAPH = "symphony-qg"
APPROXIMATE = [
    *("faiss-flat", "faiss-sq8", "faiss-pq", "faiss-pq-residual", "faiss-rabitq", "faiss-big-batch"),
    *("scann-flat", "scann-ah", "scann-soar"),
    GRAPH,
]
TRAINING_ROWS_PER_LIST = 40  # The fewest that Faiss accepts without a warning; more slows the build.


@dataclass(frozen=True)
class Knobs:
    engine: str = EXACT
    lists: int = 0
    probes: int = 0
    """For the graph, which has no lists: by how much its beam is wider than k."""
    refine: int = 0
    """Rescore this many times k candidates from the full vectors."""


class Index(Protocol):
    def search(self, queries: Floats, k: int, knobs: Knobs) -> tuple[Floats, Ids]:
        """Scores and base positions, best first."""

    def save(self, folder: Path) -> None: ...


class Library(Protocol):
    """A module. For cosine it gets unit vectors and the metric "dot"."""

    def build(self, base: Floats, metric: str, knobs: Knobs) -> Index: ...

    def load(self, folder: Path, knobs: Knobs) -> Index: ...

    def describe(self) -> str: ...


def library_of(engine: str) -> Library:
    """Imported on demand, so that no peer pays for loading another."""
    return importlib.import_module(f"bench.peers.{engine.partition('-')[0]}_engines")


def environment(hold_to_avx2: bool) -> dict[str, str]:
    """Names the BLAS kernel, since the OpenBLAS in Faiss's wheel is too old to find AVX-512 on AMD."""
    if hold_to_avx2:
        return {"OPENBLAS_CORETYPE": "Haswell", "FAISS_SIMD_LEVEL": "AVX2"}
    return {"OPENBLAS_CORETYPE": "SkylakeX"} if "avx512vl" in Path("/proc/cpuinfo").read_text() else {}
