"""Partitions of an output, its list of files, one file from a cluster, and what a commit records."""

import os
import shutil
import subprocess
from pathlib import Path

import duckdb
import numpy as np
import polars as pl
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE, WRONG_RESULT, wait_until
from oracle import brute_force, make_table, read_rows, write_inputs

QUERIES = make_table(np.random.default_rng(1).normal(size=(30, 8)))
BASE = make_table(np.random.default_rng(2).normal(size=(300, 8)), tag=np.arange(300))
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
AS_NOBODY += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]


@pytest.fixture
def join(tmp_path):
    return write_inputs(tmp_path, QUERIES, BASE)


def rows_of_days(ks):
    return sorted((*row, day) for day, k in ks.items() for row in brute_force(QUERIES, BASE, k))


def test_partitions_accumulate_and_a_rerun_replaces_only_its_own(nearjoin, cluster, join, tmp_path):
    out, ks = tmp_path / "out", {}
    # Enough nights for a checkpoint, and values that a reader could take for numbers or dates.
    for night in range(12):
        day = ["2027-01-05", "2027-01-06", "007", "a.b_c"][night % 4]
        ks[day] = night + 1
        where = ["--cluster", cluster.file] if night % 2 else []
        assert nearjoin.json(*join, "-k", ks[day], "--partition", f"day={day}", *where)["version"] == night
    assert list(out.glob("_delta_log/*.checkpoint.parquet"))
    assert len(nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")["files"]) >= 8

    assert sorted(read_rows(out)) == rows_of_days(ks)
    assert sorted(pl.read_delta(str(out)).rows()) == rows_of_days(ks)
    one_day = pl.scan_delta(str(out)).filter(pl.col("day") == "007").collect()
    assert sorted(one_day.rows()) == rows_of_days({"007": ks["007"]})
    files = nearjoin.run("files", out, "--partition", "day=007").stdout.splitlines()
    assert sorted(duckdb.read_parquet(files, hive_partitioning=False).fetchall()) == sorted(
        brute_force(QUERIES, BASE, ks["007"])
    )


def test_verify_digest_and_explain_take_one_partition(nearjoin, join, tmp_path):
    out, options = tmp_path / "out", join[1:]
    for day, k in {"a": 1, "b": 2}.items():
        nearjoin.run(*join, "-k", k, "--partition", f"day={day}")
    nearjoin.run("explain", *options, "--partition", "day=b")
    assert nearjoin.json("verify", *options, "-k", 2, "--partition", "day=b")["result_rows"] == 60
    for wrong_day in "ac":
        nearjoin.run("verify", *options, "-k", 2, "--partition", f"day={wrong_day}", code=WRONG_RESULT)
    assert "--partition" in nearjoin.run("verify", *options, "-k", 2, code=INPUT).stderr

    nearjoin.run(*write_inputs(tmp_path, QUERIES, BASE, "b.parquet"), "-k", 2)
    alone = nearjoin.json("digest", tmp_path / "b.parquet")
    assert nearjoin.json("digest", out, "--partition", "day=b") == alone
    assert nearjoin.json("digest", out)["result_rows"] == 90
    for result in (out, tmp_path / "b.parquet"):
        refusal = nearjoin.run("digest", result, "--partition", "night=b", code=USAGE).stderr
        assert "not partitioned by night" in refusal


def test_another_tool_can_drop_a_partition(nearjoin, join, tmp_path):
    out = tmp_path / "out"
    for day in "ab":
        nearjoin.run(*join, "-k", 1, "--partition", f"day={day}")
    DeltaTable(out).delete("day = 'a'")
    nearjoin.run(*join, "-k", 2, "--partition", "day=c")
    nearjoin.run("clean", "--out", out, "--retention", "0s", "--delete")
    assert not list(out.glob("*data/*/day=a/*"))
    assert sorted(read_rows(out)) == rows_of_days({"b": 1, "c": 2})


def test_a_job_that_would_drop_or_spoil_partitions_is_refused(nearjoin, join, tmp_path):
    assert "column named 'score'" in nearjoin.run(*join, "--partition", "Score=1", code=USAGE).stderr
    for text in ("day", "day=", "=1", "day=a/b", "day=..", "a b=1"):
        assert "KEY=VALUE" in nearjoin.run(*join, "--partition", text, code=USAGE).stderr
    assert not (tmp_path / "out").exists()
    nearjoin.run(*join, "--partition", "day=1")
    assert "partitioned by day" in nearjoin.run(*join, code=USAGE).stderr
    assert "partitioned by day" in nearjoin.run(*join, "--partition", "week=1", code=USAGE).stderr
    named = write_inputs(tmp_path, QUERIES, BASE.set_column(0, "id", BASE["id"].cast("string")))
    assert "'base_id: string'" in nearjoin.run(*named, "--partition", "day=2", code=USAGE).stderr
    assert DeltaTable(tmp_path / "out").version() == 0

    plain = write_inputs(tmp_path, QUERIES, BASE, "plain")
    nearjoin.run(*plain)
    assert "has no partitions" in nearjoin.run(*plain, "--partition", "day=1", code=USAGE).stderr
    one_file = write_inputs(tmp_path, QUERIES, BASE, "out.parquet")
    assert "not one file" in nearjoin.run(*one_file, "--partition", "day=1", code=USAGE).stderr


def test_files_lists_each_version(nearjoin, join, tmp_path):
    out = tmp_path / "out"
    assert "no result" in nearjoin.run("files", out, code=INPUT).stderr
    for k in (1, 2):
        nearjoin.run(*join, "-k", k, "--block-rows", 10)
    for options, k in (([], 2), (["--version", 0], 1)):
        files = nearjoin.run("files", out, *options).stdout.splitlines()
        assert sorted(row for file in files for row in read_rows(Path(file))) == brute_force(QUERIES, BASE, k)
    assert "not partitioned" in nearjoin.run("files", out, "--partition", "day=1", code=USAGE).stderr


def test_a_cluster_writes_one_file(nearjoin, cluster, tmp_path):
    join = [
        *write_inputs(tmp_path, QUERIES, BASE, "out.parquet"),
        "--cluster",
        cluster.file,
        "--block-rows",
        5,
    ]
    out = tmp_path / "out.parquet"
    first = [*join, "-k", 1, "--job-id", "first-of-one-file"]
    nearjoin.run(*first)
    nearjoin.run(*join, "-k", 2)
    assert nearjoin.json(*first)["result_rows"] == len(QUERIES)
    assert out.is_file()
    assert read_rows(out) == brute_force(QUERIES, BASE, 2)
    assert nearjoin.json("files", out)["files"] == [str(out)]
    wait_until(lambda: sorted(os.listdir(tmp_path)) == ["base.parquet", "out.parquet", "queries.parquet"])


def test_a_commit_records_its_inputs_and_options(nearjoin, tmp_path):
    queries, base, out = tmp_path / "queries.parquet", tmp_path / "base", tmp_path / "out"
    for night in range(2):
        pq.write_table(QUERIES.slice(night), queries)
        write_deltalake(base, BASE, mode="append")
        nearjoin.run("join", "--queries", queries, "--base", base, "--out", out, "-k", 4, "--metric", "l2")
    newer, older = (commit["nearjoinInputs"] for commit in DeltaTable(out).history())
    assert [(each["base"]["version"], each["base"]["rows"]) for each in (older, newer)] == [
        (0, 300),
        (1, 600),
    ]
    assert newer["queries"]["url"] == str(queries)
    assert newer["queries"]["fingerprint"] != older["queries"]["fingerprint"]
    options = next(iter(DeltaTable(out).history()))["nearjoinOptions"]
    assert (options["k"], options["metric"]) == (4, "L2")


def test_a_writers_slow_clock_shortens_no_retention(nearjoin, join, tmp_path):
    for k in (1, 2):
        nearjoin.run(*join, "-k", k)
    for file in (tmp_path / "out").rglob("*"):
        os.utime(file, (1e9, 1e9))
    assert nearjoin.json("clean", "--out", tmp_path / "out", "--delete")["files"] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
def test_the_first_verdict_shuts_no_user_out_of_a_shared_table(nearjoin, join, tmp_path):
    nearjoin.run(*join, "-k", 1)
    shutil.rmtree(tmp_path / "out/_data/.verdicts")  # As an earlier release left it.
    subprocess.run(["chmod", "-R", "a+rwX", tmp_path / "out"], check=True)
    nearjoin.run(*join, "-k", 2, umask=0o022)
    nearjoin.run(*join, "-k", 3, "--scratch-size", 0, launcher=AS_NOBODY)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 3)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
def test_the_first_clean_shuts_no_user_out_of_a_shared_table(nearjoin, join, tmp_path):
    out = tmp_path / "out"
    clean = ["clean", "--out", out, "--retention", "0s", "--delete"]
    for k in (1, 2):
        nearjoin.run(*join, "-k", k)
    subprocess.run(["chmod", "-R", "a+rwX", out], check=True)
    nearjoin.run(*clean, umask=0o022)
    nearjoin.run(*join, "-k", 3, "--scratch-size", 0, launcher=AS_NOBODY)
    nearjoin.run(*clean, launcher=AS_NOBODY)
    assert sorted(map(str, out.glob("data/*/*"))) == nearjoin.json("files", out)["files"]
