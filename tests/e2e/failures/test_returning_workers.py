"""A worker that returns has room for its share, and one that the store never answers holds nobody up."""

import json
import socket

from defects import restart_with
from harness import wait_until
from minio import Minio
from test_bad_nodes import SLOW, Job, address_of, wait_until_started


def test_a_loss_after_a_pause_fits_in_the_scratch_that_was_asked_for(nearjoin, start_cluster, tmp_path):
    nearjoin.run("generate", "--out", tmp_path, "--query-rows", "1M", "--base-rows", "20k")
    job = ["--queries", tmp_path / "queries", "--base", tmp_path / "base", "--no-prune"]
    job += ["--force-scratch", "--copies", 1, "--block-rows", 200]
    size = ["--threads", 1, "--memory", "400M"]
    needed = nearjoin.json("explain", *job, "--workers", 4, *size, "--scratch-size", "10G")[
        "worker_scratch_bytes"
    ]
    cluster = start_cluster(4, *size, "--scratch-size", needed, env=SLOW)
    client = ["--cluster", cluster.file]
    nearjoin.run("join", *job, "--out", tmp_path / "out", "--job-id", "night", "--detach", *client)

    def await_more_parts(alive):
        """Every block needs every stripe, so the workers that are alive hold them all by then."""
        wait_until(lambda: sum(worker["alive"] for worker in cluster.status()["workers"]) == alive)
        before = len(list(tmp_path.glob("out/data/*/*.pq")))

        def has_more():
            assert nearjoin.json("status", "night", *client)["sat_out"] == []
            return len(list(tmp_path.glob("out/data/*/*.pq"))) > before + 50

        wait_until(has_more, 200)

    await_more_parts(4)
    cluster.pause(cluster.workers[0])
    await_more_parts(3)
    cluster.resume(cluster.workers[0])
    await_more_parts(4)
    cluster.kill(cluster.workers[1])
    await_more_parts(3)
    nearjoin.run("cancel", "night", *client)


def test_the_first_worker_gets_no_answer_from_the_store(nearjoin, start_cluster, tmp_path):
    """It is a root of the relay tree, so the last four workers wait for it to pass on the plan."""
    job = Job(tmp_path, 5000, 100_000, 64)
    with Minio(tmp_path / "minio") as minio, socket.create_server(("127.0.0.1", 0)) as deaf:
        cluster = start_cluster(8, "--threads", 1, "--state", f"{minio.new_bucket()}/state", env=minio.env)
        first = min(cluster.workers, key=address_of)
        restart_with(cluster, first, env={"AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{deaf.getsockname()[1]}"})
        wait_until_started(cluster, first)
        process = nearjoin.start(*job.on(cluster), "--min-workers", 8, "--json")
        report = json.loads(process.communicate(timeout=100)[0])
    assert [worker["worker"] for worker in report["sat_out"]] == [address_of(first)]
    job.assert_right()
