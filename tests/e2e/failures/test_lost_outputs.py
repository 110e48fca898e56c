"""A job whose output is deleted, moved or away ends only on proof. Until then, its ending is unknown."""

import shutil
import signal
import subprocess

import defects
import pytest
from defects import A_LOG_ENTRY, A_PART, THE_OUTCOME, THE_VERDICT, Before
from harness import CANCELLED, INPUT, UNAVAILABLE, USAGE, wait_until
from minio import Minio
from oracle import read_rows
from test_bad_nodes import needs_mounts
from test_stranded_jobs import NIGHT, ask, assert_unknown, ending_of, kill_leader_after, status_of, submit

SMALL = ["--threads", 1, "--memory", "1G"]


def restore(cluster, backup, state):
    for node in *cluster.coordinators, *cluster.workers:
        cluster.kill(node)
    shutil.rmtree(state)
    backup.rename(state)


@pytest.mark.parametrize(
    ("name", "last_write"),
    [
        ("table", THE_OUTCOME),
        ("table", A_LOG_ENTRY),
        ("file.parquet", THE_OUTCOME),
        ("file.parquet", Before("*/file.parquet")),
    ],
)
def test_a_job_that_decided_to_commit_stays_unknown_once_its_folder_is_deleted(
    nearjoin, start_cluster, small_tables, tmp_path, name, last_write
):
    cluster, out = start_cluster(1, *SMALL), tmp_path / "out" / name
    leader = kill_leader_after(cluster, last_write, [*small_tables, "--out", out], tmp_path)
    shutil.rmtree(tmp_path / "out")
    cluster.restart(leader)
    assert_unknown(cluster)
    assert not (tmp_path / "out").exists()
    nearjoin.run("join", *small_tables, "-k", 1, "--out", out, "--cluster", cluster.file)
    assert ask(cluster, "wait", "--patience", 2, code=UNAVAILABLE)
    assert len(read_rows(out)) == 50


@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_the_leader_that_accepted_a_job_cancels_it_without_its_output(
    start_cluster, small_tables, tmp_path, name
):
    cluster = start_cluster(1, *SMALL)
    submit(cluster, "join", *small_tables, "--out", tmp_path / "out" / name, "--min-workers", 2, *NIGHT)
    away = (tmp_path / "out").rename(tmp_path / "away")
    assert ask(cluster, "cancel")["state"] == "cancelled"
    away.rename(tmp_path / "out")
    cluster.add_worker()
    defects.restart_with(cluster, cluster.coordinators[0])
    ask(cluster, "wait", code=CANCELLED)
    assert not [*tmp_path.glob("out/*.parquet"), *tmp_path.glob("out/*/_delta_log/*.json")]


def lose_side_files(start_cluster, tables, out, last_write, loss):
    """The leader dies at that write. A first result loses its side `folder`, a later one its `files`."""
    cluster = start_cluster(1, *SMALL)
    if loss == "files":
        cluster.nearjoin.run("join", *tables, "-k", 1, "--out", out)
    leader = kill_leader_after(cluster, last_write, [*tables, "--out", out], out.parents[1])
    only = ["-type", "f"] if loss == "files" else []
    subprocess.run(["find", out.with_name(f".{out.name}.nearjoin"), *only, "-delete"], check=True)
    cluster.restart(leader)
    return cluster


@pytest.mark.parametrize("loss", ["folder", "files"])
def test_a_job_that_lost_its_side_files_is_not_cancelled_while_its_file_may_land(
    start_cluster, small_tables, tmp_path, loss
):
    out = tmp_path / "out/file.parquet"
    cluster = lose_side_files(start_cluster, small_tables, out, Before("*/file.parquet"), loss)
    assert_unknown(cluster)
    (upload,) = out.parent.glob(".nearjoin-tmp-*")
    upload.rename(out)  # As the old leader's call would, if it had only been slow.
    assert ask(cluster, "wait")["state"] == "committed"


@pytest.mark.parametrize("loss", ["folder", "files"])
def test_a_job_that_lost_its_side_files_before_its_verdict_holds_up_nobody(
    nearjoin, start_cluster, small_tables, tmp_path, loss
):
    out = tmp_path / "out/file.parquet"
    cluster = lose_side_files(start_cluster, small_tables, out, THE_OUTCOME, loss)
    nearjoin.run("join", *small_tables, "-k", 2, "--out", out, "--cluster", cluster.file)
    assert_unknown(cluster)
    assert len(read_rows(out)) == 100


@pytest.mark.parametrize(
    "last_write", [THE_OUTCOME, THE_VERDICT, A_LOG_ENTRY], ids=["outcome", "verdict", "entry"]
)
@pytest.mark.parametrize("to", ["another folder", "another disk"])
def test_a_job_that_decided_to_commit_does_so_once_its_moved_table_is_back(
    start_cluster, small_tables, tmp_path, last_write, to
):
    cluster, out, moved = start_cluster(1, *SMALL), tmp_path / "out", tmp_path / "moved"
    leader = kill_leader_after(cluster, last_write, [*small_tables, "--out", out], tmp_path)
    if to == "another disk":
        shutil.copytree(out, moved)
        shutil.rmtree(out)
    else:
        out.rename(moved)
    cluster.restart(leader)
    assert_unknown(cluster)
    moved.rename(out)
    assert ask(cluster, "cancel", code=USAGE)["state"] == "committed"
    assert (ask(cluster, "wait")["version"], len(read_rows(out))) == (0, 1000)


