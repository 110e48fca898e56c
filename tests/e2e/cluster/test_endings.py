"""What a job's end and a clean-up may delete, and what clients hear of a job."""

import json
import os
import shutil
import signal

import psutil
import pytest
from defects import CAN_MOUNT
from harness import INPUT, INTERRUPTED, SUPERSEDED, wait_until
from minio import Minio
from oracle import read_table


def start_asking(nearjoin, *arguments):
    process = nearjoin.start(*arguments, "--patience", 100)
    wait_until(psutil.Process(process.pid).net_connections)
    return process


def test_a_retry_has_the_turn_of_the_command_that_still_waits(
    nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    cluster.pause(cluster.coordinators[0])
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file]
    earlier = [*join, "--job-id", "earlier", "-k", 1]
    first = start_asking(nearjoin, *earlier)
    assert "trying for up to" in first.stderr.readline()
    first.send_signal(signal.SIGSTOP)
    cluster.resume(cluster.coordinators[0])
    nearjoin.run(*join, "-k", 2)
    nearjoin.run(*earlier, code=SUPERSEDED)
    assert read_table(tmp_path / "out").num_rows == 100


def test_so_has_one_with_another_home_and_another_name_for_the_cluster(
    nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    cluster.pause(cluster.coordinators[0])
    join = ["join", *small_tables, "--out", tmp_path / "out"]
    earlier = [*join, "--job-id", "earlier", "-k", 1]
    first = start_asking(nearjoin, *earlier, "--cluster", cluster.file)
    assert "trying for up to" in first.stderr.readline()
    first.send_signal(signal.SIGSTOP)
    cluster.resume(cluster.coordinators[0])
    nearjoin.run(*join, "-k", 2, "--cluster", cluster.file)
    address = json.loads(cluster.file.read_text())["address"].replace("127.0.0.1", "localhost")
    client = ["--cluster", address, "--credentials", next(cluster.folder.rglob("client.json"))]
    nearjoin.run(*earlier, *client, env={"XDG_STATE_HOME": tmp_path / "other-home"}, code=SUPERSEDED)
    assert read_table(tmp_path / "out").num_rows == 100


@pytest.mark.skipif(not CAN_MOUNT, reason="only root can give a command its own network")
@pytest.mark.parametrize("fate", [signal.SIGSTOP, signal.SIGKILL])
def test_a_command_in_another_network_keeps_its_turn(nearjoin, start_cluster, small_tables, tmp_path, fate):
    cluster = start_cluster(1)
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file]
    earlier = [*join, "--job-id", "earlier", "-k", 1]
    first = nearjoin.start(*earlier, "--patience", 100, launcher=["unshare", "--net"])
    assert "trying for up to" in first.stderr.readline()
    first.send_signal(fate)
    os.waitid(os.P_PID, first.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
    nearjoin.run(*join, "-k", 2)
    nearjoin.run(*earlier, code=SUPERSEDED)
    assert read_table(tmp_path / "out").num_rows == 100


def test_ctrl_c_reports_no_commit_of_an_expired_job(nearjoin, start_cluster, small_tables, tmp_path):
    state = tmp_path / "state"
    cluster = start_cluster(1, "--state", state)
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file, "--job-id", "night"]
    nearjoin.run(*join)
    wait_until(lambda: not (state / "queue/night").exists())
    shutil.rmtree(state / "jobs/night")
    cluster.pause(cluster.coordinators[0])
    command = start_asking(nearjoin, *join)
    command.send_signal(signal.SIGINT)
    assert any("cancelling" in line for line in command.stderr)
    cluster.resume(cluster.coordinators[0])
    assert command.wait(100) == INTERRUPTED


def test_the_parts_of_a_file_are_gone_when_the_client_hears(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(2)
    for _ in range(5):
        nearjoin.run("join", *small_tables, "--out", tmp_path / "out.parquet", "--cluster", cluster.file)
        assert os.listdir(tmp_path) == ["out.parquet"]


def test_clean_goes_on_once_it_is_told_where_the_records_have_gone(
    nearjoin, start_cluster, small_tables, tmp_path
):
    with Minio(tmp_path / "minio") as minio:
        nearjoin.env |= minio.env
        out, old, new = (minio.new_bucket() for _ in range(3))
        for state in old, new:
            cluster = start_cluster(1, "--state", f"{state}/state")
            nearjoin.run("join", *small_tables, "--out", f"{out}/table", "--cluster", cluster.file)
            cluster.down()
        bucket = old.removeprefix("s3://")
        for each in minio.client.list_objects_v2(Bucket=bucket)["Contents"]:
            minio.client.delete_object(Bucket=bucket, Key=each["Key"])
        minio.client.delete_bucket(Bucket=bucket)
        clean = ["clean", "--out", f"{out}/table", "--retention", "0s", "--delete"]
        assert "where the records are now" in nearjoin.run(*clean, code=INPUT).stderr
        assert old in nearjoin.run(*clean, "--state", f"{new}/state").stderr


def test_clean_finds_the_queue_of_the_tables_cluster(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1)
    seen, join = tmp_path / "seen", ["join", *small_tables, "-k", 1, "--cluster", cluster.file]
    nearjoin.run(*join, "--out", seen)
    waiting = ["--job-id", "queued", "--min-workers", 2, "--detach"]
    nearjoin.run(*join, "--out", tmp_path / "out", "--exclude", seen, *waiting)
    nearjoin.run(*join, "--out", seen)
    nearjoin.run("clean", "--out", seen, "--retention", "0s", "--delete")
    cluster.add_worker()
    assert nearjoin.json("wait", "queued", "--cluster", cluster.file)["result_rows"] == 50
