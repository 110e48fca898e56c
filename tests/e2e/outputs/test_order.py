"""Of two jobs for one output, the one that was submitted later keeps it."""

import json
import os
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress

import psutil
import pytest
from defects import A_PART, paused_after
from deltalake import DeltaTable
from harness import INPUT, SUPERSEDED, wait_until
from oracle import read_table
from test_retries import elsewhere

QUERIES = 50
PAIRS = 6


def k_of(out):
    return read_table(out).num_rows // QUERIES


def has_socket(process):
    """The client opens one as it first asks."""
    return bool(psutil.Process(process.pid).net_connections())


def end_of(process):
    _, stderr = process.communicate(timeout=120)
    assert process.returncode in (0, SUPERSEDED), stderr
    return process.returncode


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_jobs_that_wait_for_a_coordinator_keep_their_order(
    fault, nearjoin, start_cluster, small_tables, tmp_path
):
    cluster = start_cluster(1)
    [coordinator] = cluster.coordinators
    outs = [tmp_path / f"out{number}{'.parquet' * (number % 2)}" for number in range(PAIRS)]
    cluster.pause(coordinator)
    jobs = {}
    for k in 1, 2:
        join = ["join", *small_tables, "-k", k, "--cluster", cluster.file, "--patience", 100]
        jobs[k] = [nearjoin.start(*join, "--out", out) for out in outs]
        wait_until(lambda k=k: all(map(has_socket, jobs[k])))
        time.sleep(1)
    if fault == "pause":
        cluster.resume(coordinator)
    else:
        cluster.kill(coordinator)
        cluster.restart(coordinator)

    assert [end_of(job) for job in jobs[2]] == [0] * PAIRS
    for job in jobs[1]:
        end_of(job)
    assert [k_of(out) for out in outs] == [2] * PAIRS


class Holdup:
    """Relays one connection to a coordinator, and holds back the first large message until it is released."""

    def __init__(self, address, large):
        self.holds, self.release = threading.Event(), threading.Event()
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self._accept, args=(address, large), daemon=True).start()

    def _accept(self, address, large):
        with (
            self.server,
            self.server.accept()[0] as near,
            socket.create_connection(address.split(":")) as far,
        ):
            threading.Thread(target=self._relay, args=(far, near, None), daemon=True).start()
            self._relay(near, far, large)

    def _relay(self, source, sink, large):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                if large and len(data) >= large:
                    self.holds.set()
                    self.release.wait()
                sink.sendall(data)


def test_a_submit_that_is_held_up_on_its_way_keeps_its_place(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1)
    join = ["join", *small_tables, "--out", tmp_path / "out"]
    nearjoin.run(*join, "-k", 1, "--cluster", cluster.file)
    link = Holdup(cluster.address, large=8000)
    long_filter = ["--base-where", f"id NOT IN ({', '.join(str(-n) for n in range(1, 2000))})"]
    through = ["--cluster", link.address, "--credentials", cluster.folder / "credentials/client.json"]
    earlier = nearjoin.start(*join, "-k", 2, *long_filter, *through)
    assert link.holds.wait(30)
    nearjoin.run(*join, "-k", 3, "--cluster", cluster.file)
    link.release.set()

    assert (end_of(earlier), k_of(tmp_path / "out")) == (SUPERSEDED, 3)


@pytest.mark.parametrize(
    ("is_heard", "machine", "keeps_its_place"),
    [(True, "other", True), (False, "same", True), (False, "other", False)],
)
def test_a_retry_keeps_the_place_of_a_command_that_a_leader_or_its_machine_knows(
    nearjoin, start_cluster, small_tables, tmp_path, is_heard, machine, keeps_its_place
):
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
    (leader,) = cluster.coordinators
    join = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file, "--patience", 200]
    earlier = [*join, "--job-id", "night", "-k", 1, "--min-workers", 2]
    if is_heard:
        nearjoin.run(*earlier, "--detach")
    cluster.kill(leader)
    if not is_heard:
        first = nearjoin.start(*earlier)
        assert any("trying for up to" in line for line in first.stderr)
        first.send_signal(signal.SIGSTOP)
    cluster.restart(leader)
    nearjoin.run(*join, "-k", 2)
    cluster.add_worker()
    retry = nearjoin.start(*earlier, **elsewhere(tmp_path) if machine == "other" else {})
    assert (end_of(retry), k_of(tmp_path / "out")) == ((SUPERSEDED, 2) if keeps_its_place else (0, 1))


@pytest.mark.parametrize("meanwhile", ["drop", "checkpoint", "link to folder", "link to file", "own process"])
def test_a_waiting_job_is_superseded(nearjoin, start_cluster, small_tables, tmp_path, meanwhile):
    cluster = start_cluster(1)
    join = ["join", *small_tables, "--cluster", cluster.file]
    out = spelling = tmp_path / "results" / ("out" if meanwhile in ("drop", "checkpoint") else "out.parquet")
    nearjoin.run(*join, "-k", 1, "--out", out)
    if meanwhile == "checkpoint":
        retention = {"delta.setTransactionRetentionDuration": "interval 1 milliseconds"}
        DeltaTable(out).alter.set_table_properties(retention)
    if meanwhile == "link to folder":
        (tmp_path / "current").symlink_to(out.parent)
        spelling = tmp_path / "current" / out.name
    if meanwhile == "link to file":
        spelling = tmp_path / "latest.parquet"
        spelling.symlink_to(out)

    earlier = nearjoin.start(*join, "-k", 2, "--out", spelling, "--min-workers", 2)
    wait_until(lambda: any(job["state"] == "queued" for job in cluster.status()["jobs"]))
    if meanwhile == "drop":
        shutil.rmtree(out)
    nearjoin.run(*(join[:-2] if meanwhile == "own process" else join), "-k", 3, "--out", out)
    if meanwhile == "checkpoint":
        DeltaTable(out).create_checkpoint()
    cluster.add_worker()

    # The new table is not the one in which it took its turn.
    assert earlier.wait(120) == (INPUT if meanwhile == "drop" else SUPERSEDED), earlier.stderr.read()
    assert (k_of(out), k_of(spelling)) == (3, 3)


def test_the_slower_of_two_equal_commands_succeeds_too(nearjoin, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", "20k", "--base-rows", "100k", "--dims", 16)
    out = tmp_path / "out.parquet"
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "-k", 5, "--out", out]
    join += ["--threads", 1, "--no-prune", "--block-rows", 5000, "--json"]
    slower = paused_after(nearjoin, A_PART, *join)
    faster = json.loads(nearjoin.run(*join).stdout)
    slower.send_signal(signal.SIGCONT)

    stdout, stderr = slower.communicate(timeout=120)
    assert slower.returncode == 0, stderr
    assert json.loads(stdout)["result_rows"] == faster["result_rows"] == read_table(out).num_rows == 100_000


def test_a_job_replaces_no_file_that_it_cannot_read(nearjoin, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", "20k", "--base-rows", "100k", "--dims", 16)
    out = tmp_path / "out.parquet"
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "--out", out]
    under_permissions = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    earlier = paused_after(
        nearjoin, A_PART, *join, "-k", 1, "--threads", 1, "--no-prune", launcher=under_permissions
    )
    nearjoin.run(*join, "-k", 2)
    out.chmod(0)
    earlier.send_signal(signal.SIGCONT)

    _, stderr = earlier.communicate(timeout=120)
    out.chmod(0o600)
    assert read_table(out).num_rows == 2 * 20_000
    assert earlier.returncode == INPUT
    assert "Permission denied" in stderr
