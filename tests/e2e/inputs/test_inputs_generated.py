"""`generate` writes tables that other tools read, and `verify` tells a right result from a wrong one."""

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from oracle import brute_force, read_rows


@pytest.fixture
def job(nearjoin, tmp_path):
    """The tables and k of a join on generated data."""
    nearjoin.run("generate", "--out", tmp_path, "--base-rows", 6000, "--query-rows", 60, "--dims", 19)
    return ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "-k", 5]


def test_other_tools_read_generated_tables_and_results(nearjoin, job, tmp_path):
    base, out = pq.read_table(tmp_path / "base"), tmp_path / "out.parquet"
    nearjoin.run("join", *job, "--out", out, "--block-rows", 16)
    expected = brute_force(pq.read_table(tmp_path / "queries"), base, 5)
    assert read_rows(out) == expected
    assert sorted(pl.read_parquet(out).rows()) == expected
    assert sorted(duckdb.read_parquet(str(out)).fetchall()) == expected
    vectors = base["vector"].to_pylist()
    assert pl.read_parquet(tmp_path / "base")["vector"].to_list() == vectors
    assert [row[1] for row in duckdb.read_parquet(str(tmp_path / "base/*")).fetchall()] == vectors


@pytest.mark.parametrize(
    "options",
    [
        ["--metric", "dot", "--base-columns", "vector"],
        ["--metric", "l2", "--max-distance", 0.5, "--keep-unmatched", "--exclude-self"],
        ["--match-on", "id"],
    ],
)
def test_verify_accepts_what_join_wrote(nearjoin, job, tmp_path, options):
    for out in ("out", "out.parquet"):
        nearjoin.run("join", *job, *options, "--out", tmp_path / out)
        nearjoin.run("verify", *job, *options, "--out", tmp_path / out)


def test_verify_finds_one_wrong_bit(nearjoin, job, tmp_path):
    out = tmp_path / "out.parquet"
    nearjoin.run("join", *job, "--out", out)
    result = pq.read_table(out)
    scores = result["score"].to_numpy().copy()
    scores[7] = np.nextafter(scores[7], 0)
    pq.write_table(result.set_column(3, "score", pa.array(scores)), out)
    done = nearjoin.run("verify", *job, "--out", out, code=None)
    assert done.returncode != 0
    assert f"query {result['query_id'][7]} has" in done.stdout + done.stderr
