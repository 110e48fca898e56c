"""A cancel should end its job, and with the true outcome."""

import shutil

import defects
from harness import wait_until
from minio import Minio
from open_bugs import NIGHT, has_ended, known_issue, setting_up, status_after, submit

SMALL = ["--threads", 1, "--memory", "1G"]


def kill_leader_after(cluster, last_write, tables, out, folder, env=None):
    (leader,) = cluster.coordinators
    defects.restart_with(cluster, leader, env=defects.pausing_after(last_write, folder))
    cluster.nearjoin.start("join", *tables, "--out", out, *NIGHT, "--cluster", cluster.file, env=env)
    wait_until((folder / "paused").exists)
    cluster.kill(leader)


def restart_and_cancel(cluster):
    cluster.restart(cluster.coordinators[0])
    cluster.nearjoin.start("cancel", "night", "--cluster", cluster.file, "--patience", 200)
    return status_after(cluster)


@known_issue("a table that was moved to another disk leaves just what a deleted one does", strict=False)
def test_a_published_job_is_not_cancelled_while_its_table_is_on_another_disk(
    start_cluster, small_tables, tmp_path, trigger
):
    out, moved = tmp_path / "out", tmp_path / "moved"
    with setting_up():
        cluster = start_cluster(1, *SMALL)
        kill_leader_after(cluster, "*/_delta_log/0*.json", small_tables, out, tmp_path)
        if trigger:
            shutil.copytree(out, moved)
            shutil.rmtree(out)
        else:
            out.rename(moved)
        status = restart_and_cancel(cluster)
    assert status["state"] != "cancelled"


@known_issue("nothing stops an upload to S3, so the job may yet commit")
def test_a_job_that_began_its_upload_can_be_cancelled_once_its_output_is_deleted(
    start_cluster, small_tables, tmp_path, trigger
):
    with setting_up(), Minio(tmp_path / "minio") as minio:
        cluster, url = start_cluster(1, *SMALL, env=minio.env), minio.new_bucket()
        kill_leader_after(
            cluster, "*/attempts/begun-*", small_tables, f"{url}/out.parquet", tmp_path, minio.env
        )
        bucket = url.removeprefix("s3://")
        for each in minio.client.list_objects_v2(Bucket=bucket)["Contents"] if trigger else []:
            minio.client.delete_object(Bucket=bucket, Key=each["Key"])
        status = restart_and_cancel(cluster)
    assert has_ended(status)


@known_issue("only the plan tells the run to cancel, and the output that may have its rows")
def test_a_job_whose_damaged_plan_has_no_copy_can_be_cancelled(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    state = tmp_path / "state"
    with setting_up():
        cluster = start_cluster(1, *SMALL, "--state", state)
        submit(cluster, "join", *small_tables, "--out", tmp_path / "out", "--min-workers", 2, *NIGHT)
        cluster.down()
        plan = state / "jobs/night/plan.json"
        plan.write_bytes(plan.read_bytes()[:100])
        if trigger:  # As an earlier release left it.
            (state / "queue/night").write_bytes(b"")
        cluster = start_cluster(1, *SMALL, "--state", state)
        code = nearjoin.start("cancel", "night", "--cluster", cluster.file).wait(60)
    assert code == 0
