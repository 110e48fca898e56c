"""The bound on the shuffle, where a query gets its floor late or never."""

import numpy as np
import pytest
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs

QUERIES, K = 100, 10


@known_issue("only a k-th group gives a floor, so every stripe returns its best row of every group")
def test_fewer_groups_than_k_keep_the_shuffle_small(nearjoin, start_cluster, tmp_path, trigger):
    with setting_up():
        groups = K - 1 if trigger else 1000
        noise = np.random.default_rng(0).standard_normal
        tables = [make_table(noise((rows, 32)), shop=np.arange(rows) % groups) for rows in (QUERIES, 20_000)]
        join = [*write_inputs(tmp_path, *tables), "-k", K, "--distinct-on", "shop", "--stripe-by", "lists"]
        report = nearjoin.json(*join, "--stripes", 60, "--cluster", start_cluster(3, "--threads", 1).file)
    assert report["shuffled_candidates"] <= 12 * K * QUERIES


@known_issue("the random order of one block's visits keeps the bound only on average", strict=False)
def test_a_base_in_time_order_keeps_the_shuffle_small(nearjoin, tmp_path, trigger):
    with setting_up():
        random = np.random.default_rng(0)
        old, new = random.normal(size=(2, 512))
        queries, base = new + random.normal(0, 0.02, (600, 512)), np.linspace(old, new, 16_000)
        join = [*write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=20), "-k", K]
        join += ["--stripes", 180 if trigger else 8, "--stripe-by", "chunks"]
        reports = [nearjoin.json(*join) for _ in range(5)]
    assert max(report["shuffled_candidates"] for report in reports) <= 12 * K * len(queries)


@known_issue("a floor has no id to break the tie, so every stripe returns its best rows")
@pytest.mark.parametrize(("k", "id_bytes"), [(1, 20), (K, 300)])
def test_rows_that_all_tie_keep_the_shuffle_small(nearjoin, start_cluster, tmp_path, trigger, k, id_bytes):
    with setting_up():
        k, id_bytes = (k, id_bytes) if trigger else (K, 20)
        ids = [f"{number:0{id_bytes}}" for number in np.random.default_rng(0).permutation(20_000)]
        tables = make_table(np.ones((QUERIES, 8))), make_table(np.ones((len(ids), 8)), ids)
        join = [*write_inputs(tmp_path, *tables, row_group_size=100), "-k", k, "--stripe-by", "chunks"]
        report = nearjoin.json(*join, "--stripes", 60, "--cluster", start_cluster(3, "--threads", 1).file)
    assert report["shuffled_candidates"] <= 12 * k * QUERIES
