"""What the tests of earlier releases' stored samples share.

Records hold absolute paths and the times of files, so every path went through HERE, and every file had the
time WRITTEN.
"""

import os
import shutil
from pathlib import Path

import pyarrow.parquet as pq
from oracle import brute_force, read_rows

HERE = "/proc/self/cwd"
JOIN = ["join", "--queries", f"{HERE}/rows.parquet", "--base", f"{HERE}/rows.parquet", "-k", 3]
APPROX = ["--approx", "--nprobe", 1000, "--index"]
INDEX = ["index", "--base", f"{HERE}/rows.parquet", "--lists", 4]
WRITTEN = 1_700_000_000
JOIN_ITEMS = ["join", "--queries", f"{HERE}/rows.parquet", "--base", f"{HERE}/items", "-k", 3]
INDEX_ITEMS = ["index", "--base", f"{HERE}/items", "--lists", 4, "--runs", 2]
NIGHT = ["--job-id", "night"]


def lay_out_samples(release, folder):
    shutil.copytree(Path(__file__).parent / release, folder, dirs_exist_ok=True)
    for path in folder.rglob("*"):
        os.utime(path, (WRITTEN, WRITTEN))


def expected(base="rows.parquet"):
    return brute_force(pq.read_table("rows.parquet"), pq.read_table(base), 3)


def assert_serves_items(nearjoin, index):
    nearjoin.run(*JOIN_ITEMS, "--out", "out", *APPROX, f"{HERE}/{index}")
    assert read_rows(Path("out")) == expected("items")
