"""A call that was given up may still land, and a part may change after it was written."""

import signal
import threading

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness import CANCELLED, INPUT, USAGE, wait_until
from minio import Minio
from s3_front import s3_front


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


def key(url):
    bucket, _, name = url.removeprefix("s3://").partition("/")
    return {"Bucket": bucket, "Key": name}


def read(minio, url):
    if url.endswith(".parquet"):
        rows = pq.read_table(url.removeprefix("s3://"), filesystem=minio.filesystem)
    else:
        rows = DeltaTable(url, storage_options=minio.storage_options).to_pyarrow_table()
    return rows.sort_by([("query_id", "ascending"), ("rank", "ascending")])


def writes(exchange, suffix):
    return exchange.command == "PUT" and exchange.path.partition("?")[0].endswith(suffix)


def test_a_late_plan_does_not_stand_for_the_next_run(nearjoin, minio, small_tables):
    out, plans = f"{minio.new_bucket()}/out.parquet", []

    def note_plans(exchange):
        if writes(exchange, "/plan.json"):
            plans.append(exchange.body)
        exchange.pass_on()

    join = ["join", *small_tables, "--out", out, "--job-id", "night"]
    with s3_front(minio, note_plans) as env:
        nearjoin.run(*join, "-k", 1, env=env)
    plan = out.replace("out.parquet", ".out.parquet.nearjoin/jobs/night/plan.json")
    minio.client.put_object(**key(plan), Body=plans[0])
    minio.client.delete_object(**key(out))  # Its footer has the id.
    nearjoin.run(*join, "-k", 2, env=minio.env)
    assert read(minio, out).num_rows == 100


def test_a_late_deletion_of_a_plan_loses_no_job(nearjoin, minio, start_cluster, small_tables, tmp_path):
    state = f"{minio.new_bucket()}/state"
    cluster = start_cluster(1, "--state", state, env=minio.env)
    job = ["--job-id", "night", "--cluster", cluster.file]
    nearjoin.run(
        "join", *small_tables, "-k", 2, "--out", tmp_path / "out", *job, "--min-workers", 2, "--detach"
    )
    cluster.kill(cluster.coordinators[0])
    minio.client.delete_object(**key(f"{state}/jobs/night/plan.json"))
    cluster.restart(cluster.coordinators[0])
    cluster.add_worker()
    assert nearjoin.json("wait", *job)["result_rows"] == 100


def test_a_refusal_keeps_out_the_plan_of_an_earlier_leader(
    nearjoin, minio, start_cluster, small_tables, tmp_path
):
    state, plans, is_dead = f"{minio.new_bucket()}/state", [], threading.Event()

    def hold_plans(exchange):
        if is_dead.is_set() or not writes(exchange, "/plan.json"):
            return exchange.pass_on()
        plans.append(exchange.body)
        is_dead.wait(60)
        return exchange.refuse(504, "GatewayTimeout")

    base = tmp_path / "base.parquet"
    pq.write_table(pq.read_table(small_tables[3]), base)
    with s3_front(minio, hold_plans) as env:
        cluster = start_cluster(1, "--state", state, env=env)
        job = ["--job-id", "night", "--cluster", cluster.file, "--patience", 100]
        command = nearjoin.start("join", *small_tables[:3], base, "--out", tmp_path / "out", *job)
        wait_until(lambda: plans)
        cluster.kill(cluster.coordinators[0])
        is_dead.set()
        base.write_bytes(b"PAR1, and no more")
        cluster.restart(cluster.coordinators[0])
        assert command.wait(100) == INPUT
        with pytest.raises(minio.client.exceptions.ClientError, match="PreconditionFailed"):
            minio.client.put_object(**key(f"{state}/jobs/night/plan.json"), Body=plans[0], IfNoneMatch="*")
        nearjoin.run("wait", *job, code=INPUT)
        cluster.signal(cluster.coordinators[0], signal.SIGKILL)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_a_damaged_part_is_made_again(nearjoin, minio, small_tables, name):
    out, damaged = f"{minio.new_bucket()}/{name}", []

    def damage_a_part(exchange):
        reply = exchange.ask_minio()
        if writes(exchange, ".pq") and not damaged:
            damaged.append(bytearray(exchange.body))
            damaged[0][100] ^= 1
            minio.client.put_object(**key(exchange.path.partition("?")[0][1:]), Body=bytes(damaged[0]))
        exchange.answer(*reply)

    nearjoin.run("join", *small_tables, "--out", out, env=minio.env)
    sound = read(minio, out)
    with s3_front(minio, damage_a_part) as env:
        nearjoin.run("join", *small_tables, "--out", out, env=env)
    assert damaged
    assert read(minio, out) == sound


@pytest.mark.parametrize("taken", [["plan"], ["outcome", "ending"], ["plan", "outcome", "ending"]])
def test_late_deletions_leave_an_ended_job_its_ending(nearjoin, start_cluster, small_tables, tmp_path, taken):
    state = tmp_path / "state"
    cluster = start_cluster(1, "--threads", 1, "--state", state)
    job = ["--job-id", "night", "--cluster", cluster.file]
    join = ["join", *small_tables, "--out", tmp_path / "out", *job]
    nearjoin.run(*join, "--min-workers", 2, "--detach")
    nearjoin.run("cancel", *job)
    wait_until(lambda: not (state / "queue/night").exists())
    cluster.kill(cluster.coordinators[0])
    for record in taken:
        (state / f"jobs/night/{record}.json").unlink()
    cluster.restart(cluster.coordinators[0])
    nearjoin.run(*join, code=CANCELLED)
    assert "other options" in nearjoin.run(*join, "-k", 1, code=USAGE).stderr


def test_a_refusal_by_a_leader_that_is_denied_the_output_keeps_out_a_late_plan(
    nearjoin, minio, start_cluster, small_tables
):
    state, outputs, plans, is_dead = f"{minio.new_bucket()}/state", minio.new_bucket(), [], threading.Event()

    def hold_the_plan(exchange):
        if not is_dead.is_set() and writes(exchange, "/plan.json"):
            plans.append(exchange.body)
            is_dead.wait(200)
            return exchange.refuse(504, "GatewayTimeout")
        if is_dead.is_set() and exchange.path.startswith(outputs.removeprefix("s3:/")):
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    with s3_front(minio, hold_the_plan) as env:
        cluster = start_cluster(1, "--threads", 1, "--state", state, env=env)
        job = ["--job-id", "night", "--cluster", cluster.file, "--patience", 200]
        command = nearjoin.start("join", *small_tables, "--out", f"{outputs}/out", *job)
        wait_until(lambda: plans)
        cluster.kill(cluster.coordinators[0])
        is_dead.set()
        cluster.restart(cluster.coordinators[0])
        assert command.wait(200) == INPUT
        with pytest.raises(minio.client.exceptions.ClientError, match="PreconditionFailed"):
            minio.client.put_object(**key(f"{state}/jobs/night/plan.json"), Body=plans[0], IfNoneMatch="*")
        cluster.down()
