"""Coordinators that lack a share, and jobs that wait for workers.

Every path goes through HERE, so a node that starts in an empty folder is like one that lacks its mounts.
"""

import itertools
import shutil
import signal
import threading
import time

import numpy as np
import pyarrow.parquet as pq
import pytest
from harness import CANCELLED, INPUT, INTERRUPTED, SUPERSEDED, TIMEOUT_SECONDS, UNAVAILABLE, USAGE, wait_until
from minio import Minio
from oracle import brute_force, make_table, read_rows
from s3_front import s3_front

HERE = "/proc/self/cwd"
ROWS = make_table(np.random.default_rng(1).normal(size=(200, 8)))


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    pq.write_table(ROWS, "rows.parquet")
    return start_cluster(1, "--standbys", 1, "--state", f"{HERE}/state")


@pytest.fixture
def join(cluster):
    inputs = ["--queries", f"{HERE}/rows.parquet", "--base", f"{HERE}/rows.parquet"]
    return ["join", *inputs, "--out", f"{HERE}/out", "-k", 3, "--cluster", cluster.file]


def restart_with(cluster, node, tmp_path, *shares):
    """Starts the node again where it sees only these."""
    folder = tmp_path / "own-disk"
    folder.mkdir()
    for name in shares:
        (folder / name).symlink_to(tmp_path / name)
    cluster.kill(node)
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(folder)
        cluster.restart(node)
    return folder


def leader_and_standby(cluster):
    leader = cluster.leader()
    return leader, next(node for node in cluster.coordinators if node is not leader)


def accept_without_running(nearjoin, cluster, join):
    cluster.pause(cluster.workers[0])
    nearjoin.run(*join, "--job-id", "night", "--detach")


def activity(nearjoin, cluster):
    return nearjoin.json("status", "night", "--cluster", cluster.file)["activity"]


@pytest.fixture
def stuck_on_blind_standby(nearjoin, cluster, join, tmp_path):
    """Returns the leader, which is dead."""
    leader, standby = leader_and_standby(cluster)
    own_disk = restart_with(cluster, standby, tmp_path, "state", "rows.parquet")
    accept_without_running(nearjoin, cluster, join)
    cluster.kill(leader)
    cluster.resume(cluster.workers[0])
    wait_until(lambda: "cannot see" in activity(nearjoin, cluster))
    yield leader
    assert not (own_disk / "out").exists()


def test_a_standby_without_the_output_hands_the_job_back(nearjoin, cluster, stuck_on_blind_standby, tmp_path):
    cluster.restart(stuck_on_blind_standby)
    nearjoin.run("wait", "night", "--cluster", cluster.file)
    assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 3)


@pytest.mark.usefixtures("stuck_on_blind_standby")
def test_a_job_that_no_coordinator_sees_lets_others_pass_and_can_be_cancelled(nearjoin, cluster, tmp_path):
    rows = tmp_path / "rows.parquet"
    nearjoin.run(
        "join", "--queries", rows, "--base", rows, "--out", tmp_path / "other", "--cluster", cluster.file
    )
    assert nearjoin.json("cancel", "night", "--cluster", cluster.file)["state"] == "cancelled"


def test_a_job_whose_output_was_deleted_fails(nearjoin, cluster, join, tmp_path):
    accept_without_running(nearjoin, cluster, join)
    shutil.rmtree(tmp_path / "out")
    cluster.resume(cluster.workers[0])
    assert f"{HERE}/out" in nearjoin.run("wait", "night", "--cluster", cluster.file, code=INPUT).stderr
    assert not (tmp_path / "out/_delta_log").exists()


def test_a_coordinator_without_the_state_never_leads(nearjoin, cluster, join, tmp_path):
    _, standby = leader_and_standby(cluster)
    own_disk = restart_with(cluster, standby, tmp_path, "rows.parquet")
    wait_until(lambda: "the workers find other records" in cluster.logs())
    for version in range(3):
        assert nearjoin.json(*join)["version"] == version
    assert read_rows(tmp_path / "out") == brute_force(ROWS, ROWS, 3)
    assert not (own_disk / "state/leader.json").exists()


