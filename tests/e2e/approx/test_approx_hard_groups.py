"""join --approx where the queries that matter are few, or harder than the rest."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from oracle import make_table, read_rows, read_table, write_inputs
from vectors import neighbours_in, recalls

QUERIES, BASE_ROWS, K = 10_000, 100_000, 10
GROUP = np.arange(0, QUERIES, 50)


def noise(rows, seed, dims=64):
    return np.random.default_rng(seed).standard_normal((rows, dims), np.float32)


def around(centres, rows, width, seed):
    picks = np.random.default_rng(seed).integers(len(centres), size=rows)
    return centres[picks] + np.float32(width) * noise(rows, seed + 100, centres.shape[1])


def unit(vectors):
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def in_clusters(width=0.35, dims=64):
    centres = noise(300, seed=0, dims=dims)
    return around(centres, QUERIES, width, seed=1), around(centres, BASE_ROWS, width, seed=2)


def join_of(folder, queries, base, metric):
    tables = make_table(queries), make_table(base)
    return [*write_inputs(folder, *tables, row_group_size=5000), "-k", K, "--metric", metric]


def recall_of_group(out, queries, base, group, metric):
    merits = queries[group].astype(np.float64) @ base.T
    if metric == "l2":
        merits -= (base.astype(np.float64) ** 2).sum(axis=1) / 2
    found = np.take_along_axis(merits, neighbours_in(out, K)[0][group], 1)
    return (found >= np.partition(merits, -K, axis=1)[:, -K, None] - 1e-9).mean()


def matches_in(out):
    matches = {}
    for row in read_table(out).to_pylist():
        matches.setdefault(row["query_id"], set()).add(row["base_id"])
    return matches


def near_copies_outside_the_clusters(every):
    queries, base = in_clusters(0.7, dims=128)
    count = len(queries[::every])
    base[:count] = noise(count, seed=3, dims=128)
    queries[::every] = base[:count] + 0.2 * noise(count, seed=4, dims=128)
    return unit(queries), unit(base), "dot", ["--min-score", 0.95]


def one_dense_cloud(every):
    queries, base = in_clusters()
    centre = noise(1, seed=3)
    base[::10] = around(centre, len(base[::10]), 0.1, seed=4)
    queries[::every] = around(centre, len(queries[::every]), 0.1, seed=5)
    return queries, base, "l2", ["--max-distance", 0.9]


@pytest.mark.parametrize("every", [100, 12, 4])
@pytest.mark.parametrize("make", [near_copies_outside_the_clusters, one_dense_cloud])
def test_the_recall_under_a_threshold_is_that_of_the_matches(nearjoin, tmp_path, make, every):
    queries, base, metric, threshold = make(every)
    join = [*join_of(tmp_path, queries, base, metric), *threshold]
    nearjoin.run(*join)
    exact = matches_in(tmp_path / "out")
    report = nearjoin.json(*join, "--approx")
    found = matches_in(tmp_path / "out")
    recall = np.mean([len(rows & found.get(query, set())) / len(rows) for query, rows in exact.items()])
    assert recall >= 0.945
    assert report["recall"]["mean"] == pytest.approx(recall, abs=0.04)
    assert report["recall"]["sample_queries"] <= 1.5 * 256 / every
    assert report["method"] == ("approx" if every == 4 else "exact")


def test_nprobe_claims_no_recall_where_the_sample_has_no_match(nearjoin, tmp_path):
    join = [*join_of(tmp_path, noise(200, seed=1), noise(2000, seed=2), "l2"), "--max-distance", 0.01]
    recall = nearjoin.json(*join, "--approx", "--lists", 20, "--nprobe", 1)["recall"]
    assert (recall["mean"], recall["worst_tenth"], recall["sample_queries"]) == (None, None, 0)
    assert read_rows(tmp_path / "out") == []


def test_a_hard_cluster_is_not_averaged_with_easy_ones(nearjoin, tmp_path):
    queries, base = in_clusters()
    easy, hard = noise(60, seed=3), noise(1, seed=4)
    base[1::5], queries[1::2] = around(easy, BASE_ROWS // 5, 0.1, 5), around(easy, QUERIES // 2, 0.1, 6)
    group = np.arange(0, QUERIES, 20)
    base[::10], queries[group] = around(hard, BASE_ROWS // 10, 0.1, 7), around(hard, len(group), 0.1, 8)
    join = [*join_of(tmp_path, queries, base, "l2"), "--approx"]
    for seed in range(3):
        assert nearjoin.json(*join, "--seed", seed)["pairs"] < QUERIES * BASE_ROWS / 4
        assert recall_of_group(tmp_path / "out", queries, base, group, "l2") >= 0.945


def test_queries_whose_neighbours_are_long_rows_under_dot(nearjoin, tmp_path):
    queries, base = map(unit, in_clusters(dims=128))
    base[:1000], queries[GROUP] = 2 * unit(noise(1000, 3, dims=128)), unit(noise(len(GROUP), 4, dims=128))
    join = [*join_of(tmp_path, queries, base, "dot"), "--approx"]
    for seed in range(3):
        nearjoin.run(*join, "--seed", seed)
        assert recall_of_group(tmp_path / "out", queries, base, GROUP, "dot") >= 0.945


def test_queries_in_a_cloud_of_noise_beside_tight_clusters(nearjoin, tmp_path):
    queries, base = (2 * vectors for vectors in in_clusters(0.05))
    centre = 3 * noise(1, seed=3)
    base[:20_000], queries[GROUP] = around(centre, 20_000, 1, seed=4), around(centre, len(GROUP), 1, seed=5)
    assert (
        nearjoin.json(*join_of(tmp_path, queries, base, "l2"), "--approx")["pairs"] < QUERIES * BASE_ROWS / 4
    )
    assert recall_of_group(tmp_path / "out", queries, base, GROUP, "l2") >= 0.945


@pytest.mark.parametrize("every", [50, 250])
def test_noise_among_more_clusters_than_lists(nearjoin, tmp_path, every):
    centres, group = noise(2000, seed=0), np.arange(0, QUERIES, every)
    queries, base = around(centres, QUERIES, 0.5, seed=1), around(centres, BASE_ROWS, 0.5, seed=2)
    queries[group] = noise(len(group), seed=3)
    report = nearjoin.json(*join_of(tmp_path, queries, base, "l2"), "--approx", "--lists", 500)
    assert report["pairs"] < QUERIES * BASE_ROWS / 4
    assert recall_of_group(tmp_path / "out", queries, base, group, "l2") >= 0.9


def test_queries_that_may_not_have_their_own_cluster(nearjoin, tmp_path):
    centres = noise(1000, seed=0)
    own, labels = np.arange(QUERIES) % 1000, np.arange(BASE_ROWS) % 1000
    queries = centres[own] + np.float32(0.5) * noise(QUERIES, seed=1)
    base = centres[labels] + np.float32(0.5) * noise(BASE_ROWS, seed=2)
    barred = np.where(np.isin(np.arange(QUERIES), GROUP), own, -1)
    tables = (
        make_table(queries).append_column("label", [barred]),
        make_table(base).append_column("label", [labels]),
    )
    join = [
        *write_inputs(tmp_path, *tables, row_group_size=5000),
        "-k",
        K,
        "--metric",
        "l2",
        "--differ-on",
        "label",
    ]
    assert nearjoin.json(*join, "--approx")["pairs"] < QUERIES * BASE_ROWS / 4
    farness = (base.astype(np.float64) ** 2).sum(axis=1) / 2 - queries[GROUP] @ base.T
    farness[own[GROUP, None] == labels] = np.inf
    found = np.take_along_axis(farness, neighbours_in(tmp_path / "out", K)[0][GROUP], 1)
    assert (found <= np.partition(farness, K - 1, axis=1)[:, K - 1, None]).mean() >= 0.9


def test_the_row_that_only_tells_a_cut_off_does_not_count_in_the_recall(nearjoin, tmp_path):
    join = [
        *write_inputs(tmp_path, make_table(noise(500, 1, dims=8)), make_table(noise(4000, 2, dims=8))),
        "-k",
        1,
    ]
    join += ["--approx", "--lists", 60, "--nprobe", 2]
    recall = nearjoin.json(*join)["recall"]
    assert recall["mean"] < 0.95
    assert nearjoin.json(*join, "--min-score", -1)["recall"] == recall


def test_the_sample_grows_to_vouch_for_a_high_recall(nearjoin, tmp_path):
    queries, base = in_clusters()
    report = nearjoin.json(*join_of(tmp_path, queries, base, "l2"), "--approx", "--recall", 0.999)
    assert report["method"] == "approx"
    assert report["recall"]["sample_queries"] > 350
    assert recalls(tmp_path / "out", queries, base, K, "l2").mean() >= 0.994


def test_a_sample_that_invalid_rows_have_thinned_vouches_for_nothing(nearjoin, tmp_path):
    queries, base = in_clusters()
    queries[np.arange(QUERIES) % 16 > 0] = np.nan
    join = [*join_of(tmp_path, queries, base, "l2"), "--invalid", "skip", "--approx", "--recall", 0.99]
    assert nearjoin.json(*join)["method"] == "exact"


def test_nprobe_goes_by_the_distance_to_the_centroids_alone(nearjoin, tmp_path):
    """Each query's copy is in its nearest list, although a tighter list may be nearly as near."""
    centres = 1.5 * noise(40, seed=0, dims=16)
    base = np.vstack([around(centres[:20], 10_000, 1, seed=1), around(centres[20:], 10_000, 0.1, seed=2)])
    join = [*join_of(tmp_path, base[:3000], base, "l2"), "--approx", "--lists", 64, "--nprobe", 1]
    nearjoin.run(*join)
    # Rounding may put a row on the other side of a border that it nearly touches.
    assert (neighbours_in(tmp_path / "out", K)[0][:, 0] != np.arange(3000)).sum() <= 3


