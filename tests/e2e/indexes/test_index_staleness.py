"""Joins refuse an index that no longer fits their base or their options, and say how to mend it."""

import os
import shlex
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Field, Schema, convert_to_deltalake, write_deltalake
from harness import INPUT
from index_workspace import ALL_LISTS, K, Workspace, add_folder, assert_joins_give
from oracle import brute_force, make_table, read_rows, read_table, write_inputs
from vectors import clustered


@pytest.fixture
def work(nearjoin, tmp_path):
    return Workspace(nearjoin, tmp_path)


@pytest.mark.parametrize("damage", [Path.unlink, lambda file: file.write_bytes(file.read_bytes()[:-20])])
def test_a_join_refuses_an_index_whose_moves_are_lost(work, damage):
    table = make_table(clustered(2000, 0, seed=1)[0])
    for rows in [table, table[::-1]]:
        work.add("a", rows)
        work.build()
    (moves,) = work.companion("").glob("_moves-*")
    damage(moves)
    assert "index" in work.join(*ALL_LISTS, code=INPUT).stderr
    work.build("--compact")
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
    error, index = work.follow_hint(*method, *options)
    assert cause in error
    assert not (work.out / "_delta_log").exists()
    work.join(*method)
    work.index = index
    work.join(*method, *options)


def test_a_hint_leaves_the_index_fit_for_its_other_joins(work):
    work.base = work.base.rename(work.base.with_name("the base's folder"))
    numbers = np.arange(3000)
    table = make_table(
        clustered(3000, 0.1, seed=1)[0], price=numbers / 4, size=numbers % 7, kind=numbers % 3, age=numbers
    )
    work.add("a", table)
    work.build("--base-columns", "size,price", "--lists", 5, "--runs", 3, "--seed", 9)
    first = work.files()
    work.add("a", table[::-1])
    work.follow_hint(*ALL_LISTS, "--base-row-ids", "--base-columns", "price")
    assert work.files() == first

    centroids = pq.read_table(work.companion("_centroids.parquet"))
    work.follow_hint(*ALL_LISTS, "--base-columns", "kind")
    assert pq.read_table(work.companion("_centroids.parquet")) == centroids
    for options in (["--base-where", "age > 2"], ["--base-id-column", "size"]):
        assert work.follow_hint(*ALL_LISTS, *options)[1] != work.index
    work.assert_exact_with_all_lists("--base-columns", "kind,size", base_columns=["kind", "size"])


def test_a_join_refuses_an_index_without_its_columns(work):
    vectors = clustered(200, 0, seed=1)[0]
    other = make_table(vectors * 2)["vector"]
    work.add("a", make_table(vectors, price=np.arange(200), other=other))
    assert "does not exist" in work.join(code=INPUT).stderr
    work.build()
    assert "does not carry the column 'price'" in work.join("--base-columns", "price", code=INPUT).stderr
    assert "the ids in 'price'" in work.join("--base-id-column", "price", code=INPUT).stderr
    assert "not 'other'" in work.join("--base-vector-column", "other", code=INPUT).stderr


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
    for name, rows in [("a", 1100), ("b", 100)]:
        work.add_rows(name, rows)
        work.build("--lists", 4)
    assert DeltaTable(work.index).optimize.compact()["numFilesRemoved"] == 2
    work.assert_exact_with_all_lists()
    DeltaTable(work.index).delete("source_row = 5")
    assert "deleted by another tool" in work.join(*ALL_LISTS, code=INPUT).stderr
    work.build("--lists", 4)
    work.assert_exact_with_all_lists()


@pytest.mark.parametrize("options", [["--base-where", "id != 9"], ["--invalid", "skip"]])
def test_rows_that_another_tool_deleted_are_not_taken_for_ones_left_out(work, options):
    work.add("a", make_table(clustered(1000, 0, seed=1)[0]))
    work.build(*options)
    DeltaTable(work.index).delete("id = 4")
    assert "another tool" in work.follow_hint(*ALL_LISTS, *options)[0]
    assert 4 in read_table(work.index)["id"].to_pylist()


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


