"""One fault at a time, in the middle of a job: it goes on from its finished blocks, to the same rows."""

import json
import re
import shutil

import defects
import numpy as np
import psutil
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import CANCELLED, INPUT, TIMEOUT_SECONDS, Cluster, Nearjoin, wait_until
from oracle import make_table, read_rows, write_inputs

# Without SIMD or pruning, small tables keep a core busy for some seconds.
SLOW = {"NEARJOIN_SIMD": "portable"}
OPTIONS = ["-k", 3, "--no-prune", "--block-rows", 100]


def random_table(seed, rows):
    return make_table(np.random.default_rng(seed).normal(size=(rows, 64)).astype(np.float32))


@pytest.fixture(scope="module")
def undisturbed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("undisturbed")
    Nearjoin().run(*write_inputs(folder, random_table(1, 20_000), random_table(2, 50_000)), *OPTIONS)
    return folder


@pytest.fixture
def expected(undisturbed):
    return read_rows(undisturbed / "out")


@pytest.fixture
def out(tmp_path):
    return tmp_path / "out"


@pytest.fixture
def join(undisturbed, tmp_path, out):
    queries, base = (shutil.copy(undisturbed / f"{name}.parquet", tmp_path) for name in ("queries", "base"))
    return ["join", "--queries", queries, "--base", base, "--out", out, *OPTIONS]


def wait_for_saved_blocks(state):
    """Returns the names of the parts that the job's progress records hold."""

    def saved():
        return [record for record in state.glob("jobs/*/progress/*.json") if ".pq" in record.read_text()]

    records = "".join(record.read_text() for record in wait_until(saved))
    return set(re.findall(r"[^/]+\.pq", records))


def start_midway(nearjoin, cluster, join):
    client = nearjoin.start(*join, "--cluster", cluster.file, "--job-id", "night", "--json")
    return client, wait_for_saved_blocks(cluster.folder / "state")


def report_of(client, code=0):
    stdout, stderr = client.communicate(timeout=TIMEOUT_SECONDS)
    assert client.returncode == code, stderr
    return json.loads(stdout)


def assert_resumed(report, out, saved_parts):
    assert report["resumed_tasks"] >= len(saved_parts) > 0
    assert saved_parts <= {uri.rpartition("/")[2] for uri in DeltaTable(out).file_uris()}


@pytest.mark.parametrize("standbys", [0, 1], ids=["restart", "takeover"])
def test_a_job_and_its_client_outlive_the_leader(nearjoin, start_cluster, join, out, expected, standbys):
    cluster = start_cluster(1, "--threads", 1, "--standbys", standbys, env=SLOW)
    client, saved_parts = start_midway(nearjoin, cluster, join)
    # Coordinators that start together may both lead at first. The one that the store names stays.
    address = json.loads((cluster.folder / "state/leader.json").read_text())["address"]
    leader = next(node for node in cluster.coordinators if address in node["command"])
    cluster.kill(leader)
    if not standbys:
        cluster.restart(leader)
    assert_resumed(report_of(client), out, saved_parts)
    assert read_rows(out) == expected


def test_a_job_goes_on_after_the_whole_cluster_restarts(nearjoin, start_cluster, join, out, expected):
    cluster = start_cluster(1, "--threads", 1, env=SLOW)
    client, saved_parts = start_midway(nearjoin, cluster, join)
    client.kill()
    cluster.down()
    for node_folder in ("coordinator-0", "worker-0"):
        shutil.rmtree(cluster.folder / node_folder)
    cluster = Cluster(nearjoin, cluster.folder, 2, "--threads", 1)
    # Nobody submits it again.
    assert_resumed(nearjoin.json("wait", "night", "--cluster", cluster.file), out, saved_parts)
    assert read_rows(out) == expected


@pytest.mark.parametrize("name", [[], ["--job-id", "night"]], ids=["unnamed", "named"])
def test_a_killed_one_process_join_goes_on_when_run_again(nearjoin, join, out, expected, name):
    process = nearjoin.start(*join, *name, "--threads", 1, env=SLOW)
    saved_parts = wait_for_saved_blocks(out / "_nearjoin")
    process.kill()
    process.wait()
    assert not (out / "_delta_log").exists()
    assert_resumed(nearjoin.json(*join, *name), out, saved_parts)
    assert read_rows(out) == expected


