"""Estimates the seconds that NumPy's BLAS needs just to multiply all pairs in float32.

No float32 brute force can be quicker, since this reads nothing and selects nothing.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_info, threadpool_limits

from bench.tables import core_count, shape_of

BLOCK_ROWS = (256, 512, 1024, 2048)
SECONDS_PER_TRIAL = 0.25


def _pairs_per_second(rows: int, dims: int) -> float:
    """On one core."""
    queries, base = np.random.default_rng(0).standard_normal((2, rows, dims), dtype=np.float32)
    scores = queries @ base.T
    start, pairs = time.perf_counter(), 0
    while (seconds := time.perf_counter() - start) < SECONDS_PER_TRIAL:
        pairs += np.matmul(queries, base.T, out=scores).size
    return pairs / seconds


def estimate(queries: Path, base: Path) -> dict[str, object]:
    (query_rows, dims), (base_rows, _) = shape_of(queries), shape_of(base)
    cores = core_count()
    with threadpool_limits(1), ThreadPoolExecutor(cores) as pool:
        rate = max(sum(pool.map(_pairs_per_second, [rows] * cores, [dims] * cores)) for rows in BLOCK_ROWS)
    blas = next(library for library in threadpool_info() if library["user_api"] == "blas")
    return {
        "seconds": query_rows * base_rows / rate,
        "library": f"{blas['internal_api']} {blas['version']}, {blas['architecture']}",
    }


if __name__ == "__main__":
    print(json.dumps(estimate(*map(Path, sys.argv[1:]))))
