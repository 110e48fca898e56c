"""A client tells the ending that its job had, and says what it waits for."""

import json
import os
import signal
import socket
import subprocess
import time

import pytest
from defects import paused_after
from harness import E2E, INPUT, INTERRUPTED, UNAVAILABLE, fetch, wait_until
from peaks import npy_tables


def states(cluster):
    return [(job["job_id"], job["state"]) for job in cluster.status()["jobs"]]


@pytest.mark.parametrize("out", ["out", "out.parquet"])
def test_ctrl_c_after_the_commit_reports_the_commit(nearjoin, small_tables, tmp_path, out):
    for attempt in range(5):
        folder = tmp_path / str(attempt)
        folder.mkdir()
        published = folder / (out if out.endswith(".parquet") else f"{out}/_delta_log/{0:020}.json")
        client = nearjoin.start("join", *small_tables, "--out", folder / out, "--json")
        while not published.exists():
            assert client.poll() is None or published.exists()
        client.send_signal(signal.SIGINT)
        stdout, stderr = client.communicate(timeout=60)
        assert (client.returncode, json.loads(stdout).get("state")) == (0, "committed"), stderr


def test_ctrl_c_ends_a_job_that_is_being_planned_again(nearjoin, tmp_path):
    tables = npy_tables(tmp_path, 400_000, 400_000, 64)
    join = ["join", *tables, "--out", tmp_path / "out", "--threads", 1, "--scratch", tmp_path]
    with paused_after(nearjoin, "*/queue/*", *join, "--memory", "1G") as first:
        first.kill()
    second = paused_after(nearjoin, "*/progress*", *join, "--memory", "200M")
    second.send_signal(signal.SIGINT)
    second.send_signal(signal.SIGCONT)
    assert second.wait(60) == INTERRUPTED


def test_a_client_does_not_count_its_own_pause(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1)
    cluster.pause(cluster.workers[0])
    join = ["join", *small_tables, "--out", tmp_path / "out", "--job-id", "night", "--cluster", cluster.file]
    nearjoin.run(*join, "--detach")
    clients = [nearjoin.start("wait", "night", "--cluster", cluster.file, "--patience", 5) for _ in range(4)]
    for client in clients:
        assert client.stderr.readline()
    # So no answer waits for a client when it wakes, and it meets its overdue timers first.
    cluster.pause(cluster.coordinators[0])
    for client in clients:
        client.send_signal(signal.SIGSTOP)
    time.sleep(6)
    for client in clients:
        client.send_signal(signal.SIGCONT)
    time.sleep(0.2)
    for node in cluster.nodes:
        cluster.resume(node)
    assert [client.wait(60) for client in clients] == [0] * len(clients)


def test_a_ctrl_c_that_the_parent_passes_on_counts_once(nearjoin, start_cluster, endless_tables, tmp_path):
    cluster = start_cluster(1, "--standbys", 1)
    join = [
        "join",
        *endless_tables,
        "--out",
        tmp_path / "out",
        "--job-id",
        "night",
        "--cluster",
        cluster.file,
    ]
    client = nearjoin.start(*join, "--quiet", env={"NEARJOIN_PARENT": str(os.getpid())})
    wait_until(lambda: states(cluster) == [("night", "running")])
    cluster.kill(cluster.leader())
    client.send_signal(signal.SIGINT)
    assert any("cancelling" in line for line in client.stderr)
    client.terminate()
    assert client.wait(60) == INTERRUPTED
    assert states(cluster) == [("night", "cancelled")]


def test_a_coordinator_does_not_lead_after_one_whose_plans_it_cannot_read(
    nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    nearjoin.run(
        "join", *small_tables, "--out", tmp_path / "out", "--job-id", "night", "--cluster", cluster.file
    )
    cluster.kill(cluster.coordinators[0])
    record = cluster.folder / "state/leader.json"
    lead = json.loads(record.read_text())
    plan = json.loads((cluster.folder / "state/jobs/night/plan.json").read_text())
    assert lead["format_version"] == plan["format_version"]

    record.write_text(json.dumps(lead | {"format_version": lead["format_version"] + 1}))
    cluster.restart(cluster.coordinators[0])
    assert "format version" in nearjoin.run("status", "--cluster", cluster.file, code=INPUT).stderr

    # As every earlier release left it.
    record.write_text(json.dumps(lead | {"format_version": 1}))
    assert nearjoin.json("wait", "night", "--cluster", cluster.file)["state"] == "committed"


def test_a_slow_name_holds_up_no_other(nearjoin, cluster, tmp_path):
    library = tmp_path / "slow_name.so"
    source = E2E / "slow_name.cc"
    subprocess.run(["c++", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    port = cluster.address.rpartition(":")[2]
    addresses = f"silent.invalid:{port},localhost:{port}"
    credentials = cluster.folder / "credentials/client.json"
    env = {"LD_PRELOAD": str(library)}
    assert nearjoin.json("status", "--cluster", addresses, "--credentials", credentials, env=env)["leading"]


@pytest.mark.parametrize("on_cluster", [False, True])
def test_a_store_that_is_silent_from_the_start_is_named(
    nearjoin, start_cluster, small_tables, tmp_path, on_cluster
):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{silent.getsockname()[1]}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": "secret",
        }
        where = ["--cluster", start_cluster(1, env=env).file] if on_cluster else []
        tables = [*small_tables[:3], "s3://bucket/base", "--out", tmp_path / "out"]
        run = nearjoin.run("join", *tables, *where, "--patience", 5, env=env, code=UNAVAILABLE)
    assert "error: the store has not answered" in run.stderr
    assert "s3://bucket/base" in run.stderr


def test_a_job_that_found_no_worker_is_listed_until_it_is_accepted(
    nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    cluster.kill(cluster.workers[0])
    wait_until(lambda: not cluster.status()["workers"][0]["alive"])
    join = ["join", *small_tables, "--out", tmp_path / "out", "--job-id", "night", "--cluster", cluster.file]
    nearjoin.run(*join, "--patience", 5, code=UNAVAILABLE)
    assert states(cluster) == [("night", "refused")]
    cluster.restart(cluster.workers[0])
    nearjoin.run(*join)
    assert states(cluster) == [("night", "committed")]


def test_a_refusal_shows_in_the_metrics_although_it_pushes_another_out(
    nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    join = [
        "join",
        *small_tables[:3],
        tmp_path / "absent",
        "--out",
        tmp_path / "out",
        "--cluster",
        cluster.file,
    ]
    for _ in range(50):
        nearjoin.run(*join, code=INPUT)
    before = time.time()
    nearjoin.run(*join, code=INPUT)

    def last_refusal():
        lines = fetch(cluster.started["page_url"] + "metrics", cluster.page_token).splitlines()
        name = 'nearjoin_last_ending_timestamp_seconds{state="refused"}'
        return sum(float(line.split()[1]) for line in lines if line.startswith(name))

    wait_until(lambda: last_refusal() >= before, 10)
