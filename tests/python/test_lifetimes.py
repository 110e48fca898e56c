"""What lasts as long as a cluster's block, and what outlasts it."""

import json
import os
import pickle
import socket
import subprocess
import sys
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin
from nearjoin._borrowed import borrow
from nearjoin._lifetime import WAIT_THEN_RUN
from nearjoin_engine.keeper import WHILE_CONNECTED, keep, share


def borrowed(**options):
    """Its one worker is a task of this process."""
    return borrow("127.0.0.1", 1, partial(keep, arguments=share(1, 2**30)), lambda: None, options)


def test_a_shells_idle_timeout_fires_no_guard():
    def start(script, *command, **pipes):
        line = ["bash", "--posix", "-c", script, "guard", *command]
        return subprocess.Popen(line, env=os.environ | {"TMOUT": "1"}, start_new_session=True, **pipes)

    ours, theirs = socket.socketpair()
    with ours, theirs, start(WAIT_THEN_RUN, "true", stdin=subprocess.PIPE) as guard:
        assert start(WHILE_CONNECTED, "sleep", "3", stdout=theirs).wait() == 0
        assert guard.poll() is None
    assert guard.returncode == 0


@pytest.mark.parametrize("launch", [borrowed, partial(nearjoin.local_cluster, 1, threads=1)])
def test_only_the_list_of_skipped_rows_outlasts_a_cluster(tmp_path, monkeypatch, launch):
    (temporary := tmp_path / "temporary").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(temporary))
    queries = np.where(np.arange(len(QUERIES))[:, None] < 20, np.nan, QUERIES)
    with launch() as cluster:
        result = nearjoin.join(queries, BASE, out=tmp_path / "out", invalid="skip", cluster=cluster)
    files = set(Path(result.report["skipped_list"]).iterdir())
    rows = [json.loads(line)["row"] for file in files for line in file.read_text().splitlines()]
    assert sorted(rows) == list(range(20))
    assert {file for file in temporary.rglob("*") if file.is_file()} == files


def test_an_indexs_list_of_skipped_rows_outlasts_it_too(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    np.save(tmp_path / "base.npy", np.vstack([BASE, BASE[0] * np.nan]))
    with nearjoin.local_cluster(1, threads=1) as cluster:
        index = nearjoin.index(tmp_path / "base.npy", tmp_path / "index", invalid="skip", cluster=cluster)
    assert any(Path(index.report["skipped_list"]).iterdir())


@pytest.mark.parametrize("options", [{"state": "state"}, {"serve": ["items", "."]}])
def test_records_disturb_no_table_and_stay_where_they_are(tmp_path, monkeypatch, options):
    monkeypatch.chdir(tmp_path)
    os.mkdir("items")
    os.mkdir("elsewhere")
    pq.write_table(make_table(QUERIES), "items/0.parquet")
    others = set(psutil.Process().children())
    with borrowed(**options) as cluster:
        job_id = nearjoin.submit("items", "items", out="out", cluster=cluster)
        os.chdir("elsewhere")
        next(
            node for node in set(psutil.Process().children()) - others if "coordinator" in node.cmdline()
        ).kill()
        assert_nearest(nearjoin.wait(job_id, cluster), QUERIES, QUERIES)


@pytest.mark.parametrize("owner", ["caller", "task"])
def test_a_relative_scratch_is_found_from_a_task_in_another_folder(tmp_path, monkeypatch, owner):
    for folder in ("caller", "task", f"{owner}/spill"):
        (tmp_path / folder).mkdir()
    monkeypatch.chdir(tmp_path / "caller")
    task = """
import pickle, sys
from nearjoin_engine.keeper import keep, share
print(keep(pickle.load(sys.stdin.buffer), share(1, 2**30)))
"""

    def launch(ticket):
        command = [sys.executable, "-c", task]
        return subprocess.check_output(command, input=pickle.dumps(ticket), cwd=tmp_path / "task").decode()

    with borrow("127.0.0.1", 1, launch, lambda: None, {"scratch": "spill"}) as cluster:
        assert_nearest(nearjoin.join(QUERIES, BASE, cluster=cluster))
