"""What commit 17d5bdc stored still opens whole, and a job that it left unfinished finishes.

That commit wrote release_17d5bdc/, with paths and times as in samples.py. A copy cannot keep a file's
change time, so those were taken out of the records. Each join has `-k 3`, rows.parquet as its queries and
items/ as its base.

finished, finished.parquet   a join, the first with `--job-id done`
index                        an index of items/
decided                      a join that was killed between storing its outcome and publishing it
unfinished*                  jobs that were killed once they had written a part
state                        a cluster with one job committed, one cancelled and two unfinished
"""

from pathlib import Path

import pytest
from harness import CANCELLED
from oracle import read_rows
from samples import (
    APPROX,
    HERE,
    INDEX_ITEMS,
    JOIN_ITEMS,
    NIGHT,
    assert_serves_items,
    expected,
    lay_out_samples,
)


@pytest.fixture(autouse=True)
def samples(tmp_path, monkeypatch):
    lay_out_samples("release_17d5bdc", tmp_path)
    monkeypatch.chdir(tmp_path)


def test_a_finished_job_keeps_its_id(nearjoin):
    report = nearjoin.json(*JOIN_ITEMS, "--out", f"{HERE}/finished", "--job-id", "done")
    assert (report["state"], report["version"], report["result_rows"]) == ("committed", 0, 360)


@pytest.mark.parametrize("out", ["finished", "finished.parquet"])
def test_a_result_is_read_and_replaced(nearjoin, out):
    nearjoin.run(*JOIN_ITEMS, "--out", "fresh")
    assert nearjoin.json("digest", out)["digest"] == nearjoin.json("digest", "fresh")["digest"]
    nearjoin.run("join", "--queries", "rows.parquet", "--base", "rows.parquet", "-k", 3, "--out", out)
    assert read_rows(Path(out)) == expected()


@pytest.mark.parametrize(
    ("out", "options"),
    [
        ("decided", []),
        ("unfinished", ["--block-rows", 30]),
        ("unfinished.parquet", []),
        ("unfinished_filtered", ["--base-where", "id IS NOT NULL", "--invalid", "skip"]),
        ("unfinished_approx", [*APPROX, f"{HERE}/index"]),
    ],
)
def test_an_unfinished_join_finishes(nearjoin, out, options):
    records = Path(f".{out}.nearjoin" if out.endswith(".parquet") else f"{out}/_nearjoin")
    plan = (records / "jobs/night/plan.json").read_text()
    assert nearjoin.json(*JOIN_ITEMS, "--out", f"{HERE}/{out}", *options, *NIGHT)["run_id"] in plan
    assert read_rows(Path(out)) == expected("items")


@pytest.mark.parametrize("index", ["index", "unfinished_index"])
def test_an_index_serves_a_join_and_is_refreshed(nearjoin, index):
    if index == "index":
        assert_serves_items(nearjoin, index)
    nearjoin.run(*INDEX_ITEMS, "--out", f"{HERE}/{index}", *NIGHT)
    assert_serves_items(nearjoin, index)


def test_a_cluster_keeps_its_jobs(nearjoin, start_cluster):
    client = ["--cluster", start_cluster(1, "--state", f"{HERE}/state").file]
    assert [nearjoin.json("wait", job, *client)["version"] for job in ("done", "table")] == [0, 1]
    nearjoin.run("wait", "dropped", *client, code=CANCELLED)
    nearjoin.run("wait", "file", *client)
    assert read_rows(Path("on_cluster")) == read_rows(Path("on_cluster.parquet")) == expected("items")
