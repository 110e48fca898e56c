"""The bound on the shuffle, where a query gets its floor late or never."""

import numpy as np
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
