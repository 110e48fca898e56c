"""What release 0.1.0 stored still opens whole, and a job that it left unfinished finishes.

release_0_1_0/ was written by that release, from rows.parquet: `finished` by a self-join with `-k 3 --job-id
done`, `index` by `index --lists 4`, and `unfinished` by a join that was stopped just before its outcome.
Records hold absolute paths, so every path went through HERE.
"""

import json
import os
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from oracle import brute_force, read_rows

HERE = "/proc/self/cwd"
JOIN = ["join", "--queries", f"{HERE}/rows.parquet", "--base", f"{HERE}/rows.parquet", "-k", 3]


@pytest.fixture(autouse=True)
def samples(tmp_path, monkeypatch):
    shutil.copytree(Path(__file__).parent / "release_0_1_0", tmp_path, dirs_exist_ok=True)
    os.utime(tmp_path / "rows.parquet", (1_700_000_000, 1_700_000_000))
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def expected(samples):
    rows = pq.read_table("rows.parquet")
    return brute_force(rows, rows, 3)


def neighbours(rows):
    return [row[:3] for row in rows]


def test_a_finished_job_keeps_its_report(nearjoin, tmp_path):
    stored = json.loads((tmp_path / "finished/_nearjoin/jobs/done/ending.json").read_text())["status"][
        "report"
    ]
    report = nearjoin.json(*JOIN, "--out", f"{HERE}/finished", "--job-id", "done")
    assert (report["state"], report["version"], report["result_rows"]) == ("committed", 0, 360)
    assert report["seconds"] == stored["seconds"]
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
        nearjoin.run(*JOIN, "--out", "out", "--approx", "--nprobe", 1000, "--index", f"{HERE}/index")
        assert read_rows(tmp_path / "out") == expected
        nearjoin.run("index", "--base", f"{HERE}/rows.parquet", "--out", f"{HERE}/index", "--lists", 4)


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
