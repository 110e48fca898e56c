"""Which files a table's paths take in, and which of its columns are read."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows

VECTORS = np.random.default_rng(8).normal(size=(60, 4)).astype(np.float32)
QUERIES = make_table(VECTORS[:5] + 1, shop=[0, 1, 2, 0, 1])
BASE = make_table(VECTORS, shop=np.arange(60) % 3)


@pytest.fixture
def join(tmp_path):
    """The start of a join of QUERIES, up to --base."""
    pq.write_table(QUERIES, tmp_path / "queries.parquet")
    return ["join", "--queries", tmp_path / "queries.parquet", "-k", 3, "--out", tmp_path / "out", "--base"]


def test_the_inside_of_a_delta_table_is_refused_also_behind_a_link(nearjoin, join, tmp_path):
    write_deltalake(tmp_path / "items", BASE, partition_by="shop")
    DeltaTable(tmp_path / "items").delete("id < 30")
    folder = tmp_path / "items/shop=1"
    (tmp_path / "link").symlink_to(folder)
    for base in (folder, folder / "*.parquet", next(folder.iterdir()), tmp_path / "link"):
        assert f"the Delta table {tmp_path / 'items'}," in nearjoin.run(*join, base, code=INPUT).stderr


def test_numbered_files_are_read_in_the_order_given(nearjoin, join, tmp_path):
    (tmp_path / "base").mkdir()
    parts = [tmp_path / f"base/part_{number}.npy" for number in range(12)]
    for part, rows in zip(parts, np.split(VECTORS, 12), strict=True):
        np.save(part, rows)
    for unclear in ([tmp_path / "base"], sorted(parts)):
        assert "part_11.npy comes before" in nearjoin.run(*join, *unclear, code=INPUT).stderr
    report = nearjoin.json(*join, *parts[:5], "--base", *parts[5:])
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)
    assert (report["query_id_column"], report["base_id_column"]) == ("id", None)


def test_the_output_may_lie_in_none_of_the_paths(nearjoin, tmp_path):
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        pq.write_table(BASE, tmp_path / name / "rows.parquet")
    join = ["join", "--queries", tmp_path / "a", "--base", tmp_path / "a", tmp_path / "b"]
    assert "is within the input" in nearjoin.run(*join, "--out", tmp_path / "b/out", code=USAGE).stderr


def test_the_columns_that_were_read_are_named(nearjoin, join, tmp_path):
    pq.write_table(BASE.rename_columns(["ID", "embedding", "store"]), tmp_path / "base.parquet")
    join += [tmp_path / "base.parquet", "--match-on", "shop=store"]
    done = nearjoin.run(*join)
    assert 'The base took vectors from "embedding" and ids from "ID".' in done.stdout + done.stderr
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3, match_on=["shop"])
    report = nearjoin.json(*join)
    assert (report["query_vector_column"], report["base_vector_column"]) == ("vector", "embedding")
    assert nearjoin.json("verify", *join[1:])["ok"]
