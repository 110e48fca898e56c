"""The exact join equals brute force, however the work is spread."""

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows, write_inputs

METRICS = ["cosine", "dot", "l2"]


def tied_tables(seed, queries=150, base=3000, dims=9):
    """Small integers, so that scores tie everywhere, and base ids that repeat."""
    rng = np.random.default_rng(seed)
    return (
        make_table(rng.integers(-1, 2, (queries, dims)).astype(np.float32), rng.permutation(queries) - 70),
        make_table(rng.integers(-1, 2, (base, dims)).astype(np.float32), rng.integers(-500, 500, base)),
    )


@pytest.mark.parametrize("metric", METRICS)
def test_every_layout_gives_the_brute_force_rows(nearjoin, cluster, tmp_path, metric):
    queries, base = tied_tables(1)
    join = [*write_inputs(tmp_path, queries, base), "-k", 17, "--metric", metric]
    expected = brute_force(queries, base, 17, metric)
    on_cluster = ["--cluster", cluster.file]
    for layout in (
        ["--threads", 1],
        ["--threads", 5, "--stripes", 7, "--block-rows", 11],
        on_cluster,
        [*on_cluster, "--copies", 1],
        [*on_cluster, "--stripes", 20, "--copies", 2, "--block-rows", 16],
        [*on_cluster, "--stripes", 5, "--copies", 2, "--stripe-by", "lists", "--no-prune"],
    ):
        report = nearjoin.json(*join, *layout)
        assert read_rows(tmp_path / "out") == expected, layout
        assert (report["queries"], report["result_rows"]) == (150, len(expected))
    assert DeltaTable(tmp_path / "out").version() == 5


@pytest.mark.parametrize("target", ["portable", "avx2"])
def test_simd_targets_give_the_same_bits(nearjoin, tmp_path, target):
    rng = np.random.default_rng(2)
    queries, base = make_table(rng.normal(size=(100, 70))), make_table(rng.normal(size=(5000, 70)))
    nearjoin.run(*write_inputs(tmp_path, queries, base), env={"NEARJOIN_SIMD": target})
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 20)


def test_string_ids_order_by_bytes_and_come_back_unchanged(nearjoin, cluster, tmp_path):
    names = ["", "é", "z", "Z", "😀", "a" * 1024, "same-prefix-2", "same-prefix-10", "same-prefix-1", "a\0b"]
    queries, base = make_table(np.ones((10, 3)), names), make_table(np.ones((400, 3)), names * 40)
    join = write_inputs(tmp_path, queries, base, row_group_size=7)
    nearjoin.run(*join, "-k", 150, "--cluster", cluster.file, "--stripes", 6)
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 150)


def test_large_ids_keep_their_value(nearjoin, tmp_path):
    ids = pa.array([2**64 - 1, 2**63, 2**53 + 1, 2**32 + 1, 0], pa.uint64())
    table = make_table(np.ones((5, 2)), ids)
    for out in ("out", "out.parquet"):
        nearjoin.run(*write_inputs(tmp_path, table, table, out), "-k", 4)
        assert read_rows(tmp_path / out) == brute_force(table, table, 4)


@pytest.mark.parametrize("offset", [1e4, 1e6])
def test_a_large_offset_does_not_reorder_distances(nearjoin, tmp_path, offset):
    steps = np.zeros((4, 256), np.float32)
    steps[:, :2] = [(100, 100), (4, 6), (1, 2), (0, 0)]
    queries = make_table(np.full((1000, 256), offset, np.float32))
    nearjoin.run(*write_inputs(tmp_path, queries, make_table(steps + np.float32(offset))), "--metric", "l2")
    nearest = [(1, 3, 0.0), (2, 2, 5**0.5), (3, 1, 52**0.5), (4, 0, 20000**0.5)]
    assert read_rows(tmp_path / "out") == [(query, *match) for query in range(1000) for match in nearest]


def test_a_zero_vector_scores_zero_under_cosine(nearjoin, tmp_path):
    base = make_table([(1, 0), (0, 0), (0.9, 0.1)])
    nearjoin.run(*write_inputs(tmp_path, make_table([(1.0, 0.0)]), base), "-k", 3)
    rows = read_rows(tmp_path / "out")
    assert [row[2] for row in rows] == [0, 2, 1]
    assert rows[2][3] == 0


