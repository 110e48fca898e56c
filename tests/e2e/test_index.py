"""nearjoin index, its refresh, and joins that use it."""

import shlex

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows, read_table, vectors_of
from vectors import clustered, recalls

K = 5
ALL_LISTS = ["--approx", "--nprobe", 10_000]


class Workspace:
    def __init__(self, nearjoin, folder):
        self.nearjoin = nearjoin
        self.base, self.index, self.out = folder / "base", folder / "index", folder / "out"
        self.queries_file = folder / "queries.parquet"
        self.base.mkdir()
        self.set_queries(clustered(40, 0.2, seed=0)[0])

    def set_queries(self, vectors):
        self.queries = make_table(vectors)
        pq.write_table(self.queries, self.queries_file)

    def add(self, name, table):
        pq.write_table(table, self.base / f"{name}.parquet")

    def add_rows(self, name, rows, world=0):
        """A file with no ids, so that a row's id is its position."""
        self.add(name, make_table(clustered(rows, 0.08, ord(name), world)[0]).drop_columns("id"))

    def base_table(self):
        table = pa.concat_tables(map(pq.read_table, sorted(self.base.iterdir())))
        return table if "id" in table.column_names else table.append_column("id", [np.arange(len(table))])

    def build(self, *options, **how):
        return self.nearjoin.run("index", "--base", self.base, "--out", self.index, *options, **how)

    def join(self, *options, **how):
        inputs = ["--queries", self.queries_file, "--base", self.base, "--index", self.index]
        return self.nearjoin.run("join", *inputs, "--out", self.out, "-k", K, *options, **how)

    def assert_exact_with_all_lists(self, *options, **expected):
        self.join(*ALL_LISTS, *options)
        assert read_rows(self.out) == brute_force(self.queries, self.base_table(), K, **expected)

    def files(self):
        return set(DeltaTable(self.index).file_uris())

    def companion(self, name):
        return self.index / DeltaTable(self.index).metadata().configuration["nearjoin.companions"] / name


@pytest.fixture
def work(nearjoin, tmp_path):
    return Workspace(nearjoin, tmp_path)


def test_is_an_ordinary_table_clustered_by_centroid(work):
    vectors = clustered(3000, 0.08, seed=1)[0]
    work.add("a", make_table(vectors, [f"row {n}" for n in range(3000)], price=np.arange(3000) / 4))
    work.build("--metric", "l2", "--lists", 30, "--base-columns", "price")
    index = read_table(work.index)
    assert index.column_names == ["centroid", "source_row", "vector", "id", "price"]
    lists, rows = index["centroid"].to_numpy(), index["source_row"].to_numpy()
    assert (np.diff(lists) >= 0).all()
    assert sorted(rows) == list(range(3000))
    assert (vectors_of(index) == vectors[rows]).all()
    assert index["id"].to_pylist() == [f"row {n}" for n in rows]
    centroids = vectors_of(pq.read_table(work.companion("_centroids.parquet")))
    nearest = np.linalg.norm(vectors[rows, None] - centroids, axis=2).argmin(axis=1)
    assert (nearest == lists).mean() > 0.99
    assert len(pl.read_delta(str(work.index)).filter(pl.col("centroid") == 7)) == (lists == 7).sum()


@pytest.mark.parametrize("metric", ["cosine", "l2", "dot"])
def test_a_join_meets_its_recall_and_exact_stays_exact(work, metric):
    queries, hot = clustered(3000, 0.2, seed=1)
    work.set_queries(queries)
    work.add_rows("a", 20_000)
    base = vectors_of(work.base_table())
    work.build("--metric", metric)
    work.join("--metric", metric, "--approx")
    found = recalls(work.out, queries, base, K, metric)
    assert 0.945 <= found.mean() < 1
    assert found[hot].mean() >= 0.945
    work.join("--metric", metric)
    assert recalls(work.out, queries, base, K, metric).min() == 1


