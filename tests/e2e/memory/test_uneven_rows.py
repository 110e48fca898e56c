"""A join keeps within --memory where its rows are far from the average that the plan goes by."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from oracle import brute_force, make_table, read_rows, read_table
from peaks import PLANS, noise, run_within, streamed_or_kept, texts


def by_topic(rows, long_bytes, seed, long_topics=1):
    """Rows of 40 topics, in random order. Those of the first few topics have long text."""
    topic = np.random.default_rng(seed).integers(40, size=rows)
    vectors = 5 * noise(40, 32)[topic] + noise(rows, 32, seed)
    return make_table(vectors, text=texts(np.where(topic < long_topics, long_bytes, 10)))


def write_join(folder, queries, base, row_group_size=5000, compression="zstd"):
    for name, table in [("queries", queries), ("base", base)]:
        options = {"row_group_size": row_group_size, "compression": compression, "use_dictionary": False}
        pq.write_table(table, folder / f"{name}.parquet", **options)
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *tables, "--out", folder / "out", "--threads", 2]


@streamed_or_kept
def test_millions_of_queries_with_one_id_are_refused(nearjoin, tmp_path, plan):
    rows = 12_000_000
    queries = make_table(noise(rows, 2), np.arange(rows) % 2)
    join = write_join(tmp_path, queries, make_table(noise(100, 2)), 1 << 20, "none")
    assert "is repeated" in run_within(nearjoin, 200, *join, *plan, "-k", 1, code=INPUT).stderr


@pytest.mark.parametrize(
    ("side", "method"),
    [("base", []), *(("query", ["--approx", "--lists", 60, "--nprobe", 3, *plan]) for plan in PLANS)],
)
def test_similar_rows_have_long_text(nearjoin, tmp_path, side, method):
    long, short = by_topic(200_000, 80_000, seed=1), by_topic(2000, 10, seed=2)
    join = write_join(tmp_path, *((short, long) if side == "base" else (long, short)))

    run_within(nearjoin, 200, *join, f"--{side}-columns", "text", "-k", 1, *method)

    result = read_table(tmp_path / "out")
    assert result.num_rows == (short if side == "base" else long).num_rows
    assert result[f"{side}_text"] == long["text"].take(result[f"{side}_id"])


@pytest.mark.parametrize("method", [[], ["--approx", "--lists", 40, "--nprobe", 40]], ids=["exact", "approx"])
@pytest.mark.parametrize(
    "tuning",
    [
        ["--stripes", 5, "--block-rows", 20],
        ["--passes", 8, "--block-rows", 60],
        ["--passes", 3, "--block-rows", 20, "--force-scratch"],
    ],
    ids=["one pass", "passes", "bundles"],
)
def test_a_deal_by_bytes_changes_no_row(nearjoin, start_cluster, tmp_path, method, tuning):
    queries, base = by_topic(300, 2000, seed=1), by_topic(3000, 2000, seed=2, long_topics=8)
    cluster = start_cluster(2, "--threads", 1)
    options = ["--query-columns", "text", "--base-columns", "text", "-k", 3, "--cluster", cluster.file]

    nearjoin.run(
        *write_join(tmp_path, queries, base)[:-2], *options, *method, "--stripe-by", "lists", *tuning
    )

    expected = brute_force(queries, base, 3, query_columns=["text"], base_columns=["text"])
    assert read_rows(tmp_path / "out") == expected


def test_long_base_ids_beside_a_carried_column(nearjoin, tmp_path):
    base = make_table(noise(300_000, 16), texts(np.full(300_000, 1000)), price=np.arange(300_000))
    join = write_join(tmp_path, make_table(noise(10_000, 16, seed=1)), base)

    run_within(nearjoin, 300, *join, "--base-columns", "price")

    result = read_table(tmp_path / "out")
    assert result.num_rows == 200_000
    assert result["base_id"] == base["id"].take(result["base_price"])


def test_a_long_id_that_every_query_finds_beside_long_carried_text(nearjoin, tmp_path):
    rows = np.arange(1000)
    vectors = np.where(rows[:, None] == 0, 1.0, -1.0) * np.ones(4)
    base = make_table(
        vectors, texts(np.where(rows == 0, 20_000, 10)), text=texts(np.where(rows == 0, 10, 20_000))
    )
    join = write_join(tmp_path, make_table(np.ones((20_000, 4))), base)

    run_within(nearjoin, 250, *join, "--base-columns", "text", "-k", 1)

    result = read_table(tmp_path / "out")
    assert sorted(result["query_id"].to_pylist()) == list(range(20_000))
    assert result["base_id"].unique().to_pylist() == base["id"][:1].to_pylist()


def test_one_block_has_all_the_room_for_long_ids(nearjoin, tmp_path):
    is_popular = np.arange(50_000) % 50 == 0
    vectors = noise(len(is_popular), 8) + np.float32(5) * is_popular[:, None]
    base = make_table(vectors, texts(np.where(is_popular, 3500, 20)), text=texts(np.full(len(vectors), 500)))
    join = write_join(tmp_path, make_table(noise(50, 8, seed=1) + 5), base, row_group_size=2000)

    run_within(
        nearjoin, 200, *join[:-2], "--threads", 4, "--base-columns", "text", "--metric", "l2", "-k", 50
    )

    assert read_table(tmp_path / "out").num_rows == 2500


def test_popular_rows_with_long_ids_where_the_tables_just_fit(nearjoin, tmp_path):
    is_popular = np.arange(50_000) % 50 == 0
    vectors = noise(len(is_popular), 8) + np.float32(5) * is_popular[:, None]
    base = make_table(vectors, texts(np.where(is_popular, 3000, 20)), text=texts(np.full(len(vectors), 3000)))
    queries = make_table(noise(300, 8, seed=1) + 5)
    join = write_join(tmp_path, queries, base, row_group_size=2000, compression="snappy")

    run_within(nearjoin, 170, *join[:-2], "--threads", 4, "--base-columns", "text", "--metric", "l2")

    assert read_rows(tmp_path / "out") == brute_force(queries, base, 20, "l2", base_columns=["text"])


@streamed_or_kept
def test_a_clusters_only_worker_needs_no_room_for_the_leaders_records(
    nearjoin, start_cluster, tmp_path, plan
):
    join = write_join(tmp_path, make_table(noise(4_000_000, 8)), make_table(noise(300, 8)), 50_000, "none")
    cluster = start_cluster(1, "--threads", 2, "--memory", "130M")

    nearjoin.run(*join[:-2], *plan, "-k", 100, "--cluster", cluster.file, "--job-id", "many", "--detach")

    assert nearjoin.json("status", "many", "--cluster", cluster.file)["state"] in ("queued", "running")
