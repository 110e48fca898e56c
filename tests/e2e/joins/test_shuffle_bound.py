"""An exact join shuffles at most 12 x k candidates a query, whatever its options."""

import numpy as np
import pytest
from oracle import brute_force, make_table, read_rows, write_inputs

QUERIES, BASE_ROWS = 300, 20_000


def noise(rows):
    values = np.random.default_rng(rows).standard_normal((rows, 32), np.float32)
    return make_table(values, country=np.arange(rows) % 3)


@pytest.mark.parametrize("stripe_by", ["lists", "chunks"])
def test_with_a_threshold_and_one_neighbour(nearjoin, cluster, tmp_path, stripe_by):
    tables = noise(QUERIES), noise(BASE_ROWS)
    join = [*write_inputs(tmp_path, *tables), "-k", 1, "--min-score", 0.1, "--stripe-by", stripe_by]
    report = nearjoin.json(*join, "--cluster", cluster.file, "--stripes", 60)
    assert report["stripes"] == 60
    assert report["shuffled_candidates"] <= 12 * QUERIES
    assert report["queries_cut_off"] == QUERIES
    assert read_rows(tmp_path / "out") == brute_force(*tables, 1, threshold=0.1)


@pytest.mark.parametrize("passes", [1, 2])
def test_with_keys_that_each_fill_many_stripes(nearjoin, cluster, tmp_path, passes):
    tables = noise(QUERIES), noise(BASE_ROWS)
    join = [*write_inputs(tmp_path, *tables), "-k", 10, "--match-on", "country", "--stripe-by", "lists"]
    report = nearjoin.json(*join, "--cluster", cluster.file, "--stripes", 60, "--passes", passes)
    # Rounds over 20 stripes bring back under 6 x k. All at once would bring up to 20, as timing allows.
    assert report["shuffled_candidates"] <= 8 * 10 * QUERIES
    assert read_rows(tmp_path / "out") == brute_force(*tables, 10, match_on=["country"])


@pytest.mark.parametrize("pattern", ["{:08}", "https://example.com/{}", "one for all"])
@pytest.mark.parametrize("layout", [["--stripe-by", "lists", "--stripes", 60], ["--stream", "base"]], ids=str)
def test_with_rows_that_all_tie(nearjoin, cluster, tmp_path, pattern, layout):
    ids = [pattern.format(number) for number in np.random.default_rng(0).permutation(BASE_ROWS)]
    tables = make_table(np.ones((100, 8))), make_table(np.ones((BASE_ROWS, 8)), ids, tag=np.arange(BASE_ROWS))
    join = [*write_inputs(tmp_path, *tables), "-k", 10, "--base-columns", "tag", *layout]
    assert nearjoin.json(*join, "--cluster", cluster.file)["shuffled_candidates"] <= 12 * 10 * 100
    assert read_rows(tmp_path / "out") == brute_force(*tables, 10, base_columns=["tag"])


def test_with_a_small_batch_and_a_base_in_time_order(nearjoin, tmp_path):
    random = np.random.default_rng(0)
    old, new = random.normal(size=(2, 32))
    vectors = new + random.normal(0, 0.02, (QUERIES, 32)), np.linspace(old, new, 80_000)
    join = write_inputs(tmp_path, *map(make_table, vectors), row_group_size=100)
    for _ in range(5):
        report = nearjoin.json(*join, "-k", 10, "--stripes", 180, "--stripe-by", "chunks")
        assert report["shuffled_candidates"] <= 12 * 10 * QUERIES
