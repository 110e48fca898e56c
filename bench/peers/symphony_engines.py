"""SymphonyQG, from its authors' RaBitQ library: a graph whose nodes hold their neighbours' 1-bit codes."""

from importlib.metadata import version
from pathlib import Path

from rabitqlib import SymqgIndex

from bench.peers.engine import Index, Knobs
from bench.tables import Floats, Ids, core_count

METRICS = {"dot": "ip", "l2": "l2"}
BUILD_BEAM = 100


class Graph:
    def __init__(self, index: SymqgIndex) -> None:
        self._index = index

    def search(self, queries: Floats, k: int, knobs: Knobs) -> tuple[Floats, Ids]:
        rows, scores = self._index.search(queries, k, k + knobs.probes, num_threads=core_count())
        return scores, rows

    def save(self, folder: Path) -> None:
        self._index.save(str(folder / "index.symqg"))


def build(base: Floats, metric: str, knobs: Knobs) -> Index:
    index = SymqgIndex(base.shape[1], ef_construction=BUILD_BEAM, metric=METRICS[metric], seed=0)
    index.add(base, num_threads=core_count())
    return Graph(index)


def load(folder: Path, knobs: Knobs) -> Index:
    return Graph(SymqgIndex.load(str(folder / "index.symqg")))


def describe() -> str:
    return f"SymphonyQG of rabitqlib {version('rabitqlib')}"
