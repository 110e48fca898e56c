"""An output that is deleted, one that is only away and one that is mounted late are told apart."""

import shutil
import subprocess
from contextlib import suppress

import defects
import pytest
from harness import wait_until
from minio import Minio
from oracle import read_rows
from test_bad_nodes import needs_mounts
from test_stranded_jobs import NIGHT, ending_of, status_of, submit

SMALL = ["--threads", 1, "--memory", "1G"]


def cancel(cluster):
    return cluster.nearjoin.start("cancel", "night", "--cluster", cluster.file, "--patience", 200)


def restore(cluster, backup, state):
    for node in *cluster.coordinators, *cluster.workers:
        cluster.kill(node)
    shutil.rmtree(state)
    backup.rename(state)


@pytest.mark.parametrize(
    ("name", "last_write"), [("table", "*/_delta_log/0*.json"), ("file.parquet", "*/attempts/begun-*")]
)
def test_a_job_that_may_have_published_can_be_cancelled_once_its_folder_is_deleted(
    nearjoin, start_cluster, small_tables, tmp_path, name, last_write
):
    cluster = start_cluster(1, *SMALL)
    (leader,) = cluster.coordinators
    defects.restart_with(cluster, leader, env=defects.pausing_after(last_write, tmp_path))
    nearjoin.start("join", *small_tables, "--out", tmp_path / "out" / name, *NIGHT, "--cluster", cluster.file)
    wait_until((tmp_path / "paused").exists)
    cluster.kill(leader)
    shutil.rmtree(tmp_path / "out")
    cluster.restart(leader)
    assert cancel(cluster).wait(60) == 0
    assert status_of(cluster)["state"] == "cancelled"


def published_by_a_dead_leader(start_cluster, tables, out, folder):
    cluster = start_cluster(1, *SMALL)
    (leader,) = cluster.coordinators
    defects.restart_with(cluster, leader, env=defects.pausing_after("*/_delta_log/0*.json", folder))
    cluster.nearjoin.start("join", *tables, "--out", out, *NIGHT, "--cluster", cluster.file)
    wait_until((folder / "paused").exists)
    cluster.kill(leader)
    return cluster


def cancel_for_a_while(cluster):
    """For twice as long as a leader takes to give up an output."""
    with suppress(subprocess.TimeoutExpired):
        cancel(cluster).wait(20)


def lose_side_files(start_cluster, tables, out, last_write, loss):
    """The leader dies after that write. A first result loses its side `folder`, a later one its `files`."""
    cluster, marks = start_cluster(1, *SMALL), out.parents[1]
    (leader,) = cluster.coordinators
    if loss == "files":
        cluster.nearjoin.run("join", *tables, "-k", 1, "--out", out)
    defects.restart_with(cluster, leader, env=defects.pausing_after(last_write, marks))
    cluster.nearjoin.start("join", *tables, "--out", out, *NIGHT, "--cluster", cluster.file)
    wait_until((marks / "paused").exists)
    cluster.kill(leader)
    only = ["-type", "f"] if loss == "files" else []
    subprocess.run(["find", out.with_name(f".{out.name}.nearjoin"), *only, "-delete"], check=True)
    cluster.restart(leader)
    return cluster


@pytest.mark.parametrize("loss", ["folder", "files"])
def test_a_job_that_lost_its_notes_is_not_cancelled_while_its_file_may_land(
    start_cluster, small_tables, tmp_path, loss
):
    out = tmp_path / "out/file.parquet"
    cluster = lose_side_files(start_cluster, small_tables, out, "*/attempts/begun-*", loss)
    cancel_for_a_while(cluster)
    (upload,) = out.parent.glob(".nearjoin-tmp-*")
    upload.rename(out)  # As the old leader's call would, if it had only been slow.
    assert ending_of(cluster)["state"] == "committed"


@pytest.mark.parametrize("loss", ["folder", "files"])
def test_a_job_that_lost_its_notes_before_any_attempt_can_be_cancelled(
    start_cluster, small_tables, tmp_path, loss
):
    out = tmp_path / "out/file.parquet"
    cluster = lose_side_files(start_cluster, small_tables, out, "*/night/outcome.json", loss)
    assert cancel(cluster).wait(60) == 0
    assert status_of(cluster)["state"] == "cancelled"


def test_a_published_job_is_not_cancelled_while_its_table_is_in_another_folder(
    start_cluster, small_tables, tmp_path, request
):
    out, moved = tmp_path / "share/live/out", tmp_path / "share/attic/out"
    cluster = published_by_a_dead_leader(start_cluster, small_tables, out, tmp_path)
    moved.parent.mkdir()
    out.rename(moved)
    cluster.restart(cluster.coordinators[0])
    cancel_for_a_while(cluster)
    moved.rename(out)
    state = ending_of(cluster)["state"]
    if int(subprocess.check_output(["stat", "-c", "%W", tmp_path])) == 0:
        request.applymarker(pytest.mark.xfail(state == "cancelled", reason="no birth times, as on NFS"))
    assert state == "committed"


