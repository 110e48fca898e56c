"""The options that choose rows, in the forms that Python gives them."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, assert_nearest
from oracle import brute_force, make_table, read_table

import nearjoin

QUERY_IDS, BASE_IDS = np.arange(len(QUERIES)), np.arange(len(BASE))
SHOP_QUERIES = make_table(QUERIES, shop=QUERY_IDS % 3)
SHOP_BASE = make_table(BASE, shop=BASE_IDS % 3, country=BASE_IDS % 4)


def test_several_paths(tmp_path):
    pq.write_table(SHOP_BASE.slice(0, 400), first := tmp_path / "first,part.parquet")
    pq.write_table(SHOP_BASE.slice(400), second := tmp_path / "second.parquet")
    assert_nearest(nearjoin.join((first, second), [first, str(second)], 3), BASE, k=3)


def test_base_where():
    assert_nearest(
        nearjoin.join(QUERIES, SHOP_BASE, base_where="country IN (0, 2)"), allowed=BASE_IDS % 2 == 0
    )


def test_query_where():
    result = nearjoin.join(SHOP_QUERIES, SHOP_BASE, query_where="shop = 1", base_where="country IN (0, 2)")
    assert_nearest(result, allowed=(QUERY_IDS[:, None] % 3 == 1) & (BASE_IDS % 2 == 0))


@pytest.mark.parametrize("columns", ["shop", {"shop": "country"}])
def test_differ_on(columns):
    values = BASE_IDS % (3 if columns == "shop" else 4)
    result = nearjoin.join(SHOP_QUERIES, SHOP_BASE, differ_on=columns)
    assert_nearest(result, allowed=QUERY_IDS[:, None] % 3 != values)


@pytest.mark.parametrize("padding", [0, 200_000])
def test_where(padding):
    where = "base.country" + " " * padding + "> query.shop"
    result = nearjoin.join(SHOP_QUERIES, SHOP_BASE.to_pandas(), where=where)
    assert_nearest(result, allowed=QUERY_IDS[:, None] % 3 < BASE_IDS % 4)


def test_distinct_on():
    result = nearjoin.join(QUERIES, SHOP_BASE, distinct_on=["shop", "country"])
    rows = sorted(tuple(row.values()) for row in pa.table(result).to_pylist())
    assert rows == brute_force(SHOP_QUERIES, SHOP_BASE, 20, distinct_on=["shop", "country"])


@pytest.mark.parametrize("form", ["arrow", "pandas", "path"])
def test_exclude(tmp_path, form):
    allowed = np.random.default_rng(0).random((len(QUERIES), len(BASE))) < 0.5
    pairs = pa.table(list(np.nonzero(~allowed)), ["query_id", "base_id"])
    pq.write_table(pairs, path := tmp_path / "seen.parquet")
    seen = {"arrow": pairs, "pandas": pairs.to_pandas(), "path": path}[form]
    assert_nearest(nearjoin.join(QUERIES, BASE, exclude=seen), allowed=allowed)


def test_other_columns_of_the_pairs_are_not_read():
    seen = pd.DataFrame({"base_id": [5, 6], "note": [1, "a"]}, pd.Index([0, 0], name="query_id"))
    allowed = (QUERY_IDS[:, None] != 0) | ~np.isin(BASE_IDS, [5, 6])
    assert_nearest(nearjoin.join(QUERIES, BASE, len(BASE), exclude=seen), k=len(BASE), allowed=allowed)


@pytest.mark.parametrize("method", [{}, {"approx": True, "lists": 8, "nprobe": 8}], ids=["exact", "approx"])
@pytest.mark.parametrize("on_cluster", [False, True])
def test_all_at_once(cluster, tmp_path, method, on_cluster):
    unseen = np.random.default_rng(0).random((len(QUERIES), len(BASE))) < 0.5
    for day in ("1", "2"):
        result = nearjoin.join(
            SHOP_QUERIES,
            SHOP_BASE.append_column("maker", [BASE_IDS % 5]),
            out=tmp_path / "out",
            partition={"day": day},
            query_where="id >= 10",
            base_where="id < 800",
            match_on={"shop": "country"},
            differ_on={"shop": "maker"},
            exclude=pa.table(list(np.nonzero(~unseen)), ["query_id", "base_id"]),
            cluster=cluster if on_cluster else None,
            **method,
        )
        shops = QUERY_IDS[:, None] % 3
        passing = (QUERY_IDS[:, None] >= 10) & (BASE_IDS < 800)
        assert_nearest(result, allowed=unseen & passing & (shops == BASE_IDS % 4) & (shops != BASE_IDS % 5))
    assert len(read_table(tmp_path / "out")) == 2 * len(result)
