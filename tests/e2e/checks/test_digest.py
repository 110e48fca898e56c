"""`digest` tells results apart by their rows alone."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from oracle import make_table, write_inputs

ROWS = {"query_id": [1, 1, 2], "rank": [1, 2, 1], "base_id": ["a", "b", "a"], "score": [0.9, 0.5, 0.7]}


@pytest.fixture
def digest(nearjoin, tmp_path):
    def of(table, **options):
        pq.write_table(table, tmp_path / "rows.parquet", row_group_size=2)
        return nearjoin.json("digest", "--out", tmp_path / "rows.parquet", **options)

    return of


def test_order_does_not_count_and_every_value_does(digest):
    whole = digest(pa.table(ROWS))
    assert whole["result_rows"] == 3
    assert digest(pa.table(ROWS).take([2, 0, 1])) == whole
    assert digest(pa.table(ROWS).take([0, 1, 2, 2, 2]))["digest"] != whole["digest"]
    for name, values in ROWS.items():
        swapped = digest(pa.table(ROWS | {name: [values[0], values[2], values[1]]}))
        assert swapped["digest"] != whole["digest"]
        assert (swapped["digest_without_scores"] == whole["digest_without_scores"]) == (name == "score")
    assert "no column score" in str(digest(pa.table(ROWS).drop_columns("score"), code=INPUT))


def test_a_table_and_a_file_agree(nearjoin, tmp_path):
    rows = make_table(np.random.default_rng(0).normal(size=(50, 4)).astype(np.float32))
    rows = rows.set_column(0, "id", pa.array(range(2**64 - 50, 2**64), pa.uint64()))
    digests = []
    for out in ["table", "file.parquet"]:
        nearjoin.run(*write_inputs(tmp_path, rows, rows, out), "-k", 3)
        digests.append(nearjoin.json("digest", "--out", tmp_path / out))
    assert digests[0] == digests[1]
