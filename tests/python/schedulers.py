"""A real Spark and a real Ray on loopback, and a program that borrows workers from either.

Each has room for two workers of two cores and 1 GiB.
"""

import importlib.util
import json
import os
import re
import secrets
import socket
import subprocess
import sys
import tempfile
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psutil
from harness import TIMEOUT_SECONDS, wait_until

import nearjoin

LOOPBACK = "127.0.0.1"


class Scheduler:
    def __init__(self, home):
        self.home = home
        self.address = None
        # Without this file, Ray asks the clouds' metadata addresses, even with its usage reports off.
        (home / "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        self.env = os.environ | {
            "HOME": str(home),
            "TMPDIR": str(home),
            "PYTHONPATH": os.pathsep.join(sys.path),
            "NEARJOIN_SIMD": "portable",  # So that small tables keep the workers busy.
            "RAY_AUTH_TOKEN": secrets.token_hex(),
            "RAY_USAGE_STATS_ENABLED": "0",
            "RAY_USAGE_STATS_REPORT_URL": f"http://{LOOPBACK}:0",
            "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # Keeps Ray on loopback.
            "SPARK_HOME": str(Path(importlib.util.find_spec("pyspark").origin).parent),
            "SPARK_LOCAL_IP": LOOPBACK,
            "SPARK_LOCAL_HOSTNAME": LOOPBACK,
            "SPARK_LOCAL_DIRS": str(home),
            "PYSPARK_PYTHON": sys.executable,
            "JAVA_TOOL_OPTIONS": f"-XX:TieredStopAtLevel=1 -XX:-UsePerfData -Djava.io.tmpdir={home}",
        }

    def start(self, name, *command, **options):
        with open(self.home / f"{name}.log", "a") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | options
            return subprocess.Popen(
                list(map(str, command)), env=self.env, cwd=self.home, text=True, **options
            )

    def await_log(self, name, pattern):
        return wait_until(
            lambda: re.search(pattern, (self.home / f"{name}.log").read_text()), TIMEOUT_SECONDS
        )

    def processes(self):
        """All that descend from `start`, orphans too."""
        everyone = psutil.process_iter(["environ", "cmdline"])
        return [
            process for process in everyone if (process.info["environ"] or {}).get("HOME") == str(self.home)
        ]

    def kill_all(self):
        for process in (left := self.processes()):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        return not left


def start_spark(scheduler):
    def start(name, kind, *options):
        program = Path(scheduler.env["SPARK_HOME"], "bin/spark-class")
        where = ["--host", LOOPBACK, "--port", 0, "--webui-port", 0]
        scheduler.start(name, program, f"org.apache.spark.deploy.{kind}", *where, *options)

    start("master", "master.Master")
    address = scheduler.await_log("master", r"spark://[\d.]+:\d+")[0]
    for name in ("first", "second"):
        start(
            name,
            "worker.Worker",
            "--cores",
            2,
            "--memory",
            "1g",
            "--work-dir",
            scheduler.home / name,
            address,
        )
    return address


def start_ray(scheduler):
    with socket.create_server((LOOPBACK, 0)) as free:
        port = free.getsockname()[1]
    scheduler.start(
        "head",
        *(
            sys.executable,
            "-m",
            "ray.scripts.scripts",
            "start",
            "--head",
            "--block",
            "--include-dashboard=false",
        ),
        *(f"--node-ip-address={LOOPBACK}", f"--port={port}", "--min-worker-port=0", "--max-worker-port=0"),
        *("--num-cpus=4", f"--memory={2 << 30}", f"--object-store-memory={80 << 20}"),
        '--resources={"TPU": 0}',  # Ray would ask Google's metadata address about one that it found.
    )
    scheduler.await_log("head", "Ray runtime started")
    return f"{LOOPBACK}:{port}"


@contextmanager
def running(start):
    # Ray's sockets need a short path.
    with tempfile.TemporaryDirectory(prefix="nj", dir="/tmp") as home:
        scheduler = Scheduler(Path(home))
        try:
            scheduler.address = start(scheduler)
            yield scheduler
        finally:
            wait_until(scheduler.kill_all)


def connect(address):
    if address.startswith("spark://"):
        from pyspark.sql import SparkSession

        # Each executor then takes all that its machine offers, which is less than the machine has.
        settings = {"spark.task.cpus": 2, "spark.ui.enabled": False}
        return partial(
            nearjoin.spark_cluster, SparkSession.builder.master(address).config(map=settings).getOrCreate()
        )
    import ray

    ray.init(address)
    return partial(nearjoin.ray_cluster, threads=2)


if __name__ == "__main__":
    # One line of input has the arguments of a cluster, and the next those of its last job, if any.
    answer = partial(print, file=os.fdopen(os.dup(1), "w"), flush=True)
    os.dup2(2, 1)
    launcher = connect(sys.argv[1])
    for arguments in sys.stdin:
        try:
            with launcher(**json.loads(arguments)) as cluster:
                answer(cluster)
                if job := json.loads(sys.stdin.readline()):
                    nearjoin.join(**job, cluster=cluster)
            answer("ended")
        except nearjoin.Error as error:
            answer(repr(error))
