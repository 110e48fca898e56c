"""Times joins of Iceberg tables against those of the same files as folders: python -m bench.iceberg FOLDER.

Each call runs in a new process, so that PyIceberg has cached nothing. FOLDER needs room for 2 GB.
"""

import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog

import nearjoin

DIMS, QUERY_ROWS, RUNS = 256, 2000, 3
BASES = [(8, 240_000), (8, 1_920_000), (3000, 240_000), (3000, 1_920_000), (12_000, 1_920_000)]


def open_catalog(folder: Path) -> Any:
    return SqlCatalog("bench", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}/lake")


def make_table(folder: Path, name: str, files: int, rows: int) -> None:
    (folder / name).mkdir()
    random = np.random.default_rng(rows)
    paths = [f"{folder}/{name}/{number:05}.parquet" for number in range(files)]
    schema = pa.schema({"id": pa.int64(), "vector": pa.list_(pa.float32())})
    for path, ids in zip(paths, np.split(np.arange(rows), files), strict=True):
        vectors = pa.FixedSizeListArray.from_arrays(random.standard_normal(len(ids) * DIMS, np.float32), DIMS)
        pq.write_table(pa.table([ids, vectors], schema=schema), path, use_dictionary=False)
    catalog = open_catalog(folder)
    catalog.create_namespace_if_not_exists("bench")
    catalog.create_table(f"bench.{name}", schema).add_files(paths, check_duplicate_files=False)


def peak_megabytes() -> int:
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def measure(folder: Path, as_iceberg: bool) -> tuple[float, int, int]:
    """The seconds, what Python's memory grew by, and a sum of the answer."""
    catalog = open_catalog(folder)
    before, start = peak_megabytes(), time.perf_counter()
    queries, base = (
        catalog.load_table(f"bench.{name}") if as_iceberg else folder / name for name in ("queries", "base")
    )
    result = nearjoin.join(queries, base, out=folder / "out.parquet", progress=False)
    seconds, growth = time.perf_counter() - start, peak_megabytes() - before
    return seconds, growth, int(result.to_arrow()["base_id"].to_numpy().sum())


def main(parent: str) -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as processes:
        for files, rows in BASES:
            with tempfile.TemporaryDirectory(dir=os.path.abspath(parent)) as folder:
                make_table(Path(folder), "queries", 1, QUERY_ROWS)
                make_table(Path(folder), "base", files, rows)
                runs = [
                    processes.submit(measure, Path(folder), run % 2 == 1).result() for run in range(2 * RUNS)
                ]
            assert len({answer for _, _, answer in runs}) == 1
            for name, own in {"folder": runs[::2], "Iceberg": runs[1::2]}.items():
                times = " ".join(f"{seconds:6.2f}" for seconds, _, _ in sorted(own))
                growth = max(growth for _, growth, _ in own)
                print(f"{files:6} files {rows:8} rows {name:8}{times} s {growth:4} MB", flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
