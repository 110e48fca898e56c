"""What release 0.1.0 stored still opens whole, and a job that it left unfinished finishes.

That release wrote release_0_1_0/ from rows.parquet. Each join is a self-join with `-k 3`.

finished                       a join with `--job-id done`
index                          `index --lists 4`
decided                        a join that was killed between storing its outcome and publishing it
unfinished                     a join that was killed just before its outcome, as were those below
unfinished_approx              a join with APPROX
unfinished_index               `index --lists 4`
.unfinished.parquet.nearjoin   a join to one file, with no job id
"""

import json
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from oracle import brute_force, read_rows
from samples import APPROX, HERE, INDEX, JOIN, lay_out_samples


@pytest.fixture(autouse=True)
def samples(tmp_path, monkeypatch):
    lay_out_samples("release_0_1_0", tmp_path)
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def expected(samples):
    rows = pq.read_table("rows.parquet")
    return brute_force(rows, rows, 3)


def neighbours(rows):
    return [row[:3] for row in rows]


def test_a_finished_job_keeps_its_report(nearjoin, tmp_path):
    ending = json.loads((tmp_path / "finished/_nearjoin/jobs/done/ending.json").read_text())
    stored = ending["status"]["report"]
    stored |= stored.pop("counters")
    report = nearjoin.json(*JOIN, "--out", f"{HERE}/finished", "--job-id", "done")
    assert (report["state"], report["version"], report["result_rows"]) == ("committed", 0, 360)
    assert {field: report[field] for field in stored} == stored
    assert DeltaTable(tmp_path / "finished").version() == 0


def test_a_result_can_be_listed_replaced_and_cleaned(nearjoin, tmp_path, expected):
    out = tmp_path / "finished"
    (old_file,) = nearjoin.json("files", out)["files"]
    assert neighbours(read_rows(Path(old_file))) == neighbours(expected)
    assert nearjoin.json(*JOIN, "--out", out)["version"] == 1
    assert nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")["files"] == [old_file]
    assert read_rows(out) == expected


def test_an_index_serves_a_join_and_can_be_refreshed(nearjoin, tmp_path, expected):
    for version in (0, 1):
        assert DeltaTable(tmp_path / "index").version() == version
        nearjoin.run(*JOIN, "--out", "out", *APPROX, f"{HERE}/index")
        assert read_rows(tmp_path / "out") == expected
        nearjoin.run(*INDEX, "--out", f"{HERE}/index")


@pytest.mark.parametrize("on_cluster", [False, True])
def test_an_unfinished_job_finishes_with_one_versions_scores(
    nearjoin, start_cluster, tmp_path, expected, on_cluster
):
    out = tmp_path / "unfinished"
    old_parts = list(out.glob("_data/*/*.pq"))
    assert any(".pq" in record.read_text() for record in out.glob("_nearjoin/jobs/night/progress/*"))
    # Each old part has a score whose last bits differ, so none could be taken over unnoticed.
    assert not any(set(read_rows(part)) <= set(expected) for part in old_parts)
    if on_cluster:
        cluster = start_cluster(2, "--state", f"{HERE}/unfinished/_nearjoin")
        report = nearjoin.json("wait", "night", "--cluster", cluster.file)
    else:
        report = nearjoin.json(*JOIN, "--out", f"{HERE}/unfinished", "--job-id", "night", "--block-rows", 20)
        assert not any(part.exists() for part in old_parts)
    assert report["resumed_tasks"] == 0
    assert read_rows(out) == expected


def test_a_decided_job_publishes_the_parts_that_it_had(nearjoin, tmp_path, expected):
    (part,) = tmp_path.glob("decided/_data/*/*.pq")
    old_rows = read_rows(part)
    assert old_rows != expected
    nearjoin.run(*JOIN, "--out", f"{HERE}/decided", "--job-id", "night")
    assert read_rows(tmp_path / "decided") == old_rows


def test_an_unfinished_approximate_join_finishes(nearjoin, tmp_path, expected):
    out = f"{HERE}/unfinished_approx"
    report = nearjoin.json(*JOIN, "--out", out, "--job-id", "night", *APPROX, f"{HERE}/index")
    assert (report["method"], report["resumed_tasks"]) == ("approx", 0)
    assert read_rows(tmp_path / "unfinished_approx") == expected


def test_an_unfinished_index_is_finished_and_serves(nearjoin, tmp_path, expected):
    index = f"{HERE}/unfinished_index"
    nearjoin.run(*INDEX, "--out", index, "--job-id", "night")
    assert DeltaTable(tmp_path / "unfinished_index").count() == pq.read_table("rows.parquet").num_rows
    nearjoin.run(*JOIN, "--out", "out", *APPROX, index)
    assert read_rows(tmp_path / "out") == expected


def test_the_same_command_finishes_a_file_and_leaves_nothing_beside_it(nearjoin, tmp_path, expected):
    records = tmp_path / ".unfinished.parquet.nearjoin"
    (queued,) = (records / "queue").iterdir()
    assert nearjoin.json(*JOIN, "--out", f"{HERE}/unfinished.parquet")["job_id"] == queued.name
    assert read_rows(tmp_path / "unfinished.parquet") == expected
    assert not records.exists()
