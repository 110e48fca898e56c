import datetime
import enum
import inspect
import os
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace
from uuid import UUID

import numpy as np
import pandas as pd
import pytest
from deltalake import DeltaTable
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin

REQUIRED = {
    "join": {"queries": QUERIES, "base": BASE},
    "dedup": {"table": BASE, "min_score": 0.9},
    "index": {"base": "base", "out": "out"},
    "submit": {"queries": "queries", "base": "base", "out": "out", "cluster": "./cluster.json"},
    "wait": {"job_id": "night", "cluster": "./cluster.json"},
    "cancel": {"job_id": "night", "cluster": "./cluster.json"},
    "local_cluster": {"workers": 1},
    "ray_cluster": {"workers": 1},
    "spark_cluster": {"spark": SimpleNamespace(sparkContext=None), "workers": 1},
}


@pytest.fixture(autouse=True)
def in_empty_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("name", [n for n in nearjoin.__all__ if inspect.isfunction(getattr(nearjoin, n))])
def test_no_argument_takes_an_arbitrary_object(name):
    function = getattr(nearjoin, name)
    keywords = dict(inspect.signature(function).parameters)
    if options := keywords.pop("options", None):
        keywords |= options.annotation.__args__[0].__annotations__
    for keyword in keywords:
        with pytest.raises((TypeError, nearjoin.InputError), match=f"^{keyword} must be .*, not object"):
            function(**{**REQUIRED[name], keyword: object()})
    assert os.listdir() == []


def test_a_table_object_does_not_become_a_folders_name():
    earlier = nearjoin.join(QUERIES, BASE, 1, out="matches")
    for out in (DeltaTable("matches"), earlier, b"matches", ["matches"], 7, True):
        with pytest.raises(
            TypeError, match=r"out must be str \| PathLike\[str\] \| IcebergTable \| None, not"
        ):
            nearjoin.join(QUERIES, BASE, out=out)
    assert os.listdir() == ["matches"]


@pytest.mark.parametrize(
    ("keyword", "value"),
    [
        ("job_id", True),
        ("threads", np.True_),
        ("min_score", False),
        ("k", "--approx"),
        ("approx", "no"),
        ("metric", ["l2", "dot"]),
        ("base_columns", ["id", None]),
        ("base_columns", {"id": "key"}),
        ("match_on", {"id": 1}),
        ("match_on", iter(["id"])),
        ("partition", {"day": [1]}),
    ],
)
def test_a_value_of_another_type_is_refused(keyword, value):
    with pytest.raises(TypeError, match=f"^{keyword} must be"):
        nearjoin.join(BASE, BASE, **{keyword: value}, exclude_self=True)


def test_text_that_looks_like_an_option_stays_a_value():
    result = nearjoin.join(BASE, BASE, 1, job_id="--approx", out="--row-ids", exclude_self=True)
    assert (result.report["job_id"], os.listdir()) == ("--approx", ["--row-ids"])
    assert not (result.to_numpy().base_ids[:, 0] == np.arange(len(BASE))).any()


def test_equivalents_of_the_plain_types_are_taken():
    places = enum.Enum("Places", {"OUT": "matches"}, type=str)
    base = make_table(BASE, shop=np.arange(len(BASE)))
    options = {"base_columns": pd.Index(["shop"]), "partition": {"day": datetime.date(2027, 1, 5)}}
    assert_nearest(nearjoin.join(QUERIES, base, np.int64(3), out=places.OUT, **options), k=3)
    assert DeltaTable("matches").partitions() == [{"day": "2027-01-05"}]


def test_a_url_in_a_path_object_does_not_become_a_folder():
    with pytest.raises(nearjoin.UsageError, match="one slash"):
        nearjoin.join(QUERIES, BASE, out=Path("s3://bucket/matches"))
    assert os.listdir() == []


@pytest.mark.parametrize("value", [Decimal("1.50"), UUID(int=7)])
def test_a_partition_takes_values_that_have_one_text(value):
    nearjoin.join(QUERIES, BASE, 1, out="matches", partition={"key": value})
    assert DeltaTable("matches").partitions() == [{"key": str(value)}]


@pytest.mark.parametrize("value", [None, pd.NaT, pd.NA, np.datetime64("NaT", "D"), np.nan, Decimal("NaN")])
def test_a_missing_value_names_no_partition(value):
    with pytest.raises((nearjoin.UsageError, TypeError), match="partition"):
        nearjoin.join(QUERIES, BASE, 1, out="matches", partition={"day": value})
    assert os.listdir() == []
