"""The bound on the shuffle, where a query never has k groups."""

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
