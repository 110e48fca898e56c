"""What clients see while the lead changes, with the records on S3."""

import threading

import pytest
from minio import Minio
from s3_front import s3_front
from test_stranded_jobs import submit


@pytest.fixture
def minio(tmp_path):
    with Minio(tmp_path / "minio") as server:
        yield server


def states_of(cluster):
    return {job["job_id"]: job["state"] for job in cluster.status()["jobs"]}


def restart(cluster, node, env):
    cluster.kill(node)
    node["env"] = env
    cluster.restart(node)


def queue(cluster, tables, folder, job):
    submit(cluster, "join", *tables, "--out", folder / job, "--job-id", job, "--min-workers", 2)


def test_a_new_leader_reads_the_queued_jobs_side_by_side(start_cluster, minio, small_tables, tmp_path):
    jobs = [f"night{number}" for number in range(4)]
    asked, asked_alone, all_asked = set(), [], threading.Event()

    def answer_plans_together(exchange):
        if exchange.path.endswith("/plan.json"):
            asked.add(exchange.path)
            if len(asked) == len(jobs):
                all_asked.set()
            if not all_asked.wait(20):
                asked_alone.append(exchange.path)
                all_asked.set()
        exchange.pass_on()

    cluster = start_cluster(1, "--state", f"{minio.new_bucket()}/state", env=minio.env)
    for job in jobs:
        queue(cluster, small_tables, tmp_path, job)
    with s3_front(minio, answer_plans_together) as env:
        restart(cluster, cluster.coordinators[0], env)
        assert states_of(cluster) == dict.fromkeys(jobs, "queued")
    assert asked_alone == []


def test_status_passes_over_a_leader_that_cannot_know_of_its_successor(
    nearjoin, start_cluster, minio, small_tables, tmp_path
):
    is_cut = threading.Event()

    def until_cut(exchange):
        return exchange.refuse(500, "InternalError") if is_cut.is_set() else exchange.pass_on()

    cluster = start_cluster(1, "--standbys", 1, "--state", f"{minio.new_bucket()}/state", env=minio.env)
    old, new = cluster.coordinators
    for node in (new, *cluster.workers):
        cluster.kill(node)
    with s3_front(minio, until_cut) as env:
        restart(cluster, old, env)
        queue(cluster, small_tables, tmp_path, "night")
        assert states_of(cluster) == {"night": "queued"}
        is_cut.set()
        cluster.pause(old)
        cluster.restart(new)
        nearjoin.run("cancel", "night", "--cluster", cluster.file)
        # A leader tells only the one just before it, which is now itself.
        restart(cluster, new, {})
        assert states_of(cluster) == {"night": "cancelled"}
        cluster.resume(old)
        for _ in range(20):
            assert states_of(cluster) == {"night": "cancelled"}
