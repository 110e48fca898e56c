"""Times one call of the Python package on tables that are already in memory."""

import json
import os
import sys
import time
from pathlib import Path

import polars as pl
import pyarrow.parquet as pq

import nearjoin
from bench.tables import read_vectors


def load(kind: str, folder: Path) -> nearjoin.TableLike:
    if kind == "paths":
        return folder
    if kind == "numpy":
        return read_vectors(folder).values
    table = pq.read_table(folder)
    loaded: nearjoin.TableLike = {
        "arrow": lambda: table,
        "pandas": table.to_pandas,
        "polars": lambda: pl.DataFrame(table),
    }[kind]()
    return loaded


def cpu_seconds() -> float:
    return sum(os.times()[:4])  # With that of the children.


if __name__ == "__main__":
    input_kind, data, options = sys.argv[1], Path(sys.argv[2]), json.loads(sys.argv[3])
    queries, base = load(input_kind, data / "queries"), load(input_kind, data / "base")
    if "exclude" in options and input_kind != "paths":
        options["exclude"] = load(input_kind, options["exclude"])
    start, cpu_start = time.perf_counter(), cpu_seconds()
    rows = nearjoin.join(queries, base, progress=False, **options).to_arrow()
    times = {"call_seconds": time.perf_counter() - start, "call_cpu_seconds": cpu_seconds() - cpu_start}
    print(json.dumps(times | {"result_rows": len(rows)}))
