"""Whatever `status` shows is stored, so it outlives its client and the leader."""

import shutil
import signal
import socket

import pyarrow.parquet as pq
import pytest
from harness import CANCELLED, INTERRUPTED, USAGE, wait_until
from oracle import read_table

NIGHT = ["--job-id", "night"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, "--threads", 1)


@pytest.fixture
def join(cluster, small_tables, tmp_path):
    return ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file]


def restart_leader(cluster):
    cluster.kill(cluster.coordinators[0])
    cluster.restart(cluster.coordinators[0])


def test_jobs_that_status_shows_run_in_their_order(nearjoin, cluster, join):
    """No worker has found this state folder yet."""
    for node in cluster.nodes:
        cluster.kill(node)
    shutil.rmtree(cluster.folder / "state")
    cluster.restart(cluster.coordinators[0])
    jobs = [f"night{number}" for number in (5, 2, 7, 0, 3, 6, 1, 4)]
    for job in jobs:
        client = nearjoin.start(*join, "--job-id", job, "--min-workers", 1, "--detach")
        wait_until(lambda job=job: job in [shown["job_id"] for shown in cluster.status()["jobs"]])
        assert client.poll() is None
        client.kill()
    restart_leader(cluster)
    cluster.restart(cluster.workers[0])
    assert [nearjoin.json("wait", job, "--cluster", cluster.file)["version"] for job in jobs] == [*range(8)]


def test_a_retry_keeps_the_first_priority_under_the_next_leader(nearjoin, cluster, join):
    nearjoin.run(*join, *NIGHT, "--min-workers", 2, "--priority", 5, "--detach")
    restart_leader(cluster)
    cluster.add_worker()
    assert nearjoin.json(*join, *NIGHT, "--min-workers", 2, "--priority", 1)["priority"] == 5


@pytest.mark.parametrize("waits", [[], ["--min-workers", 2]], ids=["queued", "waiting"])
@pytest.mark.parametrize(("command", "files"), [("join", 1), ("join", 50), ("index", 50)])
def test_a_job_is_planned_for_the_workers_that_it_gets(
    nearjoin, cluster, small_tables, endless_tables, tmp_path, waits, command, files
):
    rows, base = pq.read_table(small_tables[3]), tmp_path / "base"
    base.mkdir()
    for file in range(files):
        pq.write_table(rows[file::files], base / f"{file}.parquet")
    client = ["--cluster", cluster.file]
    submit = ["--out", tmp_path / "out", "--detach", *client]
    nearjoin.run("join", *endless_tables, "--job-id", "ahead", *submit)
    queries = small_tables[:2] if command == "join" else []
    nearjoin.run(command, *queries, "--base", base, *NIGHT, *waits, *submit)
    for workers in 2, 3:
        cluster.add_worker()
        wait_until(lambda workers=workers: cluster.status()["fleet"]["workers"] == workers)
    nearjoin.run("cancel", "ahead", *client)
    report = nearjoin.json("wait", "night", *client)
    assert (report["workers"], report["base_rows"]) == (3, len(rows))


def test_a_job_that_does_not_fit_its_workers_fails_when_they_come(nearjoin, start_cluster, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", 10, "--base-rows", "200k", "--dims", 256)
    cluster = start_cluster(1, "--threads", 1, "--memory", "100M", "--scratch-size", 0)
    tables = ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "--out", tmp_path / "out"]
    nearjoin.run("join", *tables, *NIGHT, "--min-workers", 2, "--detach", "--cluster", cluster.file)
    cluster.add_worker()
    assert "does not fit" in nearjoin.run("wait", "night", "--cluster", cluster.file, code=USAGE).stderr


def test_ctrl_c_cancels_a_job_on_a_cluster_with_no_worker(nearjoin, cluster, join):
    nearjoin.run(*join)
    cluster.kill(cluster.workers[0])
    wait_until(lambda: not cluster.status()["workers"][0]["alive"])
    client = nearjoin.start(*join, *NIGHT)
    wait_until(lambda: "refused" in [job["state"] for job in cluster.status()["jobs"]])
    client.send_signal(signal.SIGINT)
    assert client.wait(120) == INTERRUPTED
    nearjoin.run(*join, *NIGHT, code=CANCELLED)


def test_ctrl_c_cancels_a_job_whose_input_is_silent(nearjoin, start_cluster, small_tables, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{silent.getsockname()[1]}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": "secret",
        }
        on_cluster = ["--cluster", start_cluster(1, env=env).file]
        tables = [*small_tables[:3], "s3://bucket/base", "--out", tmp_path / "out"]
        client = nearjoin.start("join", *tables, *NIGHT, *on_cluster, env=env)
        with silent.accept()[0]:
            client.send_signal(signal.SIGINT)
            assert client.wait(120) == INTERRUPTED
    nearjoin.run("wait", "night", *on_cluster, code=CANCELLED)


def test_nothing_stays_beside_the_file_of_a_job_that_was_submitted_to_two_leaders(
    nearjoin, cluster, small_tables, tmp_path
):
    folder = tmp_path / "results"
    join = ["join", *small_tables, "--out", folder / "out.parquet", *NIGHT, "--cluster", cluster.file]
    nearjoin.run(*join, "--min-workers", 2, "--detach")
    # As a leader leaves it that dies between its probe and its request.
    (probe,) = folder.rglob("*.probe")
    shutil.copytree(probe.parent, str(probe.parent).replace(probe.parent.name, "night-0123456789abcdef"))
    nearjoin.run(*join)
    wait_until(lambda: not list(cluster.folder.rglob("queue/night")))
    assert [path.name for path in folder.iterdir()] == ["out.parquet"]


@pytest.mark.parametrize(("mode", "shut_out"), [(0o600, 0o077), (0o640, 0o007), (0o644, 0)])
def test_the_parts_of_a_file_are_as_private_as_it_is(
    nearjoin, cluster, small_tables, tmp_path, mode, shut_out
):
    out, link = tmp_path / "results/out.parquet", tmp_path / "latest.parquet"
    nearjoin.run("join", *small_tables, "-k", 1, "--out", out)
    out.chmod(mode)
    link.symlink_to(out)
    join = ["join", *small_tables, "-k", 2, "--out", link, *NIGHT, "--cluster", cluster.file]
    nearjoin.run(*join, "--min-workers", 2, "--detach")
    (parts,) = tmp_path.glob("results/.out.parquet.nearjoin/runs/*")
    assert parts.stat().st_mode == out.parent.stat().st_mode & ~shut_out
    assert nearjoin.json(*join)["result_rows"] == read_table(out).num_rows == 100
