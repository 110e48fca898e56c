"""Scratch changes no row, is used only when memory is short, and leaves nothing behind."""

import os
import re

import defects
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE, run_measured, wait_until
from oracle import brute_force, make_table, read_rows, write_inputs

RNG = np.random.default_rng(0)
QUERIES, BASE = (
    make_table(
        RNG.standard_normal((rows, 12), np.float32),
        shop=RNG.integers(0, 5, rows),
        note=["é" * (row % 50) for row in range(rows)],
    )
    for rows in (60, 3000)
)
SEEN = {(query, row) for query in range(60) for row in range(query % 3, 3000, 3)}
FORCED = ["--force-scratch", "--stripes", 3, "--block-rows", 25]
TUNINGS = [[], [*FORCED, "--stripe-by", "chunks"], [*FORCED, "--passes", 2]]

NO_STREAMING = ["--passes", 1]


@pytest.fixture
def scratch(tmp_path):
    (tmp_path / "scratch").mkdir()
    return tmp_path / "scratch"


@pytest.fixture
def join(tmp_path, scratch):
    return [*write_inputs(tmp_path, QUERIES, BASE), "-k", 4, "--threads", 2, "--scratch", scratch]


def results_by_tuning(nearjoin, join, scratch):
    """Only a job that is forced may make files there. They have no names, but the folder has a time."""
    results = []
    for tuning in TUNINGS:
        os.utime(scratch, (0, 0))
        nearjoin.run(*join, *tuning, cwd=scratch.parent)
        assert (scratch.stat().st_mtime > 0) == bool(tuning)
        results.append(read_rows(scratch.parent / "out"))
    return results


@pytest.mark.parametrize(
    ("options", "meaning"),
    [
        ([], {}),
        (["--match-on", "shop"], {"match_on": ["shop"]}),
        (["--exclude", "seen.parquet"], {"exclude": SEEN}),
        (
            ["--query-columns", "note", "--base-columns", "note"],
            {"query_columns": ["note"], "base_columns": ["note"]},
        ),
        (["--approx", "--lists", 8, "--nprobe", 8], {}),
    ],
    ids=["plain", "match-on", "exclude", "carried columns", "approx of all lists"],
)
def test_the_rows_equal_brute_force(nearjoin, tmp_path, scratch, join, options, meaning):
    seen = [{"query_id": query, "base_id": row} for query, row in SEEN]
    pq.write_table(pa.Table.from_pylist(seen), tmp_path / "seen.parquet")
    expected = brute_force(QUERIES, BASE, 4, **meaning)
    assert results_by_tuning(nearjoin, [*join, *options], scratch) == [expected] * len(TUNINGS)


def test_approx_misses_the_same_rows(nearjoin, scratch, join):
    in_memory, *others = results_by_tuning(
        nearjoin, [*join, "--approx", "--lists", 30, "--nprobe", 1], scratch
    )
    assert in_memory != brute_force(QUERIES, BASE, 4)
    assert others == [in_memory] * len(others)


@pytest.mark.parametrize("method", [[], ["--approx"]], ids=["exact", "approx"])
def test_values_fill_the_spare_memory_and_no_more(nearjoin, tmp_path, method):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", 2000, "--base-rows", "600k", "--dims", 256)
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "--threads", 1, *method]
    join += NO_STREAMING

    report, peak = run_measured(nearjoin, *join, "--out", tmp_path / "tight", "--memory", "800M")
    nearjoin.run(*join, "--out", tmp_path / "roomy", "--memory", "4G")

    assert report["passes"] == 1
    assert 550 < peak <= 800
    assert read_rows(tmp_path / "tight") == read_rows(tmp_path / "roomy")


def test_a_job_that_fits_nowhere_is_refused_with_both_figures(nearjoin, tmp_path, scratch):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", 10, "--base-rows", "400k", "--dims", 128)
    tables = ["--queries", tmp_path / "queries", "--base", tmp_path / "base"]
    room = [*NO_STREAMING, "--memory", "160M", "--scratch", scratch, "--scratch-size", "20M"]

    error = nearjoin.run("join", *tables, "--out", tmp_path / "out", *room, code=USAGE).stderr

    needed = re.search(r"needs (\d+) MiB of scratch", error)
    assert needed, error
    assert "have 20 MiB" in error
    assert not (tmp_path / "out").exists()
    room[-1] = f"{needed[1]}M"
    assert nearjoin.json("join", *tables, "--out", tmp_path / "out", *room, "-k", 1)["result_rows"] == 10


