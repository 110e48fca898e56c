"""`clean`, on tables that are copied, restored, in use, or left behind by a killed job."""

import os
import shutil
import signal
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from defects import flipping
from deltalake import DeltaTable
from harness import CANCELLED, INPUT, wait_until

AT_ONCE = ["--retention", "0s", "--delete"]


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def rows_in(table, version=None):
    return DeltaTable(table, version=version).to_pyarrow_table().num_rows


@pytest.mark.parametrize("entries", [0, 1])
def test_a_table_whose_log_is_still_being_restored_keeps_its_files(nearjoin, small_tables, entries):
    for k in (1, 2):
        nearjoin.run("join", *small_tables, "--out", "out", "-k", k)
    late = sorted(Path("out/_delta_log").iterdir())[entries:]
    for entry in late:
        entry.rename(entry.name)
    assert nearjoin.json("clean", "--out", "out", *AT_ONCE)["files"] == []
    for entry in late:
        Path(entry.name).rename(entry)
    assert [rows_in("out", version) for version in (0, 1)] == [50, 100]


def test_cleans_side_by_side_keep_the_result_and_the_lists_of_skipped_rows(nearjoin):
    pq.write_table(pa.table({"vector": [[1.0, row] for row in range(50)] + [None]}), "rows.parquet")
    join = ["join", "--queries", "rows.parquet", "--base", "rows.parquet", "--invalid", "skip"]
    reports = [nearjoin.json(*join, "--out", "out", "--block-rows", 2, "-k", k) for k in (1, 2, 3)]
    for clean in [nearjoin.start("clean", "--out", "out", *AT_ONCE) for _ in range(4)]:
        _, errors = clean.communicate()
        assert clean.returncode == 0, errors
    assert sorted(map(str, Path.cwd().glob("out/data/*/*"))) == nearjoin.json("files", "out")["files"]
    assert rows_in("out") == 150
    for report in reports:
        assert sum(len(file.read_text().splitlines()) for file in Path(report["skipped_list"]).iterdir()) == 2


def test_a_shallow_copy_does_not_speak_for_the_original(nearjoin, small_tables, start_cluster):
    cluster = start_cluster(1)
    join = ["join", *small_tables, "--cluster", cluster.file, "--out"]
    nearjoin.run(*join, "out", "-k", 1)
    shutil.copytree("out/_delta_log", "copy/_delta_log")
    Path("copy/data").symlink_to("../out/data")
    nearjoin.run(*join, "out", "-k", 2)
    nearjoin.run(*join, "copy", "-k", 3)
    nearjoin.run("clean", "--out", "copy", "--state", cluster.folder / "state", *AT_ONCE)
    assert [rows_in("out", version) for version in (0, 1)] == [50, 100]


def test_a_queued_join_keeps_its_version_of_an_index(nearjoin, small_tables, endless_tables, start_cluster):
    cluster = start_cluster(1, "--threads", 1)
    client = ["--cluster", cluster.file]
    build = ["index", *small_tables[2:], "--out", "index", "--lists", 8]
    nearjoin.run(*build)
    nearjoin.run("join", *endless_tables, "--out", "endless", "--job-id", "endless", "--detach", *client)
    through_index = ["--index", "index", "--approx", "--nprobe", 2]
    nearjoin.run(
        "join", *small_tables, *through_index, "--out", "out", "--job-id", "queued", "--detach", *client
    )
    nearjoin.run(*build, "--seed", 5)
    clean = ["clean", "--out", "index", "--state", cluster.folder / "state", *AT_ONCE]

    assert nearjoin.json(*clean)["files"] == []
    nearjoin.run("cancel", "endless", *client)
    assert nearjoin.json("wait", "queued", *client)["result_rows"] == 50 * 20
    assert any(file.endswith("_lists.bin") for file in nearjoin.json(*clean)["files"])


@pytest.mark.parametrize("killed_at", ["_nearjoin/jobs/*/plan.json", "data/killed-*/*.pq"])
def test_a_killed_job_is_given_up_just_as_listed(nearjoin, small_tables, endless_tables, killed_at):
    join = ["join", *endless_tables, "--out", "out", "--job-id", "killed", "--block-rows", 100]
    killed = nearjoin.start(*join)
    wait_until(lambda: list(Path("out").glob(killed_at)))
    killed.kill()
    killed.wait()
    for _ in range(2):
        nearjoin.run("join", *small_tables, "--out", "out")

    listed = nearjoin.json("clean", "--out", "out", "--retention", "0s")
    deleted = nearjoin.json("clean", "--out", "out", *AT_ONCE)
    assert (deleted["files"], deleted["unfinished_jobs"]) == (listed["files"], [])
    assert sorted(map(str, Path.cwd().glob("out/data/*/*"))) == nearjoin.json("files", "out")["files"]
    nearjoin.run(*join, code=CANCELLED)


