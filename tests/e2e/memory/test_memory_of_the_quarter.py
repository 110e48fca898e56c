"""The readers' answers to the sample, and their merge, keep to --memory."""

import numpy as np
import pytest
from harness import peak_mib
from oracle import make_table, write_inputs
from peaks import noise


@pytest.mark.parametrize(
    ("copies", "k", "mebibytes"), [(1, 128, 200), (10, 50, 160)], ids=["large k", "ties"]
)
def test_answers_on_a_quarter_keep_to_memory(nearjoin, start_cluster, tmp_path, copies, k, mebibytes):
    dims = 32
    centres = 2 * noise(64, dims, seed=2)

    def near_centres(rows, seed):
        return noise(rows, dims, seed) + centres[np.arange(rows) % len(centres)]

    base = np.repeat(near_centres(200_000 // copies, 0), copies, axis=0)
    join = write_inputs(tmp_path, make_table(near_centres(9000, 1)), make_table(base), row_group_size=2000)
    cluster = start_cluster(4, "--memory", f"{mebibytes}M", "--threads", 1)
    join += ["--cluster", cluster.file, "--min-workers", 4, "--stripe-by", "lists"]
    report = nearjoin.json(*join, "-k", k, "--approx", "--recall", 0.99, "--calibrate-on", "quarter")
    assert "merging a sample's answers" in [phase["activity"] for phase in report["timeline"]]
    assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= mebibytes