def test_a_job_that_is_cancelled_as_the_leader_loses_the_state_stays_cancelled(
    nearjoin, cluster, join, tmp_path
):
    first, leader = leader_and_standby(cluster)
    own_disk = restart_with(cluster, leader, tmp_path, "state", "rows.parquet")
    (tmp_path / "out").mkdir()
    (own_disk / "out").symlink_to(tmp_path / "out")
    cluster.kill(first)
    wait_until(lambda: cluster.leader() is leader)
    cluster.restart(first)
    nearjoin.run(*join)
    accept_without_running(nearjoin, cluster, join)

    (own_disk / "state").unlink()
    assert nearjoin.json("cancel", "night", "--cluster", cluster.file)["state"] == "cancelled"
    cluster.kill(leader)
    cluster.resume(cluster.workers[0])
    nearjoin.run("wait", "night", "--cluster", cluster.file, code=CANCELLED)
    assert not (own_disk / "state/jobs").exists()


@pytest.fixture
def blind_leader(cluster, tmp_path):
    """blind_leader(*shares) makes the lead pass to a coordinator that sees only these."""

    def arrange(*shares):
        leader, standby = leader_and_standby(cluster)
        restart_with(cluster, standby, tmp_path, "state", *shares)
        cluster.kill(leader)
        wait_until(lambda: cluster.leader() is standby)
        cluster.restart(leader)
        time.sleep(2)  # For the sound one to be heard.
        assert cluster.leader() is standby
        return standby

    return arrange


@pytest.mark.parametrize("out", ["out", "out.parquet"])
@pytest.mark.parametrize("share", ["rows.parquet", "results"], ids=["no-output", "no-input"])
def test_a_leader_without_a_share_leaves_a_new_job_to_a_standby(
    nearjoin, join, blind_leader, tmp_path, share, out
):
    (tmp_path / "results").mkdir()
    blind_leader(share)
    join[join.index("--out") + 1] = f"{HERE}/results/{out}"
    nearjoin.run(*join)
    assert read_rows(tmp_path / "results" / out) == brute_force(ROWS, ROWS, 3)
    wait_until(
        lambda: not list(tmp_path.glob("*/**/results/**/*.probe")) + list(tmp_path.glob("results/**/*.probe"))
    )


def test_a_leader_without_the_input_refuses_nothing_while_its_standby_is_away(
    nearjoin, cluster, join, blind_leader, tmp_path
):
    (tmp_path / "out").mkdir()
    leader = blind_leader("out")
    standby = next(node for node in cluster.coordinators if node is not leader)
    cluster.kill(standby)
    assert "the coordinator does not" in nearjoin.run(*join, "--patience", 15, code=UNAVAILABLE).stderr
    client = nearjoin.start(*join)
    cluster.restart(standby)
    assert client.wait(60) == 0


def test_a_job_that_no_coordinator_can_admit_is_refused_by_the_same_leader(nearjoin, cluster, join):
    leader = cluster.leader()
    join[join.index("--base") + 1] = f"{HERE}/misspelt.parquet"
    assert "misspelt.parquet" in nearjoin.run(*join, code=INPUT).stderr
    assert cluster.leader() is leader


def waiting_jobs(cluster):
    return [job["activity"] for job in cluster.status()["jobs"] if job["state"] == "queued"]


def test_a_client_bears_with_a_leader_that_awaits_lost_workers(nearjoin, cluster, join):
    cluster.kill(next(node for node in cluster.coordinators if node is not cluster.leader()))
    cluster.kill(cluster.workers[0])
    wait_until(lambda: not cluster.status()["workers"][0]["alive"])
    nearjoin.run(*join, "--min-workers", 1, "--patience", 2, "--detach")
    assert len(waiting_jobs(cluster)) == 1


