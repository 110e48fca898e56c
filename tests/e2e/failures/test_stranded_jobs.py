"""A job that cannot go on as it was planned is planned again, or ends with its cause, or lets others pass."""

import json
import os
import shutil
from contextlib import contextmanager
from pathlib import Path

import defects
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import E2E, INPUT, UNAVAILABLE, USAGE, wait_until
from minio import Minio
from oracle import make_table, read_rows
from peaks import noise, npy_tables, streamed_or_kept
from samples import HERE, WRITTEN
from test_bad_nodes import SLOW, Job, address_of, needs_mounts, wait_until_scoring

# Such a job is planned for all the memory that its workers have, however small its tables are.
# It probes every list, so its answer is the exact one.
APPROX = ["--approx", "--lists", 4, "--nprobe", 4]
NIGHT = ["--job-id", "night"]
NO_SCRATCH = ["--threads", 1, "--memory", "300M", "--scratch-size", 0]


def status_of(cluster, job="night"):
    return cluster.nearjoin.json("status", job, "--cluster", cluster.file)


def ending_of(cluster, job="night"):
    wait_until(lambda: status_of(cluster, job)["state"] not in ("queued", "running"), 90)
    return status_of(cluster, job)


def submit(cluster, *command):
    cluster.nearjoin.run(*command, "--cluster", cluster.file, "--detach")


def ask(cluster, command, *options, code=0):
    return cluster.nearjoin.json(command, "night", "--cluster", cluster.file, *options, code=code)


def assert_unknown(cluster, seconds=30):
    """Nothing proves how the job ends, so a cancel says so in good time."""
    cancel = cluster.nearjoin.start("cancel", "night", "--cluster", cluster.file, "--patience", 200, "--json")
    report = json.loads(cancel.communicate(timeout=seconds)[0])
    assert (cancel.returncode, report["state"]) == (UNAVAILABLE, "running")
    assert report["store_fault"]


def kill_leader_after(cluster, last_write, options, folder):
    """The job's own client is gone too."""
    (leader,) = cluster.coordinators
    defects.restart_with(cluster, leader, env=defects.pausing_after(last_write, folder))
    client = cluster.nearjoin.start("join", *options, *NIGHT, "--cluster", cluster.file, env=cluster.env)
    wait_until((folder / "paused").exists)
    client.kill()
    cluster.kill(leader)
    return leader


@contextmanager
def queue_held(cluster, endless_tables, folder):
    """A job that is accepted in the block starts only after it, so a fault there never comes too late."""
    submit(cluster, "join", *endless_tables, "--out", folder / "ahead", "--job-id", "ahead")
    wait_until(lambda: status_of(cluster, "ahead")["state"] == "running")
    yield
    cluster.nearjoin.run("cancel", "ahead", "--cluster", cluster.file)


def wait_for_workers(cluster):
    """Until the leader counts just those that are running."""
    running = {address_of(node) for node in cluster.workers if cluster.is_running(node)}
    wait_until(lambda: {each["address"] for each in cluster.status()["workers"] if each["alive"]} == running)


def lose(cluster, workers):
    for worker in workers:
        cluster.kill(worker)
    wait_for_workers(cluster)


def resize(cluster, workers, **options):
    lose(cluster, workers)
    for worker in workers:
        for option, value in options.items():
            worker["command"][worker["command"].index(f"--{option}") + 1] = str(value)
        cluster.restart(worker)
    wait_for_workers(cluster)


