"""Slips of the hand, odd paths and extreme values harm nothing, and give the right rows or a reason."""

import os
import subprocess

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import UNAVAILABLE, USAGE
from oracle import brute_force, make_table, read_rows, write_inputs


def random_table(rows, dims=4):
    return make_table(np.random.default_rng(rows).normal(size=(rows, dims)))


@pytest.fixture
def folders(tmp_path):
    """Holds the folders `queries` and `base`, and `link`, which leads to the base."""
    for name, rows in (("queries", 5), ("base", 50)):
        (tmp_path / name).mkdir()
        pq.write_table(random_table(rows), tmp_path / name / "part.parquet")
    (tmp_path / "link").symlink_to("base")
    return tmp_path


@pytest.mark.parametrize(
    ("base", "out"),
    [
        ("base", "base/part.parquet"),
        ("base", "base/result"),
        ("base", "queries/result.parquet"),
        ("base", "link/result"),
        ("link/part.parquet", "base/part.parquet"),
        ("base/*.parquet", "base/result.parquet"),
        ("b?se", "base/result"),
    ],
)
def test_an_output_within_an_input_is_refused(nearjoin, folders, base, out):
    def contents():
        return {path: path.is_file() and path.read_bytes() for path in folders.rglob("*")}

    before = contents()
    join = ["join", "--queries", "queries", "--base", base, "--out", out]
    assert "is within the input" in nearjoin.run(*join, cwd=folders, code=USAGE).stderr
    assert contents() == before


@pytest.mark.parametrize(
    ("base", "out"),
    [
        ("base/", "base2/"),
        ("base", "base/_result"),
        ("base/*.parquet", "base/result"),
        ("./link//", "é 数据 %20#?[x]*/out.parquet"),
    ],
)
def test_an_output_that_no_input_takes_in_can_be_written_twice(nearjoin, folders, base, out):
    for _ in range(2):
        nearjoin.run("join", "--queries", "queries", "--base", base, "--out", out, cwd=folders)
    assert read_rows(folders / out) == brute_force(random_table(5), random_table(50), 20)


def test_a_reused_job_id_says_that_nothing_ran(nearjoin, small_tables, tmp_path):
    join = ["join", *small_tables, "--out", tmp_path / "out", "--job-id", "nightly"]
    assert "already ended" not in nearjoin.run(*join).stderr
    assert "already ended" in nearjoin.run(*join).stderr


@pytest.fixture
def small_disk(tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    if os.geteuid() != 0 or subprocess.run(["mount", "-t", "tmpfs", "none", disk], check=False).returncode:
        pytest.skip("needs the right to mount")
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.parametrize("room", [0.5, 1.6], ids=["for half the parts", "for the parts but not the file"])
def test_a_full_disk_ends_a_one_process_join_that_can_then_go_on(nearjoin, tmp_path, small_disk, room):
    def resize(times_the_result):
        size = int(times_the_result * (tmp_path / "roomy.parquet").stat().st_size)
        subprocess.run(["mount", "-o", f"remount,size={size}", small_disk], check=True)

    *join, roomy = write_inputs(tmp_path, random_table(500), random_table(300), "roomy.parquet")
    nearjoin.run(*join, roomy, "-k", 200)
    join += [small_disk / "out.parquet", "-k", 200]
    resize(room)
    error = nearjoin.run(*join, "--patience", 1, code=UNAVAILABLE).stderr.split("error:")[1]
    assert "No space left" in error
    resize(10)
    nearjoin.run(*join)
    assert read_rows(small_disk / "out.parquet") == read_rows(roomy)
    assert [path.name for path in small_disk.iterdir()] == ["out.parquet"]


def test_an_empty_folder_is_refused_in_the_place_of_a_file(nearjoin, small_tables, tmp_path):
    (out := tmp_path / "out.parquet").mkdir()
    join = ["join", *small_tables, "--out", out, "--patience", 1]
    assert "is a folder" in nearjoin.run(*join, code=USAGE).stderr


def test_a_mounted_file_is_refused_as_the_output(nearjoin, small_tables, tmp_path, small_disk):
    for file in (on_host := tmp_path / "host.parquet"), (out := small_disk / "out.parquet"):
        file.touch()
    subprocess.run(["mount", "--bind", on_host, out], check=True)
    join = ["join", *small_tables, "--out", out, "--patience", 1]
    assert "is a mount point" in nearjoin.run(*join, code=USAGE).stderr


@pytest.mark.parametrize("metric", ["cosine", "dot", "l2"])
@pytest.mark.parametrize("dims", [1, 40, 8192])
def test_the_limits_of_dims_and_of_magnitude(nearjoin, tmp_path, metric, dims):
    rng = np.random.default_rng(dims)
    signs = rng.choice([-1, 1], (70, dims))
    vectors = signs * rng.uniform(0.2, 1, (70, dims)) * rng.choice([1e-149, 1, 1e150], (70, 1))
    queries, base = make_table(vectors[:10]), make_table(vectors[10:])
    nearjoin.run(*write_inputs(tmp_path, queries, base), "--metric", metric)
    assert read_rows(tmp_path / "out") == brute_force(queries, base, 20, metric)


def test_a_query_gets_the_same_bits_alone_and_among_many(nearjoin, cluster, tmp_path):
    queries, base = random_table(1024, 70), random_table(3000, 70)
    nearjoin.run(*write_inputs(tmp_path, queries.slice(0, 1), base, "alone"), "--threads", 1)
    nearjoin.run(*write_inputs(tmp_path, queries, base), "--cluster", cluster.file)
    assert read_rows(tmp_path / "out")[:20] == read_rows(tmp_path / "alone")


def test_a_selective_key_does_not_starve_an_approximate_join(nearjoin, tmp_path):
    kept = np.arange(100_000) % 1000 == 0
    base = random_table(100_000).append_column("kept", [kept.astype(np.int64)])
    queries = random_table(30).append_column("kept", [np.ones(30, np.int64)])
    join = write_inputs(tmp_path, queries, base, row_group_size=50_000)
    nearjoin.run(*join, "--approx", "--match-on", "kept")
    assert read_rows(tmp_path / "out") == brute_force(queries, base.filter(kept), 20)