@pytest.mark.parametrize(("copies", "spread", "asks_for_copies"), [(36_000, 1e-3, False), (8000, 1e-4, True)])
def test_nprobe_finds_the_nearest_list_beside_and_among_near_copies(
    nearjoin, tmp_path, copies, spread, asks_for_copies
):
    parts = [
        around(noise(40, seed=0, dims=4), 40_000 - copies, 0.3, seed=1),
        around(noise(1, seed=2, dims=4), copies, spread, seed=3),
    ]
    base = np.vstack(parts[::-1] if asks_for_copies else parts)
    assert_nearest_lists_are_probed(nearjoin, tmp_path, base)


@pytest.mark.parametrize("seed", [2, 3])
def test_nprobe_finds_the_nearest_list_beside_rows_of_huge_magnitude(nearjoin, tmp_path, seed):
    base = around(noise(40, seed=seed, dims=8), 20_000, 0.3, seed=1).astype(np.float64)
    for group, centre in enumerate(noise(3, seed=seed + 10, dims=8)):
        rows = slice(1000 * group, 1000 * group + 1000)
        base[rows] = (centre + 0.01 * base[rows]) * 10.0 ** (66 + 3 * group)
    assert_nearest_lists_are_probed(nearjoin, tmp_path, base)


def assert_nearest_lists_are_probed(nearjoin, tmp_path, base):
    queries, index = base[:4000], tmp_path / "index"
    join = [*join_of(tmp_path, queries, base, "l2"), "--index", index, "--approx", "--nprobe", 1]
    nearjoin.run(
        "index", "--base", tmp_path / "base.parquet", "--metric", "l2", "--lists", 200, "--out", index
    )
    nearjoin.run(*join)

    (file,) = index.glob("_data/*/_centroids.parquet")
    centroids = np.stack(pq.read_table(file)["vector"].to_numpy())
    distances = np.linalg.norm(queries[:, None].astype(np.float64) - centroids, axis=2)
    lists = read_table(index).sort_by("id")["centroid"].to_numpy()
    found = neighbours_in(tmp_path / "out", K)[0][:, 0]
    for query, nearest, row in zip(queries.astype(np.float64), distances.argmin(axis=1), found, strict=True):
        best = np.linalg.norm(base[lists == nearest] - query, axis=1).min(initial=np.inf)
        assert np.linalg.norm(base[row] - query) <= best * (1 + 1e-9)


