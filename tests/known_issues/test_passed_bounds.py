"""--memory should bound a job, and fail none that fits, however unevenly its long values lie."""

import numpy as np
import pyarrow.parquet as pq
from harness import USAGE
from open_bugs import known_issue
from oracle import make_table
from peaks import noise, run_within, texts


def index_of(base, folder):
    pages = {"compression": "zstd", "use_dictionary": False, "write_batch_size": 8}
    pq.write_table(base, folder / "base.parquet", row_group_size=5000, **pages)
    tables = ["--base", folder / "base.parquet", "--out", folder / "index"]
    return ["index", *tables, "--base-columns", "text", "--threads", 2]


@known_issue("an index's runs are cut by rows")
def test_an_index_of_similar_rows_with_long_text(nearjoin, tmp_path, trigger):
    topic = np.random.default_rng(0).integers(40, size=200_000)
    is_long = topic == 0 if trigger else np.arange(len(topic)) % 40 == 0
    vectors = 5 * noise(40, 32)[topic] + noise(len(topic), 32, seed=1)
    base = make_table(vectors, text=texts(np.where(is_long, 40_000, 10)))
    run_within(nearjoin, 250, *index_of(base, tmp_path))


@known_issue("a build's read may take the memory that its other rows have")
def test_an_index_of_adjacent_rows_with_long_text(nearjoin, tmp_path, trigger):
    rows = np.arange(1_000_000)
    is_long = rows < 2000 if trigger else rows % 500 == 0
    base = make_table(noise(len(rows), 8), text=texts(np.where(is_long, 100_000, 10)))
    run_within(nearjoin, 200, *index_of(base, tmp_path), code=USAGE if trigger else 0)


@known_issue("ids may take only half of what the plan leaves, and the plan's estimates are high")
def test_popular_rows_with_long_ids_near_the_least_memory(nearjoin, tmp_path, trigger):
    is_popular = np.arange(50_000) % 50 == 0
    vectors = noise(len(is_popular), 8) + np.float32(5) * is_popular[:, None]
    ids = texts(np.where(is_popular & trigger, 3000, 20))
    base = make_table(vectors, ids, text=texts(np.full(len(ids), 3000)))
    pq.write_table(base, tmp_path / "base.parquet", row_group_size=2000)
    pq.write_table(make_table(noise(300, 8, seed=1) + 5), tmp_path / "queries.parquet")
    tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.parquet"]
    options = ["--base-columns", "text", "--metric", "l2", "--threads", 4]
    run_within(nearjoin, 170, "join", *tables, "--out", tmp_path / "out", *options)
