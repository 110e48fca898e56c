"""What a join in passes keeps in the store."""

import threading

import defects
import numpy as np
import psutil
import pyarrow.parquet as pq
import pytest
from harness import TIMEOUT_SECONDS, wait_until
from minio import Minio
from oracle import make_table, write_inputs
from peaks import noise
from s3_front import s3_front

BLOCKS = 4


def test_saved_answers_do_not_grow_with_the_passes(nearjoin, tmp_path):
    def saved_bytes(passes):
        tables = make_table(noise(1000, 8, seed=1)), make_table(noise(4000, 8))
        join = [*write_inputs(tmp_path, *tables, f"{passes}"), "--passes", passes]
        machine = ["--threads", 1, "--scratch-size", 0, "--memory", "300M"]
        job = defects.paused_after(nearjoin, defects.A_PART, *join, *machine)
        job.kill()
        job.wait()
        return sum(file.stat().st_size for file in (tmp_path / f"{passes}").rglob("step-*"))

    assert 0 < saved_bytes(30) <= 3 * saved_bytes(3)


@pytest.mark.parametrize("carried", [[], ["--base-columns", "shop"]], ids=["ids", "carried_columns"])
def test_a_block_needs_only_a_few_files(nearjoin, start_cluster, tmp_path, carried):
    random = np.random.default_rng(1)
    pq.write_table(make_table(random.normal(size=(400, 8))), tmp_path / "queries.parquet")
    base = make_table(random.normal(size=(6000, 8)), shop=np.arange(6000))
    pq.write_table(base, tmp_path / "base.parquet", row_group_size=250)
    join = ["join", "--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.parquet", *carried]
    cluster = start_cluster(1, "--threads", 1, "--memory", "500M")
    (worker,) = cluster.workers
    defects.restart_with(cluster, worker, env=defects.pausing_after("*.pq", tmp_path))
    in_passes = ["--passes", 12, "--block-rows", 400 // BLOCKS, "--cluster", cluster.file]
    command = nearjoin.start(*join, *in_passes, "--out", tmp_path / "out", "--patience", 200)

    wait_until(lambda: psutil.Process(worker["pid"]).status() == psutil.STATUS_STOPPED)
    wait_until(lambda: 0 < len(list(cluster.folder.glob("**/scratch/*/step-*"))) <= 3 * BLOCKS, 30)

    defects.restart_with(cluster, worker, env={})
    _, stderr = command.communicate(timeout=200)
    assert command.returncode == 0, stderr
    assert "missing or damaged" not in cluster.logs()
    nearjoin.run(*join, "--out", tmp_path / "alone")
    got, wanted = (nearjoin.json("digest", tmp_path / out)["digest"] for out in ("out", "alone"))
    assert got == wanted


def test_deletions_that_hang_hold_up_no_pass(nearjoin, tmp_path):
    has_written = threading.Event()

    def behaviour(exchange):
        if exchange.command == "PUT" and exchange.path.partition("?")[0].endswith(".pq"):
            has_written.set()
        if exchange.command == "DELETE" and "/step-" in exchange.path:
            has_written.wait()
        return exchange.pass_on()

    write_inputs(tmp_path, make_table(noise(100, 8, seed=1)), make_table(noise(4000, 8)))
    tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.parquet"]
    with Minio(tmp_path / "minio") as minio, s3_front(minio, behaviour) as env:
        try:
            join = nearjoin.start(
                "join", *tables, "--passes", 30, "--out", f"{minio.new_bucket()}/out", env=env
            )
            assert has_written.wait(60)
        finally:
            has_written.set()
        assert join.wait(TIMEOUT_SECONDS) == 0
