"""An index serves its own filter AND any condition on the columns that it carries."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT
from index_workspace import (
    ALL_LISTS,
    K,
    Workspace,
    add_folder,
    assert_joins_give,
    assert_rows_come_from_the_index,
)
from oracle import make_table, read_rows
from vectors import clustered, neighbours_in

ROWS = 1200
NUMBERS = np.arange(ROWS)
BASE = make_table(
    clustered(ROWS, 0.2, seed=1)[0],
    tag=pa.array(NUMBERS % 7, pa.uint8()),
    lang=pa.array(["en", "de", None] * (ROWS // 3)).dictionary_encode(),
    price=np.float32(NUMBERS % 10 / 10),
    other=NUMBERS % 2,
)
CARRIED = ["--base-columns", "tag,lang,price"]
ID, TAG, LANG, OTHER = map(pc.field, ["id", "tag", "lang", "other"])


@pytest.fixture
def work(nearjoin, tmp_path):
    return Workspace(nearjoin, tmp_path)


def add_thirds(work, base=BASE):
    for name, first in zip("abc", range(0, ROWS, ROWS // 3), strict=True):
        work.add(name, base.slice(first, ROWS // 3))


@pytest.mark.parametrize(
    ("own", "wanted", "passes"),
    [
        ("", "tag < 3 OR lang IS NULL", (TAG < 3) | LANG.is_null()),
        ("", "NOT lang = 'en'", LANG == "de"),
        ("", "price = 0.1", pa.array(NUMBERS % 10 == 1)),
        ("", "id >= 500", ID >= 500),
        ("other = 1", "tag IN (1, 2) and (other=1)", (OTHER == 1) & TAG.isin([1, 2])),
        (
            "other = 1 OR tag = 0",
            "(other = 1 OR tag = 0) AND id < 700",
            ((OTHER == 1) | (TAG == 0)) & (ID < 700),
        ),
        ("other = 1 AND tag > 0", "tag>0 AND other=1", (OTHER == 1) & (TAG > 0)),
    ],
)
def test_further_terms_choose_among_the_indexs_rows(work, own, wanted, passes):
    add_thirds(work)
    work.build(*CARRIED, *(["--base-where", own] if own else []))
    options = ["--base-where", wanted, "--base-columns", "tag"]
    assert_joins_give(work, BASE.filter(passes), *options, base_columns=["tag"])
    assert_rows_come_from_the_index(work, *options)


@pytest.mark.parametrize(
    "wanted", ["tag = 1", "other = 1 OR tag = 1", "NOT other = 1", "other = 1 AND price < 0.5"]
)
def test_a_wider_filter_or_another_column_takes_another_index(work, wanted):
    add_thirds(work)
    work.build("--base-columns", "tag", "--base-where", "other = 1")
    error, index = work.follow_hint("--base-where", wanted)
    assert "was built with the filter other = 1" in error
    assert ("does not carry the column 'price'" in error) == ("price" in wanted)
    assert index != work.index


@pytest.mark.parametrize(
    ("term", "passes"),
    [("tag <> 1", TAG != 1), ("lang NOT IN ('en')", LANG == "de"), ("NOT price = 3", ID != 3)],
)
def test_a_negation_brings_back_no_file_that_the_index_has_ruled_out(work, term, passes):
    base = BASE.drop_columns("price").append_column("price", pa.array(np.float64(NUMBERS)))
    add_thirds(work, base)
    work.build(*CARRIED, "--base-where", "price < 700")
    options = ["--base-where", f"price < 700 AND {term}"]
    assert_joins_give(work, base.slice(0, 700).filter(passes), *options)
    assert_rows_come_from_the_index(work, *options)


def test_ids_stay_positions_in_the_whole_table(work):
    add_thirds(work, BASE.rename_columns({"id": "number"}))
    work.build("--row-ids", "--base-columns", "number")
    assert_joins_give(work, BASE.slice(450), "--base-where", "number >= 450", "--row-ids")


def test_only_the_files_that_may_pass_must_be_fresh(work):
    add_thirds(work)
    work.build()
    work.add("a", BASE.slice(0, 10))
    assert_joins_give(work, BASE.slice(400), "--base-where", "id >= 400")
    assert "a.parquet has changed" in work.join("--base-where", "id >= 5", code=INPUT).stderr
    (work.base / "a.parquet").unlink()
    assert_joins_give(work, BASE.slice(400), "--base-where", "id >= 5")


def test_a_column_of_several_types_is_compared_as_each_file_has_it(work):
    work.add("a", BASE.slice(0, 600))
    work.add("b", BASE.slice(600).set_column(4, "price", [NUMBERS[600:] % 10 / 10]))
    work.build(*CARRIED)
    assert_joins_give(work, BASE.filter(NUMBERS % 10 == 1), "--base-where", "price = 0.1")


@pytest.mark.parametrize(
    ("wanted", "passes"), [("n > 9", ID >= 400), ("n > 9 OR tag = 1", (ID >= 400) | (TAG == 1))]
)
def test_folders_are_compared_as_the_numbers_that_they_spell(work, wanted, passes):
    for n in (9, 10, 11):
        add_folder(work, f"n={n}", BASE.slice(400 * (n - 9), 400))
    work.build("--base-columns", "n,tag")
    assert_joins_give(work, BASE.filter(passes), "--base-where", wanted)


def test_partitions_of_a_delta_table_whose_rows_have_moved(work, cluster):
    base = BASE.select(["id", "vector", "other"])
    write_deltalake(work.base, base, partition_by=["other"])
    work.build("--base-columns", "other")
    work.allow_deletion_vectors()
    DeltaTable(work.base).delete("id < 20")
    work.build("--base-columns", "other")
    assert_joins_give(work, base.filter((OTHER == 1) & (ID >= 20)), "--base-where", "other = 1")
    options = ["--base-where", "other = 0 AND id < 900"]
    assert_joins_give(work, base.slice(20, 880).filter(OTHER == 0), *options, "--cluster", cluster.file)
    assert_rows_come_from_the_index(work, *options)


def test_few_probes_still_give_k_rows(work):
    add_thirds(work)
    work.build(*CARRIED, "--lists", 40)
    work.join("--approx", "--nprobe", 1, "--base-where", "tag = 1 AND price = 0")
    assert (neighbours_in(work.out, K)[0] % 70 == 50).all()
    work.join(*ALL_LISTS, "--base-where", "tag = 1 AND price = 0.05", "--allow-empty")
    assert read_rows(work.out) == []


@pytest.mark.parametrize("queries", [3000, 9000], ids=["the index's lists", "lists of its own"])
def test_a_selective_filter_keeps_the_recall(work, queries):
    vectors, asked = clustered(200_000, 0.05, seed=1)[0], clustered(queries, 0.05, seed=2)[0]
    columns = {
        "chance": np.random.default_rng(1).standard_normal(len(vectors)),
        "side": np.float64(vectors[:, 0]),
    }
    work.add("a", make_table(vectors, **columns))
    work.set_queries(asked)
    work.build("--base-columns", "chance,side")
    for name, values in columns.items():
        recall = json.loads(work.join("--approx", "--json", "--base-where", f"{name} > 1.2").stdout)["recall"]
        found, passing = neighbours_in(work.out, K)[0], np.flatnonzero(values > 1.2)
        merits = asked[:1000] @ (vectors[passing] / np.linalg.norm(vectors[passing], axis=1, keepdims=True)).T
        true = passing[np.argpartition(merits, -K)[:, -K:]]
        assert (found[:1000, :, None] == true[:, None]).any(axis=1).mean() > 0.94
        assert (values[found] > 1.2).all()
        if name == "chance":
            assert (recall["lists"] == work.rows_in([work.companion("_centroids.parquet")])) == (
                queries == 3000
            )
