"""ScaNN: a tree with float leaves, with anisotropic 4-bit codes, or with those and SOAR's second leaf."""

from importlib.metadata import version
from pathlib import Path
from typing import Any

import numpy as np
from scann import scann_ops_pybind

from bench.peers.engine import TRAINING_ROWS_PER_LIST, Index, Knobs
from bench.tables import Floats, Ids, core_count

DISTANCES = {"dot": "dot_product", "l2": "squared_l2"}
MAX_BATCH = 4096  # ScaNN scores a leaf for several queries of a batch at once; its default is 256.


class Tree:
    def __init__(self, searcher: Any) -> None:
        searcher.set_num_threads(core_count())
        self._searcher = searcher

    def search(self, queries: Floats, k: int, knobs: Knobs) -> tuple[Floats, Ids]:
        rounds = -(-len(queries) // (MAX_BATCH * core_count()))
        batch = -(-len(queries) // (rounds * core_count()))
        rows, scores = self._searcher.search_batched_parallel(
            queries, k, k * max(1, knobs.refine), knobs.probes, batch_size=batch
        )
        return scores, rows.astype(np.int64)

    def save(self, folder: Path) -> None:
        self._searcher.serialize(str(folder), relative_path=True)


def build(base: Floats, metric: str, knobs: Knobs) -> Index:
    # The neighbour, leaf and reordering counts given here are overridden by each search.
    builder = scann_ops_pybind.builder(base, 1, DISTANCES[metric]).set_n_training_threads(core_count())
    builder = builder.tree(
        num_leaves=knobs.lists,
        num_leaves_to_search=1,
        training_sample_size=TRAINING_ROWS_PER_LIST * knobs.lists,
        min_partition_size=5,
        spherical=True,
        soar_lambda=1.5 if knobs.engine == "scann-soar" else None,
    )
    if knobs.engine == "scann-flat":
        return Tree(builder.score_brute_force().build())
    coded = builder.score_ah(2, anisotropic_quantization_threshold=0.2, training_sample_size=20_000)
    return Tree(coded.reorder(2).build())


def load(folder: Path, knobs: Knobs) -> Index:
    return Tree(scann_ops_pybind.load_searcher(str(folder)))


def describe() -> str:
    return f"ScaNN {version('scann')}"
