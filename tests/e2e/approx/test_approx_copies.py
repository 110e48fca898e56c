"""join --approx never misses a base row whose vector equals the query's."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from oracle import make_table, read_table, write_inputs

ROWS = 30_000


def embeddings(dims, rows=ROWS):
    """Unit vectors without clusters, so that a row's list is often not the nearest."""
    draw = np.random.default_rng(dims).standard_normal
    values = draw((rows, 40)) @ draw((40, dims)) + 4 * draw((rows, dims))
    return (values / np.linalg.norm(values, axis=1, keepdims=True)).astype(np.float16)


def assert_each_finds_itself(out, ids):
    rows = read_table(out)
    found = set(zip(rows["query_id"].to_pylist(), rows["base_id"].to_pylist(), strict=True))
    assert [each for each in ids if (each, each) not in found] == []


@pytest.mark.parametrize(
    "options",
    [
        ["--recall", 0.7],
        ["--min-score", 0.9],
        ["--nprobe", 1],
        ["--nprobe", 1, "--metric", "l2", "--passes", 3],
        ["--nprobe", 1, "--metric", "dot"],
        ["--nprobe", 1, "--match-on", "shop"],
    ],
    ids=lambda options: " ".join(map(str, options)),
)
def test_a_query_probes_the_list_of_its_copy(nearjoin, tmp_path, options):
    rows = make_table(embeddings(64), shop=np.arange(ROWS) % 2)
    join = write_inputs(tmp_path, rows, rows, row_group_size=5000)
    assert nearjoin.json(*join, "-k", 1, "--approx", "--lists", 1000, *options)["method"] == "approx"
    assert_each_finds_itself(tmp_path / "out", range(ROWS))


@pytest.mark.parametrize(("of_queries", "of_base"), [("f2", "f8"), ("f8", "f4")])
def test_a_copy_may_have_another_type(nearjoin, tmp_path, of_queries, of_base):
    """The rows lie so close together that rounding chooses their lists."""
    values = (1 + np.random.default_rng(0).integers(2, size=(ROWS, 64)) / 1024).astype(np.float16)
    values[:100] = embeddings(64, rows=100)
    tables = (make_table(values.astype(kind)) for kind in (of_queries, of_base))
    join = write_inputs(tmp_path, *tables, row_group_size=5000)
    nearjoin.run(*join, "-k", 1, "--approx", "--lists", 300, "--nprobe", 1)
    assert_each_finds_itself(tmp_path / "out", range(ROWS))


@pytest.mark.parametrize("metric", ["cosine", "dot"])
@pytest.mark.parametrize("queries", [3000, ROWS], ids=["sieved", "spilled"])
def test_the_sieve_spares_a_copy(nearjoin, tmp_path, metric, queries):
    """A bound in --where leaves the sieve on, and this one passes nothing but copies."""
    values = embeddings(192, rows=100_000).astype(np.float32)
    own_scores = np.ones(queries) if metric == "cosine" else (values[:queries].astype("f8") ** 2).sum(axis=1)
    asking = make_table(values[:queries], least=own_scores - 1e-9)
    join = write_inputs(tmp_path, asking, make_table(values), row_group_size=5000)
    join += ["-k", 1, "--metric", metric, "--where", "score >= query.least"]
    assert nearjoin.json(*join, "--approx", "--lists", 50, "--recall", 0.7)["method"] == "approx"
    assert_each_finds_itself(tmp_path / "out", range(queries))


def test_a_small_batch_finds_its_copies_in_a_refreshed_index(nearjoin, tmp_path):
    rows, base, index = make_table(embeddings(128)), tmp_path / "base", tmp_path / "index"
    base.mkdir()
    for name, some in {"old": rows.slice(1000), "new": rows.slice(0, 1000)}.items():
        pq.write_table(some, base / f"{name}.parquet")
        nearjoin.run("index", "--base", base, "--out", index, "--lists", 1000)
    pq.write_table(rows.slice(0, 2000), tmp_path / "queries.parquet")
    join = ["join", "--queries", tmp_path / "queries.parquet", "--base", base, "--out", tmp_path / "out"]
    nearjoin.run(*join, "-k", 1, "--approx", "--nprobe", 1, "--index", index)
    assert_each_finds_itself(tmp_path / "out", range(2000))
