"""The notes that tell `clean` what a cluster's job reads."""

import os
import subprocess
import threading

import pytest
from defects import Before, pausing_after, restart_with
from harness import INPUT, wait_until
from minio import Minio
from s3_front import s3_front

NIGHT = ["--job-id", "night"]
WAITING = [*NIGHT, "--min-workers", 2, "--detach"]
SMALL = ["--threads", 1, "--memory", "1G"]
CLEAN = ["clean", "--retention", "0s", "--delete", "--out"]


@pytest.fixture
def minio(tmp_path):
    with Minio(tmp_path / "minio") as server:
        yield server


@pytest.fixture
def join(small_tables):
    return ["join", *small_tables, "-k", 1]


@pytest.fixture
def read(nearjoin, join, tmp_path):
    return lambda cluster, table, options: nearjoin.run(
        *join, "--exclude", table, "--out", tmp_path / "out", "--cluster", cluster.file, *options
    )


@pytest.fixture
def table(nearjoin, join, tmp_path):
    nearjoin.run(*join, "--out", tmp_path / "table")
    return tmp_path / "table"


def notes_in(table):
    return list(table.glob("_data/.version-*"))


def notes_in_bucket(minio, bucket):
    found = minio.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"), Prefix="table/_data/.version-")
    return found["KeyCount"]


def test_no_clean_up_waits_for_the_deletion_of_a_note(nearjoin, start_cluster, minio, join, read, tmp_path):
    bucket, is_held, is_over = minio.new_bucket(), threading.Event(), threading.Event()

    def hold(exchange):
        if exchange.command == "DELETE":
            is_held.set()
            is_over.wait(300)
        exchange.pass_on()

    nearjoin.run(*join, "--out", f"{bucket}/table", env=minio.env)
    with s3_front(minio, hold) as env:
        cluster = start_cluster(1, *SMALL, "--state", tmp_path / "state", env=env)
        read(cluster, f"{bucket}/table", WAITING)
        working_files = tmp_path / "state/jobs/night/scratch"
        wait_until(working_files.exists)
        cluster.add_worker()
        nearjoin.run("wait", "night", "--cluster", cluster.file)
        wait_until(lambda: is_held.is_set() and not working_files.exists())
        is_over.set()
        cluster.down()


def test_a_bucket_whose_writes_hang_holds_up_no_other_note(nearjoin, start_cluster, minio, join, read, table):
    bucket, is_over = minio.new_bucket(), threading.Event()

    def hold(exchange):
        if exchange.command == "PUT":
            is_over.wait(300)
        exchange.pass_on()

    nearjoin.run(*join, "--out", f"{bucket}/table", env=minio.env)
    with s3_front(minio, hold) as env:
        cluster = start_cluster(1, *SMALL, env=env)
        for job in "abcd":
            read(cluster, f"{bucket}/table", ["--job-id", job, *WAITING[2:]])
        read(cluster, table, WAITING)
        wait_until(lambda: notes_in(table))
        assert not notes_in_bucket(minio, bucket)
        is_over.set()
        cluster.down()


def test_a_note_is_written_and_deleted_after_a_passing_fault(nearjoin, start_cluster, minio, join, read):
    bucket, failing = minio.new_bucket(), {"PUT", "DELETE"}

    def fail(exchange):
        return exchange.refuse(500, "InternalError") if exchange.command in failing else exchange.pass_on()

    nearjoin.run(*join, "--out", f"{bucket}/table", env=minio.env)
    with s3_front(minio, fail) as env:
        cluster = start_cluster(1, *SMALL, env=env)
        read(cluster, f"{bucket}/table", WAITING)
        failing.remove("PUT")
        wait_until(lambda: notes_in_bucket(minio, bucket))
        nearjoin.run("cancel", "night", "--cluster", cluster.file)
        failing.clear()
        wait_until(lambda: not notes_in_bucket(minio, bucket))
        cluster.down()