def test_a_job_that_is_cancelled_before_its_refusal_has_one_outcome(nearjoin, start_cluster, tmp_path):
    is_asked, is_cancelled, passes = threading.Event(), threading.Event(), threading.Semaphore(0)

    def hold(exchange):
        if not passes.acquire(blocking=False):
            is_asked.set()
            is_cancelled.wait(TIMEOUT_SECONDS)
        exchange.pass_on()

    with Minio(tmp_path / "minio") as minio, s3_front(minio, hold) as env:
        cluster, rows = start_cluster(1, env=env), f"{minio.new_bucket()}/rows.parquet"
        pq.write_table(ROWS, rows.removeprefix("s3://"), filesystem=minio.filesystem)
        tables = ["--queries", rows, "--base", rows, "--id-column", "missing", "--out", tmp_path / "out"]
        for calls in itertools.count(1):  # The cancel comes during each of the leader's calls in turn.
            is_asked.clear()
            is_cancelled.clear()
            passes.release(calls)
            client = nearjoin.start("join", *tables, "--job-id", f"job{calls}", "--cluster", cluster.file)
            wait_until(lambda client=client: is_asked.is_set() or client.poll() is not None)
            if not is_asked.is_set():
                break
            nearjoin.run("cancel", f"job{calls}", "--cluster", cluster.file)
            is_cancelled.set()
            assert client.wait(TIMEOUT_SECONDS) == CANCELLED
    assert calls > 1
    assert client.returncode == INPUT


def test_a_cancel_that_comes_after_a_refusal_leaves_the_id_free(
    nearjoin, start_cluster, small_tables, tmp_path
):
    is_refused, may_store = threading.Event(), threading.Event()

    def hold(exchange):
        if exchange.command == "PUT" and b"REFUSED" in exchange.body:
            is_refused.set()
            may_store.wait(TIMEOUT_SECONDS)
        exchange.pass_on()

    with Minio(tmp_path / "minio") as minio, s3_front(minio, hold) as env:
        cluster = start_cluster(1, "--state", f"{minio.new_bucket()}/state", env=env)
        client = ["--job-id", "night", "--cluster", cluster.file]
        join = ["join", *small_tables, "--out", tmp_path / "out", *client]
        refused = nearjoin.start(*join, "--id-column", "missing")
        assert is_refused.wait(TIMEOUT_SECONDS)
        assert "since it was refused" in nearjoin.run("cancel", *client, code=USAGE).stderr
        may_store.set()
        assert refused.wait(TIMEOUT_SECONDS) == INPUT
        nearjoin.run(*join)
        cluster.down()


def test_a_job_waits_for_its_workers_beyond_its_patience(nearjoin, cluster, join):
    cluster.kill(cluster.workers[0])
    wait_until(lambda: not cluster.status()["workers"][0]["alive"])
    client = nearjoin.start(*join, "--min-workers", 2, "--patience", 2, "--job-id", "night")
    wait_until(lambda: waiting_jobs(cluster) == ["waiting for 2 workers, of which 0 are up"])
    cluster.add_worker()
    time.sleep(3)
    assert waiting_jobs(cluster) == ["waiting for 2 workers, of which 1 are up"]
    cluster.add_worker()
    assert client.wait(60) == 0
    assert nearjoin.json(*join, "--min-workers", 9, "--job-id", "night")["version"] == 0


@pytest.mark.parametrize("loses_leader", [False, True])
def test_a_job_that_waited_does_not_replace_a_later_one(nearjoin, cluster, join, loses_leader):
    earlier = nearjoin.start(*join, "--min-workers", 2)
    # The client has heard its turn once it says that it waits.
    assert "waiting for 2 workers" in earlier.stderr.readline()
    assert nearjoin.json(*join)["version"] == 0
    if loses_leader:
        cluster.kill(cluster.leader())
    cluster.add_worker()
    assert earlier.wait(60) == SUPERSEDED


