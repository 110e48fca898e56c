"""Faiss: brute force, and IVF in six forms."""

import io
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, redirect_stdout
from pathlib import Path

import faiss
import numpy as np
from faiss.contrib.big_batch_search import big_batch_search
from threadpoolctl import threadpool_info

from bench.peers.engine import EXACT, TRAINING_ROWS_PER_LIST, Index, Knobs
from bench.tables import Floats, Ids, core_count

METRICS = {"dot": faiss.METRIC_INNER_PRODUCT, "l2": faiss.METRIC_L2}
ENCODINGS = {
    "faiss-flat": "Flat",
    "faiss-big-batch": "Flat",
    "faiss-sq8": "SQ8",
    "faiss-pq": "PQ{half_dims}x4fs,RFlat",
    "faiss-pq-residual": "PQ{half_dims}x4fsr,RFlat",
    "faiss-rabitq": "RaBitQfs,RFlat",
}
BLOCK_ROWS = 512


def _set_blas_options(options: dict[str, int]) -> None:
    for name, value in options.items():
        setattr(faiss.cvar, f"distance_compute_blas_{name}", value)


@contextmanager
def _small_blocks() -> Iterator[None]:
    """For one thread on each core: the scores stay in its cache, and every batch goes through BLAS."""
    wanted = {"query_bs": BLOCK_ROWS, "database_bs": BLOCK_ROWS, "threshold": 1}
    before = {name: getattr(faiss.cvar, f"distance_compute_blas_{name}") for name in wanted}
    _set_blas_options(wanted)
    yield
    _set_blas_options(before)


def _knn_on_one_thread(queries: Floats, base: Floats, k: int, metric: int, **_: int) -> tuple[Floats, Ids]:
    faiss.omp_set_num_threads(1)
    scores, rows = faiss.knn(queries, base, k, metric)
    return scores, rows


class BruteForce:
    """One `faiss.knn` on each core, which is up to twice as quick as one call on all cores."""

    def __init__(self, base: Floats, metric: int) -> None:
        self._base = base
        self._metric = metric

    def search(self, queries: Floats, k: int, knobs: Knobs) -> tuple[Floats, Ids]:
        cores = core_count()
        with _small_blocks(), ThreadPoolExecutor(cores) as pool:
            if len(queries) >= BLOCK_ROWS * cores:
                parts = np.array_split(queries, cores)
                found = list(pool.map(lambda q: _knn_on_one_thread(q, self._base, k, self._metric), parts))
                return np.vstack([scores for scores, _ in found]), np.vstack([rows for _, rows in found])
            parts = np.array_split(self._base, cores)
            found = list(pool.map(lambda base: _knn_on_one_thread(queries, base, k, self._metric), parts))
        firsts = np.cumsum([0, *map(len, parts[:-1])])
        scores, rows = faiss.merge_knn_results(
            np.stack([scores for scores, _ in found]),
            np.stack([rows for _, rows in found]) + firsts[:, None, None],
            keep_max=self._metric == faiss.METRIC_INNER_PRODUCT,
        )
        return scores, rows

    def save(self, folder: Path) -> None:
        np.save(folder / "base.npy", self._base)


class Ivf:
    def __init__(self, index: faiss.Index) -> None:
        self._index = index

    def search(self, queries: Floats, k: int, knobs: Knobs) -> tuple[Floats, Ids]:
        faiss.extract_index_ivf(self._index).nprobe = knobs.probes
        if isinstance(self._index, faiss.IndexRefine):
            self._index.k_factor = knobs.refine
        if knobs.engine != "faiss-big-batch":
            scores, rows = self._index.search(queries, k)
            return scores, rows
        threads = core_count()
        with _small_blocks(), redirect_stdout(io.StringIO()):  # It prints its progress, whatever it is told.
            scores, rows = big_batch_search(
                self._index,
                queries,
                k,
                knn=_knn_on_one_thread,
                threaded=max(2, threads),
                prefetch_threads=2,
                computation_threads=threads,
            )
        return scores, rows

    def save(self, folder: Path) -> None:
        faiss.write_index(self._index, str(folder / "index.faiss"))


def build(base: Floats, metric: str, knobs: Knobs) -> Index:
    if knobs.engine == EXACT:
        return BruteForce(base, METRICS[metric])
    dims = base.shape[1]
    encoding = ENCODINGS[knobs.engine].format(half_dims=dims // 2)
    # Unit vectors rank alike under both metrics, and Faiss's codes keep more of the L2 order.
    coded = encoding.endswith("RFlat")
    index = faiss.index_factory(dims, f"IVF{knobs.lists},{encoding}", METRICS["l2" if coded else metric])
    training_rows = min(len(base), TRAINING_ROWS_PER_LIST * knobs.lists)
    index.train(base[np.random.default_rng(0).choice(len(base), training_rows, replace=False)])
    index.add(base)
    return Ivf(index)


def load(folder: Path, knobs: Knobs) -> Index:
    if knobs.engine == EXACT:
        return BruteForce(np.load(folder / "base.npy", mmap_mode="r"), faiss.METRIC_INNER_PRODUCT)
    flags = faiss.IO_FLAG_MMAP_IFC if "MAP_INDEX" in os.environ else 0
    return Ivf(faiss.read_index(str(folder / "index.faiss"), flags))


def describe() -> str:
    blas = next(i for i in threadpool_info() if i["user_api"] == "blas" and "faiss" in i["filepath"])
    return f"Faiss {faiss.__version__}, {faiss.SIMDConfig.get_level_name()}, OpenBLAS {blas['architecture']}"
