"""What release 0.2.0 stored still opens whole, and a job that it left unfinished finishes.

That release wrote release_0_2_0/, with paths and times as in samples.py. Each join has `-k 3`, and
rows.parquet as its queries. items/ began as a copy of those rows. Then its second file was rewritten in
reverse, with three rows changed and three removed.

finished             a self-join with `--job-id done`
partitioned          the same for the partitions day=1 and day=2
index                an index of rows.parquet
refreshed            an index of items/, refreshed after the rewrite
decided              a self-join that was killed between storing its outcome and publishing it
decided_refresh      that refresh, killed at the same point
unfinished           a self-join that was killed when it had written some of its parts
unfinished_approx    the same with APPROX and the index
unfinished_filtered  a self-join with `--base-where "id > 5"`, killed just before its outcome
unfinished_passes    a join with items/, killed in the second of its two passes
unfinished_index     a build that was killed just before its outcome
unfinished_refresh   that refresh, killed at the same point
"""

import json
import os
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import INPUT
from oracle import read_rows, read_table
from samples import (
    APPROX,
    HERE,
    INDEX,
    INDEX_ITEMS,
    JOIN,
    JOIN_ITEMS,
    NIGHT,
    WRITTEN,
    assert_serves_items,
    expected,
    lay_out_samples,
)


@pytest.fixture(autouse=True)
def samples(tmp_path, monkeypatch):
    lay_out_samples("release_0_2_0", tmp_path)
    monkeypatch.chdir(tmp_path)


def test_a_finished_job_keeps_its_report(nearjoin):
    stored = json.loads(Path("finished/_nearjoin/jobs/done/ending.json").read_text())["status"]["report"]
    stored |= stored.pop("counters") | {"metric": "cosine"}
    report = nearjoin.json(*JOIN, "--out", f"{HERE}/finished", "--job-id", "done")
    assert (report["state"], report["version"], report["result_rows"]) == ("committed", 0, 360)
    assert {field: report[field] for field in stored} == stored
    assert DeltaTable("finished").version() == 0


def test_a_result_can_be_verified_replaced_and_cleaned(nearjoin, tmp_path):
    out = tmp_path / "finished"
    (old_file,) = nearjoin.json("files", out)["files"]
    assert read_rows(Path(old_file)) == expected()
    nearjoin.run("verify", *JOIN[1:], "--out", out)
    assert nearjoin.json(*JOIN_ITEMS, "--out", out)["version"] == 1
    assert nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")["files"] == [old_file]
    assert read_rows(out) == expected("items")


def test_a_partitioned_result_takes_more_nights(nearjoin):
    for day in (2, 3):
        nearjoin.run(*JOIN_ITEMS, "--out", "partitioned", "--partition", f"day={day}")
    nearjoin.run("clean", "--out", "partitioned", "--retention", "0s", "--delete")
    rows = read_rows(Path("partitioned"))
    for day, base in [("1", "rows.parquet"), ("2", "items"), ("3", "items")]:
        assert [row[:-1] for row in rows if row[-1] == day] == expected(base)


def test_an_index_serves_a_join_and_can_be_refreshed(nearjoin):
    for version in (0, 1):
        assert DeltaTable("index").version() == version
        nearjoin.run(*JOIN, "--out", "out", *APPROX, f"{HERE}/index")
        assert read_rows(Path("out")) == expected()
        nearjoin.run(*INDEX, "--out", f"{HERE}/index")


def test_an_index_serves_no_rows_of_a_file_that_one_of_the_same_size_and_time_replaced(nearjoin):
    before = expected()
    path = Path("rows.parquet")
    value = np.float32(pq.read_table(path)["vector"][0][0].as_py())
    path.write_bytes(path.read_bytes().replace(value.tobytes(), (-value).tobytes()))
    os.utime(path, (WRITTEN, WRITTEN))
    nearjoin.run(*JOIN, "--out", "out", *APPROX, f"{HERE}/index")
    assert read_rows(Path("out")) == expected() != before


@pytest.mark.parametrize("changes_again", [False, True])
def test_a_refreshed_index_serves_a_join_and_can_be_refreshed(nearjoin, changes_again):
    assert DeltaTable("refreshed").count() == 123
    assert_serves_items(nearjoin, "refreshed")
    if changes_again:
        pq.write_table(pq.read_table("items/a.parquet")[2:], "items/a.parquet")
    nearjoin.run(*INDEX_ITEMS, "--out", f"{HERE}/refreshed")
    nearjoin.run("clean", "--out", "refreshed", "--retention", "0s", "--delete")
    assert_serves_items(nearjoin, "refreshed")
    assert read_table(Path("refreshed")).num_rows == pq.read_table("items").num_rows


def test_a_decided_job_publishes_the_parts_that_it_had(nearjoin):
    (part,) = Path("decided").resolve().glob("_data/*/*.pq")
    nearjoin.run(*JOIN, "--out", f"{HERE}/decided", *NIGHT)
    assert nearjoin.json("files", "decided")["files"] == [str(part)]
    assert read_rows(Path("decided")) == expected()


@pytest.mark.parametrize("on_cluster", [False, True])
@pytest.mark.parametrize(
    ("out", "base", "command"),
    [
        ("unfinished", "rows.parquet", [*JOIN, "--block-rows", 10]),
        ("unfinished_approx", "rows.parquet", [*JOIN, "--block-rows", 10, *APPROX, f"{HERE}/index"]),
        ("unfinished_passes", "items", [*JOIN_ITEMS, "--block-rows", 30, "--passes", 2]),
    ],
)
def test_an_unfinished_join_finishes(nearjoin, start_cluster, out, base, command, on_cluster):
    if on_cluster:
        cluster = start_cluster(2, "--state", f"{HERE}/{out}/_nearjoin")
        nearjoin.run("wait", "night", "--cluster", cluster.file)
    else:
        nearjoin.run(*command, "--out", f"{HERE}/{out}", *NIGHT)
    assert read_rows(Path(out)) == expected(base)


def test_an_unfinished_join_with_a_filter_fails_with_the_cause(nearjoin):
    command = [*JOIN, "--base-where", "id > 5", "--out", f"{HERE}/unfinished_filtered"]
    assert "submit it again" in nearjoin.run(*command, *NIGHT, code=INPUT).stderr
    assert nearjoin.json(*command, "--job-id", "again")["version"] == 0


def test_the_same_command_without_an_id_passes_over_such_a_join(nearjoin):
    command = [*JOIN, "--base-where", "id > 5", "--out", f"{HERE}/unfinished_filtered"]
    assert nearjoin.json(*command)["job_id"] != "night"


def test_an_unfinished_index_is_finished_and_serves(nearjoin):
    index = f"{HERE}/unfinished_index"
    nearjoin.run(*INDEX, "--out", index, *NIGHT)
    assert DeltaTable("unfinished_index").count() == 120
    nearjoin.run(*JOIN, "--out", "out", *APPROX, index)
    assert read_rows(Path("out")) == expected()


@pytest.mark.parametrize("index", ["unfinished_refresh", "decided_refresh"])
def test_an_unfinished_refresh_is_finished_and_serves(nearjoin, index):
    assert nearjoin.json(*INDEX_ITEMS, "--out", f"{HERE}/{index}", *NIGHT)["version"] == 1
    assert_serves_items(nearjoin, index)
    nearjoin.run(*INDEX_ITEMS, "--out", f"{HERE}/{index}")
    assert_serves_items(nearjoin, index)
