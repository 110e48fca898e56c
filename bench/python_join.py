"""Times one call of the Python package on tables that are already in memory."""

import json
import sys
import time
from pathlib import Path

import polars as pl
import pyarrow as pa

import nearjoin
from bench.tables import as_table, read_vectors


def load(kind: str, folder: Path) -> nearjoin.TableLike:
    if kind == "paths":
        return folder
    vectors = read_vectors(folder)
    if kind == "numpy":
        return vectors.values
    table: pa.Table = as_table(vectors)
    loaded: nearjoin.TableLike = {
        "arrow": lambda: table,
        "pandas": table.to_pandas,
        "polars": lambda: pl.DataFrame(table),
    }[kind]()
    return loaded


if __name__ == "__main__":
    input_kind, data = sys.argv[1], Path(sys.argv[2])
    queries, base = load(input_kind, data / "queries"), load(input_kind, data / "base")
    start = time.perf_counter()
    rows = nearjoin.join(queries, base, progress=False).to_arrow()
    print(json.dumps({"call_seconds": time.perf_counter() - start, "result_rows": len(rows)}))