@pytest.mark.parametrize("factor", [100, 1000])
def test_nprobe_finds_the_copies_of_rows_far_longer_than_the_rest(nearjoin, tmp_path, factor):
    base = around(noise(40, seed=0, dims=32), 40_000, 0.3, seed=1)
    base[:400] *= factor
    nearjoin.run(*join_of(tmp_path, base[:400], base, "l2"), "--approx", "--lists", 200, "--nprobe", 4)
    # Rows find their lists by descending a tree, which misplaces a few.
    assert (neighbours_in(tmp_path / "out", K)[0][:, 0] == np.arange(400)).mean() >= 0.97


@pytest.mark.parametrize("seed", range(3))
def test_rows_beside_many_near_copies_are_in_their_nearest_lists(nearjoin, tmp_path, seed):
    others = around(noise(40, seed=seed, dims=32), 8000, 0.3, seed=10)
    base = np.vstack([others, around(noise(1, seed=11, dims=32), 32_000, 1e-3, seed=12)])
    pq.write_table(make_table(base), tmp_path / "base.parquet")
    index = tmp_path / "index"
    nearjoin.run(
        "index", "--base", tmp_path / "base.parquet", "--metric", "l2", "--lists", 200, "--out", index
    )

    (file,) = index.glob("_data/*/_centroids.parquet")
    centroids = np.stack(pq.read_table(file)["vector"].to_numpy())
    own_lists = read_table(index).sort_by("id")["centroid"].to_numpy()[:2000]
    assert (np.linalg.norm(others[:2000, None] - centroids, axis=2).argmin(axis=1) == own_lists).mean() > 0.9
