"""--memory bounds APPROX's sample and its probes, however unevenly the queries probe."""

import json

import numpy as np
import pytest
from harness import peak_mib, wait_until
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


def test_a_calibration_with_long_vectors(nearjoin, tmp_path):
    queries, base = np.split(noise(2400, 6, seed=1) @ noise(6, 8192).astype(np.float64), [2100])
    np.save(tmp_path / "queries.npy", queries)
    np.save(tmp_path / "base.npy", base)
    tables = ["--queries", tmp_path / "queries.npy", "--base", tmp_path / "base.npy"]
    run_within(
        nearjoin, 400, "join", *tables, "--out", tmp_path / "out", "--approx", "--lists", 10, "--threads", 2
    )
    assert read_table(tmp_path / "out").num_rows == 2100 * 20


def test_many_queries_that_meet_all_of_a_large_key(nearjoin, tmp_path):
    queries, base = noise(80_000, 4, seed=1), noise(150_000, 4)
    is_late = queries[:, 0] > 0.7
    tables = (
        make_table(queries, shop=np.ones(len(queries), int), hour=30 * is_late),
        make_table(base, shop=np.ones(len(base), int), hour=np.arange(len(base)) % 24),
    )
    join = [*write_inputs(tmp_path, *tables, row_group_size=50_000), "--approx", "--lists", 8000, "-k", 1]
    rules = ["--match-on", "shop", "--where", "base.hour >= query.hour", "--metric", "l2"]
    run_within(nearjoin, 250, *join, *rules, "--threads", 2)
    assert np.array_equal(np.sort(read_table(tmp_path / "out")["query_id"]), np.flatnonzero(~is_late))


def test_workers_weigh_their_stripes_by_very_many_probes(nearjoin, start_cluster, tmp_path):
    join = write_inputs(
        tmp_path, make_table(noise(1000, 4, seed=1)), make_table(noise(100_000, 4)), row_group_size=50_000
    )
    cluster = start_cluster(2, "--threads", 1, "--memory", "150M")
    probes = ["--approx", "--lists", 16_000, "--nprobe", 15_000, "--stripe-by", "lists"]
    assert nearjoin.json(*join, *probes, "-k", 1, "--cluster", cluster.file)["result_rows"] == 1000
    assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= 150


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


@pytest.mark.parametrize("loses_one", [False, True], ids=["undisturbed", "a worker is lost"])
def test_workers_sweep_a_sorted_base_whose_codes_do_not_fit(nearjoin, start_cluster, tmp_path, loses_one):
    centres = noise(200, 64)
    base = np.repeat(centres, 7000, axis=0) + np.float32(0.3) * noise(1_400_000, 64, seed=1)
    tables = (
        make_table(clustered(100_000, centres, 0.3, seed=2)),
        make_table(base, shop=np.arange(len(base)) % 7),
    )
    join = [
        *write_inputs(tmp_path, *tables, row_group_size=20_000),
        "--approx",
        "-k",
        5,
        "--base-columns",
        "shop",
    ]
    order = [("query_id", "ascending"), ("rank", "ascending")]
    nearjoin.run(*join, "--memory", "8G", "--threads", 4)
    expected = read_table(tmp_path / "out").sort_by(order)

    cluster = start_cluster(4, "--threads", 1, "--memory", "240M")
    join += ["--cluster", cluster.file, "--force-scratch"]
    layout = nearjoin.json("explain", *join[1:])["layout"]
    assert layout["has_elevator"]
    assert layout["coded_rows"] < len(base) / 4
    job = nearjoin.start(*join, "--job-id", "night")
    status = ["status", "night", "--cluster", cluster.file, "--json"]
    workers = list(cluster.workers)
    if loses_one:
        wait_until(lambda: '"scoring"' in nearjoin.run(*status, code=None).stdout)
        cluster.kill(workers.pop())
    assert job.wait() == 0, job.stderr.read()
    assert read_table(tmp_path / "out").sort_by(order) == expected
    assert max(peak_mib(worker["pid"]) for worker in workers) <= 240