def test_so_can_one_whose_table_on_s3_is_deleted(nearjoin, start_cluster, small_tables, tmp_path):
    with Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, *SMALL, env=minio.env)
        (leader,), url = cluster.coordinators, minio.new_bucket()
        bucket = url.removeprefix("s3://")
        defects.restart_with(cluster, leader, env=defects.pausing_after("*/attempts/begun-*", tmp_path))
        nearjoin.start(
            "join", *small_tables, "--out", f"{url}/out", *NIGHT, "--cluster", cluster.file, env=minio.env
        )
        wait_until((tmp_path / "paused").exists)
        cluster.kill(leader)
        for each in minio.client.list_objects_v2(Bucket=bucket)["Contents"]:
            minio.client.delete_object(Bucket=bucket, Key=each["Key"])
        cluster.restart(leader)
        assert cancel(cluster).wait(60) == 0
        assert status_of(cluster)["state"] == "cancelled"


def test_a_job_without_workers_whose_output_is_silent_can_be_cancelled_after_a_restart(
    start_cluster, small_tables, tmp_path
):
    with Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, *SMALL, env=minio.env)
        submit(
            cluster, "join", *small_tables, "--out", f"{minio.new_bucket()}/out", "--min-workers", 2, *NIGHT
        )
        minio.pause()
        defects.restart_with(cluster, cluster.coordinators[0])
        assert cancel(cluster).wait(60) == 0
        assert status_of(cluster)["state"] == "cancelled"


@pytest.mark.parametrize("fate", ["away", "deleted"])
def test_a_job_that_committed_after_the_backup_is_cancelled_only_if_its_output_is_deleted(
    start_cluster, small_tables, tmp_path, fate
):
    share, state = tmp_path / "share", tmp_path / "state"
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, "join", *small_tables, "--out", share / "out", "--min-workers", 2, *NIGHT)
    shutil.copytree(state, tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
    cluster.add_worker()
    assert ending_of(cluster)["state"] == "committed"
    restore(cluster, tmp_path / "backup", state)
    away = share.rename(tmp_path / "away")
    if fate == "deleted":
        shutil.rmtree(away)
    cluster.restart(cluster.coordinators[0])
    cancelling = cancel(cluster)
    if fate == "away":
        wait_until((state / "jobs/night/outcome.json").exists)
        wait_until(lambda: cancelling.poll() is not None or status_of(cluster)["store_fault"])
        away.rename(share)
    assert ending_of(cluster)["state"] == ("committed" if fate == "away" else "cancelled")


@pytest.mark.parametrize(
    ("name", "moved"), [("out", "share/out"), ("out", "share"), ("out.parquet", "share")]
)
def test_a_restored_job_that_never_ran_can_be_cancelled_after_its_output_was_moved(
    start_cluster, small_tables, tmp_path, name, moved
):
    state = tmp_path / "state"
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, "join", *small_tables, "--out", tmp_path / "share" / name, "--min-workers", 2, *NIGHT)
    shutil.copytree(state, tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
    restore(cluster, tmp_path / "backup", state)
    (tmp_path / moved).rename(tmp_path / f"{moved}.old")
    cluster.restart(cluster.coordinators[0])
    assert cancel(cluster).wait(60) == 0
    assert status_of(cluster)["state"] == "cancelled"


@needs_mounts
@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_a_waiting_job_commits_to_a_share_that_is_mounted_after_its_acceptance(
    nearjoin, start_cluster, small_tables, tmp_path, name
):
    server, share = tmp_path / "server", tmp_path / "share"
    nearjoin.run("join", *small_tables, "--out", server / name, "-k", 1)
    nearjoin.run("join", *small_tables, "--out", tmp_path / name, "-k", 2)
    cluster = start_cluster(1, *SMALL)
    (leader,), (worker,) = cluster.coordinators, cluster.workers
    cluster.kill(worker)
    defects.restart_with(cluster, leader, launcher=defects.OWN_MOUNTS)
    submit(cluster, "join", *small_tables, "--out", share / name, "-k", 2, "--min-workers", 1, *NIGHT)
    inside = ["nsenter", "-t", str(leader["pid"]), "-m"]
    subprocess.run([*inside, "mount", "--bind", server, share], check=True)
    worker["launcher"] = inside
    cluster.restart(worker)
    assert ending_of(cluster)["state"] == "committed"
    assert read_rows(server / name) == read_rows(tmp_path / name)


def test_a_job_names_a_share_that_hangs_while_its_file_is_put_together(start_cluster, small_tables, tmp_path):
    share, switch = tmp_path / "share", tmp_path / "hung"
    cluster = start_cluster(1, *SMALL)
    env = defects.hanging_disk(share, switch) | {"HANGS_AT_WRITEBACK": "1"}
    defects.restart_with(cluster, cluster.coordinators[0], env=env)
    submit(cluster, "join", *small_tables, "--out", share / "out.parquet", *NIGHT)
    wait_until(lambda: status_of(cluster)["store_fault"], 90)
    assert str(share) in status_of(cluster)["store_fault"]
    switch.unlink()
    assert ending_of(cluster)["state"] == "committed"