def test_a_killed_join_leaves_the_previous_file_whole(nearjoin, join, tmp_path, expected):
    file = join[join.index("--out") + 1] = tmp_path / "out.parquet"
    file.write_bytes(b"the previous result")
    process = nearjoin.start(*join, "--threads", 1, env=SLOW)
    wait_for_saved_blocks(tmp_path / ".out.parquet.nearjoin")
    process.kill()
    process.wait()
    assert file.read_bytes() == b"the previous result"
    assert nearjoin.json(*join)["resumed_tasks"] > 0
    assert read_rows(file) == expected


def test_a_running_job_submitted_again_is_the_same_job(nearjoin, start_cluster, join, out, expected):
    cluster = start_cluster(2, "--threads", 1, env=SLOW)
    first, _ = start_midway(nearjoin, cluster, join)
    second = nearjoin.json(*join, "--cluster", cluster.file, "--job-id", "night")
    assert second == report_of(first)
    assert len(list(out.glob("data/*"))) == len(DeltaTable(out).history()) == 1
    assert read_rows(out) == expected


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_new_worker_joins_a_running_job_and_takes_over(nearjoin, start_cluster, join, out, expected, fault):
    cluster = start_cluster(1, "--threads", 1, env=SLOW)
    client, _ = start_midway(nearjoin, cluster, join)
    getattr(cluster, fault)(cluster.workers[0])
    cluster.env = None
    cluster.add_worker()
    assert report_of(client)["tasks_redone"] > 0
    assert read_rows(out) == expected


def test_cancel_leaves_the_previous_result_and_frees_the_cluster(
    nearjoin, start_cluster, undisturbed, join, out, expected
):
    shutil.copytree(undisturbed / "out", out)
    cluster = start_cluster(1, "--threads", 1, env=SLOW)
    client, _ = start_midway(nearjoin, cluster, [*join, "--metric", "l2"])
    nearjoin.run("cancel", "night", "--cluster", cluster.file)
    assert report_of(client, CANCELLED)["state"] == "cancelled"
    assert read_rows(out) == expected

    tiny = write_inputs(out.parent, random_table(3, 5), random_table(4, 5))
    assert nearjoin.json(*tiny, "--cluster", cluster.file)["version"] == 1


@pytest.mark.parametrize("holder_dies", [False, True])
def test_an_overwritten_input_never_mixes_versions(nearjoin, start_cluster, join, out, expected, holder_dies):
    pq.write_table(random_table(5, 50_000), out.parent / "other.parquet", row_group_size=200)
    cluster = start_cluster(1, "--threads", 1, env=SLOW)
    client, _ = start_midway(nearjoin, cluster, join)
    (out.parent / "other.parquet").replace(out.parent / "base.parquet")
    assert not (out / "_delta_log").exists()
    if holder_dies:
        cluster.kill(cluster.workers[0])
        cluster.restart(cluster.workers[0])
        assert "base.parquet was changed" in report_of(client, INPUT)["error"]["message"]
        assert not (out / "_delta_log").exists()
    else:
        report_of(client)
        assert read_rows(out) == expected


def test_an_index_outlives_the_only_worker_that_has_its_lists(nearjoin, start_cluster, tmp_path, out):
    """Whichever worker trains them dies once the leader has its receipt. No worker can hold the base."""
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", 1, "--base-rows", "1200k", "--dims", 64)
    cluster = start_cluster(
        4, "--threads", 1, "--memory", "200M", env=defects.pausing_after("*/_lists.bin", tmp_path)
    )
    client = ["--cluster", cluster.file]
    index = ["index", "--base", tmp_path / "base", "--out", out, "--lists", 1000]
    nearjoin.run(*index, "--job-id", "build", "--detach", *client)

    def paused():
        return [
            node for node in cluster.workers if psutil.Process(node["pid"]).status() == psutil.STATUS_STOPPED
        ]

    (trainer,) = wait_until(paused)
    others = [node for node in cluster.workers if node is not trainer]
    for node in others:
        cluster.pause(node)
    cluster.resume(trainer)
    wait_until(lambda: not nearjoin.json("status", "build", *client)["activity"].startswith("clustering"))
    cluster.kill(trainer)
    for node in others:
        cluster.resume(node)

    nearjoin.run("wait", "build", *client)
    ids = DeltaTable(out).to_pyarrow_table(columns=["id"])["id"]
    assert np.array_equal(np.sort(ids), np.sort(pq.read_table(tmp_path / "base", columns=["id"])["id"]))
