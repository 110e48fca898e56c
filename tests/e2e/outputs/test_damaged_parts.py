"""A file that is damaged in the store before its job's commit is made again."""

import signal
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from defects import A_PART, flaky_reads, flipping, paused_after, restart_with
from deltalake import DeltaTable
from harness import wait_until


def run_with_damage(nearjoin, command, out, pattern, place):
    """Flips a bit in the job's first such file. Returns that file, and its bytes before and after."""
    job = paused_after(nearjoin, pattern, *command, "--out", out)
    file = next(out.rglob(pattern))
    sound, damaged = file.read_bytes(), bytearray(file.read_bytes())
    damaged[place] ^= 1
    file.write_bytes(damaged)
    job.send_signal(signal.SIGCONT)
    assert job.wait(200) == 0, job.stderr.read()
    return file, sound, damaged


@pytest.mark.parametrize("place", [0, 100, -1])
@pytest.mark.parametrize("kind", ["join", "index"])
def test_a_data_file(nearjoin, small_tables, tmp_path, kind, place):
    command = [kind, *(small_tables if kind == "join" else small_tables[2:])]
    _, sound, damaged = run_with_damage(nearjoin, command, tmp_path / "out", A_PART, place)
    committed = [Path(file).read_bytes() for file in DeltaTable(tmp_path / "out").file_uris()]
    assert damaged not in committed
    assert sound in committed


@pytest.mark.parametrize("place", [20, -2])
@pytest.mark.parametrize("name", ["_lists.bin", "_centroids.parquet", "_manifest.json"])
def test_a_companion_of_an_index(nearjoin, small_tables, tmp_path, name, place):
    command = ["index", *small_tables[2:]]
    file, sound, _ = run_with_damage(nearjoin, command, tmp_path / "index", f"*/{name}", place)
    assert file.read_bytes() == sound


def test_the_one_file_that_the_parts_are_joined_into(nearjoin, small_tables, tmp_path):
    out, mark = tmp_path / "out.parquet", tmp_path / "flipped"
    nearjoin.run("join", *small_tables, "--out", out)
    sound = pq.read_table(out)
    nearjoin.run("join", *small_tables, "--out", out, env=flipping(f"{tmp_path}/*tmp*", mark))
    assert mark.exists()
    assert pq.read_table(out, page_checksum_verification=True).equals(sound)


def test_a_job_can_be_cancelled_if_each_try_at_that_file_is_damaged(
    nearjoin, start_cluster, small_tables, tmp_path
):
    out, mark = tmp_path / "out.parquet", tmp_path / "flipped"
    cluster = start_cluster(1)
    restart_with(cluster, cluster.coordinators[0], env=flipping(f"{tmp_path}/*tmp*", mark, always=True))
    nearjoin.run(
        "join", *small_tables, "--out", out, "--job-id", "night", "--cluster", cluster.file, "--detach"
    )
    wait_until(mark.exists)
    nearjoin.run("cancel", "night", "--cluster", cluster.file)
    assert not out.exists()


def test_a_failed_read_does_not_discard_that_file(nearjoin, small_tables, tmp_path):
    out, mark = tmp_path / "out.parquet", tmp_path / "failed"
    job = nearjoin.start("join", *small_tables, "--out", out, env=flaky_reads(f"{tmp_path}/*tmp*", mark))
    assert job.wait(60) == 0
    assert mark.exists()