@pytest.mark.parametrize(
    ("queries", "base"), [(19, 0), (1000, 0), (20, 3), (1000, 3), (0, 3), (0, 0), (1, 1)]
)
def test_small_tables_give_all_their_matches(nearjoin, cluster, tmp_path, queries, base):
    tables = tied_tables(3, queries, base)
    for out, where in (("out", ["--cluster", cluster.file]), ("out.parquet", [])):
        nearjoin.run(*write_inputs(tmp_path, *tables, out), "-k", 10, *where)
        assert read_rows(tmp_path / out) == brute_force(*tables, 10)


def test_the_largest_k(nearjoin, cluster, tmp_path):
    queries, base = tied_tables(4, 3, 12_000)
    join = write_inputs(tmp_path, queries, base)
    nearjoin.run(*join, "-k", 10_000, "--cluster", cluster.file, "--stripes", 4)
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 10_000)
    assert "10000" in nearjoin.run(*join, "-k", 10_001, code=USAGE).stderr


def test_floors_bound_the_shuffle_even_when_all_rows_tie(nearjoin, cluster, tmp_path):
    base = make_table(np.ones((20_000, 4), np.float32), np.random.default_rng(5).permutation(20_000))
    join = write_inputs(tmp_path, make_table(np.ones((200, 4), np.float32)), base)
    report = nearjoin.json(*join, "--cluster", cluster.file, "--stripes", 100, "--copies", 2)
    assert report["stripes"] == 100
    assert report["shuffled_candidates"] <= 200 * 12 * 20


def test_a_block_goes_to_a_holder_once_for_several_of_its_stripes(nearjoin, cluster, tmp_path):
    rng = np.random.default_rng(8)
    queries = make_table(rng.standard_normal((600, 512), np.float32))
    base = make_table(rng.standard_normal((600, 512), np.float32))
    join = [*write_inputs(tmp_path, queries, base), "-k", 1, "--cluster", cluster.file]
    report = nearjoin.json(*join, "--stripes", 60, "--copies", 1, "--stripe-by", "chunks")
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 1)
    once_for_each_remote_stripe = 40 * 600 * 512 * 4
    assert report["bytes_shipped"] < once_for_each_remote_stripe / 2


def test_polars_reads_only_the_latest_version(nearjoin, tmp_path):
    join = write_inputs(tmp_path, *tied_tables(6))
    for k in (3, 2):
        nearjoin.run(*join, "-k", k)
    result = pl.read_delta(str(tmp_path / "out"))
    assert result.columns == ["query_id", "rank", "base_id", "score"]
    assert result.height == 300


@pytest.mark.parametrize("options", [[], ["--block-rows", 8]], ids=["read in place", "staged"])
def test_a_repeated_query_id_is_refused_by_name_and_the_result_stays(nearjoin, tmp_path, options):
    queries, base = tied_tables(7)
    join = [*write_inputs(tmp_path, queries, base), *options]
    nearjoin.run(*join)
    (tmp_path / "twice").mkdir()
    pq.write_table(queries, tmp_path / "twice/a.parquet")
    pq.write_table(queries.slice(140, 1), tmp_path / "twice/b.parquet")
    join[2] = tmp_path / "twice"
    error = nearjoin.run(*join, code=INPUT).stderr
    assert all(part in error for part in (f"'{queries['id'][140]}'", "a.parquet", "b.parquet"))
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 20)


def test_a_job_that_fails_for_its_ids_does_not_first_blame_the_store(nearjoin, tmp_path):
    """Its end deletes the folder in which a part is being written, though not in every run."""
    twice = pa.concat_tables([make_table(np.eye(16))] * 2)
    join = write_inputs(tmp_path, twice, twice)
    for _ in range(40):
        assert "warning" not in nearjoin.run(*join, code=INPUT).stderr


def test_tables_of_different_dims_are_refused(nearjoin, tmp_path):
    join = write_inputs(tmp_path, make_table(np.ones((2, 3))), make_table(np.ones((2, 4))))
    assert "3 dimensions" in nearjoin.run(*join, code=INPUT).stderr
    assert not (tmp_path / "out").exists()
