"""How a writer cut a column into pages should neither fail a job midway nor multiply its reads."""

import sys

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from open_bugs import known_issue, setting_up
from oracle import make_table
from peaks import noise, run_within, texts

ROWS = 120_000  # DuckDB puts them in one page.
# A process's counts include those of the children that it has waited for.
PRINT_BYTES_READ = """
import subprocess, sys
code = subprocess.run(sys.argv[1:]).returncode
print(open("/proc/self/io").read().split()[1])
sys.exit(code)
"""


def join_of(folder, column, has_large_pages):
    base = make_table(noise(len(column), 8), extra=column)
    if has_large_pages:
        duckdb.connect(config={"threads": 1}).from_arrow(base).write_parquet(str(folder / "base.parquet"))
    else:
        pq.write_table(base, folder / "base.parquet", row_group_size=2000)
    pq.write_table(make_table(noise(5, 8, seed=1)), folder / "queries.parquet")
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *tables, "--out", folder / "out", "--threads", 2, "-k", 3]


def struct_of(fields, rows, width):
    names = [f"field{number}" for number in range(fields)]
    return pa.StructArray.from_arrays([texts(np.full(rows, width))] * fields, names)


def list_of(items, rows, width):
    offsets = items * np.arange(rows + 1, dtype=np.int32)
    return pa.ListArray.from_arrays(offsets, texts(np.full(items * rows, width)))


@known_issue("the plan has room for one field's page, and none for what Arrow reserves in a list")
@pytest.mark.parametrize("nest", [struct_of, list_of])
def test_large_pages_of_nested_text(nearjoin, tmp_path, trigger, nest):
    join = join_of(tmp_path, nest(4, ROWS, 200), has_large_pages=trigger)
    run_within(nearjoin, 200, *join, "--base-columns", "extra")


@known_issue("each field of a struct holds a page and a dictionary, which the plan does not count")
def test_a_struct_of_many_texts(nearjoin, tmp_path, trigger):
    column = struct_of(120, 30_000, 40)
    join = join_of(tmp_path, column, has_large_pages=False)
    if trigger:
        pq.write_table(pq.read_table(tmp_path / "base.parquet"), tmp_path / "base.parquet")
    run_within(nearjoin, 200, *join, "--base-columns", "extra")


@known_issue("each step of a filter loads its whole page again")
def test_a_filter_reads_a_large_page_only_a_few_times(nearjoin, tmp_path, trigger):
    random = np.random.default_rng(0)
    column = pa.array([random.bytes(200).hex() for _ in range(ROWS)])
    join = join_of(tmp_path, column, has_large_pages=trigger)
    launcher = [sys.executable, "-c", PRINT_BYTES_READ]
    with setting_up():
        run = nearjoin.run(*join, "--base-where", "extra >= '2'", "--memory", "300M", launcher=launcher)
    assert int(run.stdout.split()[-1]) <= 5 * (tmp_path / "base.parquet").stat().st_size
