"""One bad node, or a short fault of a store, may delay a job. It may not fail it or spoil its result."""

import json
import threading
import time

import defects
import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import INPUT, wait_until
from minio import Minio
from oracle import brute_force, make_table, read_rows, read_table

needs_mounts = pytest.mark.skipif(not defects.CAN_MOUNT, reason="only root can give a node its own mounts")

# Without SIMD or pruning, small tables keep a core busy for some seconds.
SLOW = {"NEARJOIN_SIMD": "portable"}
# Every worker gets blocks to own, and a stripe that only it holds.
SPREAD = ["--block-rows", 10, "--stripes", 4, "--copies", 1]
CHECKED_QUERIES = 30


class Job:
    """A join whose inputs and output are in folders of their own, so that each can be a mount."""

    def __init__(self, folder, query_rows, base_rows, dims):
        self.inputs, self.outputs = folder / "inputs", folder / "outputs"
        self.out = self.outputs / "out"
        random = np.random.default_rng(0)
        self.queries, self.base = (
            make_table(random.normal(size=(rows, dims)).astype(np.float32))
            for rows in (query_rows, base_rows)
        )
        self.inputs.mkdir()
        self.outputs.mkdir()
        pq.write_table(self.queries, self.inputs / "queries.parquet", row_group_size=query_rows // 10)
        pq.write_table(self.base, self.inputs / "base.parquet", row_group_size=base_rows // 10)

    def on(self, cluster):
        tables = ["--queries", self.inputs / "queries.parquet", "--base", self.inputs / "base.parquet"]
        return ["join", *tables, "--out", self.out, "-k", 3, "--cluster", cluster.file]

    def assert_right(self):
        rows = read_rows(self.out)
        assert [row[0] for row in rows] == [query for query in range(self.queries.num_rows) for _ in range(3)]
        assert rows[: 3 * CHECKED_QUERIES] == brute_force(
            self.queries.slice(0, CHECKED_QUERIES), self.base, 3
        )


@pytest.fixture
def job(tmp_path):
    return Job(tmp_path, 400, 4000, 8)


@pytest.fixture
def long_job(tmp_path):
    return Job(tmp_path, 20_000, 30_000, 64)


def address_of(node):
    return node["command"][node["command"].index("--listen") + 1]


def wait_until_started(cluster, node):
    """Gives it time to join. The cluster is free to turn it away."""
    time.sleep(1)
    wait_until(
        lambda: sum(worker["alive"] for worker in cluster.status()["workers"]) >= len(cluster.workers) - 1
    )
    assert cluster.is_running(node)


def assert_sat_out(report, node):
    assert [entry["worker"] for entry in report["sat_out"]] == [address_of(node)]
    assert report["sat_out"][0]["cause"]


def wait_until_scoring(nearjoin, cluster):
    status = ["status", "night", "--cluster", cluster.file]
    wait_until(lambda: (nearjoin.json(*status)["activity"] or "").startswith("scoring"))


def start_scoring(nearjoin, cluster, job):
    nearjoin.run(*job.on(cluster), "--no-prune", "--block-rows", 100, "--job-id", "night", "--detach")
    wait_until_scoring(nearjoin, cluster)


def leader_and_standby(cluster):
    address = json.loads((cluster.folder / "state/leader.json").read_text())["address"]
    return sorted(cluster.coordinators, key=lambda node: address_of(node) != address)


WORKER_DEFECTS = {
    "output-unmounted": lambda cluster, node, job: defects.unmount(cluster, node, job.outputs),
    "input-unmounted": lambda cluster, node, job: defects.unmount(cluster, node, job.inputs),
    "state-unmounted": lambda cluster, node, job: defects.unmount(cluster, node, cluster.folder / "state"),
    "output-read-only": lambda cluster, node, job: defects.mount_read_only(cluster, node, job.outputs),
    "wrong-serve": lambda cluster, node, job: defects.set_option(cluster, node, "--serve", job.inputs),
    "too-small": lambda cluster, node, job: defects.set_option(cluster, node, "--memory", "64M"),
}


@pytest.mark.parametrize(
    "defect",
    [
        name if name in ("wrong-serve", "too-small") else pytest.param(name, marks=needs_mounts)
        for name in WORKER_DEFECTS
    ],
)
def test_a_bad_worker_sits_out_a_join_and_an_index_build(nearjoin, start_cluster, job, defect):
    cluster = start_cluster(4, "--threads", 1)
    bad = cluster.workers[0]
    WORKER_DEFECTS[defect](cluster, bad, job)
    wait_until_started(cluster, bad)
    report = nearjoin.json(*job.on(cluster), *SPREAD)
    job.assert_right()
    assert_sat_out(report, bad)

    index = job.outputs / "index"
    nearjoin.run("index", "--base", job.inputs / "base.parquet", "--out", index, "--cluster", cluster.file)
    assert sorted(read_table(index)["id"].to_pylist()) == job.base["id"].to_pylist()


def test_a_worker_with_wrong_keys_sits_out(nearjoin, start_cluster, job, tmp_path):
    with Minio(tmp_path / "minio") as minio:
        bucket = minio.new_bucket()
        cluster = start_cluster(4, "--threads", 1, "--state", f"{bucket}/state", env=minio.env)
        defects.give_wrong_keys(cluster, cluster.workers[0])
        wait_until_started(cluster, cluster.workers[0])
        assert_sat_out(nearjoin.json(*job.on(cluster), *SPREAD), cluster.workers[0])
    job.assert_right()


def test_a_job_that_is_at_fault_still_fails_beside_a_bad_worker(nearjoin, start_cluster, job):
    vectors = np.ones((4000, 8), np.float32)
    vectors[1234, 0] = np.nan
    pq.write_table(make_table(vectors), job.inputs / "base.parquet", row_group_size=400)
    cluster = start_cluster(4, "--threads", 1)
    defects.set_option(cluster, cluster.workers[0], "--serve", job.inputs)
    wait_until_started(cluster, cluster.workers[0])
    message = nearjoin.json(*job.on(cluster), *SPREAD, code=INPUT)["error"]["message"]
    assert "base.parquet" in message and "1234" in message.replace(",", "")
    assert not (job.out / "_delta_log").exists()


def test_a_worker_whose_allocations_fail_only_delays_the_job(nearjoin, start_cluster, long_job):
    cluster = start_cluster(4, "--threads", 1)
    defects.starve(cluster.workers[0])
    report = nearjoin.json(*long_job.on(cluster), "--stripes", 4, "--copies", 1)
    long_job.assert_right()
    # It may not even have the memory to say so.
    assert "memory" in str(report["sat_out"]) or not cluster.is_running(cluster.workers[0])


def test_a_worker_that_restarts_again_and_again_fails_no_job(nearjoin, start_cluster, endless_tables, job):
    """No task of the first job ends, so every life of the bad worker dies with the same ones."""
    cluster = start_cluster(4, "--threads", 1, env=SLOW)
    endless = [
        "join",
        *endless_tables,
        "--out",
        job.outputs / "endless",
        "--stripes",
        1,
        "--block-rows",
        5000,
    ]
    nearjoin.run(*endless, "--cluster", cluster.file, "--job-id", "night", "--detach")
    wait_until_scoring(nearjoin, cluster)
    with defects.crash_loop(cluster, cluster.workers[0], seconds=1.1):
        time.sleep(15)
        assert nearjoin.json("cancel", "night", "--cluster", cluster.file)["state"] == "cancelled"
        nearjoin.run(*job.on(cluster), *SPREAD)
    job.assert_right()


@needs_mounts
def test_a_standby_without_the_output_mount_neither_commits_nor_fails_the_job(
    nearjoin, start_cluster, long_job
):
    cluster = start_cluster(1, "--threads", 1, "--standbys", 1, env=SLOW)
    time.sleep(1)  # Coordinators that start together may both lead at first.
    leader, standby = leader_and_standby(cluster)
    defects.unmount(cluster, standby, long_job.outputs)
    start_scoring(nearjoin, cluster, long_job)
    cluster.kill(leader)
    # The sound one is back only when the standby has had time to take over and to end the job.
    client = nearjoin.start("wait", "night", "--cluster", cluster.file)
    deadline = time.monotonic() + 10
    wait_until(lambda: client.poll() is not None or time.monotonic() > deadline)
    cluster.restart(leader)
    assert client.wait(120) == 0, client.stderr.read()
    long_job.assert_right()


def read_only_state(cluster, nodes):
    return defects.read_only_meanwhile([node["pid"] for node in nodes], cluster.folder / "state")


def give_own_mounts(cluster, nodes):
    for node in nodes:
        defects.restart_with(cluster, node, launcher=defects.OWN_MOUNTS)
    wait_until(lambda: cluster.status()["workers"])


@needs_mounts
def test_clients_work_again_once_the_state_takes_writes(nearjoin, start_cluster, job):
    cluster = start_cluster(1, "--threads", 1, "--standbys", 1)
    give_own_mounts(cluster, cluster.coordinators)
    with read_only_state(cluster, cluster.coordinators):
        time.sleep(5)
    time.sleep(2)
    for _ in range(3):
        nearjoin.run(*job.on(cluster))
    job.assert_right()


@needs_mounts
@pytest.mark.parametrize("who", ["coordinators", "nodes"])
def test_a_job_waits_while_the_state_refuses_its_outcome(nearjoin, start_cluster, long_job, who):
    cluster = start_cluster(1, "--threads", 1, env=SLOW)
    give_own_mounts(cluster, getattr(cluster, who))
    start_scoring(nearjoin, cluster, long_job)
    client = nearjoin.start("wait", "night", "--cluster", cluster.file)
    with read_only_state(cluster, getattr(cluster, who)):
        wait_until(lambda: len(list(long_job.out.glob("data/*/*.pq"))) >= 200)
        time.sleep(2)
        assert client.poll() is None, "the client heard an ending that cannot have been stored"
    assert client.wait(120) == 0, client.stderr.read()
    assert len(DeltaTable(long_job.out).history()) == 1
    long_job.assert_right()


def test_a_job_submitted_while_the_coordinator_restarts_is_planned_for_all_workers(
    nearjoin, start_cluster, job
):
    cluster = start_cluster(8, "--threads", 1, "--memory", "400M")
    coordinator, late = cluster.coordinators[0], cluster.workers[2:]
    for _ in range(3):
        cluster.kill(coordinator)
        for node in late:
            cluster.pause(node)
        cluster.restart(coordinator)
        # This is no longer than a worker's usual pause between two tries to connect.
        wake = threading.Timer(0.8, lambda: [cluster.resume(node) for node in late])
        wake.start()
        workers = nearjoin.json(*job.on(cluster))["workers"]
        wake.join()
        assert workers == 8
    job.assert_right()


@pytest.mark.parametrize("harm", ["deleted", "damaged"])
def test_working_files_are_made_again(nearjoin, start_cluster, long_job, harm):
    cluster = start_cluster(1, "--threads", 1, env=SLOW)
    start_scoring(nearjoin, cluster, long_job)
    cluster.pause(cluster.workers[0])
    for file in [file for file in cluster.folder.glob("state/jobs/night/scratch/**/*") if file.is_file()]:
        if harm == "deleted":
            file.unlink()
        else:
            file.write_bytes(bytes(file.stat().st_size))
    # It loses what it holds in memory too.
    defects.restart_with(cluster, cluster.workers[0])
    nearjoin.run("wait", "night", "--cluster", cluster.file)
    long_job.assert_right()
