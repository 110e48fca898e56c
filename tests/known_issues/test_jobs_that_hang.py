"""A job that cannot go on as it was planned should be planned again, or end with its cause."""

import os
import shutil
from pathlib import Path

import defects
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from harness import INPUT, USAGE, wait_until
from open_bugs import (
    NIGHT,
    SLOW,
    exit_code,
    known_issue,
    needs_mounts,
    noise,
    npy_tables,
    queue_held,
    restart_workers,
    setting_up,
    status_after,
    submit,
    wait_for_workers,
)
from oracle import make_table
from test_upgrade import HERE, WRITTEN

# Such a job is planned for all the memory that its workers have, however small its tables are.
APPROX = ["--approx", "--lists", 4, "--nprobe", 4]


@known_issue("a job is planned for the one large worker, and is never planned again")
def test_losing_the_largest_of_four_workers_only_delays_a_job(
    start_cluster, endless_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(4, "--threads", 1, "--memory", "400M")
        large = cluster.workers[0]
        restart_workers(cluster, [large], {"--threads": 8, "--memory": "2G"})
        tables = npy_tables(tmp_path, 5000, 200_000, 64)
        with queue_held(cluster, endless_tables, tmp_path):
            submit(cluster, "join", *tables, "--out", tmp_path / "out", "--min-workers", 4, *NIGHT)
            cluster.kill(large if trigger else cluster.workers[1])
        status = status_after(cluster)
    assert status["state"] == "committed", status["activity"]


@known_issue("the worker that meets the error sits out, and too few are left for another to meet it")
def test_a_job_that_is_at_fault_fails_after_one_of_four_workers_is_lost(
    start_cluster, endless_tables, tmp_path, trigger
):
    with setting_up():
        # Delta cannot keep the nanosecond, and the base needs the memory of three workers.
        times = pa.array((np.arange(2000) == 300).astype(np.int64), pa.timestamp("ns", "UTC"))
        pq.write_table(make_table(noise(2000, 64, seed=1), at=times), tmp_path / "queries.parquet")
        np.save(tmp_path / "base.npy", noise(1_000_000, 64))
        tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.npy"]
        cluster = start_cluster(4, "--threads", 1, "--memory", "300M", "--scratch-size", 0)
        job = ["join", *tables, "--query-columns", "at", "--out", tmp_path / "out", "--min-workers", 4]
        with queue_held(cluster, endless_tables, tmp_path):
            # While other blocks wait, none is given to two workers, which would both meet the error.
            submit(cluster, *job, "--block-rows", 10, *NIGHT)
            if trigger:
                cluster.kill(cluster.workers[0])
                wait_for_workers(cluster)
        status = status_after(cluster)
    assert status["state"] == "failed", status["activity"]


@known_issue("a job that waits for larger workers keeps its turn")
def test_a_job_that_no_longer_fits_the_workers_lets_the_next_one_run(
    start_cluster, small_tables, endless_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(2, "--threads", 1, "--memory", "1G")
        with queue_held(cluster, endless_tables, tmp_path):
            submit(cluster, "join", *small_tables, *APPROX, "--out", tmp_path / "first", "--job-id", "first")
            restart_workers(cluster, cluster.workers, {"--memory": "400M" if trigger else "1G"})
            submit(cluster, "join", *small_tables, "--out", tmp_path / "next", *NIGHT)
        status = status_after(cluster)
    assert status["state"] == "committed", status["activity"]


@known_issue("a rerun takes up the stored plan without asking whether it still fits")
def test_a_killed_local_job_ends_when_it_is_run_again_with_less_memory(nearjoin, tmp_path, trigger):
    with setting_up():
        out = tmp_path / "out"
        job = [
            "join",
            *npy_tables(tmp_path, 20_000, 100_000, 32),
            *APPROX,
            "--no-prune",
            "--out",
            out,
            *NIGHT,
        ]
        first = nearjoin.start(*job, "--threads", 1, "--memory", "2G", env=SLOW)
        wait_until(lambda: list(out.glob("_nearjoin/queue/*")))
        first.kill()
        assert first.wait() < 0
        code = exit_code(nearjoin.start(*job, "--threads", 2, "--memory", "400M" if trigger else "2G"))
    assert code in (0, USAGE, INPUT)


@known_issue("an earlier release's job is laid out as if every worker had scratch")
def test_a_job_that_0_2_0_accepted_finishes_without_scratch(nearjoin, tmp_path, monkeypatch, trigger):
    """That release wrote the sample, with this command on these tables, and was killed at its start."""
    with setting_up():
        shutil.copytree(Path(__file__).with_name("accepted_by_0_2_0"), tmp_path, dirs_exist_ok=True)
        npy_tables(tmp_path, 3000, 500_000, 64)
        for table in tmp_path.glob("*.npy"):
            os.utime(table, (WRITTEN, WRITTEN))
        monkeypatch.chdir(tmp_path)
        job = ["join", "--queries", f"{HERE}/queries.npy", "--base", f"{HERE}/base.npy", "-k", 3, *NIGHT]
        job += ["--out", f"{HERE}/out", "--threads", 1, "--memory", "300M"]
        code = exit_code(nearjoin.start(*job, "--scratch-size", 0 if trigger else "1G"))
        assert code in (0, None)
    assert code == 0


@known_issue("a leader that never saw the output takes its absence for a missing mount")
def test_a_job_whose_output_is_deleted_while_the_leader_is_down_ends(
    start_cluster, small_tables, endless_tables, tmp_path, trigger
):
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        with queue_held(cluster, endless_tables, tmp_path):
            submit(cluster, "join", *small_tables, "--out", tmp_path / "out", *NIGHT)
            (leader,) = cluster.coordinators
            cluster.kill(leader)
            if trigger:
                shutil.rmtree(tmp_path / "out")
            cluster.restart(leader)
        # A leader that has seen the output gives it 10 s to come back.
        status = status_after(cluster, seconds=25)
    assert status["state"] in ("committed", "failed"), status["activity"]


@needs_mounts
@known_issue("the parts fill the disk that the joined file needs, and a full disk counts as a passing fault")
def test_a_job_whose_parquet_file_fits_its_disk_only_once_ends(start_cluster, tmp_path, trigger):
    with setting_up():
        disk = tmp_path / "disk"
        disk.mkdir()
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        (leader,) = cluster.coordinators
        # The result has about 10 MB.
        mount = f'mount -t tmpfs -o size={15 if trigger else 40}m small-disk "$0"; exec "$@"'
        defects.restart_with(cluster, leader, launcher=[*defects.OWN_MOUNTS, "sh", "-ec", mount, str(disk)])
        cluster.status()
        restart_workers(cluster, cluster.workers, launcher=["nsenter", "-t", str(leader["pid"]), "-m"])
        tables = npy_tables(tmp_path, 10_000, 2000, 8)
        submit(cluster, "join", *tables, "-k", 100, "--out", disk / "out.parquet", *NIGHT)
        status = status_after(cluster)
    assert status["state"] in ("committed", "failed"), status["activity"]
