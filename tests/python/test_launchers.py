"""Clusters that are borrowed from a real Spark and a real Ray."""

import json
import os
import re
import select
import subprocess
import sys
from contextlib import closing, suppress
from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import schedulers
from harness import TIMEOUT_SECONDS, wait_until
from oracle import make_table

import nearjoin
from nearjoin._lines import Lines
from nearjoin._process import run
from nearjoin_engine.keeper import keep

pytest.importorskip("pyspark")
pytest.importorskip("ray")

QUERIES = np.random.default_rng(1).standard_normal((24_000, 64), dtype=np.float32)
BASE = np.random.default_rng(2).standard_normal((60_000, 64), dtype=np.float32)


def ask(caller, **arguments):
    print(json.dumps(arguments), file=caller.stdin, flush=True)
    assert select.select([caller.stdout], [], [], TIMEOUT_SECONDS)[0]
    return caller.stdout.readline().strip()


def ours(scheduler):
    """The nodes, the clients and their guards."""
    names = {os.environ["NEARJOIN_BIN"], "nearjoin-guard"}
    return [process for process in scheduler.processes() if names & set(process.info["cmdline"] or ())]


def nodes(scheduler, role):
    return [process for process in ours(scheduler) if process.info["cmdline"][1] == role]


def executor_of(worker):
    """Spark's executor, or Ray's worker process."""
    return next((parent for parent in worker.parents()[:3] if parent.name() == "java"), worker.parent())


def workers_of(cluster):
    return [worker for worker in run(["status"], {"cluster": cluster})["workers"] if worker["alive"]]


def check_refusals(scheduler, caller):
    assert re.search(
        "a worker cannot start.*/dev/null is not a folder", ask(caller, workers=1, scratch="/dev/null")
    )
    assert re.search("only [012] of 3 workers were up", ask(caller, workers=3, timeout=1))
    wait_until(lambda: not ours(scheduler))


def check_keys_are_private(scheduler, cluster):
    key = json.loads(cluster.read_text())["client_key"]  # The nodes' keys include it.
    holders = []
    for file in scheduler.home.rglob("*"):
        with suppress(FileNotFoundError):
            holders += [file] if file.is_file() and key.encode() in file.read_bytes() else []
    assert holders == [cluster]
    assert not any(key in str(process.info) for process in scheduler.processes())
    assert cluster.stat().st_mode & 0o077 == 0


@cache
def nearest():
    base = BASE / np.linalg.norm(BASE.astype(np.float64), axis=1, keepdims=True)
    return np.concatenate(
        [(queries @ base.T).argmax(axis=1, keepdims=True) for queries in np.split(QUERIES, 200)]
    )


def check_job_survives(scheduler, cluster, folder, choose_victim):
    workers = nodes(scheduler, "worker")
    victim = choose_victim(workers[0])
    before = {*workers, *nodes(scheduler, "coordinator")}
    out = folder / f"without-{victim.pid}.parquet"
    tables = folder / "queries.parquet", folder / "base.parquet"
    job_id = nearjoin.submit(*tables, k=1, out=out, cluster=cluster, no_prune=True, block_rows=500)
    wait_until(lambda: run(["status", job_id], {"cluster": cluster}).get("scoring_seconds"))
    victim.kill()
    assert not out.exists(), "the job ended before the kill"
    query_ids, base_ids, _ = nearjoin.wait(job_id, cluster).to_numpy()
    np.testing.assert_array_equal(query_ids, np.arange(len(QUERIES)))
    np.testing.assert_array_equal(base_ids, nearest())

    def is_replaced():
        now = {*nodes(scheduler, "worker"), *nodes(scheduler, "coordinator")}
        return len(now) == 3 and len(now - before) == 1 and len(workers_of(cluster)) == 2

    wait_until(is_replaced, TIMEOUT_SECONDS)


@pytest.mark.parametrize("start", [schedulers.start_spark, schedulers.start_ray], ids=["spark", "ray"])
def test_the_life_of_a_borrowed_cluster(start, tmp_path):
    """One test for each scheduler, since starting it takes longer than all the rest."""
    pq.write_table(make_table(QUERIES), tmp_path / "queries.parquet")
    pq.write_table(make_table(BASE), tmp_path / "base.parquet")
    with schedulers.running(start) as scheduler:
        command = sys.executable, schedulers.__file__, scheduler.address
        caller = scheduler.start("caller", *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        check_refusals(scheduler, caller)

        cluster = Path(ask(caller, workers=2, serve=str(tmp_path)))
        sizes = [(worker["threads"], worker["memory_bytes"]) for worker in workers_of(cluster)]
        assert sizes == [(2, int(0.8 * 2**30))] * 2
        check_keys_are_private(scheduler, cluster)
        check_job_survives(scheduler, cluster, tmp_path, lambda worker: worker)
        check_job_survives(scheduler, cluster, tmp_path, executor_of)
        check_job_survives(scheduler, cluster, tmp_path, lambda _: nodes(scheduler, "coordinator")[0])
        assert ask(caller) == "ended"
        wait_until(lambda: not ours(scheduler))
        assert not cluster.exists()
        assert not list(tmp_path.glob("*nearjoin-*"))

        cluster = Path(ask(caller, workers=2))
        assert len(nodes(scheduler, "worker")) == 2
        endless = {name: str(tmp_path / f"{name}.parquet") for name in ("queries", "base")} | {
            "min_workers": 3,
            "patience": TIMEOUT_SECONDS,
        }
        print(json.dumps(endless), file=caller.stdin, flush=True)
        wait_until(lambda: run(["status"], {"cluster": cluster})["jobs"])
        caller.kill()
        caller.communicate()
        wait_until(lambda: not ours(scheduler) and not list(scheduler.home.glob("nearjoin-*")))


def test_a_ticket_works_once_and_only_with_its_own_caller(tmp_path):
    run(["credentials"], {"out": tmp_path, "address": "127.0.0.1:1"})
    with closing(Lines("127.0.0.1", tmp_path / "node.json")) as lines:
        with lines.ticket(["worker", "--help"], 0) as withdrawn:
            pass
        with lines.ticket(["worker", "--help"], 0) as ticket:
            with pytest.raises(ConnectionError, match="another program"):
                keep(replace(ticket, certificate=b"another"), [])
            assert "exit code 0" in keep(ticket, [])
            for void in (ticket, withdrawn, replace(ticket, token=bytes(32))):
                assert keep(void, []) == "its task was lost"
