"""A block with far longer ids or far more excluded pairs than the average is done in smaller sets."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import USAGE, peak_mib
from oracle import make_table, read_table, write_inputs
from peaks import noise, run_within, texts

MEBIBYTES = 200
K = 3
TOPICS = 20
# Every list is probed, so the rows are the exact ones.
APPROX = ["--approx", "--lists", 8, "--nprobe", 8]
LAYOUTS = {
    "exact": ["--passes", 1],
    "passes": ["--passes", 2],
    "probing": APPROX,
    "elevator": [*APPROX, "--force-scratch", "--stripes", 4],
}
each_layout = pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)


def by_topic(rows, seed):
    """Row n is of topic n % TOPICS."""
    return 5 * noise(TOPICS, 16)[np.arange(rows) % TOPICS] + noise(rows, 16, seed)


def nearest(queries, base, barred=lambda query: []):
    """The K best rows of each query by l2, one query after another."""
    found, base = [], base.astype(np.float64)
    lengths = (base**2).sum(axis=1)
    for number, query in enumerate(queries.astype(np.float64)):
        distances = lengths - 2 * base @ query
        distances[barred(number)] = np.inf
        best = np.argpartition(distances, K)[:K]
        found += best[np.argsort(distances[best])].tolist()
    return found


def run_on(workers, nearjoin, start_cluster, join):
    """Returns the base ids of the result, in the order of the queries and ranks."""
    join = [*join, "-k", K, "--metric", "l2"]
    if workers == 0:
        run_within(nearjoin, MEBIBYTES, *join, "--threads", 2)
    else:
        cluster = start_cluster(workers, "--threads", 1, "--memory", f"{MEBIBYTES}M")
        nearjoin.run(*join, "--cluster", cluster.file)
        assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= MEBIBYTES
    result = read_table(join[join.index("--out") + 1])
    return result.sort_by([("query_id", "ascending"), ("rank", "ascending")])["base_id"]


@each_layout
@pytest.mark.parametrize("workers", [0, 3])
def test_the_queries_of_one_topic_find_long_ids(nearjoin, start_cluster, tmp_path, layout, workers):
    queries, base = by_topic(12_000, seed=1), by_topic(20_000, seed=2)
    base[:200:TOPICS] = 100 + noise(10, 16, seed=3)
    queries[:1500] = 100 + noise(1500, 16, seed=4)
    ids = texts(np.where(base[:, 0] > 50, 30_000, 10))
    join = write_inputs(tmp_path, make_table(queries), make_table(base, ids), row_group_size=2000)

    found = run_on(workers, nearjoin, start_cluster, [*join, *layout])

    assert found == pa.chunked_array([ids.take(nearest(queries, base))]).cast(found.type)


@each_layout
@pytest.mark.parametrize("workers", [0, 3])
def test_the_queries_of_one_topic_exclude_many_rows(nearjoin, start_cluster, tmp_path, layout, workers):
    queries, base = by_topic(36_000, seed=1), by_topic(20_100, seed=2)
    queries[:400] = queries[0] + noise(400, 16, seed=3)
    pairs = np.arange(400 * 20_000)
    seen = pa.table({"query_id": pairs // 20_000, "base_id": pairs % 20_000})
    pq.write_table(seen, tmp_path / "seen.parquet", row_group_size=250_000)
    join = write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=2000)

    found = run_on(workers, nearjoin, start_cluster, [*join, *layout, "--exclude", tmp_path / "seen.parquet"])

    assert found.to_pylist() == nearest(queries, base, lambda query: slice(20_000 if query < 400 else 0))


def test_a_crowded_sample_gives_the_same_rule(nearjoin, tmp_path):
    queries, base = by_topic(12_000, seed=1), by_topic(100_000, seed=2)
    base[:10] = 100 + noise(10, 16, seed=3)
    queries[::8] = 100 + noise(1500, 16, seed=4)
    ids = texts(np.where(base[:, 0] > 50, 30_000, 10))
    join = write_inputs(tmp_path, make_table(queries), make_table(base, ids), row_group_size=2000)
    join += ["--approx", "--metric", "l2", "-k", K, "--threads", 2, "--force-scratch"]
    recall = nearjoin.json(*join, "--memory", "2G")["recall"]
    digest = nearjoin.json("digest", tmp_path / "out")

    assert json.loads(run_within(nearjoin, MEBIBYTES, *join, "--json").stdout)["recall"] == recall
    assert nearjoin.json("digest", tmp_path / "out") == digest


def test_one_query_whose_neighbours_outgrow_the_memory_fails_the_job(nearjoin, tmp_path):
    rows = 100_000
    is_long = np.arange(rows) % 1000 == 0
    base = make_table(
        noise(rows, 8) + np.float32(50) * is_long[:, None], texts(np.where(is_long, 600_000, 10))
    )
    join = write_inputs(tmp_path, make_table(np.full((2, 8), 50.0)), base, row_group_size=2000)
    join += ["--metric", "l2", "-k", 100, "--threads", 2, "--passes", 1]

    error = run_within(nearjoin, MEBIBYTES, *join, code=USAGE).stderr

    assert "the long base ids among a query's neighbours take more than" in error
    nearjoin.run(*join, "--memory", "2G")
    assert pc.all(pc.equal(pc.binary_length(read_table(tmp_path / "out")["base_id"]), 600_000)).as_py()


def test_smaller_blocks_in_passes_have_room_for_more_matches(nearjoin, tmp_path):
    """Each query has 300 matches, which the planner cannot foresee under a condition."""
    queries, base = by_topic(10_000, seed=1), by_topic(300 * TOPICS, seed=2)
    join = write_inputs(tmp_path, make_table(queries), make_table(base))
    join += ["-k", "all", "--metric", "l2", "--max-distance", 12, "--where", "base.id >= 0"]
    ample = nearjoin.json(*join)["result_rows"]
    ended = nearjoin.run(*join, "--memory", "128M", "--threads", 1, "--passes", 2, "--verbose", "--json")
    assert json.loads(ended.stdout)["result_rows"] == ample >= 300 * len(queries) * 0.99
    assert 1 <= ended.stderr.count("begins again") <= 2