def test_a_job_that_waits_for_workers_can_be_followed(nearjoin, cluster, join):
    nearjoin.start(*join, "--min-workers", 2, "--job-id", "night")
    wait_until(lambda: waiting_jobs(cluster))
    assert activity(nearjoin, cluster) == "waiting for 2 workers, of which 1 are up"
    follower = nearjoin.start("wait", "night", "--cluster", cluster.file)
    assert "waiting for 2 workers" in follower.stderr.readline()
    cluster.add_worker()
    assert follower.wait(60) == 0


def test_a_job_that_waits_for_workers_can_be_cancelled(nearjoin, cluster, join, tmp_path):
    client = nearjoin.start(*join, "--min-workers", 2, "--job-id", "night")
    wait_until(lambda: waiting_jobs(cluster))
    nearjoin.run("cancel", "night", "--cluster", cluster.file)
    assert client.wait(60) == CANCELLED
    cluster.kill(cluster.leader())
    cluster.add_worker()
    nearjoin.run(*join, "--min-workers", 2, "--job-id", "night", code=CANCELLED)
    assert_only_its_verdict_is_left(tmp_path / "out")


def assert_only_its_verdict_is_left(out):
    """A job's turn is kept in its output, and is cleared away after its end."""

    def others():
        return {name for folder, _, files in out.walk() if folder.name != ".verdicts" for name in files}

    wait_until(lambda: others() <= {"READ_AS_DELTA_TABLE.txt"})
    assert ["CANCELLED" in verdict.read_text() for verdict in out.glob("_data/.verdicts/*")] == [True]
    assert not (out / "_delta_log").exists()


def abandon(nearjoin, cluster, join):
    """Leaves a job that waits for two workers, and whose client has long been gone."""
    client = nearjoin.start(*join, "--min-workers", 2, "--job-id", "night", "--detach")
    wait_until(lambda: waiting_jobs(cluster))
    client.kill()
    time.sleep(3)
    assert len(waiting_jobs(cluster)) == 1


def test_a_job_that_waits_for_workers_goes_on_without_its_client(nearjoin, cluster, join):
    abandon(nearjoin, cluster, join)
    cluster.add_worker()
    assert nearjoin.json("wait", "night", "--cluster", cluster.file)["version"] == 0


def test_a_job_that_would_wait_in_vain_is_refused_at_once(nearjoin, cluster, join):
    join[join.index("--base") + 1] = f"{HERE}/misspelt.parquet"
    nearjoin.run(*join, "--min-workers", 2, "--job-id", "night", "--detach", code=INPUT)
    assert "misspelt.parquet" in nearjoin.run("wait", "night", "--cluster", cluster.file, code=USAGE).stderr


def test_a_job_without_its_client_does_not_replace_a_later_one(nearjoin, cluster, join):
    abandon(nearjoin, cluster, join)
    assert nearjoin.json(*join)["version"] == 0
    cluster.add_worker()
    nearjoin.run("wait", "night", "--cluster", cluster.file, code=SUPERSEDED)


def test_a_waiting_job_that_is_submitted_again_keeps_its_place(nearjoin, cluster, join):
    abandon(nearjoin, cluster, join)
    assert nearjoin.json(*join)["version"] == 0
    nearjoin.run(*join, "--job-id", "night", code=SUPERSEDED)


def test_a_waiting_job_that_is_submitted_again_keeps_its_place_under_the_next_leader(nearjoin, cluster, join):
    abandon(nearjoin, cluster, join)
    assert nearjoin.json(*join)["version"] == 0
    again = nearjoin.start(*join, "--min-workers", 2, "--job-id", "night")
    assert "waiting for 2 workers" in again.stderr.readline()
    cluster.kill(cluster.leader())
    cluster.add_worker()
    assert again.wait(60) == SUPERSEDED


