"""join --approx on long vectors without clear clusters, whose lists are sieved and may be spilled."""

import numpy as np
import pytest
from oracle import make_table, read_rows, write_inputs
from vectors import neighbours_in

DIMS, BASE_ROWS, K = 192, 100_000, 5
# With so many queries the rows spill, and with so few they are only sieved.
QUERIES = {"sieved": 3000, "spilled": 30_000}
CHECKED = 1500


def embeddings(rows, seed):
    """They fill 64 dimensions evenly, so a query's neighbours lie in many lists."""
    mixing = np.random.default_rng(0).standard_normal((64, DIMS), np.float32)
    return np.random.default_rng(seed).standard_normal((rows, 64), np.float32) @ mixing


@pytest.fixture(name="base", scope="module")
def _base():
    values = embeddings(BASE_ROWS, seed=1)
    values[1:400:2] = values[:400:2]
    values[500] = 0
    return values


def join_of(folder, queries, base, **columns):
    tables = make_table(queries), make_table(base, **columns)
    return [*write_inputs(folder, *tables, row_group_size=5000), "-k", K, "--approx", "--lists", 50]


def merits_of(queries, base, metric):
    queries, base = queries.astype(np.float64), base.astype(np.float64)
    if metric == "cosine":
        queries, base = (x / np.linalg.norm(x, axis=1, keepdims=True).clip(1e-30) for x in (queries, base))
    products = queries @ base.T
    if metric != "l2":
        return products
    return -np.sqrt((queries**2).sum(axis=1)[:, None] + (base**2).sum(axis=1) - 2 * products)


@pytest.mark.parametrize(("kind", "metric"), [("sieved", "dot"), ("sieved", "l2"), ("spilled", "cosine")])
def test_meets_the_recall_with_true_scores_in_order(nearjoin, tmp_path, base, kind, metric):
    queries = embeddings(QUERIES[kind], seed=2)
    report = nearjoin.json(*join_of(tmp_path, queries, base), "--metric", metric)
    ids, scores = neighbours_in(tmp_path / "out", K)
    found = -scores if metric == "l2" else scores
    assert report["method"] == "approx"
    if kind == "spilled":
        assert report["recall"]["mean_probes"] < 15, "without spilling it takes 23 of the 50 lists"
    assert (np.diff(found) <= 0).all()
    assert (np.diff(ids)[np.diff(found) == 0] > 0).all()
    recalls = []
    for some in np.split(np.arange(CHECKED), 10):
        merits = merits_of(queries[some], base, metric)
        np.testing.assert_allclose(found[some], np.take_along_axis(merits, ids[some], 1), atol=1e-8)
        recalls.append(found[some] >= np.partition(merits, -K, axis=1)[:, -K, None] - 1e-9)
    assert np.mean(recalls) >= 0.945
    assert report["recall"]["mean"] == pytest.approx(np.mean(recalls), abs=0.03)


@pytest.mark.parametrize("kind", ["embeddings", "clusters"])
def test_lists_are_lengthened_only_where_the_sieve_gains(nearjoin, tmp_path, kind):
    rng = np.random.default_rng(4)
    values = rng.standard_normal((260_000, 32), np.float32) @ rng.standard_normal((32, DIMS), np.float32)
    if kind != "embeddings":
        centres = rng.standard_normal((100, DIMS), np.float32)[rng.integers(100, size=len(values))]
        values = 4 * centres + rng.standard_normal(values.shape, np.float32)
    queries, base = np.split(values, [200_000])
    join = [
        *write_inputs(tmp_path, make_table(queries), make_table(base), row_group_size=5000),
        "-k",
        K,
        "--approx",
    ]
    lists = nearjoin.json(*join)["recall"]["lists"]
    assert lists in (range(60, 70) if kind == "embeddings" else range(200, 240))
    merits = merits_of(queries[:500], base, "cosine")
    found = neighbours_in(tmp_path / "out", K)[1][:500]
    assert (found >= np.partition(merits, -K, axis=1)[:, -K, None] - 1e-9).mean() >= 0.94


def test_many_queries_spill_the_rows_and_probe_fewer_lists(nearjoin, tmp_path):
    probes = {}
    for kind, count in {"sieved": 3000, "spilled": 100_000}.items():
        folder = tmp_path / kind
        shape = ["--base-rows", BASE_ROWS, "--query-rows", count, "--dims", DIMS, "--text-like"]
        nearjoin.run("generate", "--out", folder, *shape)
        tables = ["--queries", folder / "queries", "--base", folder / "base", "--out", folder / "out"]
        report = nearjoin.json("join", *tables, "-k", K, "--approx", "--lists", 100)
        probes[kind] = report["recall"]["mean_probes"]
    assert probes["spilled"] < 0.6 * probes["sieved"]


