"""--memory bounds APPROX's sample and its probes, however unevenly the queries probe."""

import json

import numpy as np
from oracle import make_table, read_table, write_inputs
from peaks import noise, run_within


def clustered(rows, centres, width, seed):
    picks = np.random.default_rng(seed).integers(len(centres), size=rows)
    return centres[picks] + np.float32(width) * noise(rows, centres.shape[1], seed + 100)


def approx_join(folder, queries, base):
    tables = make_table(queries), make_table(base)
    return [*write_inputs(folder, *tables, row_group_size=50_000), "--approx", "--threads", 2]


def test_a_search_for_all_copies_with_the_largest_k(nearjoin, tmp_path):
    base = clustered(100_000, noise(20, 16), 0.5, seed=1)
    join = approx_join(tmp_path, base[:2100], base)
    run = run_within(nearjoin, 256, *join, "--lists", 1024, "--min-score", 0.9999, "-k", 10_000, "--json")
    assert json.loads(run.stdout)["method"] == "approx"
    result = read_table(tmp_path / "out")
    assert result["query_id"] == result["base_id"]
    assert result.num_rows >= 0.945 * 2100


def test_a_calibration_whose_queries_probe_most_of_many_lists(nearjoin, tmp_path):
    join = approx_join(tmp_path, noise(2048, 48, seed=1), noise(250_000, 48, seed=2))
    run_within(nearjoin, 256, *join, "--lists", 16_384, "--recall", 0.999)


def test_zero_queries_under_dot_do_not_probe_every_list(nearjoin, tmp_path):
    centres = noise(2000, 16)
    queries, base = clustered(50_000, centres, 0.2, seed=1), clustered(200_000, centres, 0.2, seed=2)
    queries[::2] = 0
    join = [*approx_join(tmp_path, queries, base), "--metric", "dot", "--lists", 4096, "-k", 1, "--json"]
    for seed in range(4):
        report = json.loads(run_within(nearjoin, 256, *join, "--seed", seed).stdout)
        assert report["result_rows"] == len(queries)
        assert report["pairs"] < len(queries) * len(base) / 10


def test_many_queries_that_go_on_to_most_lists(nearjoin, tmp_path):
    centres = np.sign(noise(8000, 32))
    queries, base = clustered(150_000, centres, 0.1, seed=1), clustered(100_000, centres, 0.1, seed=2)
    queries[::25] = 0.01 * noise(6000, 32, seed=3)
    assert_same_rows_in_little_memory(nearjoin, tmp_path, queries, base)


def test_queries_whose_first_round_has_far_more_lists_than_the_mean(nearjoin, tmp_path):
    centres = 10 * noise(100, 64)
    queries, base = clustered(100_000, centres, 0.1, seed=1), noise(100_000, 64, seed=2)
    queries[::12], base[::50] = noise(len(queries[::12]), 64, seed=3), clustered(2000, centres, 0.1, seed=4)
    assert_same_rows_in_little_memory(nearjoin, tmp_path, queries, base)


def assert_same_rows_in_little_memory(nearjoin, tmp_path, queries, base):
    """The queries with many probes are alike, so they share blocks."""
    join = [*approx_join(tmp_path, queries, base), "--metric", "l2", "--lists", 4096, "-k", 1]
    nearjoin.run(*join, "--memory", "8G")
    expected = read_table(tmp_path / "out").sort_by("query_id")
    for passes in (1, 2):
        run_within(nearjoin, 200, *join, "--passes", passes)
        assert read_table(tmp_path / "out").sort_by("query_id") == expected