def test_a_waiting_job_that_is_submitted_again_keeps_its_place_through_a_passing_fault(
    nearjoin, start_cluster, small_tables, tmp_path
):
    with Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, "--threads", 1, env=minio.env)
        join = ["join", *small_tables, "--out", f"{minio.new_bucket()}/out", "--cluster", cluster.file]
        abandon(nearjoin, cluster, join)
        assert nearjoin.json(*join)["version"] == 0
        minio.stop()
        cluster.add_worker()
        wait_until(lambda: "waiting for the store" in activity(nearjoin, cluster))
        again = nearjoin.start(*join, "--min-workers", 2, "--job-id", "night", "--patience", 300)
        assert "waiting for the store" in again.stderr.readline()
        minio.start()
        assert again.wait(120) == SUPERSEDED


def test_a_job_without_its_client_can_be_submitted_again_for_fewer_workers(nearjoin, cluster, join):
    abandon(nearjoin, cluster, join)
    nearjoin.run(*join, "--job-id", "night")
    assert [job["state"] for job in cluster.status()["jobs"]] == ["committed"]


@pytest.mark.parametrize("workers", [1, 2])
def test_the_id_of_a_waiting_job_is_refused_to_another(nearjoin, cluster, join, tmp_path, workers):
    abandon(nearjoin, cluster, join)
    join[join.index("--out") + 1] = f"{HERE}/other"
    refusal = nearjoin.run(*join, "--job-id", "night", "--min-workers", workers, code=USAGE)
    assert "was used before, with other options" in refusal.stderr
    cluster.add_worker()
    assert nearjoin.json("wait", "night", "--cluster", cluster.file)["out"].endswith("/out")
    assert not (tmp_path / "other").exists()


def test_a_job_without_its_client_is_cancelled_only_in_a_state_that_a_worker_has_found(
    nearjoin, cluster, join, tmp_path
):
    for node in [*cluster.workers, *cluster.coordinators]:
        cluster.kill(node)
    shutil.rmtree(tmp_path / "state")
    cluster.restart(cluster.coordinators[0])
    abandon(nearjoin, cluster, join)
    cancel = ["cancel", "night", "--cluster", cluster.file]
    assert "is not accepted yet" in nearjoin.run(*cancel, code=USAGE).stderr
    assert len(waiting_jobs(cluster)) == 1
    assert not (tmp_path / "state/jobs/night/outcome.json").exists()
    cluster.restart(cluster.workers[0])
    wait_until(lambda: nearjoin.run(*cancel, code=None).returncode == 0)
    cluster.add_worker()
    nearjoin.run("wait", "night", "--cluster", cluster.file, code=CANCELLED)
    assert_only_its_verdict_is_left(tmp_path / "out")


@pytest.mark.parametrize("out", ["out", "out.parquet"])
def test_a_job_whose_plan_cannot_be_stored_leaves_no_probe(nearjoin, cluster, join, tmp_path, out):
    (tmp_path / "state/jobs").mkdir(exist_ok=True)
    (tmp_path / "state/jobs/night").touch()
    join[join.index("--out") + 1] = f"{HERE}/results/{out}"
    assert "plan.json" in nearjoin.run(*join, "--job-id", "night", code=INPUT).stderr
    assert not list(tmp_path.glob("results/**/*night*"))


def test_ctrl_c_cancels_a_job_that_waits_for_workers_for_good(nearjoin, cluster, join, tmp_path):
    client = nearjoin.start(*join, "--min-workers", 2, "--job-id", "night")
    wait_until(lambda: waiting_jobs(cluster))
    client.send_signal(signal.SIGINT)
    assert client.wait(60) == INTERRUPTED
    wait_until(lambda: [job["state"] for job in cluster.status()["jobs"]] == ["cancelled"])
    # A deposed leader that was accepting it finds the id taken, and leaves only this marker.
    marker = next(tmp_path.rglob("leader.json")).parent / "queue/night"
    marker.parent.mkdir(exist_ok=True)
    marker.touch()
    wait_until(lambda: not marker.exists())
    nearjoin.run(*join, "--job-id", "night", code=CANCELLED)
    assert_only_its_verdict_is_left(tmp_path / "out")
