"""A join keeps within --memory where its rows are far from the average that the plan goes by."""

import sys

import numpy as np
import pyarrow.parquet as pq
from harness import INPUT
from oracle import make_table

# The kernel's own count misses no peak. It includes the parent's pages, so the parent is a small one.
PRINT_PEAK = """
import resource, subprocess, sys
code = subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)
sys.exit(code)
"""


def noise(rows, dims, seed=0):
    return np.random.default_rng(seed).standard_normal((rows, dims), dtype=np.float32)


def write_join(folder, queries, base, row_group_size=5000, compression="zstd"):
    for name, table in [("queries", queries), ("base", base)]:
        options = {"row_group_size": row_group_size, "compression": compression, "use_dictionary": False}
        pq.write_table(table, folder / f"{name}.parquet", **options)
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *tables, "--out", folder / "out", "--threads", 2]


def run_within(nearjoin, mebibytes, *join, code=0):
    """Returns what the join said."""
    launcher = [sys.executable, "-c", PRINT_PEAK]
    run = nearjoin.run(*join, "--memory", f"{mebibytes}M", "--quiet", code=code, launcher=launcher)
    assert int(run.stdout) <= mebibytes
    return run.stderr


def test_millions_of_queries_with_one_id_are_refused(nearjoin, tmp_path):
    rows = 12_000_000
    queries = make_table(noise(rows, 2), np.arange(rows) % 2)
    join = write_join(tmp_path, queries, make_table(noise(100, 2)), 1 << 20, "none")
    assert "is repeated" in run_within(nearjoin, 200, *join, "-k", 1, code=INPUT)
