"""A job should run, or be refused at its start, however its columns are cut into pages."""

import sys

import numpy as np
import pyarrow.parquet as pq
from deltalake import DeltaTable
from open_bugs import known_issue, setting_up
from oracle import make_table
from peaks import PRINT_BYTES_READ, noise, run_within, texts


def assert_runs_or_is_refused(nearjoin, folder, mebibytes):
    pq.write_table(make_table(noise(5, 8, seed=1)), folder / "queries.parquet")
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    join = ["join", *tables, "--out", folder / "out", "--base-columns", "extra", "--threads", 2]
    with setting_up():
        run = run_within(nearjoin, mebibytes, *join, code=None)
    assert run.returncode == 0 or "on each of 1 worker(s)" in run.stderr


@known_issue("only a plain page can be read in parts, and the plan is accepted even so")
def test_a_dictionary_that_is_larger_than_the_memory_for_it(nearjoin, tmp_path, trigger):
    base = make_table(noise(120_000, 8), extra=texts(np.full(120_000, 800)))
    pq.write_table(base, tmp_path / "base.parquet", dictionary_pagesize_limit=1 << (30 if trigger else 20))
    assert_runs_or_is_refused(nearjoin, tmp_path, 165)


@known_issue("the value may have left with the file, so the runs are cut again")
def test_a_refresh_that_removes_rows_keeps_files_beside_one_huge_value(nearjoin, tmp_path, trigger):
    with setting_up():
        (tmp_path / "base").mkdir()
        text = ["x" * (10_000_000 if trigger else 10), *["short"] * 199_999]
        pq.write_table(make_table(noise(len(text), 32), text=text), tmp_path / "base/a.parquet")
        pq.write_table(make_table(noise(1, 32, seed=1), [-1], text=["gone"]), tmp_path / "base/b.parquet")
        index = ["index", "--base", tmp_path / "base", "--base-columns", "text", "--out", tmp_path / "index"]
        nearjoin.run(*index, "--threads", 2)
        before = set(DeltaTable(tmp_path / "index").file_uris())
        (tmp_path / "base/b.parquet").unlink()
        nearjoin.run(*index, "--threads", 2)
    assert before & set(DeltaTable(tmp_path / "index").file_uris())


@known_issue("no worker has room to keep the page, so each of its chunks reads it anew")
def test_little_memory_does_not_multiply_the_reads_of_a_page(nearjoin, tmp_path, trigger):
    with setting_up():
        base = make_table(noise(120_000, 8), extra=texts(np.full(120_000, 800)))
        pages = {"data_page_size": 1 << 30, "max_rows_per_page": len(base), "use_dictionary": False}
        pq.write_table(base, tmp_path / "base", **pages)
        pq.write_table(base[:5], tmp_path / "queries")
        tables = ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "--base-columns", "extra"]
        options = ["--out", tmp_path / "out", "--threads", 2, "--memory", "200M" if trigger else "2G"]
        run = nearjoin.run("join", *tables, *options, launcher=[sys.executable, "-c", PRINT_BYTES_READ])
    assert int(run.stdout.split()[-1]) <= 16 * (tmp_path / "base").stat().st_size
