"""join --approx, with lists trained on the fly."""

import numpy as np
import pytest
from deltalake import DeltaTable
from oracle import brute_force, make_table, read_rows, write_inputs
from vectors import DIMS, clustered, neighbours_in, recalls

QUERIES, BASE_ROWS, K = 4000, 30_000, 10


def approx_join(folder, queries, base, k=K):
    tables = (x if hasattr(x, "schema") else make_table(x) for x in (queries, base))
    return [*write_inputs(folder, *tables, row_group_size=5000), "-k", k, "--approx"]


def skewed():
    (queries, hot), (base, _) = clustered(QUERIES, 0.2, seed=1), clustered(BASE_ROWS, 0.08, seed=2)
    return queries, base, hot


@pytest.mark.parametrize(("metric", "recall"), [("cosine", 0.95), ("l2", 0.85), ("dot", 0.95), ("l2", 0.99)])
def test_meets_the_recall_overall_and_in_hot_clusters(nearjoin, tmp_path, metric, recall):
    queries, base, hot = skewed()
    if metric == "dot":
        base *= np.random.default_rng(0).lognormal(0, 0.4, (BASE_ROWS, 1))
    report = nearjoin.json(*approx_join(tmp_path, queries, base), "--metric", metric, "--recall", recall)
    found = recalls(tmp_path / "out", queries, base, K, metric)
    assert report["method"] == "approx"
    assert report["pairs"] < QUERIES * BASE_ROWS / 2
    assert found.mean() >= recall - 0.005
    assert found[hot].mean() >= recall - 0.005
    assert report["recall"]["mean"] == pytest.approx(found.mean(), abs=0.03)
    assert report["recall"]["worst_tenth"] == pytest.approx(np.sort(found)[: QUERIES // 10].mean(), abs=0.15)
    assert DeltaTable(tmp_path / "out").history()[0]["nearjoinReport"]["recall"] == pytest.approx(
        report["recall"]
    )


@pytest.mark.parametrize("metric", ["cosine", "dot"])
@pytest.mark.parametrize("options", [["--recall", 0.7], ["--nprobe", 1, "--lists", 500, "--passes", 3]])
def test_zero_queries_get_exact_rows_and_count_in_the_recall(nearjoin, tmp_path, metric, options):
    queries, base, _ = skewed()
    queries[::2] = 0
    report = nearjoin.json(*approx_join(tmp_path, queries, base), "--metric", metric, *options)
    found = neighbours_in(tmp_path / "out", K)[0]
    assert report["method"] == "approx"
    assert (found[::2] == np.arange(K)).all()
    nearjoin.run(*approx_join(tmp_path, queries, base), "--metric", metric, "--recall", 1)
    recall = (found[:, :, None] == neighbours_in(tmp_path / "out", K)[0][:, None]).any(axis=2).mean()
    assert report["recall"]["mean"] == pytest.approx(recall, abs=0.03)


def test_only_zero_queries_have_a_full_recall(nearjoin, tmp_path):
    join = approx_join(tmp_path, np.zeros((50, DIMS)), clustered(2000, 0, seed=2)[0])
    assert nearjoin.json(*join, "--lists", 20, "--nprobe", 1)["recall"]["mean"] == 1
    assert (neighbours_in(tmp_path / "out", K)[0] == np.arange(K)).all()


@pytest.mark.parametrize("shape", ["uniform", "foreign queries", "one cluster", "half identical", "sorted"])
def test_meets_the_recall_on_awkward_data(nearjoin, tmp_path, shape):
    queries, base, hot = skewed()
    random = np.random.default_rng(3)
    if shape == "uniform":
        queries, base = random.random((QUERIES, DIMS)), random.random((BASE_ROWS, DIMS))
    elif shape == "foreign queries":
        queries, _ = clustered(QUERIES, 0, seed=1, world=9)
    elif shape == "one cluster":
        queries = queries[hot][0] + random.normal(0, 0.05, queries.shape)
    elif shape == "half identical":
        base[::2] = queries[hot][0]
    else:
        queries, base = (x[np.argsort(x[:, 0])] for x in (queries, base))
    nearjoin.run(*approx_join(tmp_path, queries, base), "--metric", "l2")
    assert recalls(tmp_path / "out", queries, base, K, "l2").mean() >= 0.945


@pytest.mark.parametrize("layout", [[], ["--passes", 3]])
def test_the_recall_counts_queries_that_run_short_and_meet_every_row(nearjoin, tmp_path, layout):
    random = np.random.default_rng(0)
    tables = (make_table(random.random((rows, 16)), day=np.arange(rows) % 80) for rows in (2000, 20_000))
    join = [*write_inputs(tmp_path, *tables), "-k", K, "--where", "base.day = query.day", *layout]
    pairs = []
    for method in ([], ["--approx", "--nprobe", 4, "--lists", 100]):
        report = nearjoin.json(*join, *method)
        pairs.append({(query, row) for query, _, row, _ in read_rows(tmp_path / "out")})
    exact, found = pairs
    assert report["recall"]["mean"] == pytest.approx(len(exact & found) / len(exact), abs=0.03)


def test_a_rare_group_of_queries_gets_its_neighbours_in_every_layout(nearjoin, tmp_path):
    random = np.random.default_rng(0)
    centres = random.standard_normal((100, 32))
    queries, base = (
        np.resize(centres, (n, 32)) + random.normal(0, 0.3, (n, 32)) for n in (QUERIES, BASE_ROWS)
    )
    queries[:80], base[:900] = random.normal(0, 2, (80, 32)), random.normal(0, 2, (900, 32))
    join = [*approx_join(tmp_path, queries, base), "--metric", "l2"]
    assert nearjoin.json(*join)["pairs"] < QUERIES * BASE_ROWS / 2
    assert recalls(tmp_path / "out", queries, base, K, "l2")[:80].mean() >= 0.9
    expected = read_rows(tmp_path / "out")
    nearjoin.run(*join, "--block-rows", 300, "--stripes", 7)
    assert read_rows(tmp_path / "out") == expected


def test_most_of_the_sample_meets_only_the_lists_around_it(nearjoin, tmp_path):
    queries, base, _ = skewed()
    report = nearjoin.json(*approx_join(tmp_path, queries, base), "--metric", "l2", "--lists", 600)
    assert report["pairs"] < 1024 * BASE_ROWS * 0.75
    assert recalls(tmp_path / "out", queries, base, K, "l2").mean() >= 0.945


@pytest.mark.parametrize("lists", [[], ["--lists", 600]])
def test_rows_do_not_depend_on_how_the_job_runs(nearjoin, cluster, tmp_path, lists):
    queries, base, _ = skewed()
    queries[5] = base[::97] = 0
    join = [*approx_join(tmp_path, queries, base), *lists]
    recall = nearjoin.json(*join, "--threads", 1)["recall"]
    expected = read_rows(tmp_path / "out")
    for options, env in [
        (["--threads", 3, "--block-rows", 100, "--stripes", 5], {}),
        (["--stripes", 2, "--passes", 2], {}),
        (["--passes", 7, "--block-rows", 300], {}),
        (["--cluster", cluster.file, "--passes", 5, "--block-rows", 500], {}),
        (["--memory", "130M"], {"NEARJOIN_SIMD": "portable"}),
        (["--cluster", cluster.file, "--copies", 1], {}),
    ]:
        assert nearjoin.json(*join, *options, env=env)["recall"] == recall
        assert read_rows(tmp_path / "out") == expected


def test_rows_are_the_same_where_a_block_has_too_many_probes_for_memory(nearjoin, tmp_path):
    random = np.random.default_rng(0)
    join = [*approx_join(tmp_path, *(random.standard_normal((n, 32)) for n in (4000, 8000))), "--lists", 2000]
    assert nearjoin.json(*join)["recall"]["mean_probes"] > 200
    expected = read_rows(tmp_path / "out")
    for layout in (["--stripes", 2], ["--passes", 4]):
        nearjoin.run(*join, "--memory", "150M", *layout)
        assert read_rows(tmp_path / "out") == expected


def test_one_probe_of_small_lists_still_gives_k_rows(nearjoin, tmp_path):
    queries, base = clustered(200, 0.2, seed=1)[0], clustered(1000, 0.08, seed=2)[0]
    report = nearjoin.json(*approx_join(tmp_path, queries, base, k=50), "--lists", 100, "--nprobe", 1)
    found = recalls(tmp_path / "out", queries, base, 50)
    assert found.mean() < 1
    assert report["recall"]["mean"] == pytest.approx(found.mean())


def test_gives_k_rows_where_excluding_self_removes_whole_lists(nearjoin, tmp_path):
    base = clustered(2000, 0, seed=2)[0]
    base[:300] = base[0] + base[:300] / 100
    ids = np.r_[np.zeros(300, np.int64), 300:2000]
    join = approx_join(tmp_path, base[:1], make_table(base, ids))
    nearjoin.run(*join, "--lists", 50, "--nprobe", 1, "--exclude-self")
    assert neighbours_in(tmp_path / "out", K)[0].min() >= 300


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ([], {}),
        (["--lists", 20, "--nprobe", 20], {}),
        (["--lists", 20, "--recall", 1], {}),
        (["--nprobe", 1, "--match-on", "group"], {"match_on": ["group"]}),
        (
            ["--lists", 20, "--nprobe", 20, "--min-score", 1, "--keep-unmatched"],
            {"threshold": 1, "keep_unmatched": True},
        ),
        (
            ["--lists", 20, "--nprobe", 99, "--query-columns", "group", "--base-columns", "group"],
            {"query_columns": ["group"], "base_columns": ["group"]},
        ),
    ],
)
def test_equals_brute_force_where_nothing_is_left_out(nearjoin, tmp_path, options, expected):
    queries, base = (make_table(clustered(n, 0.1, seed=n)[0], group=np.arange(n) % 7) for n in (120, 900))
    report = nearjoin.json(*approx_join(tmp_path, queries, base), *options)
    assert read_rows(tmp_path / "out") == brute_force(queries, base, K, **expected)
    assert report["recall"]["mean"] == 1


