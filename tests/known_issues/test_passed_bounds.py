"""--memory should bound an index build, however unevenly its long values lie."""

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