@pytest.mark.parametrize("kept_by", ["note", "state", "retention", "nothing"])
def test_clean_keeps_a_version_for_the_jobs_that_it_can_know_of(
    nearjoin, start_cluster, minio, join, read, tmp_path, kept_by
):
    bucket, state = minio.new_bucket(), tmp_path / "state"
    table = f"{bucket}/table"

    def only_read(exchange):
        if exchange.command == "PUT" and kept_by != "note":
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    nearjoin.run(*join, "--out", table, env=minio.env)
    with s3_front(minio, only_read) as env:
        cluster = start_cluster(1, *SMALL, "--state", state, env=env)
        read(cluster, table, WAITING)
        wait_until(lambda: notes_in_bucket(minio, bucket) == (kept_by == "note"))
        nearjoin.run(*join, "--out", table, env=minio.env)
        clean = ["clean", "--out", table, "--delete", "--retention", "1h" if kept_by == "retention" else "0s"]
        nearjoin.run(*clean, *["--state", state] * (kept_by == "state"), env=minio.env)
        cluster.add_worker()
        nearjoin.run("wait", "night", "--cluster", cluster.file, code=INPUT if kept_by == "nothing" else 0)
        cluster.down()
    assert any(tmp_path.glob("out/_delta_log/*.json")) == (kept_by != "nothing")


def test_the_next_leader_writes_a_missing_note(start_cluster, read, table):
    cluster = start_cluster(1, *SMALL)
    read(cluster, table, WAITING)
    (note,) = wait_until(lambda: notes_in(table))
    cluster.kill(cluster.coordinators[0])
    note.unlink()
    cluster.restart(cluster.coordinators[0])
    wait_until(note.exists)


def test_a_namesake_in_other_records_at_that_path_ends_no_reader(
    nearjoin, start_cluster, join, read, table, tmp_path
):
    state = tmp_path / "state"
    reader = start_cluster(1, *SMALL, "--state", state)
    read(reader, table, WAITING)
    wait_until(lambda: notes_in(table))
    reader.down()
    state.rename(tmp_path / "other-machine")
    writer = start_cluster(1, *SMALL, "--state", state)
    nearjoin.run(*join, "--out", table, *NIGHT, "--cluster", writer.file)
    assert "keeping version 0 for job night" in nearjoin.run(*CLEAN, table, "--state", state).stderr
    assert len(list(table.glob("data/*"))) == 2


def test_a_note_that_outlives_its_table_is_no_strangers_file(nearjoin, join, tmp_path):
    (tmp_path / "table/_data").mkdir(parents=True)
    (tmp_path / "table/_data/.version-0-read-by-night-0123456789abcdef").touch()
    nearjoin.run(*join, "--out", tmp_path / "table")


def test_a_reader_leaves_it_to_the_owner_to_make_the_folder(start_cluster, read, table, tmp_path):
    (table / "_data").rename(tmp_path / "aside")
    read(start_cluster(1, *SMALL), table, WAITING)
    assert not (table / "_data").exists()
    (tmp_path / "aside").rename(table / "_data")
    wait_until(lambda: notes_in(table))


def test_clean_does_not_advise_deleting_a_note_that_it_may_not_read(nearjoin, table):
    (table / "_data/.version-0-read-by-night-0123456789abcdef").touch(mode=0)
    under_permissions = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    command = [*under_permissions, *nearjoin.run(*CLEAN, table).args]
    warning = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "cannot be read" in warning
    assert "gone for good" not in warning


def test_a_version_that_is_cleaned_before_its_note_is_there_fails_no_job(
    nearjoin, start_cluster, join, table, tmp_path
):
    cluster = start_cluster(1, *SMALL)
    (leader,) = cluster.coordinators
    restart_with(cluster, leader, env=pausing_after(Before("*-read-by-*"), tmp_path))
    reading = [*join, "--exclude", table, "--out", tmp_path / "out", "--cluster", cluster.file]
    submit = nearjoin.start(*reading, *WAITING, "--patience", 100)
    assert os.waitid(os.P_PID, leader["pid"], os.WSTOPPED | os.WNOWAIT)
    nearjoin.run(*join, "--out", table)
    nearjoin.run(*CLEAN, table)
    cluster.resume(leader)
    assert submit.wait(60) == 0

    cluster.add_worker()
    assert nearjoin.json("wait", "night", "--cluster", cluster.file)["exclude_version"] == 1
    wait_until(lambda: not notes_in(table))
