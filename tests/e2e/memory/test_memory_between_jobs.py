"""--memory holds while a worker goes from one job to another."""

import numpy as np
from harness import peak_mib, wait_until
from peaks import DEEP, join_of_many_files, noise, npy_tables


def test_an_urgent_job_takes_a_worker_from_a_long_search(nearjoin, start_cluster, tmp_path):
    cluster = start_cluster(1, "--threads", 1, "--memory", "950M", "--scratch-size", 0)
    tables = npy_tables(tmp_path, 20_000, 400_000, 256)
    np.save(tmp_path / "few.npy", noise(10, 256))
    join = ["join", "--cluster", cluster.file, "-k", 3]
    nearjoin.run(*join, *tables, "--out", tmp_path / "long", "--job-id", "long", "--detach")

    def has_loaded():
        status = nearjoin.json("status", "long", "--cluster", cluster.file)
        return status.get("activity") == "scoring" or status["state"] == "committed"

    wait_until(has_loaded, seconds=120)

    few = ["--queries", tmp_path / "few.npy", *tables[2:], "--out", tmp_path / "urgent"]
    assert nearjoin.json(*join, *few, "--metric", "l2", "--priority", 1)["result_rows"] == 30
    assert peak_mib(cluster.workers[0]["pid"]) <= 950


def test_kept_stripes_make_room_for_the_next_jobs_files(nearjoin, start_cluster, tmp_path):
    cluster = start_cluster(1, "--threads", 1, "--memory", "220M", "--scratch-size", 0)
    first = [*npy_tables(tmp_path, 10, 50_000, 256), "--out", tmp_path / "first"]
    nearjoin.run("join", *first, "--cluster", cluster.file)
    second = join_of_many_files(tmp_path / "second", 5000, below=DEEP)
    assert nearjoin.json(*second, "--cluster", cluster.file)["base_rows"] == 5000
    assert peak_mib(cluster.workers[0]["pid"]) <= 220