def test_a_queued_join_keeps_no_old_version(nearjoin, small_tables, start_cluster):
    cluster = start_cluster(1)
    join = ["join", *small_tables, "--cluster", cluster.file, "--out", "out"]
    for _ in range(3):
        nearjoin.run(*join)
    nearjoin.run(*join, "-k", 1, "--job-id", "queued", "--min-workers", 2, "--detach")
    nearjoin.run("clean", "--out", "out", *AT_ONCE)
    assert len(list(Path("out/data").iterdir())) == 1
    nearjoin.run(*join, "-k", 1, "--job-id", "queued")
    assert rows_in("out") == 50


@pytest.mark.parametrize("lost", [["queue/lost"], ["queue/lost", "jobs/lost/plan.json"]])
def test_a_refresh_that_was_never_accepted_keeps_no_old_version(nearjoin, small_tables, start_cluster, lost):
    cluster = start_cluster(1)
    build, state = ["index", *small_tables[2:], "--out", "index", "--lists", 8], cluster.folder / "state"
    nearjoin.run(*build)
    nearjoin.run(*build, "--cluster", cluster.file, "--job-id", "lost", "--min-workers", 2, "--detach")
    cluster.kill(cluster.coordinators[0])
    nearjoin.run(*build, "--seed", 5)
    clean = ["clean", "--out", "index", "--state", state, *AT_ONCE]
    assert nearjoin.json(*clean)["files"] == []
    for record in lost:
        (state / record).unlink()
    assert nearjoin.json(*clean)["unfinished_jobs"] == []
    assert len(list(Path("index/data").iterdir())) == 1


def test_nor_does_a_probe_that_has_landed_late(nearjoin, small_tables):
    build = ["index", *small_tables[2:], "--out", "index", "--lists", 8]
    nearjoin.run(*build)
    (folder := Path("index/_data/0123456789abcdef")).mkdir()
    (folder / "_put_if_absent.probe").write_text("probe")
    nearjoin.run(*build, "--seed", 5)
    assert nearjoin.json("clean", "--out", "index", *AT_ONCE)["unfinished_jobs"] == []
    assert len(list(Path("index/data").iterdir())) == 1


def test_a_full_disk_is_freed(nearjoin, small_tables):
    script = """
        mkdir disk
        mount -t tmpfs -o size=2m small disk
        for k in 1 2 3; do "$0" join "$@" -k $k --out disk/out --quiet; done
        cat /dev/zero > disk/filler || true
        "$0" clean --out disk/out --retention 0s --delete --quiet
        "$0" verify "$@" -k 3 --out disk/out --quiet
        ls disk/out/data"""
    launcher = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    assert len(nearjoin.run(*small_tables, launcher=launcher).stdout.split()) == 1


def test_clean_frees_the_file_that_a_killed_job_was_putting_together(nearjoin, small_tables, tmp_path):
    out, pattern = tmp_path / "out.parquet", ".nearjoin-tmp-*"
    nearjoin.run("join", *small_tables, "-k", 1, "--out", out)
    # The damage makes it try again and again.
    env = flipping(tmp_path / pattern, tmp_path / "flipped", always=True)
    job = nearjoin.start("join", *small_tables, "--out", out, "--patience", 600, env=env)
    while True:
        os.kill(job.pid, signal.SIGSTOP)
        assert os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED
        if any(tmp_path.glob(pattern)):
            break
        os.kill(job.pid, signal.SIGCONT)
        time.sleep(0.001)
    job.kill()
    job.wait()
    (temporary,) = tmp_path.glob(pattern)

    nearjoin.run("clean", "--out", tmp_path / "other.parquet", *AT_ONCE)
    nearjoin.run("clean", "--out", out, "--delete")
    assert str(temporary) in nearjoin.json("clean", "--out", out, "--retention", "0s")["files"]
    assert temporary.exists()
    nearjoin.run("clean", "--out", out, *AT_ONCE)
    assert not temporary.exists()
    assert pq.read_table(out).num_rows == 50


def test_records_that_are_not_there_do_not_pass_for_an_empty_queue(nearjoin, small_tables):
    for k in 1, 2:
        nearjoin.run("join", *small_tables, "-k", k, "--out", "out")
    refusal = nearjoin.run("clean", "--out", "out", "--state", "mistyped", *AT_ONCE, code=INPUT)
    assert "no job records" in refusal.stderr
    assert rows_in("out", 0) == 50
