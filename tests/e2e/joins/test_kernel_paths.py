"""Whole joins at the sizes that turn on the kernel's special paths. CI runs them under sanitizers too."""

import numpy as np
import pytest
from oracle import make_table, write_inputs
from vectors import neighbours_in, recalls


def join_of(folder, queries, base, k):
    return [*write_inputs(folder, make_table(queries), make_table(base), row_group_size=5000), "-k", k]


def two_hot(rows, seed):
    values = np.zeros((rows, 256), np.float32)
    np.put_along_axis(values, np.random.default_rng(seed).integers(256, size=(rows, 2)), 1, axis=1)
    return values


@pytest.mark.parametrize("seed", range(4))
def test_sparse_rows_that_are_packed_again_after_a_trial(nearjoin, tmp_path, seed):
    queries, base = two_hot(2500, seed=100), two_hot(5000, seed)
    nearjoin.run(*join_of(tmp_path, queries, base, k=50), "--metric", "dot", "--threads", 2)
    ids, _ = neighbours_in(tmp_path / "out", 50)
    assert (ids == np.argsort(-queries @ base.T, axis=1, kind="stable")[:, :50]).all()


def noise_around_clusters(rows, dims):
    random = np.random.default_rng(rows)
    values = random.standard_normal((rows, dims), np.float32)
    centres = np.random.default_rng(0).standard_normal((4, dims), np.float32)
    values[::7] = centres[random.integers(4, size=len(values[::7]))] + 0.45 * values[::7]
    return values


@pytest.mark.parametrize(("count", "dims"), [(5160, 300), (3900, 400), (10_000, 784)])
def test_a_base_that_is_padded_for_a_sieve_and_then_joined_exactly(nearjoin, tmp_path, count, dims):
    queries, base = noise_around_clusters(count, dims), noise_around_clusters(60_000, dims)
    join = join_of(tmp_path, queries, base, k=5)
    nearjoin.run(*join)
    expected, _ = neighbours_in(tmp_path / "out", 5)
    report = nearjoin.json(*join, "--approx", "--lists", 50, "--threads", 3, "--memory", "3G")
    assert report["method"] == "exact"
    assert (neighbours_in(tmp_path / "out", 5)[0] == expected).all()
    lengths = np.linalg.norm(base.astype(np.float64), axis=1)
    assert (np.argsort(-(queries[-50:].astype(np.float64) @ base.T) / lengths)[:, :5] == expected[-50:]).all()


@pytest.mark.parametrize("metric", ["cosine", "dot", "l2"])
def test_values_on_scratch_without_a_sieve(nearjoin, tmp_path, metric):
    queries, base = noise_around_clusters(2100, 50), noise_around_clusters(20_000, 50)
    nearjoin.run(*join_of(tmp_path, queries, base, k=10), "--metric", metric, "--force-scratch")
    assert recalls(tmp_path / "out", queries, base, 10, metric).min() == 1