@pytest.mark.parametrize("kind", QUERIES)
def test_rows_do_not_depend_on_how_the_job_runs(nearjoin, cluster, tmp_path, base, kind):
    queries = embeddings(QUERIES[kind], seed=2)
    queries[:200] = base[:200]
    queries[200] = 0
    queries[201, 8:] = 0
    queries[300:400] = np.random.default_rng(3).standard_normal((100, DIMS))
    join = [*join_of(tmp_path, queries, base, tag=np.arange(BASE_ROWS) * 2), "--base-columns", "tag"]
    recall = nearjoin.json(*join)["recall"]
    neighbours_in(tmp_path / "out", K)
    expected = read_rows(tmp_path / "out")
    for options, env in [
        (["--stripes", 5, "--stripe-by", "chunks", "--threads", 3], {"NEARJOIN_SIMD": "portable"}),
        (["--stripes", 3, "--passes", 2, "--force-scratch"], {}),
        (["--cluster", cluster.file, "--copies", 1, "--stripes", 7, "--stripe-by", "lists"], {}),
    ]:
        assert nearjoin.json(*join, *options, env=env)["recall"] == recall
        assert read_rows(tmp_path / "out") == expected


@pytest.mark.parametrize("kind", QUERIES)
def test_a_query_that_runs_short_gets_each_row_once(nearjoin, tmp_path, base, kind):
    """Most queries may have any row, and the first hundred only forty."""
    queries = embeddings(QUERIES[kind], seed=2)
    allowed = np.arange(BASE_ROWS) % 2500 == 7
    tables = (
        make_table(queries, seller=(np.arange(len(queries)) >= 100) * 2),
        make_table(base, seller=allowed.astype(np.int64)),
    )
    join = [*write_inputs(tmp_path, *tables, row_group_size=5000), "-k", 30, "--approx", "--lists", 50]
    assert nearjoin.json(*join, "--differ-on", "seller")["method"] == "approx"
    ids, _ = neighbours_in(tmp_path / "out", 30)
    best = np.argsort(-merits_of(queries[:100], base[allowed], "cosine"), axis=1)[:, :30]
    assert (ids[:100] == np.flatnonzero(allowed)[best]).all(axis=1).mean() >= 0.9


@pytest.mark.parametrize("kind", QUERIES)
def test_a_condition_and_groups_give_k_rows_in_any_layout(nearjoin, tmp_path, base, kind):
    """The first queries may have so few rows that they run short."""
    ids = np.arange(BASE_ROWS)
    join = join_of(tmp_path, embeddings(QUERIES[kind], seed=2), base, shop=ids % 999, is_late=ids >= 20)
    join += ["--where", "(query.id >= 100 OR NOT base.is_late) AND score < 0.6", "--distinct-on", "shop"]
    assert nearjoin.json(*join)["method"] == "approx"
    neighbours_in(tmp_path / "out", K)
    assert nearjoin.json("verify", *join[1:])["recall"] >= 0.93
    expected = read_rows(tmp_path / "out")
    nearjoin.run(*join, "--stripes", 3, "--passes", 2, "--force-scratch")
    assert read_rows(tmp_path / "out") == expected


@pytest.mark.parametrize(("every", "method"), [(2, "approx"), (50, "exact")])
def test_a_tight_threshold_finds_near_copies_whatever_ran_before(
    nearjoin, cluster, tmp_path, base, every, method
):
    queries = embeddings(QUERIES["spilled"], seed=2)
    queries[::every] = base[: len(queries) : every] + 0.3 * queries[::every]
    join = join_of(tmp_path, queries, base)
    report = nearjoin.json(*join, "--min-score", 0.9)
    assert report["method"] == method
    expected = read_rows(tmp_path / "out")
    found = {(query, row) for query, _, row, _ in expected if query < CHECKED}
    true = {
        (some[query], row)
        for some in np.split(np.arange(CHECKED), 10)
        for query, row in np.argwhere(merits_of(queries[some], base, "cosine") >= 0.9)
    }
    assert found <= true
    assert len(found) >= (0.945 if method == "approx" else 1) * len(true) > 0

    nearjoin.run(*join, "--cluster", cluster.file)
    warm = nearjoin.json(*join, "--min-score", 0.9, "--cluster", cluster.file)
    assert warm["recall"] == report["recall"]
    assert read_rows(tmp_path / "out") == expected
