"""An index that does not fit should be refused within its --memory."""

import numpy as np
import pyarrow.parquet as pq
from open_bugs import known_issue
from oracle import make_table
from peaks import noise, run_within


@known_issue("several runs gather their rows at once, before any of them is measured", strict=False)
def test_a_build_is_refused_within_its_memory(nearjoin, tmp_path, trigger):
    text = ["a", "z"] * 50_000
    for row in 70_000, 80_000, 90_000:
        text[row] = np.random.default_rng(row).bytes(30 << 20 if trigger else 10).hex()
    (tmp_path / "base").mkdir()
    for number, rows in enumerate([100_000, *[15_000] * 6]):
        base = make_table(noise(rows, 32, seed=number), text=text[:rows])
        pq.write_table(base, tmp_path / f"base/{number}.parquet", row_group_size=10_000, use_dictionary=False)
    index = ["index", "--base", tmp_path / "base", "--base-columns", "text", "--out", tmp_path / "index"]
    run_within(nearjoin, 300, *index, "--threads", 2, "--lists", 64, code=None)