def test_the_hint_mends_an_index_whose_base_has_lost_a_carried_column(nearjoin, tmp_path):
    numbers = np.arange(2000)
    base = make_table(np.random.default_rng(0).normal(size=(2000, 8)), lost=numbers, kept=numbers)
    join = [*write_inputs(tmp_path, base[:10], base), "--index", tmp_path / "index"]
    build = ["index", "--base", tmp_path / "base.parquet", "--base-columns", "lost,kept"]
    nearjoin.run(*build, "--out", tmp_path / "index")
    pq.write_table(base.drop_columns("lost"), tmp_path / "base.parquet")
    hint = nearjoin.json(*join, code=INPUT)["error"]["hint"]
    nearjoin.run(*shlex.split(hint.split("nearjoin ", 1)[1]))
    nearjoin.run(*join, "--base-columns", "kept")


def test_every_query_gets_k_rows_after_other_rows_came_under_the_old_times(nearjoin, tmp_path):
    random = np.random.default_rng(1)
    topics = 4 * random.normal(size=(100, 16))

    def save(name, rows, first_topic):
        np.save(
            tmp_path / name, topics[random.integers(first_topic, 100, rows)] + random.normal(size=(rows, 16))
        )
        os.utime(tmp_path / name, (0, 0))

    save("queries.npy", 500, 0)
    save("base.npy", 20_000, 0)
    nearjoin.run("index", "--base", "base.npy", "--out", "index", "--lists", 100, cwd=tmp_path)
    save("base.npy", 20_000, 50)
    join = ["join", "--queries", "queries.npy", "--base", "base.npy", "--out", "out", "-k", K]
    nearjoin.run(*join, "--index", "index", "--approx", "--nprobe", 1, cwd=tmp_path)
    assert read_table(tmp_path / "out").num_rows == 500 * K


@pytest.mark.parametrize(("folder", "value"), [("NULL", "NULL"), ("", None)])
def test_a_partition_value_that_becomes_or_ceases_to_be_null_is_a_change(work, folder, value):
    """A folder's name means one thing in plain files, and another once a Delta log declares it."""
    rows = make_table(clustered(600, 0.1, seed=1)[0])
    rows = rows.set_column(1, "vector", rows["vector"].cast(pa.list_(pa.float32())))
    add_folder(work, "region=eu", rows[:300])
    add_folder(work, f"region={folder}", rows[300:])
    work.build("--base-columns", "region")
    convert_to_deltalake(
        work.base, partition_by=Schema([Field("region", "string")]), partition_strategy="hive"
    )
    assert "has changed" in work.follow_hint(*ALL_LISTS, "--base-columns", "region")[0]
    base = rows.append_column("region", [["eu"] * 300 + [value] * 300])
    assert_joins_give(work, base, "--base-columns", "region", base_columns=["region"])


def test_a_join_reads_the_base_for_a_column_that_no_index_can_carry(work):
    base = make_table(clustered(500, 0.1, seed=1)[0], centroid=np.arange(500))
    work.add("a", base)
    work.build()
    assert_joins_give(work, base, "--base-columns", "centroid", base_columns=["centroid"])


def test_a_hint_names_the_cluster_of_the_join(work, start_cluster):
    work.add_rows("a", 500)
    cluster = start_cluster(1, "--threads", 1).file
    assert f"--cluster {cluster}" in work.follow_hint("--cluster", cluster)[0]
    work.assert_exact_with_all_lists("--cluster", cluster)


def test_a_hint_leaves_a_long_filter_in_its_file(work, tmp_path):
    work.add("a", make_table(clustered(500, 0.1, seed=1)[0]))
    (tmp_path / "filter.sql").write_text(f"id NOT IN {tuple(range(1000, 31_000))}")
    error = work.join("--base-where", f"@{tmp_path}/filter.sql", code=INPUT).stderr
    assert "--base-where @FILE" in error
    assert len(error) < 2000
