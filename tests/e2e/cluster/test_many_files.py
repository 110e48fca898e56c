"""A cluster accepts a job with many files on their listing, and its workers open them."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import CANCELLED, INPUT, USAGE, peak_mib
from oracle import brute_force, make_table, read_rows
from peaks import join_of_many_files, run_within

K, FILES, FILE_ROWS = 3, 80, 25
ROWS = FILES * FILE_ROWS
QUERIES = make_table(np.random.default_rng(0).normal(size=(40, 8)).astype(np.float32))
BASE = make_table(
    np.random.default_rng(1).normal(size=(ROWS, 8)).astype(np.float32),
    day=np.arange(ROWS) // FILE_ROWS,
    size=np.arange(ROWS) % 7,
)


def part(number):
    return BASE.slice(number * FILE_ROWS, FILE_ROWS)


@pytest.fixture
def join(tmp_path):
    """The start of a join's arguments, with a base of many files."""
    pq.write_table(QUERIES, tmp_path / "queries.parquet")
    (tmp_path / "base").mkdir()
    for number in range(FILES):
        pq.write_table(part(number), tmp_path / f"base/{number:02}.parquet")
    return ["join", "--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base", "-k", K]


def records_of(cluster, job):
    return next(cluster.folder.rglob(f"jobs/{job}"))


def was_opened_by_workers(cluster, report):
    return (records_of(cluster, report["job_id"]) / "opened").exists()


def test_the_rows_are_those_of_brute_force_and_a_rerun_finds_its_stripes(nearjoin, cluster, join, tmp_path):
    for out in (tmp_path / "out", tmp_path / "out.parquet"):
        report = nearjoin.json(*join, "--out", out, "--cluster", cluster.file)
        assert read_rows(out) == brute_force(QUERIES, BASE, K)
        assert report["base_rows"] == ROWS
        assert "opening the files" in [phase["activity"] for phase in report["timeline"]]
    assert report["bytes_read"] < BASE.nbytes / 2


@pytest.mark.parametrize("form", ["hive", "delta"])
@pytest.mark.parametrize("where", ["day > 10", "size = 3", "id = 1777 OR id = 12"])
def test_workers_find_the_snapshot_that_one_process_does(nearjoin, cluster, join, tmp_path, form, where):
    base = tmp_path / form
    if form == "hive":
        pq.write_to_dataset(BASE, base, partition_cols=["day"])
    else:
        write_deltalake(base, BASE, partition_by=["day"])
    job = [*join[:4], base, "-k", K, "--base-where", where, "--base-columns", "day,size"]
    report = nearjoin.json(*job, "--out", tmp_path / "spread", "--cluster", cluster.file)
    alone = nearjoin.json(*job, "--out", tmp_path / "alone")
    assert read_rows(tmp_path / "spread") == read_rows(tmp_path / "alone")
    [opened] = (records_of(cluster, report["job_id"]) / "opened").iterdir()
    whole = tmp_path / "alone/_nearjoin/jobs" / alone["job_id"] / "plan.json"
    assert json.loads(opened.read_text())["base"] == json.loads(whole.read_text())["base"]


def test_an_index_is_built_and_used(nearjoin, cluster, join, tmp_path):
    index, out, on_cluster = tmp_path / "index", tmp_path / "out", ["--cluster", cluster.file]
    build = ["index", "--base", tmp_path / "base", "--out", index, "--lists", 4, *on_cluster]
    for _ in range(2):
        for number in range(60):
            pq.write_table(part(number), tmp_path / f"base/{number:02}.parquet")
        assert was_opened_by_workers(cluster, nearjoin.json(*build))
    assert not was_opened_by_workers(cluster, nearjoin.json(*build))
    both = ["--queries", tmp_path / "base", "--base", tmp_path / "base", "-k", K, "--index", index]
    report = nearjoin.json("join", *both, "--approx", "--nprobe", 4, "--out", out, *on_cluster)
    assert was_opened_by_workers(cluster, report)
    assert read_rows(out) == brute_force(BASE, BASE, K)


def test_a_column_that_one_file_has_is_found(nearjoin, cluster, join, tmp_path):
    pq.write_table(part(7).append_column("rare", pa.array(["x"] * FILE_ROWS)), tmp_path / "base/07.parquet")
    out = tmp_path / "out"
    nearjoin.run(*join, "--out", out, "--base-where", "rare = 'x'", "--cluster", cluster.file)
    assert read_rows(out) == brute_force(QUERIES, part(7), K)