def test_runs_exactly_where_probing_would_save_nothing(nearjoin, tmp_path):
    random = np.random.default_rng(0)
    queries, base = (random.standard_normal((n, 200), np.float32) for n in (2500, 17_000))
    assert nearjoin.json(*approx_join(tmp_path, queries, base))["method"] == "exact"
    assert recalls(tmp_path / "out", queries, base, K).min() == 1


def test_invalid_rows_fail_or_are_skipped_as_in_an_exact_join(nearjoin, tmp_path):
    queries, base = clustered(100, 0, seed=1)[0], clustered(800, 0, seed=2)[0]
    # The tables are read side by side, so each gets its bad row in a job of its own.
    for name, table, row in (("queries", queries, 3), ("base", base, 7)):
        good, table[row, 2] = table[row, 2], np.nan
        join = [*approx_join(tmp_path, queries, base), "--lists", 10, "--nprobe", 10]
        assert f"{name}.parquet, row {row}:" in nearjoin.run(*join, code=3).stderr
        table[row, 2] = good

    base[::50, 1], base[7, 2] = np.inf, np.nan
    join = [*approx_join(tmp_path, queries, base), "--lists", 10, "--nprobe", 10]
    assert "base.parquet, row 0:" in nearjoin.run(*join, code=3).stderr

    queries[3, 0] = np.nan
    join = [*approx_join(tmp_path, queries, base), "--lists", 10, "--nprobe", 10]
    assert nearjoin.json(*join, "--invalid", "skip")["skipped_rows"] == 18
    valid = [make_table(x).filter(np.isfinite(x).all(axis=1)) for x in (queries, base)]
    assert read_rows(tmp_path / "out") == brute_force(*valid, K)