@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_a_job_that_decided_to_commit_stays_unknown_once_its_output_on_s3_is_deleted(
    start_cluster, small_tables, tmp_path, name
):
    with Minio(tmp_path / "minio") as minio:
        cluster, url = start_cluster(1, *SMALL, env=minio.env), minio.new_bucket()
        bucket = url.removeprefix("s3://")
        leader = kill_leader_after(cluster, THE_OUTCOME, [*small_tables, "--out", f"{url}/{name}"], tmp_path)
        for each in minio.client.list_objects_v2(Bucket=bucket)["Contents"]:
            minio.client.delete_object(Bucket=bucket, Key=each["Key"])
        cluster.restart(leader)
        assert_unknown(cluster)
        assert minio.client.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_after_a_restart_a_cancel_holds_but_is_told_only_once_the_silent_output_answers(
    start_cluster, small_tables, tmp_path
):
    with Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, *SMALL, env=minio.env)
        submit(
            cluster, "join", *small_tables, "--out", f"{minio.new_bucket()}/out", "--min-workers", 2, *NIGHT
        )
        minio.pause()
        defects.restart_with(cluster, cluster.coordinators[0])
        assert_unknown(cluster, seconds=60)
        minio.resume()
        cluster.add_worker()
        assert ask(cluster, "wait", code=CANCELLED)["state"] == "cancelled"


@pytest.mark.parametrize(
    ("name", "moved"), [("out", "share/out"), ("out", "share"), ("out.parquet", "share")]
)
def test_a_restored_job_that_never_ran_is_cancelled_once_its_moved_output_is_back(
    start_cluster, small_tables, tmp_path, name, moved
):
    state = tmp_path / "state"
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, "join", *small_tables, "--out", tmp_path / "share" / name, "--min-workers", 2, *NIGHT)
    shutil.copytree(state, tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
    restore(cluster, tmp_path / "backup", state)
    away = (tmp_path / moved).rename(tmp_path / f"{moved}.old")
    cluster.restart(cluster.coordinators[0])
    assert_unknown(cluster)
    away.rename(tmp_path / moved)
    assert ask(cluster, "cancel")["state"] == "cancelled"


@needs_mounts
@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_a_job_that_was_accepted_on_a_bare_mount_point_leaves_the_share_alone(
    nearjoin, start_cluster, small_tables, tmp_path, name
):
    server, share = tmp_path / "server", tmp_path / "share"
    nearjoin.run("join", *small_tables, "--out", server / name, "-k", 1)
    before = read_rows(server / name)
    cluster = start_cluster(1, *SMALL)
    (leader,), (worker,) = cluster.coordinators, cluster.workers
    cluster.kill(worker)
    defects.restart_with(cluster, leader, launcher=defects.OWN_MOUNTS)
    submit(cluster, "join", *small_tables, "--out", share / name, "-k", 2, "--min-workers", 1, *NIGHT)
    inside = ["nsenter", "-t", str(leader["pid"]), "-m"]
    subprocess.run([*inside, "mount", "--bind", server, share], check=True)
    worker["launcher"] = inside
    cluster.restart(worker)
    assert ending_of(cluster)["state"] == "failed"
    assert read_rows(server / name) == before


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


@pytest.mark.parametrize("name", ["table", "file.parquet"])
@pytest.mark.parametrize("is_link", [False, True], ids=["folder", "link"])
def test_a_job_without_a_cluster_reports_no_commit_that_its_path_does_not_show(
    nearjoin, small_tables, tmp_path, name, is_link
):
    current, other = tmp_path / "current", tmp_path / "other"
    nearjoin.run("join", *small_tables, "-k", 1, "--out", other / name)
    (first := tmp_path / "first").mkdir()
    if is_link:
        current.symlink_to(first)
    else:
        first.rename(current)
    join = ["join", *small_tables, "-k", 2, "--out", current / name, "--patience", 2]
    job = defects.paused_after(nearjoin, A_PART, *join)
    current.rename(tmp_path / "former")
    other.rename(current)
    job.send_signal(signal.SIGCONT)
    assert job.wait(60) in (INPUT, UNAVAILABLE)
    assert len(read_rows(current / name)) == 50


def test_a_committed_job_that_left_the_queue_as_unknown_is_not_taken_for_a_draft(
    nearjoin, start_cluster, small_tables, tmp_path
):
    out, state = tmp_path / "out", tmp_path / "state"
    cluster = start_cluster(1, *SMALL, "--state", state)
    leader = kill_leader_after(cluster, A_LOG_ENTRY, [*small_tables, "--out", out], tmp_path)
    away = out.rename(tmp_path / "away")
    cluster.restart(leader)
    assert_unknown(cluster)
    away.rename(out)
    nearjoin.run("join", *small_tables, "--out", out, "--cluster", cluster.file)
    for _ in range(2):  # The first leaves it only its marker.
        nearjoin.run("clean", "--out", out, "--state", state, "--retention", "0s", "--delete")
    assert ask(cluster, "wait")["version"] == 0