@pytest.mark.parametrize(
    "options",
    [
        ["--vector-column", "vec"],
        ["--base-columns", "colour"],
        ["--base-where", "size = 'x'"],
        ["--index", "/no"],
    ],
)
def test_bad_options_are_refused_as_in_one_process(nearjoin, cluster, join, tmp_path, options):
    job = [*join, *options, "--out", tmp_path / "out", "--job-id", "refused", "--quiet"]
    alone = nearjoin.run(*job, code=None)
    assert alone.returncode in (USAGE, INPUT)
    refusal = alone.stderr.replace("--out /no", f"--out /no --cluster {cluster.file}")
    assert nearjoin.run(*job, "--cluster", cluster.file, code=alone.returncode).stderr == refusal
    assert not (tmp_path / "out").exists()
    assert not list(cluster.folder.rglob("jobs/refused"))


def test_a_damaged_file_fails_the_job_by_name(nearjoin, cluster, join, tmp_path):
    (tmp_path / "base/07.parquet").write_bytes(b"PAR1 and no more")
    failed = nearjoin.run(*join, "--out", tmp_path / "out", "--cluster", cluster.file, code=INPUT)
    assert "07.parquet" in failed.stderr


def test_a_queued_job_keeps_its_listing_through_a_restart(
    nearjoin, start_cluster, endless_tables, join, tmp_path
):
    cluster = start_cluster(2, "--threads", 1)
    on_cluster = ["--cluster", cluster.file]
    submit = [*on_cluster, "--detach", "--job-id"]
    nearjoin.run("join", *endless_tables, "--out", tmp_path / "first", *submit, "first")
    for job in ("dropped", "kept"):
        nearjoin.run(*join, "--out", tmp_path / job, *submit, job)
    pq.write_table(QUERIES, tmp_path / "base/later.parquet")
    for coordinator in cluster.coordinators:
        cluster.kill(coordinator)
        cluster.restart(coordinator)
    for job in ("dropped", "first"):
        nearjoin.run("cancel", job, *on_cluster)
    nearjoin.run("wait", "dropped", *on_cluster, code=CANCELLED)
    assert was_opened_by_workers(cluster, nearjoin.json("wait", "kept", *on_cluster))
    assert read_rows(tmp_path / "kept") == brute_force(QUERIES, BASE, K)


def test_workers_open_very_many_files_within_their_memory(start_cluster, tmp_path):
    join = join_of_many_files(tmp_path, 50_000)
    cluster = start_cluster(1, "--threads", 1, "--memory", "150M")
    error = cluster.nearjoin.run(*join, "--cluster", cluster.file, code=USAGE).stderr
    needed = int(re.search(r"does not fit: it needs (\d+) MiB.* have 150 MiB", error)[1])
    assert needed <= 280
    cluster = start_cluster(4, "--threads", 1, "--memory", f"{needed}M")
    assert cluster.nearjoin.json(*join, "--cluster", cluster.file)["base_rows"] == 50_000
    assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= needed


def test_one_process_opens_very_many_files_within_its_memory(nearjoin, tmp_path):
    join = [*join_of_many_files(tmp_path, 40_000), "--threads", 2]
    error = run_within(nearjoin, 130, *join, code=USAGE).stderr
    assert re.search(r"it needs \d+ MiB for its lists of files, and has \d+ MiB", error)
    run_within(nearjoin, 230, *join)


def test_a_job_with_too_many_tasks_waits_for_no_workers(nearjoin, start_cluster, tmp_path):
    sizes = ["--query-rows", "300k", "--base-rows", "300k", "--dims", 8, "--rows-per-file", 5000]
    nearjoin.run("generate", "--out", tmp_path, *sizes)
    cluster = start_cluster(2, "--threads", 1, "--memory", "1G")
    cluster.kill(cluster.workers[0])
    job = ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "--block-rows", 1, "--passes", 40]
    run = nearjoin.run("join", *job, "--out", tmp_path / "out", "--cluster", cluster.file, code=USAGE)
    assert "tasks or more, and the limit is" in run.stderr
