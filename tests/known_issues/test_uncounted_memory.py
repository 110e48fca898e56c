"""A job should keep to its --memory, or be refused."""

import numpy as np
from open_bugs import known_issue
from oracle import make_table, write_inputs
from peaks import noise, run_within


@known_issue("no plan counts what a filter holds")
def test_a_filter_that_lists_many_ids(nearjoin, tmp_path, trigger):
    tables = make_table(noise(10, 16)), make_table(noise(300_000, 16))
    join = write_inputs(tmp_path, *tables, row_group_size=10_000)
    (tmp_path / "filter").write_text(f"id IN {tuple(range(0, 300_000, 5 if trigger else 500))}")
    run_within(nearjoin, 256, *join, "--base-where", f"@{tmp_path}/filter", "--threads", 2)


@known_issue("no plan counts the sample that chooses the probes", strict=False)
def test_an_approximate_join_of_long_vectors(nearjoin, tmp_path, trigger):
    queries, base = np.split(noise(2400, 6, seed=1) @ noise(6, 8192).astype(np.float64), [2100])
    np.save(tmp_path / "queries.npy", queries)
    np.save(tmp_path / "base.npy", base)
    tables = ["--queries", tmp_path / "queries.npy", "--base", tmp_path / "base.npy"]
    method = ["--approx", "--lists", 10] if trigger else []
    run_within(nearjoin, 400, "join", *tables, "--out", tmp_path / "out", *method, "--threads", 2, code=None)