@pytest.mark.parametrize("id_type", [pa.int16(), pa.uint64(), pa.string()])
def test_ids_and_carried_columns_come_back_as_from_the_base(work, id_type):
    vectors = clustered(300, 0, seed=1)[0].astype(np.float64).repeat(2, axis=0)
    ids = pa.array(np.arange(600)[::-1] // 3).cast(id_type)
    tags = pa.array([[n % 256, None] if n % 2 else None for n in range(600)], pa.list_(pa.uint8()))
    work.add("a", make_table(vectors, ids, tags=tags, serial=np.arange(600, dtype=np.uint64), spare=tags))
    work.build("--base-columns", "spare,serial,tags")
    work.assert_exact_with_all_lists("--base-columns", "tags,serial", base_columns=["tags", "serial"])


def test_has_the_same_rows_however_it_is_built(work, cluster):
    work.add_rows("a", 150_000)
    tables = []
    for options, env in [
        (["--threads", 1], {}),
        (["--threads", 3], {"NEARJOIN_SIMD": "portable"}),
        (["--cluster", cluster.file], {}),
    ]:
        work.index = work.index.with_name(f"index-{len(tables)}")
        work.build(*options, env=env)
        tables.append(read_table(work.index).sort_by("source_row"))
    assert tables[0] == tables[1] == tables[2]


def test_a_refresh_writes_only_what_changed_and_renumbers_rows(work):
    work.queries = work.queries.slice(0, 10)
    pq.write_table(work.queries, work.queries_file)
    for name in "bd":
        work.add_rows(name, 60_000)
    work.build()
    first = work.files()
    work.build()
    assert work.files() == first

    for name in "ace":
        work.add_rows(name, 700)
    work.build()
    second = work.files()
    assert first < second

    (work.base / "b.parquet").unlink()
    work.add_rows("c", 900)
    work.add_rows("f", 40_000)
    work.build()
    assert set() < first & work.files() < first
    assert not (second - first) & work.files()
    work.nearjoin.run("clean", "--out", work.index, "--retention", "0s")
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize(
    ("options", "more_rows", "world", "retrains"),
    [(["--lists", 200], 4000, 0, False), (["--lists", 200], 4000, 9, True), ([], 40_000, 0, True)],
)
def test_a_refresh_retrains_when_the_lists_no_longer_suit(work, options, more_rows, world, retrains):
    work.add_rows("a", 8000)
    work.build(*options)
    before = work.files()
    work.add_rows("b", more_rows, world)
    work.build(*options)
    assert before & work.files() == (set() if retrains else before)
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize("method", [[], ALL_LISTS])
@pytest.mark.parametrize(
    ("change", "options", "cause"),
    [
        (lambda work: work.add_rows("c", 10), [], "c.parquet is not in it"),
        (lambda work: work.add_rows("b", 500, world=1), [], "b.parquet has changed"),
        (lambda work: (work.base / "b.parquet").unlink(), [], "b.parquet is no longer in the base"),
        (lambda work: None, ["--metric", "dot"], "is for the metric cosine, not dot"),
    ],
)
def test_a_join_refuses_a_stale_index_and_says_how_to_refresh_it(work, method, change, options, cause):
    for name in "ab":
        work.add_rows(name, 500)
    work.build()
    change(work)
    error = work.join(*method, *options, code=INPUT).stderr
    assert cause in error
    assert not (work.out / "_delta_log").exists()
    work.nearjoin.run(*shlex.split(error.split("with: nearjoin ")[1]))
    work.join(*method, *options)


def test_a_join_refuses_an_index_without_its_columns(work):
    vectors = clustered(200, 0, seed=1)[0]
    other = make_table(vectors * 2)["vector"]
    work.add("a", make_table(vectors, price=np.arange(200), other=other))
    assert "does not exist" in work.join(code=INPUT).stderr
    work.build()
    assert "does not carry the column 'price'" in work.join("--base-columns", "price", code=INPUT).stderr
    assert "the ids in 'price'" in work.join("--base-id-column", "price", code=INPUT).stderr
    assert "not 'other'" in work.join("--base-vector-column", "other", code=INPUT).stderr


def test_refuses_to_carry_a_column_named_like_its_own(work):
    work.add("a", make_table(np.ones((5, 2)), Centroid=np.arange(5)))
    assert "'Centroid'" in work.build("--base-columns", "Centroid", code=USAGE).stderr


def test_rows_skipped_as_invalid_still_fail_a_join_that_does_not_skip(work):
    vectors = clustered(500, 0, seed=1)[0]
    vectors[17, 3] = np.nan
    work.add("a", make_table(vectors))
    assert "row 17" in work.build(code=INPUT).stderr
    work.build("--invalid", "skip")
    assert "row 17" in work.join(*ALL_LISTS, code=INPUT).stderr
    assert "kipped 1 " in work.join(*ALL_LISTS, "--invalid", "skip").stderr
    assert read_rows(work.out) == brute_force(work.queries, work.base_table().filter(np.arange(500) != 17), K)


def test_survives_compaction_but_not_deletion_by_another_tool(work):
    for name in "ab":
        work.add_rows(name, 600)
        work.build("--lists", 4)
    assert DeltaTable(work.index).optimize.compact()["numFilesRemoved"] == 2
    work.assert_exact_with_all_lists()
    DeltaTable(work.index).delete("source_row = 5")
    assert "has 1199 rows, but its base has 1200" in work.join(*ALL_LISTS, code=INPUT).stderr
    work.build("--lists", 4)
    work.assert_exact_with_all_lists()


def test_follows_a_delta_base(work):
    table = make_table(clustered(900, 0, seed=1)[0], country=["de", "fr", "us"] * 300)
    write_deltalake(work.base, table, partition_by="country")
    work.build("--base-columns", "country")
    DeltaTable(work.base).delete("country = 'fr' or id = 3")
    work.join(code=INPUT)
    work.join("--base-version", 0, *ALL_LISTS)
    work.build("--base-columns", "country")
    work.join("--base-columns", "country", *ALL_LISTS)
    assert read_rows(work.out) == brute_force(
        work.queries, read_table(work.base), K, base_columns=["country"]
    )


def test_an_empty_base_has_an_empty_index(work):
    work.add("a", make_table(np.ones((0, 16))))
    work.build()
    work.build()
    assert len(read_table(work.index)) == 0
    work.assert_exact_with_all_lists()
