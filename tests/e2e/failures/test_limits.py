"""The system refuses threads, memory or open files."""

import socket
from contextlib import ExitStack

import psutil
import pytest
from harness import UNAVAILABLE, USAGE, wait_until
from minio import Minio
from oracle import read_rows
from peaks import npy_tables

SMALL = ["--threads", 2, "--memory", "300M", "--scratch-size", 0]
GIB = 1 << 30


def with_threads(count):
    """Root has no limit on processes, so only so many huge stacks fit, with room for the job to spare."""
    return ["prlimit", f"--stack={8 * GIB}", f"--as={(8 * count + 7) * GIB}"]


def first_requests(nearjoin, folder, limits, *more):
    """Under each limit, runs the command that only starts the S3 client and makes one request."""
    with Minio(folder / "minio") as minio:
        ask = ["s3-settings", "--bucket", minio.new_bucket().removeprefix("s3://")]
        launchers = [["prlimit", "--core=0", limit, *more] for limit in limits]
        return [nearjoin.run(*ask, env=minio.env, launcher=launcher, code=None) for launcher in launchers]


def test_a_job_does_without_the_threads_that_it_cannot_get(nearjoin, small_tables, tmp_path):
    join = ["join", *small_tables, "--threads", 16, "--memory", "2G", "--block-rows", 2, "--out"]
    nearjoin.run(*join, tmp_path / "free")
    nearjoin.run(*join, tmp_path / "limited", launcher=with_threads(8))
    assert read_rows(tmp_path / "limited") == read_rows(tmp_path / "free")
    refused = nearjoin.run(*join, tmp_path / "refused", launcher=with_threads(1), code=UNAVAILABLE)
    assert "refuses nearjoin another thread" in refused.stderr


def test_so_does_one_on_s3(nearjoin, small_tables, tmp_path):
    with Minio(tmp_path / "minio") as minio:
        job = [*small_tables, "--out", f"{minio.new_bucket()}/out.parquet"]
        nearjoin.run("join", *job, *SMALL, "--patience", 10, env=minio.env, launcher=with_threads(6))
        nearjoin.run("verify", *job, env=minio.env)


def test_so_do_the_nodes_of_a_cluster(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1, *SMALL)
    for node in cluster.nodes:
        cluster.kill(node)
        node["launcher"] = with_threads(16)
        cluster.restart(node)
    join = ["join", *small_tables, "--block-rows", 2, "--out"]
    nearjoin.run(*join, tmp_path / "free")
    for _ in range(3):
        nearjoin.run(*join, tmp_path / "limited", "--cluster", cluster.file, "--min-workers", 1)
        assert read_rows(tmp_path / "limited") == read_rows(tmp_path / "free")


def test_under_any_limit_on_its_memory_a_job_works_or_names_the_limit(nearjoin, small_tables, tmp_path):
    for mib in range(20, 260, 8):
        limit = ["prlimit", "--core=0", f"--data={mib << 20}"]
        join = ["join", *small_tables, *SMALL, "--patience", 1, "--out", tmp_path / f"{mib}"]
        run = nearjoin.run(*join, launcher=limit, code=None)
        assert run.returncode in (0, USAGE, UNAVAILABLE), run.stderr
        assert run.returncode == 0 or "more memory" in run.stderr or "another thread" in run.stderr


@pytest.mark.parametrize(
    ("limits", "lack"),
    [
        ([f"--nofile={count}" for count in range(4, 24)], "more open files"),
        ([f"--data={mib << 20}" for mib in range(25, 65)], "more memory"),
    ],
)
def test_under_any_limit_the_s3_client_starts_or_names_it(nearjoin, tmp_path, limits, lack):
    runs = first_requests(nearjoin, tmp_path, limits)
    assert {run.returncode for run in runs} == {0, UNAVAILABLE}
    assert all(run.returncode == 0 or lack in run.stderr for run in runs)


def test_the_allocator_of_the_s3_client_does_not_abort(nearjoin, tmp_path):
    """The client starts with room to spare, which the large stack of its thread then takes."""
    limits = [f"--data={mib << 20}" for mib in range(80, 110)]
    errors = "".join(run.stderr for run in first_requests(nearjoin, tmp_path, limits, f"--stack={64 << 20}"))
    assert "aws_mem_acquire" not in errors
    assert "more memory" in errors


def test_a_job_ends_if_its_worker_cannot_get_the_memory(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1, "--threads", 1, "--memory", "2G")
    where = ["--cluster", cluster.file, "--out", tmp_path / "out"]
    nearjoin.run("join", *small_tables, *where)
    worker = psutil.Process(cluster.workers[0]["pid"])
    worker.rlimit(psutil.RLIMIT_DATA, (worker.memory_info().data + (64 << 20),) * 2)
    job = nearjoin.start("join", *npy_tables(tmp_path, 2000, 400_000, 128), *where)
    # The last bytes may be refused to the worker's loop, and then it ends instead.
    wait_until(lambda: job.poll() is not None or not cluster.is_running(cluster.workers[0]))
    assert "more memory" in (cluster.logs() if job.poll() is None else job.stderr.read())


def test_callers_leave_the_leader_the_files_that_it_needs(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1, *SMALL)
    (leader,), (worker,) = cluster.coordinators, cluster.workers
    where, page = ["--cluster", cluster.file, "--quiet"], cluster.status()["page_url"].split("/")[2]
    join = ["join", *small_tables, *where, "--out", tmp_path / "out", "--job-id", "night"]
    nearjoin.run(*join, "--min-workers", 2, "--detach")
    psutil.Process(leader["pid"]).rlimit(psutil.RLIMIT_NOFILE, (48, 48))
    waiters = [nearjoin.start("wait", "night", *where, "--patience", 120) for _ in range(50)]
    with ExitStack() as silent:
        for host, port in [cluster.address.split(":"), page.split(":")] * 50:
            silent.enter_context(socket.create_connection((host, int(port))))
        assert nearjoin.json(*join, "--patience", 60)["state"] == "committed"
    assert [waiter.wait(120) for waiter in waiters] == [0] * len(waiters)
    assert cluster.is_running(worker)