def test_the_scratch_that_a_refusal_asks_for_is_enough_for_many_columns(nearjoin, tmp_path):
    vectors = np.random.default_rng(1).standard_normal((140_000, 16), np.float32)
    columns = {f"c{number}": np.arange(len(vectors)) + number for number in range(100)}
    tables = make_table(vectors[::7000]), make_table(vectors, **columns)
    join = [*write_inputs(tmp_path, *tables, row_group_size=5000), "--base-columns", ",".join(columns)]
    join += ["-k", 1, "--threads", 2, "--memory", "200M", *NO_STREAMING]
    refusal = nearjoin.run(*join, "--scratch-size", "1M", code=USAGE).stderr

    nearjoin.run(*join, "--scratch-size", re.search(r"needs (\d+) MiB of scratch", refusal)[1] + "M")

    expected = [(row, *range(row, row + 100)) for row in range(0, len(vectors), 7000)]
    assert [(row[2], *row[4:]) for row in read_rows(tmp_path / "out")] == expected


@pytest.mark.parametrize("probing", [[], ["--nprobe", 2]])
def test_the_scratch_that_a_refusal_asks_for_is_enough_for_the_sample_of_approx(nearjoin, tmp_path, probing):
    rng = np.random.default_rng(1)
    tables = (make_table(rng.standard_normal((rows, 2048), np.float32)) for rows in (3000, 1000))
    join = [*write_inputs(tmp_path, *tables), "-k", 5, "--approx", "--lists", 8, *probing, "--force-scratch"]
    refusal = nearjoin.run(*join, "--scratch-size", "1M", code=USAGE).stderr

    needed = re.search(r"needs (\d+) MiB of scratch", refusal)[1]
    assert nearjoin.json(*join, "--scratch-size", f"{needed}M")["result_rows"] == 3000 * 5


@pytest.mark.parametrize("kind", [np.float16, np.int8])
def test_short_values_need_less_scratch_and_that_is_enough(nearjoin, tmp_path, kind):
    vectors = (20 * np.random.default_rng(1).standard_normal((60_000, 512), np.float32)).astype(kind)
    options = ["-k", 1, "--threads", 2, "--memory", "200M", "--passes", 4]

    def least_scratch(rows):
        tables = make_table(rows[::20]), make_table(rows)
        join = [*write_inputs(tmp_path, *tables, row_group_size=2000), *options]
        refusal = nearjoin.run(*join, "--scratch-size", "1M", code=USAGE).stderr
        return join, int(re.search(r"needs (\d+) MiB of scratch", refusal)[1])

    _, of_floats = least_scratch(vectors.astype(np.float32))
    join, needed = least_scratch(vectors)
    assert needed < 0.55 * of_floats
    nearjoin.run(*join, "--scratch-size", f"{needed}M")
    assert [row[2] for row in read_rows(tmp_path / "out")] == list(range(0, len(vectors), 20))


def test_more_pieces_on_scratch_than_the_process_may_open(nearjoin, tmp_path, join):
    pieces = ["--force-scratch", "--stripes", 200]
    nearjoin.run(*join, *pieces, launcher=["prlimit", "--nofile=64"])
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 4)


def test_a_folder_that_is_missing_is_named(nearjoin, tmp_path, scratch, join):
    nearjoin.run(*join)
    scratch.rmdir()
    error = nearjoin.run(*join, "--metric", "l2", code=USAGE).stderr
    assert f"--scratch {scratch} is not a folder that can be written" in error
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 4)


@pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can make a small disk")
def test_a_full_disk_is_named_and_leaves_the_earlier_result(nearjoin, tmp_path, scratch, join):
    nearjoin.run(*join)
    mount = 'mount -t tmpfs -o size=4k full-disk "$0"; exec "$@"'
    launcher = [*defects.OWN_MOUNTS, "sh", "-ec", mount, scratch]
    options = ["--metric", "l2", "--force-scratch", "--scratch-size", "100M"]
    error = nearjoin.run(*join, *options, launcher=launcher, code=INPUT).stderr
    assert f"cannot write a scratch file in {scratch}: No space left on device" in error
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, 4)


def test_a_killed_job_leaves_nothing(nearjoin, tmp_path, scratch, endless_tables):
    options = ["--out", tmp_path / "out", "--threads", 1, "--scratch", scratch, "--force-scratch", "--quiet"]
    process = nearjoin.start("join", *endless_tables, *options)
    wait_until(lambda: len(defects.scratch_files(process.pid, scratch)) > 2)
    process.kill()
    process.wait()
    # A new file has a name for an instant, before anything is written to it.
    assert [file for file in scratch.iterdir() if file.stat().st_size > 0] == []


def test_the_thread_that_sends_heartbeats_frees_no_scratch(
    nearjoin, start_cluster, small_tables, tmp_path, scratch
):
    cluster = start_cluster(1, "--threads", 1, "--scratch", scratch, env=defects.watching_holes(tmp_path))
    nearjoin.run("join", *small_tables, *FORCED, "--out", tmp_path / "out", "--cluster", cluster.file)
    wait_until(lambda: (tmp_path / "main").exists() or (tmp_path / "other").exists())
    nearjoin.run(
        "join", *small_tables, "--metric", "l2", "--out", tmp_path / "out", "--cluster", cluster.file
    )
    wait_until(lambda: not defects.scratch_files(cluster.workers[0]["pid"], scratch))
    assert not (tmp_path / "main").exists()
