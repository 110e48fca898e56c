import logging
import os
import re
import subprocess

import numpy as np
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, all_scores, assert_nearest
from oracle import make_table

import nearjoin


@pytest.mark.parametrize(
    ("command", "options"),
    [("join", nearjoin.JoinOptions), ("dedup", nearjoin.DedupOptions), ("index", nearjoin.IndexOptions)],
)
def test_python_has_the_commands_options(command, options):
    text = subprocess.check_output([os.environ["NEARJOIN_BIN"], command, "--help"], text=True)
    offered = {
        name.replace("-", "_") for name in re.findall(r"^ +(?:-\w, +)?--([a-z-]+)", text, re.MULTILINE)
    }
    handled_otherwise = {
        "queries",
        "base",
        "table",
        "out",
        "exclude",
        "cluster",
        "detach",
        "json",
        "quiet",
        "verbose",
        "help",
    }
    assert offered - handled_otherwise == options.__optional_keys__


@pytest.mark.parametrize("metric", ["cosine", "dot", "l2"])
def test_metrics(metric):
    assert_nearest(nearjoin.join(QUERIES, BASE, 7, metric=metric), k=7, metric=metric)


def test_none_and_false_are_the_defaults():
    assert_nearest(nearjoin.join(QUERIES, BASE, metric=None, approx=np.False_, match_on=[], min_score=None))


@pytest.mark.parametrize("floor", [0, -0.25, np.float32(0.5)])
def test_min_score(floor):
    result = nearjoin.join(QUERIES, BASE, len(BASE), min_score=floor)
    assert_nearest(result, k=len(BASE), allowed=all_scores(QUERIES, BASE) >= floor)


def test_match_on_with_carried_columns():
    queries, base = (
        make_table(vectors, shop=np.arange(len(vectors)) % 3, day=np.arange(len(vectors)) % 2)
        for vectors in (QUERIES, BASE)
    )
    result = nearjoin.join(queries, base, match_on=["shop", "day"], base_columns="shop")
    assert_nearest(result, allowed=np.arange(len(QUERIES))[:, None] % 6 == np.arange(len(BASE)) % 6)
    rows = result.to_pandas()
    assert rows.iloc[:, -1].tolist() == (rows["base_id"] % 3).tolist()


def test_skipped_rows_are_logged(caplog):
    base = BASE.copy()
    base[4, 0] = np.nan
    with caplog.at_level(logging.WARNING, "nearjoin"):
        result = nearjoin.join(QUERIES, base, invalid="skip", progress=False)
    assert_nearest(result, allowed=np.arange(len(BASE)) != 4)
    assert "row 4" in caplog.text


def test_an_index_can_be_passed_to_a_join(tmp_path):
    pq.write_table(make_table(BASE), base := tmp_path / "base.parquet")
    index = nearjoin.index(base, tmp_path / "index", lists=4, deletion_vectors=True)
    assert index.report["base_rows"] == len(BASE)
    assert "deletionVectors" in next(tmp_path.glob("index/_delta_log/*.json")).read_text()
    assert_nearest(nearjoin.join(QUERIES, base, approx=True, index=index, nprobe=len(BASE)))


def test_approx_in_memory_meets_its_recall():
    found = nearjoin.join(QUERIES, BASE, approx=True, recall=0.9).to_numpy().base_ids
    true = np.argsort(-all_scores(QUERIES, BASE))[:, :20]
    assert np.mean([np.isin(*pair) for pair in zip(found, true, strict=True)]) >= 0.895
