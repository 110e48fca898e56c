"""Few queries read an index's codes and few of its vectors, and get the rows that all would give."""

import json

import numpy as np
import pyarrow.compute as pc
import pytest
from harness import INPUT
from index_workspace import ALL_LISTS, BY_LISTS, K, Workspace
from minio import Minio
from oracle import brute_force, make_table, read_rows
from vectors import recalls

DIMS = 160
# No stripe of codes lies on scratch.
FROM_VECTORS = "--force-scratch"


def embedded(rows, seed):
    """Like real embeddings, they fill only some of their dimensions, and form no clear clusters."""
    directions = np.random.default_rng(0).standard_normal((12, DIMS), np.float32)
    random = np.random.default_rng(seed)
    return random.standard_normal((rows, 12), np.float32) @ directions + random.standard_normal(
        (rows, DIMS), np.float32
    )


def report_of(work, *options, **how):
    return json.loads(work.join("--json", *options, **how).stdout)


@pytest.fixture
def work(nearjoin, tmp_path):
    made = Workspace(nearjoin, tmp_path)
    made.set_queries(embedded(8, seed=1))
    return made


def index_rows(work, rows, *options):
    vectors = embedded(rows, seed=2)
    work.add("a", make_table(vectors, tag=np.arange(rows) % 3))
    work.build("--base-columns", "tag", *options)
    return vectors


@pytest.mark.parametrize(
    ("metric", "value"), [("cosine", np.float32), ("l2", np.float64), ("dot", np.float16)]
)
def test_an_exact_join_reads_a_third_at_most(work, metric, value):
    work.add("a", make_table(embedded(15_000, seed=2).astype(value)))
    work.build("--metric", metric, "--runs", 1)
    read = report_of(work, "--metric", metric)["bytes_read"]
    assert read_rows(work.out) == brute_force(work.queries, work.base_table(), K, metric)
    assert read < report_of(work, "--metric", metric, FROM_VECTORS)["bytes_read"] / 3


@pytest.mark.parametrize("method", [[], ["--approx", "--nprobe", 1]])
def test_a_zero_query_gets_exact_rows_with_no_vector_read(work, method):
    vectors = index_rows(work, 6000)
    work.set_queries(np.zeros((2, DIMS), np.float32))
    assert report_of(work, "--exclude-self", *method)["bytes_read"] < vectors.nbytes / 3
    assert read_rows(work.out) == brute_force(work.queries, work.base_table(), K, exclude_self=True)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--base-columns", "tag", "--passes", 2], {"base_columns": ["tag"]}),
        (["--exclude-self", *ALL_LISTS], {"exclude_self": True}),
        (["--differ-on", "id", *BY_LISTS], {"differ_on": ["id"]}),
        (["--min-score", 0.8, "--stripes", 3], {"threshold": 0.8}),
        (["--base-where", "tag = 1"], {}),
    ],
)
def test_options_mean_the_same(work, cluster, options, expected):
    vectors = index_rows(work, 6000)
    work.set_queries(vectors[:8])
    base = work.base_table()
    rows = brute_force(work.queries, base if expected else base.filter(pc.field("tag") == 1), K, **expected)
    for place in ([], ["--cluster", cluster.file]):
        assert report_of(work, *options, *place)["bytes_read"] < 0.9 * vectors.nbytes
        assert read_rows(work.out) == rows


def test_approx_keeps_its_recall_and_its_rows_anywhere(work, cluster):
    vectors = index_rows(work, 60_000)
    usual = embedded(800, seed=3)
    for queries in (usual, usual + 2 * usual[0], np.vstack([usual[:700], np.roll(usual[700:], 1, axis=1)])):
        work.set_queries(queries)
        assert report_of(work, "--approx")["method"] == "approx"
        assert recalls(work.out, queries, vectors, K).mean() > 0.945
    rows = read_rows(work.out)
    for options, env in [
        ([FROM_VECTORS], {}),
        (["--cluster", cluster.file], {}),
        (["--threads", 1], {"NEARJOIN_SIMD": "portable"}),
    ]:
        work.join("--approx", *options, env=env)
        assert read_rows(work.out) == rows


@pytest.mark.parametrize("hides", [True, False])
def test_refreshes_keep_codes_beside_their_vectors(work, hides):
    vectors = index_rows(work, 15_000, "--runs", 1)
    work.allow_deletion_vectors(hides)
    work.add("a", work.base_table().filter(np.arange(15_000) % 50 > 0))
    work.add("b", make_table(embedded(300, seed=4), 20_000 + np.arange(300), tag=np.arange(300)))
    work.build("--base-columns", "tag", "--runs", 1)
    assert work.rows_in(work.files()) == (15_300 if hides else 15_000)
    work.set_queries(np.vstack([vectors[[0, 1, 50, 14_999]], embedded(4, seed=4)]))
    assert report_of(work)["bytes_read"] < vectors.nbytes / 3
    assert read_rows(work.out) == brute_force(work.queries, work.base_table(), K)


@pytest.mark.parametrize("workers", [0, 2])
def test_a_damaged_vector_fails_the_join_that_needs_it(work, start_cluster, workers):
    vectors = index_rows(work, 3000, "--runs", 1)
    (file,) = work.index.glob("data/*/*.pq")
    content = bytearray(file.read_bytes())
    content[content.index(vectors[7].tobytes())] ^= 1
    file.write_bytes(content)
    place = ["--cluster", start_cluster(workers).file] if workers else []
    work.set_queries(-vectors[7:8])
    work.join(*place)
    work.set_queries(vectors[7:8])
    error = work.join(*place, code=INPUT).stderr
    assert file.name in error
    assert "checksum" in error


def test_s3_gives_single_vectors_and_caches_keep_them(work, start_cluster, tmp_path):
    vectors = embedded(70_000, seed=2)
    work.add("a", make_table(vectors))
    with Minio(tmp_path / "minio") as minio:
        work.index = f"{minio.new_bucket()}/index"
        work.build(env=minio.env)
        work.set_queries(queries := embedded(1, seed=1))
        assert report_of(work, env=minio.env)["bytes_read"] < vectors.nbytes / 3
        assert recalls(work.out, queries, vectors, K).min() == 1

        work.set_queries(queries := embedded(100, seed=1))
        assert report_of(work, env=minio.env)["bytes_read"] > vectors.nbytes
        reports = []
        # The first join fills the caches with vectors, and the second with codes.
        for is_damaged in (False, False, False, True):
            for piece in tmp_path.glob("cache/*/*") if is_damaged else []:
                piece.write_bytes(piece.read_bytes().replace(b"a", b"b"))
            cluster = start_cluster(2, "--cache", tmp_path / "cache", "--cache-size", "1G", env=minio.env)
            reports.append(report_of(work, "--cluster", cluster.file, env=minio.env))
            cluster.down()
            assert recalls(work.out, queries, vectors, K).min() == 1
        assert reports[2]["bytes_read"] < vectors.nbytes / 50
        assert reports[2]["bytes_from_cache"] < vectors.nbytes / 2
