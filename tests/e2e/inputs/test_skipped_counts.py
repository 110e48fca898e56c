"""The report counts the rows that were joined."""

import numpy as np
from oracle import make_table, write_inputs
from peaks import noise


def test_skipped_base_rows_do_not_count_with_or_without_an_index(nearjoin, tmp_path):
    rows = make_table(np.vstack([noise(100, 4), np.full((5, 4), np.nan, np.float32)]))
    join = write_inputs(tmp_path, rows, rows)
    index = ["index", "--base", tmp_path / "base.parquet", "--out", tmp_path / "index"]
    for command in (join, index, [*join, "--index", tmp_path / "index"]):
        assert nearjoin.json(*command, "--invalid", "skip")["base_rows"] == 100
