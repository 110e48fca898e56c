"""What others do to a job's inputs while it waits."""

import os

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import INPUT, wait_until
from oracle import make_table, read_rows
from peaks import noise, npy_tables

WAITING = ["--job-id", "night", "--min-workers", 2, "--detach"]


def back_up(files):
    for file in files:
        os.link(file, file.with_name(f".backup-{file.name}"))
        file.chmod(0o640)


@pytest.fixture
def cluster(start_cluster, tmp_path):
    return start_cluster(1, "--threads", 1, "--memory", "1G", "--state", tmp_path / "state")


def submit_and_await_sums(cluster, tables, folder, files=1):
    cluster.nearjoin.run("join", *tables, "--out", folder / "out", *WAITING, "--cluster", cluster.file)
    wait_until(lambda: len(list(folder.glob("state/jobs/night/scratch/input-sums.1/night-*"))) == files)


def finish(cluster, code=0):
    cluster.add_worker()
    return cluster.nearjoin.run("wait", "night", "--cluster", cluster.file, code=code)


def test_a_link_and_a_chmod_change_no_row(nearjoin, cluster, tmp_path):
    tables = npy_tables(tmp_path, 5, 70_000, 256)
    submit_and_await_sums(cluster, tables, tmp_path, files=2)
    back_up(list(tmp_path.glob("*.npy")))
    finish(cluster)
    nearjoin.run("join", *tables, "--out", tmp_path / "alone")
    assert read_rows(tmp_path / "out") == read_rows(tmp_path / "alone")


def test_nor_do_they_before_workers_have_opened_the_files(nearjoin, cluster, tmp_path):
    rows, many = make_table(noise(120, 4)), tmp_path / "many"
    many.mkdir()
    for file in range(60):
        pq.write_table(rows[2 * file : 2 * file + 2], many / f"{file:02}.parquet")
    tables = ["--queries", many, "--base", many]
    submit_and_await_sums(cluster, tables, tmp_path)
    back_up(list(many.iterdir()))
    finish(cluster)
    nearjoin.run("join", *tables, "--out", tmp_path / "alone")
    assert read_rows(tmp_path / "out") == read_rows(tmp_path / "alone")


def test_they_excuse_no_write_under_the_old_times(cluster, tmp_path):
    base = tmp_path / "base.npy"
    submit_and_await_sums(cluster, npy_tables(tmp_path, 5, 4000, 256), tmp_path)
    back_up([base])
    before = base.stat()
    with base.open("r+b") as file:
        file.seek(5 << 19)
        file.write(np.float32(7).tobytes())
    os.utime(base, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert "base.npy was changed" in finish(cluster, INPUT).stderr


@pytest.mark.parametrize("option", ["--exclude", "--index"])
def test_clean_keeps_the_version_that_an_unknown_cluster_will_read(
    nearjoin, cluster, small_tables, tmp_path, option
):
    table, state, join = tmp_path / "table", tmp_path / "state", ["join", *small_tables, "-k", 1]
    write = join if option == "--exclude" else ["index", *small_tables[2:], "--compact"]
    clean = ["clean", "--out", table, "--retention", "0s", "--delete"]
    nearjoin.run(*write, "--out", table)
    nearjoin.run(*join, "--out", tmp_path / "out", option, table, *WAITING, "--cluster", cluster.file)
    (note,) = wait_until(lambda: list(table.glob("_data/.version-*")))  # No job waits for its note.
    for _ in range(2):
        nearjoin.run(*write, "--out", table)
    nearjoin.run(*clean)
    assert len(list(table.glob("data/*"))) == 2

    cluster.kill(cluster.coordinators[0])
    state.rename(tmp_path / "unmounted")
    assert "keeping version 0 for job night" in nearjoin.run(*clean).stderr
    (tmp_path / "unmounted").rename(state)
    cluster.restart(cluster.coordinators[0])
    content = note.read_bytes()
    finish(cluster)
    wait_until(lambda: not (state / "queue/night").exists() and not note.exists())

    note.write_bytes(content)  # As a restore of the table would.
    nearjoin.run(*clean)
    assert len(list(table.glob("data/*"))) == 1
    assert not note.exists()
