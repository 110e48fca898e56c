"""Which files a table's paths take in, and which of its columns are read."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows

VECTORS = np.random.default_rng(8).normal(size=(60, 4)).astype(np.float32)
QUERIES = make_table(VECTORS[:5] + 1, shop=[0, 1, 2, 0, 1])
BASE = make_table(VECTORS, shop=np.arange(60) % 3)


@pytest.fixture
def join(tmp_path):
    """The start of a join of QUERIES, up to --base."""
    pq.write_table(QUERIES, tmp_path / "queries.parquet")
    return ["join", "--queries", tmp_path / "queries.parquet", "-k", 3, "--out", tmp_path / "out", "--base"]


def test_the_inside_of_a_delta_table_is_refused_also_behind_a_link(nearjoin, join, tmp_path):
    write_deltalake(tmp_path / "items", BASE, partition_by="shop")
    DeltaTable(tmp_path / "items").delete("id < 30")
    folder = tmp_path / "items/shop=1"
    (tmp_path / "link").symlink_to(folder)
    for base in (folder, folder / "*.parquet", next(folder.iterdir()), tmp_path / "link"):
        assert f"the Delta table {tmp_path / 'items'}," in nearjoin.run(*join, base, code=INPUT).stderr


def test_numbered_files_are_read_in_the_order_given(nearjoin, join, tmp_path):
    (tmp_path / "base").mkdir()
    parts = [tmp_path / f"base/part_{number}.npy" for number in range(12)]
    for part, rows in zip(parts, np.split(VECTORS, 12), strict=True):
        np.save(part, rows)
    for unclear in ([tmp_path / "base"], sorted(parts)):
        assert "part_11.npy comes before" in nearjoin.run(*join, *unclear, code=INPUT).stderr
    report = nearjoin.json(*join, *parts[:5], "--base", *parts[5:])
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)
    assert (report["query_id_column"], report["base_id_column"]) == ("id", None)


def test_the_output_may_lie_in_none_of_the_paths(nearjoin, tmp_path):
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        pq.write_table(BASE, tmp_path / name / "rows.parquet")
    join = ["join", "--queries", tmp_path / "a", "--base", tmp_path / "a", tmp_path / "b"]
    assert "is within the input" in nearjoin.run(*join, "--out", tmp_path / "b/out", code=USAGE).stderr


def test_the_columns_that_were_read_are_named(nearjoin, join, tmp_path):
    pq.write_table(BASE.rename_columns(["ID", "embedding", "store"]), tmp_path / "base.parquet")
    join += [tmp_path / "base.parquet", "--match-on", "shop=store"]
    done = nearjoin.run(*join)
    assert 'The base took vectors from "embedding" and ids from "ID".' in done.stdout + done.stderr
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3, match_on=["shop"])
    report = nearjoin.json(*join)
    assert (report["query_vector_column"], report["base_vector_column"]) == ("vector", "embedding")
    assert nearjoin.json("verify", *join[1:])["ok"]


def test_links_below_a_folder_lead_into_no_delta_table(nearjoin, join, tmp_path):
    write_deltalake(tmp_path / "items", BASE, partition_by="shop")
    folder = tmp_path / "items/shop=1"
    for name, target in {"to_folder": folder, "to_file": next(folder.iterdir())}.items():
        (tmp_path / name).mkdir()
        (tmp_path / name / "link").symlink_to(target)
        for base in (tmp_path / name, tmp_path / name / "link"):
            assert f"the Delta table {tmp_path / 'items'}," in nearjoin.run(*join, base, code=INPUT).stderr


def test_a_link_brings_no_file_in_twice(nearjoin, join, tmp_path):
    night, latest = tmp_path / "items/monday", tmp_path / "items/latest"
    night.mkdir(parents=True)
    pq.write_table(BASE, night / "rows.parquet")
    latest.symlink_to("monday")
    for paths in ([night.parent], [night, latest], [night.parent / "*/*"]):
        assert "are one file" in nearjoin.run(*join, *paths, code=USAGE).stderr
    nearjoin.run(*join, latest)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)


def test_a_glob_may_have_many_double_stars(nearjoin, join, tmp_path):
    folder = tmp_path.joinpath(*"abcdefghij")
    folder.mkdir(parents=True)
    pq.write_table(BASE, folder / "rows.parquet")
    (folder / "README").write_text("not a table")
    nearjoin.run(*join, f"{tmp_path}/a/{'**/' * 60}e/{'**/' * 60}*.parquet")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)


def test_unpadded_numbers_are_refused_whatever_follows_them(nearjoin, join, tmp_path):
    for digits in (1, 2):
        (folder := tmp_path / f"digits{digits}").mkdir()
        for number, rows in enumerate(np.split(VECTORS, 12)):
            np.save(folder / f"part_{number:0{digits}}_{'abcdefghijkl'[number]}7.npy", rows)
    assert "part_11_l7.npy comes before" in nearjoin.run(*join, tmp_path / "digits1", code=INPUT).stderr
    nearjoin.run(*join, tmp_path / "digits2")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)


def test_folders_of_codes_match_by_their_spelling(nearjoin, tmp_path):
    def join_on(query_codes, base_codes, code=0):
        paths = []
        for side, codes in {"queries": query_codes, "base": base_codes}.items():
            paths += [f"--{side}", tmp_path / f"{side}-{'-'.join(codes)}"]
            for each in codes:
                (folder := paths[-1] / f"code={each}").mkdir(parents=True, exist_ok=True)
                pq.write_table(make_table(VECTORS[:1], [each]), folder / "rows.parquet")
        return nearjoin.run("join", *paths, "--match-on", "code", "--out", tmp_path / "out", code=code)

    join_on(["7"], ["007", "07", "7"])
    assert [row[2] for row in read_rows(tmp_path / "out")] == ["7"]
    assert "may or may not be one value" in join_on(["7"], ["007", "8"], USAGE).stderr
    for one, other in (["7"], ["7.0"]), (["1e+06"], ["1000000"]), (["7", "7.5"], ["7.0", "7.5"]):
        assert "may or may not be one value" in join_on(one, other, USAGE).stderr


def test_a_pandas_index_that_was_lost_is_not_replaced_by_positions(nearjoin, join, tmp_path):
    frame = pd.DataFrame({"vector": list(VECTORS)}, index=pd.RangeIndex(1, 61, name="id"))
    pq.write_table(pa.Table.from_pandas(frame).slice(10), tmp_path / "base")
    assert 'lost its pandas index "id"' in nearjoin.run(*join, tmp_path / "base", code=INPUT).stderr
    nearjoin.run(*join, tmp_path / "base", "--base-row-ids")


def test_a_delta_table_partitioned_by_bytes(nearjoin, join, tmp_path):
    keys = [b"ab", b"\x00\xff"] * 30
    write_deltalake(tmp_path / "items", make_table(VECTORS, key=keys), partition_by="key")
    nearjoin.run(*join, tmp_path / "items", "--base-where", "key <> 'ab'", "--base-columns", "key")
    assert {(row[2] % 2, row[4]) for row in read_rows(tmp_path / "out")} == {(1, keys[1])}


def test_a_tensor_of_several_vectors_is_refused(nearjoin, join, tmp_path):
    for shape, code in {(60, 1, 4): 0, (60, 2, 2): INPUT}.items():
        tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS.reshape(shape))
        pq.write_table(pa.table({"vector": tensors}), tmp_path / "base")
        error = nearjoin.run(*join, tmp_path / "base", code=code).stderr
    assert "several vectors" in error


@pytest.mark.parametrize("glob", ["*", "part-*/*.parquet"])
def test_a_glob_leaves_out_no_link_to_nothing(nearjoin, join, tmp_path, glob):
    pq.write_to_dataset(BASE, tmp_path / "base/part-1")
    (tmp_path / "base/part-2").symlink_to(tmp_path / "share/part-2")
    assert "part-2 is a link to nothing" in nearjoin.run(*join, tmp_path / "base" / glob, code=INPUT).stderr


def test_a_stream_whose_log_is_out_of_reach_is_no_plain_folder(nearjoin, join, tmp_path):
    pq.write_to_dataset(BASE, tmp_path / "base/stream")
    (tmp_path / "base/stream/_spark_metadata").symlink_to(tmp_path / "share/log")
    assert "metadata is a link to nothing" in nearjoin.run(*join, tmp_path / "base", code=INPUT).stderr


def test_a_partition_with_an_underscore_is_no_link_to_nothing(nearjoin, join, tmp_path):
    pq.write_to_dataset(BASE, tmp_path / "base/_day=1")
    (tmp_path / "base/_day=2").symlink_to(tmp_path / "share/_day=2")
    assert "_day=2 is a link to nothing" in nearjoin.run(*join, tmp_path / "base", code=INPUT).stderr


@pytest.mark.parametrize("path", ["lake", "lake/items", "lake/items/shop=1"])
def test_a_delta_table_whose_log_is_out_of_reach_is_no_plain_folder(nearjoin, join, tmp_path, path):
    write_deltalake(tmp_path / "lake/items", BASE, partition_by="shop")
    (tmp_path / "lake/items/_delta_log").rename(tmp_path / "unmounted")
    (tmp_path / "lake/items/_delta_log").symlink_to(tmp_path / "share/log")
    assert "may be a Delta table" in nearjoin.run(*join, tmp_path / path, code=INPUT).stderr


def test_a_delta_log_is_found_above_the_served_folders(nearjoin, start_cluster, join, tmp_path):
    write_deltalake(tmp_path / "items", BASE, partition_by="shop")
    served = [f"--serve={tmp_path / name}" for name in ("queries.parquet", "out", "items/shop=1")]
    join += [tmp_path / "items/shop=1", "--cluster", start_cluster(1, *served).file]
    assert "the Delta table" in nearjoin.run(*join, code=INPUT).stderr


def test_a_served_share_may_come_late_and_have_hidden_links(nearjoin, start_cluster, join, tmp_path):
    (tmp_path / "items").symlink_to("share/items")
    served = [f"--serve={tmp_path / name}" for name in ("queries.parquet", "out", "items")]
    cluster = start_cluster(1, *served)
    pq.write_to_dataset(BASE, tmp_path / "share/items")
    (tmp_path / "items/_logs").symlink_to(tmp_path)
    nearjoin.run(*join, tmp_path / "items", "--cluster", cluster.file)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)


def test_a_chain_of_links_leads_through_no_delta_table(nearjoin, join, tmp_path):
    write_deltalake(tmp_path / "items", BASE, partition_by="shop")
    (file,) = (tmp_path / "items/shop=1").rename(tmp_path / "cold").iterdir()
    (tmp_path / "items/shop=1").symlink_to("../cold")
    for name, target in {"to_folder": "shop=1/", "to_file": f"shop=1/{file.name}"}.items():
        (tmp_path / name).mkdir()
        (tmp_path / name / "link").symlink_to(f"../items/{target}")
        for base in (tmp_path / name, tmp_path / name / "link", tmp_path / name / "*"):
            assert f"the Delta table {tmp_path / 'items'}," in nearjoin.run(*join, base, code=INPUT).stderr
    pq.write_to_dataset(BASE, tmp_path / "plain")
    (tmp_path / "beside").symlink_to("items/shop=1/../plain")
    nearjoin.run(*join, tmp_path / "beside")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)
