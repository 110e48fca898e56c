"""--match-on with --approx probes within large keys, and meets every row of the others."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from oracle import brute_force, make_table, read_rows, write_inputs
from vectors import clustered

K = 5


def shops(rows, seed):
    """Keys 0 and 1 are large, those from 2 on are tiny, and a few rows have none."""
    draws = np.random.default_rng(seed).integers(1000, size=rows)
    keys = [None if draw < 10 else int(draw if draw < 200 else draw % 2) for draw in draws]
    return make_table(clustered(rows, 0.1, seed)[0], shop=keys, seller=draws % 7)


QUERIES, BASE = shops(500, 1), shops(6000, 2)


@pytest.mark.parametrize(
    ("words", "options"),
    [
        (["--recall", 0.9], {}),
        (["--nprobe", 3, "--keep-unmatched"], {"keep_unmatched": True}),
        (
            ["--recall", 0.9, "--differ-on", "seller", "--min-score", 0.5],
            {"differ_on": ["seller"], "threshold": 0.5},
        ),
    ],
    ids=["recall", "nprobe", "threshold"],
)
def test_rows_have_their_key_and_are_the_same_in_every_layout(nearjoin, cluster, tmp_path, words, options):
    join = [
        *write_inputs(tmp_path, QUERIES, BASE),
        "-k",
        K,
        "--match-on",
        "shop",
        "--approx",
        "--lists",
        60,
        *words,
    ]
    report = nearjoin.json(*join)
    rows, exact = read_rows(tmp_path / "out"), brute_force(QUERIES, BASE, K, match_on=["shop"], **options)

    assert report["method"] == "approx"
    query_keys, base_keys = QUERIES["shop"].to_pylist(), BASE["shop"].to_pylist()
    assert all(row[2] is None or query_keys[row[0]] == base_keys[row[2]] for row in rows)
    assert "threshold" in options or [row[:2] for row in rows] == [row[:2] for row in exact]
    small, large = (
        [row for row in exact if (query_keys[row[0]] in (0, 1)) == is_large] for is_large in (False, True)
    )
    assert set(small) <= set(rows)
    found = {row[::2] for row in rows}
    recall = np.mean([row[::2] in found for row in large])
    assert recall == pytest.approx(report["recall"]["mean"], abs=0.05)
    assert "--nprobe" in words or 0.89 <= recall < 1

    spread = ["--cluster", cluster.file, "--stripes", 4, "--block-rows", 100, "--stripe-by"]
    for layout in (["--passes", 3], [*spread, "lists"], [*spread, "chunks"]):
        nearjoin.run(*join, *layout)
        assert read_rows(tmp_path / "out") == rows


@pytest.mark.parametrize(("key_rows", "method"), [(200, "exact"), (120_000, "approx")])
def test_only_large_keys_are_approximated_unasked(nearjoin, tmp_path, key_rows, method):
    """The base is sorted by key, so a sample finds many rows of each key that it meets."""
    queries = make_table(clustered(3000, 0, seed=1)[0], shop=np.arange(3000) % (240_000 // key_rows))
    join = write_inputs(tmp_path, queries, queries)
    base = make_table(clustered(240_000, 0, seed=2)[0], shop=np.arange(240_000) // key_rows)
    pq.write_table(base, tmp_path / "base.parquet")
    options = ["--match-on", "shop", "--approx"]
    assert nearjoin.json(*join, *options)["method"] == method
    assert nearjoin.json("verify", *join[1:], *options)["recall"] >= 0.93


def test_a_small_key_at_the_start_of_every_file_is_answered_exactly(nearjoin, tmp_path):
    queries = make_table(clustered(6000, 0.8, seed=1)[0], shop=(np.arange(6000) >= 100).astype(int))
    base = make_table(clustered(192_000, 0.8, seed=2)[0], shop=(np.arange(192_000) % 3000 >= 150).astype(int))
    join = write_inputs(tmp_path, queries, base, row_group_size=3000)
    assert (
        nearjoin.json(*join, "-k", K, "--match-on", "shop", "--approx", "--recall", 0.8)["method"] == "approx"
    )
    small = base.filter(base["shop"].to_numpy() == 0)
    assert read_rows(tmp_path / "out")[: 100 * K] == brute_force(queries[:100], small, K)


def test_a_key_that_is_small_without_its_skipped_rows_is_answered_exactly(nearjoin, tmp_path):
    keys, vectors = np.arange(16_000) % 2, clustered(16_000, 0.8, seed=2)[0]
    is_valid = (keys == 1) | (np.arange(16_000) % 16 == 0)
    vectors[~is_valid] = np.nan
    base = make_table(vectors, shop=keys)
    queries = make_table(clustered(1000, 0.8, seed=1)[0], shop=np.minimum(np.arange(1000) // 160, 1))
    join = [*write_inputs(tmp_path, queries, base), "-k", K, "--match-on", "shop", "--invalid", "skip"]
    assert nearjoin.json(*join, "--approx", "--lists", 2000, "--nprobe", 20)["method"] == "approx"
    wanted = brute_force(queries[:160], base.filter(is_valid), K, match_on=["shop"])
    assert read_rows(tmp_path / "out")[: 160 * K] == wanted


def test_keys_that_a_sample_takes_for_large_are_answered_exactly(nearjoin, tmp_path):
    """Sixteen keys are just under the limit, and come in runs, so any sample overrates some."""
    keys = np.concatenate([np.arange(16 * 1900) // 100 % 16, np.full(8000, 16)])
    base = make_table(clustered(len(keys), 0.8, seed=2)[0], shop=keys)
    queries = make_table(clustered(1000, 0.8, seed=1)[0], shop=np.minimum(np.arange(1000) // 10, 16))
    join = [*write_inputs(tmp_path, queries, base), "-k", K, "--match-on", "shop", "--approx"]
    assert nearjoin.json(*join, "--lists", 2000, "--nprobe", 20)["method"] == "approx"
    assert read_rows(tmp_path / "out")[: 160 * K] == brute_force(queries[:160], base, K, match_on=["shop"])