def test_losing_the_largest_of_four_workers_only_delays_a_job(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    job = Job(tmp_path, 5000, 200_000, 64)
    cluster = start_cluster(4, "--threads", 1, "--memory", "400M")
    resize(cluster, cluster.workers[:1], threads=8, memory="2G")
    with queue_held(cluster, endless_tables, tmp_path):
        nearjoin.run(*job.on(cluster), *NIGHT, "--detach")
        lose(cluster, cluster.workers[:1])
    ending = ending_of(cluster)
    assert (ending["state"], ending["workers"]) == ("committed", 4)
    job.assert_right()


def test_a_job_that_fits_only_on_the_largest_of_four_workers_is_refused(nearjoin, start_cluster, tmp_path):
    cluster = start_cluster(4, "--threads", 1, "--memory", "150M", "--scratch-size", 0)
    resize(cluster, cluster.workers[:1], memory="2G")
    job = ["join", *npy_tables(tmp_path, 100, 1_000_000, 64), *APPROX, "--out", tmp_path / "out"]
    assert "largest quarter" in nearjoin.run(*job, "--cluster", cluster.file, code=USAGE).stderr


def test_a_job_is_planned_again_for_workers_that_come_back_smaller(nearjoin, start_cluster, tmp_path):
    """Blocks and lists of skipped rows that the first plan has written count for nothing."""
    job = Job(tmp_path, 20_000, 60_000, 64)
    invalid = make_table(np.full((1, 64), np.nan, np.float32)).set_column(0, "id", pa.array([-1]))
    pq.write_table(pa.concat_tables([job.base, invalid]), job.inputs / "base.parquet", row_group_size=6000)
    cluster = start_cluster(2, "--threads", 1, "--memory", "1G", env=SLOW)
    options = [*APPROX, "--no-prune", "--block-rows", 100, "--passes", 2, "--invalid", "skip"]
    nearjoin.run(*job.on(cluster), *options, *NIGHT, "--detach")
    wait_until_scoring(nearjoin, cluster)
    wait_until(lambda: list(job.out.glob("data/*/*.pq")))
    resize(cluster, cluster.workers, memory="400M")
    wait_until(lambda: "planned again" in cluster.logs(), 90)
    defects.restart_with(cluster, cluster.coordinators[0])
    ending = ending_of(cluster)
    assert (ending["state"], ending["sat_out"]) == ("committed", [])
    job.assert_right()
    assert len("".join(file.read_text() for file in Path(ending["skipped_list"]).iterdir()).splitlines()) == 1


def test_an_index_is_built_by_workers_that_come_back_smaller(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    job = Job(tmp_path, 400, 4000, 8)
    cluster = start_cluster(2, "--threads", 1, "--memory", "1G")
    index = tmp_path / "index"
    with queue_held(cluster, endless_tables, tmp_path):
        submit(cluster, "index", "--base", job.inputs / "base.parquet", "--out", index, *NIGHT)
        resize(cluster, cluster.workers, memory="400M")
    assert ending_of(cluster)["state"] == "committed"
    nearjoin.run(*job.on(cluster), "--index", index)
    job.assert_right()


@pytest.mark.parametrize("next_out", ["other", "out"])
def test_a_job_that_lacks_workers_lets_others_pass_and_keeps_its_place_for_its_output(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path, next_out
):
    cluster = start_cluster(4, *NO_SCRATCH)
    large = [*npy_tables(tmp_path, 100, 1_000_000, 64), "--passes", 1]  # So that the base does not stream.
    with queue_held(cluster, endless_tables, tmp_path):
        submit(cluster, "join", *large, "-k", 1, "--out", tmp_path / "out", *NIGHT)
        lose(cluster, cluster.workers[1:])
        submit(cluster, "join", *small_tables, "-k", 1, "--out", tmp_path / next_out, "--job-id", "next")
    assert ending_of(cluster, "next")["state"] == "committed"
    wait_until(lambda: status_of(cluster)["waits_for"] == "workers")
    assert status_of(cluster)["activity"].endswith("it needs 3")
    for worker in cluster.workers[1:]:
        cluster.restart(worker)
    expected = ("superseded", 50) if next_out == "out" else ("committed", 100)
    assert (ending_of(cluster)["state"], len(read_rows(tmp_path / "out"))) == expected


@streamed_or_kept
def test_a_job_that_is_at_fault_fails_after_one_of_four_workers_is_lost(
    start_cluster, endless_tables, tmp_path, plan
):
    # Delta cannot keep the nanosecond, and a kept base needs the memory of three workers.
    times = pa.array((np.arange(2000) == 300).astype(np.int64), pa.timestamp("ns", "UTC"))
    pq.write_table(make_table(noise(2000, 64, seed=1), at=times), tmp_path / "queries.parquet")
    np.save(tmp_path / "base.npy", noise(1_000_000, 64))
    tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.npy"]
    cluster = start_cluster(4, *NO_SCRATCH)
    job = ["join", *tables, "--query-columns", "at", "--out", tmp_path / "out", "--min-workers", 4]
    with queue_held(cluster, endless_tables, tmp_path):
        # While other blocks wait, none is given to two workers, which would both meet the error.
        submit(cluster, *job, *plan, "--block-rows", 10, *NIGHT)
        lose(cluster, cluster.workers[:1])
    ending = ending_of(cluster)
    assert ending["state"] == "failed"
    assert "query_at" in json.dumps(ending["failure"])


def test_two_jobs_that_are_at_fault_do_not_give_way_to_each_other_for_ever(
    start_cluster, small_tables, endless_tables, tmp_path
):
    """Each worker meets another bad row, so the verdict waits a while for the one that is lost."""
    (tmp_path / "bad").mkdir()
    vectors = noise(10_000, 64)
    vectors[5000, 0] = np.nan
    for file in range(40):
        pq.write_table(
            make_table(vectors, np.arange(10_000) + 10_000 * file), tmp_path / f"bad/{file}.parquet"
        )
    np.save(tmp_path / "queries.npy", noise(20_000, 64))
    cluster = start_cluster(4, "--threads", 1, "--memory", "1G")
    faulty = ["join", "--queries", tmp_path / "queries.npy", "--base", tmp_path / "bad", "--approx"]
    with queue_held(cluster, endless_tables, tmp_path):
        for job in "one", "two":
            submit(cluster, *faulty, "--out", tmp_path / job, "--job-id", job)
        submit(cluster, "join", *small_tables, "--out", tmp_path / "out", *NIGHT)
        lose(cluster, cluster.workers[:1])
    endings = [ending_of(cluster, job)["state"] for job in ("night", "one", "two")]
    assert endings == ["committed", "failed", "failed"]


def test_a_killed_local_job_goes_on_with_less_memory_and_outlasts_too_little(nearjoin, tmp_path):
    job = Job(tmp_path, 20_000, 100_000, 32)
    tables = ["--queries", job.inputs / "queries.parquet", "--base", job.inputs / "base.parquet"]
    command = ["join", *tables, "-k", 3, *APPROX, "--no-prune", "--out", job.out, *NIGHT]
    first = nearjoin.start(*command, "--threads", 1, "--memory", "2G", env=SLOW)
    wait_until(lambda: list(job.out.glob("_nearjoin/queue/[!.]*")))
    first.kill()
    assert first.wait() < 0
    too_little = nearjoin.start(*command, "--threads", 1, "--memory", "100M", "--scratch-size", 0)
    assert "does not fit" in too_little.communicate(timeout=60)[1]
    assert too_little.returncode == USAGE
    assert nearjoin.start(*command, "--threads", 2, "--memory", "400M").wait(90) == 0
    job.assert_right()


def test_a_job_that_0_2_0_accepted_finishes_without_scratch(nearjoin, tmp_path, monkeypatch):
    """That release wrote the sample, with this command on these tables, and was killed at its start."""
    shutil.copytree(E2E / "release_0_2_0" / "accepted", tmp_path, dirs_exist_ok=True)
    npy_tables(tmp_path, 3000, 500_000, 64)
    for table in tmp_path.glob("*.npy"):
        os.utime(table, (WRITTEN, WRITTEN))
    monkeypatch.chdir(tmp_path)
    job = ["join", "--queries", f"{HERE}/queries.npy", "--base", f"{HERE}/base.npy", "-k", 3]
    assert nearjoin.start(*job, *NIGHT, "--out", f"{HERE}/out", *NO_SCRATCH).wait(90) == 0
    nearjoin.run(*job, "--out", "fresh")
    assert read_rows(tmp_path / "out") == read_rows(tmp_path / "fresh")


def test_a_job_whose_output_is_deleted_while_the_leader_is_down_is_unknown(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path
):
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
    with queue_held(cluster, endless_tables, tmp_path):
        submit(cluster, "join", *small_tables, "--out", tmp_path / "out", *NIGHT)
        (leader,) = cluster.coordinators
        cluster.kill(leader)
        shutil.rmtree(tmp_path / "out")
        cluster.restart(leader)
    report = ask(cluster, "wait", "--patience", 5, code=UNAVAILABLE)
    assert report["state"] == "running"
    assert str(tmp_path / "out") in report["store_fault"]
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file)


def on_small_disk(cluster, disk, mebibytes):
    """Only the cluster's nodes see it. Returns its path from outside."""
    disk.mkdir()
    (leader,) = cluster.coordinators
    mount = f'mount -t tmpfs -o size={mebibytes}m small-disk "$0"; exec "$@"'
    defects.restart_with(cluster, leader, launcher=[*defects.OWN_MOUNTS, "sh", "-ec", mount, str(disk)])
    cluster.status()
    for worker in cluster.workers:
        worker["launcher"] = ["nsenter", "-t", str(leader["pid"]), "-m"]
    resize(cluster, cluster.workers)
    inside = Path(f"/proc/{leader['pid']}/root{disk}")
    assert shutil.disk_usage(inside).total == mebibytes << 20
    return inside


def files_in(folder):
    return sorted(name for _, _, names in os.walk(folder) for name in names)


@needs_mounts
def test_a_parquet_file_whose_disk_is_too_small_for_it_twice_fails(start_cluster, tmp_path):
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
    inside = on_small_disk(cluster, tmp_path / "disk", 15)
    # The result has about 10 MB.
    job = ["join", *npy_tables(tmp_path, 10_000, 2000, 8), "-k", 100, "--out", tmp_path / "disk/out.parquet"]
    submit(cluster, *job, *NIGHT)
    ending = ending_of(cluster)
    assert ending["state"] == "failed"
    assert "its disk of 15 MiB" in json.dumps(ending["failure"])
    wait_until(lambda: files_in(inside) == ["_verdict"])


@needs_mounts
@pytest.mark.parametrize(("workers", "block_rows"), [(1, 10_000), (1, 500), (3, 500)])
def test_a_parquet_file_whose_disk_is_too_small_for_its_parts_fails(
    start_cluster, tmp_path, workers, block_rows
):
    cluster = start_cluster(workers, "--threads", 1, "--memory", "1G")
    inside = on_small_disk(cluster, tmp_path / "disk", 6)
    (inside / "other").write_bytes(bytes(1 << 20))
    job = ["join", *npy_tables(tmp_path, 10_000, 2000, 8), "-k", 100, "--out", tmp_path / "disk/out.parquet"]
    submit(cluster, *job, "--block-rows", block_rows, *NIGHT)
    ending = ending_of(cluster)
    assert ending["state"] == "failed"
    assert "its disk of 6 MiB" in json.dumps(ending["failure"])
    wait_until(lambda: files_in(inside) == ["_verdict", "other"])


@needs_mounts
def test_the_parts_of_a_parquet_file_wait_for_room_that_can_be_freed(start_cluster, tmp_path):
    cluster = start_cluster(2, "--threads", 1, "--memory", "1G")
    filler = on_small_disk(cluster, tmp_path / "disk", 30) / "filler"
    filler.write_bytes(bytes(23 << 20))
    job = ["join", *npy_tables(tmp_path, 10_000, 2000, 8), "-k", 100, "--out", tmp_path / "disk/out.parquet"]
    submit(cluster, *job, "--block-rows", 500, *NIGHT)
    wait_until(lambda: "No space left" in json.dumps(status_of(cluster)))
    filler.unlink()
    assert ending_of(cluster)["state"] == "committed"


@needs_mounts
def test_a_parquet_file_waits_for_room_that_can_be_freed(start_cluster, tmp_path):
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
    filler = on_small_disk(cluster, tmp_path / "disk", 40) / "filler"
    filler.write_bytes(bytes(25 << 20))
    job = ["join", *npy_tables(tmp_path, 10_000, 2000, 8), "-k", 100, "--out", tmp_path / "disk/out.parquet"]
    submit(cluster, *job, *NIGHT)
    wait_until(lambda: "beside its parts" in (status_of(cluster)["activity"] or ""))
    filler.unlink()
    assert ending_of(cluster)["state"] == "committed"


@needs_mounts
@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_a_cancel_frees_the_disk_that_its_job_has_filled_also_after_a_restart(start_cluster, tmp_path, name):
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
    (leader,), (worker,) = cluster.coordinators, cluster.workers
    inside = on_small_disk(cluster, tmp_path / "disk", 30)
    (inside / "other").write_bytes(bytes(25 << 20))
    job = ["join", *npy_tables(tmp_path, 10_000, 2000, 8), "-k", 100, "--out", tmp_path / "disk" / name]
    submit(cluster, *job, "--block-rows", 500, *NIGHT)
    wait_until(lambda: "No space left" in json.dumps(status_of(cluster)))
    cluster.pause(worker)
    inside = Path(f"/proc/{worker['pid']}/root{tmp_path}/disk")
    with pytest.raises(OSError, match="No space left"):
        (inside / "rest").write_bytes(bytes(30 << 20))
    defects.restart_with(cluster, leader, launcher=["nsenter", "-t", str(worker["pid"]), "-m"])
    assert ask(cluster, "cancel")["state"] == "cancelled"
    wait_until(lambda: not any(inside.rglob("*.pq")))


@pytest.mark.parametrize("meanwhile", ["another job", "less memory"])
def test_the_rerun_of_a_killed_job_leaves_nothing_beside_its_file(
    nearjoin, small_tables, tmp_path, meanwhile
):
    job = Job(tmp_path, 20_000, 100_000, 32)
    job.out = job.outputs / "out.parquet"
    tables = ["--queries", job.inputs / "queries.parquet", "--base", job.inputs / "base.parquet"]
    command = ["join", *tables, "-k", 3, *APPROX, "--no-prune", "--out", job.out, "--threads", 2]
    first = nearjoin.start(*command, "--memory", "2G", env=SLOW)
    wait_until(lambda: list(job.outputs.glob(".*/queue/[!.]*")))
    first.kill()
    assert first.wait() < 0
    if meanwhile == "another job":
        nearjoin.run("join", *small_tables, "--out", job.out)
    nearjoin.run(*command, "--memory", "400M" if meanwhile == "less memory" else "2G")
    job.assert_right()
    assert list(job.outputs.iterdir()) == [job.out]


@needs_mounts
@pytest.mark.parametrize("is_decided", [True, False])
def test_a_job_whose_log_is_read_only_says_so_and_lets_others_pass(
    nearjoin, start_cluster, small_tables, tmp_path, is_decided
):
    cluster, out = start_cluster(1, "--threads", 1, "--memory", "1G"), tmp_path / "out"
    join = ["join", *small_tables, "--cluster", cluster.file, "--out"]
    nearjoin.run(*join, out)
    (leader,) = cluster.coordinators
    if is_decided:
        kill_leader_after(cluster, defects.THE_OUTCOME, [*small_tables, "--out", out], tmp_path)
    defects.mount_read_only(cluster, leader, out / "_delta_log")
    nearjoin.run(*join, out, *NIGHT, "--detach")
    wait_until(lambda: "Read-only file system" in str(status_of(cluster)))
    nearjoin.run(*join, tmp_path / "other")
    failure = ask(cluster, "wait", "--patience", 5, code=UNAVAILABLE if is_decided else INPUT)
    assert "Read-only file system" in failure["error"]["message"]
    defects.restart_with(cluster, leader, launcher=[])
    assert ask(cluster, "wait", code=0 if is_decided else INPUT)["version"] == (1 if is_decided else None)


@needs_mounts
def test_a_job_in_the_log_does_not_fail_under_a_leader_that_may_only_read(
    start_cluster, small_tables, tmp_path
):
    cluster, out = start_cluster(1, "--threads", 1, "--memory", "1G"), tmp_path / "out"
    leader = kill_leader_after(cluster, defects.A_LOG_ENTRY, [*small_tables, "--out", out], tmp_path)
    defects.mount_read_only(cluster, leader, out)
    assert_unknown(cluster)  # It cannot make the entry durable.
    defects.restart_with(cluster, leader, launcher=[])
    assert ask(cluster, "wait")["version"] == 0


def test_a_job_whose_output_is_silent_can_be_cancelled(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path
):
    with Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=minio.env)
        submit(cluster, "join", *endless_tables, "--out", f"{minio.new_bucket()}/out", *NIGHT)
        wait_until_scoring(nearjoin, cluster)
        submit(cluster, "join", *small_tables, "--out", tmp_path / "next", "--job-id", "next")
        minio.pause()
        try:
            cancel = nearjoin.start("cancel", "night", "--cluster", cluster.file)
            assert cancel.wait(90) == 0
            assert ending_of(cluster, "next")["state"] == "committed"
        finally:
            minio.resume()


def test_a_job_of_too_many_tasks_is_refused(nearjoin, start_cluster, tmp_path):
    job = [*npy_tables(tmp_path, 1_000_000, 300, 4), "-k", 1, "--passes", 64]
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
    submission = ["join", *job, "--out", tmp_path / "out", *NIGHT, "--cluster", cluster.file, "--detach"]
    for command in (["explain", *job], submission):
        assert "the limit is 2000000" in nearjoin.run(*command, "--block-rows", 1, code=USAGE).stderr
    nearjoin.run("status", "night", "--cluster", cluster.file, code=USAGE)
    nearjoin.run("explain", *job, "--block-rows", 1000)
