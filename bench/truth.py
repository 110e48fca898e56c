"""Checks answers against a float64 brute force on a sample of the queries."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from bench.tables import Floats, Ids, Vectors, core_count

Doubles = NDArray[np.float64]

CHUNK_ROWS = 2048
TIE_TOLERANCE = 1e-12  # Relative: the brute force sums in another order than nearjoin.


def _files(result: Path) -> list[Path]:
    """A result is one file, a folder of them, or a Delta table of one version."""
    return sorted([*result.glob("*.parquet"), *result.rglob("*.pq")]) if result.is_dir() else [result]


class Truth:
    """Knows the k-th best score of each sampled query. Any row that reaches it is a right answer."""

    def __init__(self, queries: Vectors, base: Vectors, k: int, metric: str, sample_size: int) -> None:
        self.k = min(k, len(base.ids))
        self.query_count = len(queries.ids)
        self.sample_rows = np.random.default_rng(0).permutation(self.query_count)[:sample_size]
        self._metric = metric
        self._base = base
        self._by_id = np.argsort(base.ids)
        self._sorted_ids = base.ids[self._by_id]
        self._ids = queries.ids[self.sample_rows]
        self._queries = queries.values[self.sample_rows].astype(np.float64)
        with threadpool_limits(1), ThreadPoolExecutor(core_count()) as pool:
            best = np.hstack(list(pool.map(self._best_keys, np.array_split(base.values, core_count()))))
        best = np.sort(best)[:, -self.k :]
        self._floors = best[:, 0] - TIE_TOLERANCE * np.abs(best).max(axis=1)

    def _keys(self, queries: Doubles, rows: Floats) -> Doubles:
        """Orders a query's rows as the metric does, highest first."""
        wide = rows.astype(np.float64)
        squares = np.einsum("ij,ij->i", wide, wide)
        if self._metric == "cosine":
            wide /= np.sqrt(np.where(squares > 0, squares, 1))[:, None]
        keys = queries @ wide.T
        if self._metric == "l2":
            keys -= squares / 2
        return keys

    def _best_keys(self, rows: Floats) -> Doubles:
        best = np.full((len(self._queries), self.k), -np.inf)
        for first in range(0, len(rows), CHUNK_ROWS):
            keys = self._keys(self._queries, rows[first : first + CHUNK_ROWS])
            improved = keys.max(axis=1) > best.min(axis=1)
            best[improved] = np.partition(np.hstack([best[improved], keys[improved]]), -self.k)[:, -self.k :]
        return best

    def _recall(self, sample: int, base_rows: Ids) -> float:
        keys = self._keys(self._queries[sample], self._base.values[np.unique(base_rows[base_rows >= 0])])
        return int((keys >= self._floors[sample]).sum()) / self.k

    def recall_of_rows(self, base_rows: Ids) -> float:
        """From a matrix of base positions with a line for each sampled query; -1 is padding."""
        return float(np.mean([self._recall(sample, rows) for sample, rows in enumerate(base_rows)]))

    def _recalls_of_result(self, path: Path) -> Doubles:
        """From a join's output, for the sampled queries that it holds, lowest first."""
        result = pq.read_table(_files(path), filters=pc.field("query_id").isin(self._ids))
        query_ids = result["query_id"].to_numpy()
        base_rows = self._by_id[np.searchsorted(self._sorted_ids, result["base_id"].to_numpy())]
        answered = np.flatnonzero(np.isin(self._ids, query_ids)).tolist()
        return np.sort([self._recall(i, base_rows[query_ids == self._ids[i]]) for i in answered])

    def recall_of_result(self, path: Path) -> float:
        return float(self._recalls_of_result(path).mean())

    def worst_tenth_of_result(self, path: Path) -> float:
        """The mean recall of the tenth of the queries that have the lowest."""
        return float(np.array_split(self._recalls_of_result(path), 10)[0].mean())

    def require_complete(self, path: Path) -> None:
        query_ids = pq.read_table(_files(path), columns=["query_id"])["query_id"]
        counts = pc.value_counts(query_ids).field("counts")
        if len(counts) != self.query_count or counts.unique().to_pylist() != [self.k]:
            raise SystemExit(f"WRONG ANSWER: some query has not exactly {self.k} rows in {path}")

    def require_exact(self, path: Path) -> None:
        self.require_complete(path)
        if (recall := self.recall_of_result(path)) != 1:
            raise SystemExit(f"WRONG ANSWER: {path} has a recall of {recall}")
