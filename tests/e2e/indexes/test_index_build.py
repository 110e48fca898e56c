"""Building an index, and joins that use it."""

import itertools
import json
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE
from index_workspace import ALL_LISTS, K, Workspace
from oracle import brute_force, make_table, read_rows, read_table, vectors_of
from vectors import clustered, recalls


@pytest.fixture
def work(nearjoin, tmp_path):
    return Workspace(nearjoin, tmp_path)


def test_is_an_ordinary_table_clustered_by_centroid(work):
    vectors = clustered(3000, 0.08, seed=1)[0]
    work.add("a", make_table(vectors, [f"row {n}" for n in range(3000)], price=np.arange(3000) / 4))
    work.build("--metric", "l2", "--lists", 30, "--base-columns", "price")
    index = read_table(work.index)
    assert index.column_names == [
        "centroid",
        "source_row",
        "vector",
        "id",
        "price",
        "digest_high",
        "digest_low",
    ]
    lists, rows = index["centroid"].to_numpy(), index["source_row"].to_numpy()
    assert (np.diff(lists) >= 0).all()
    assert sorted(rows) == list(range(3000))
    assert (vectors_of(index) == vectors[rows]).all()
    assert index["id"].to_pylist() == [f"row {n}" for n in rows]
    centroids = vectors_of(pq.read_table(work.companion("_centroids.parquet")))
    nearest = np.linalg.norm(vectors[rows, None] - centroids, axis=2).argmin(axis=1)
    assert (nearest == lists).mean() > 0.99
    assert len(pl.read_delta(str(work.index)).filter(pl.col("centroid") == 7)) == (lists == 7).sum()


def test_gets_its_lists_where_a_filter_drops_the_start_of_every_file(work):
    files, rows = 64, 2000
    vectors = clustered(files * rows, 0.08, seed=1)[0]
    for ids in np.split(np.arange(files * rows), files):
        work.add(f"{ids[0]:06}", make_table(vectors[ids], ids, hour=np.arange(rows) * 24 // rows))
    work.build("--lists", 20, "--base-where", "hour >= 12")
    assert len(read_table(work.index)["centroid"].unique()) == 20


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


def test_a_list_lies_in_one_file_unless_it_is_huge(work, cluster):
    work.add_rows("a", 150_000)
    work.build("--cluster", cluster.file)
    ranges = sorted(pl.scan_parquet(file).collect()["centroid"].unique().to_list() for file in work.files())
    assert len(ranges) > 4
    assert all(max(earlier) <= min(later) for earlier, later in itertools.pairwise(ranges))


def test_is_the_same_where_memory_cannot_hold_the_base(work):
    work.add("a", make_table(np.random.default_rng(1).standard_normal((200_000, 128), dtype="float32")))
    tables = []
    for memory in ["2G", "160M"]:
        work.index = work.index.with_name(memory)
        work.build("--lists", 50, "--threads", 2, "--memory", memory, "--job-id", "build")
        plan = json.loads((work.index / "_nearjoin/jobs/build/plan.json").read_text())
        assert plan["layout"].get("base_on_scratch", False) == (memory == "160M")
        tables.append(read_table(work.index).sort_by("source_row"))
    assert tables[0] == tables[1]


@pytest.mark.parametrize("method", [[], ALL_LISTS])
@pytest.mark.parametrize(("stripes", "reads_runs"), [(3, True), (40, False)])
def test_holders_read_their_runs_if_there_are_enough(work, cluster, method, stripes, reads_runs):
    vectors = clustered(3000, 0.3, seed=1)[0].repeat(2, axis=0)
    carrying = ["--base-columns", "serial", "--base-row-ids"]
    for name, rows in [("b", vectors), ("b", vectors[:30:-1]), ("a", vectors[:90])]:
        work.add(name, make_table(rows, serial=np.arange(len(rows))).drop_columns("id"))
        work.build("--lists", 9, "--runs", 12, *carrying)
    layout = ["--cluster", cluster.file, "--stripe-by", "lists", "--stripes", stripes]
    job = json.loads(work.join(*method, *layout, *carrying, "--json").stdout)["job_id"]
    assert read_rows(work.out) == brute_force(work.queries, work.base_table(), K, base_columns=["serial"])
    (plan,) = (json.loads(file.read_text()) for file in cluster.folder.glob(f"**/jobs/{job}/plan.json"))
    assert ("stripe_of_run" in (plan["approx"]["index"] if method else plan["exact_index"])) == reads_runs


def test_a_join_is_planned_without_opening_the_indexs_files(work):
    work.add_rows("a", 3000)
    work.build("--runs", 3)
    for file in map(Path, work.files()):
        file.write_bytes(bytes(file.stat().st_size))
    inputs = ["--queries", work.queries_file, "--base", work.base, "--index", work.index]
    work.nearjoin.run("explain", *inputs, "-k", K, *ALL_LISTS)
    assert "lists-" in work.join(*ALL_LISTS, code=INPUT).stderr


def test_refuses_to_carry_a_column_named_like_its_own(work):
    work.add("a", make_table(np.ones((5, 2)), Centroid=np.arange(5)))
    assert "'Centroid'" in work.build("--base-columns", "Centroid", code=USAGE).stderr


def test_an_empty_base_has_an_empty_index(work):
    work.add("a", make_table(np.ones((0, 16))))
    work.build()
    work.build()
    assert len(read_table(work.index)) == 0
    work.assert_exact_with_all_lists()


def test_a_base_with_no_valid_row_gives_an_empty_index(work):
    work.add("a", pa.table({"id": [1, 2], "vector": pa.array([None, []], pa.list_(pa.float32()))}))
    work.build("--invalid", "skip")
    assert len(read_table(work.index)) == 0
