"""One job on many worker processes, with a store that is slow and refuses requests, and narrow links."""

import argparse
import json
import os
import random
import resource
import shlex
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench.relay import Link
from bench.results import Table
from bench.throttle import SlowShard, Throttle, Traffic
from bench.timing import Report
from tests.e2e.harness import BINARY, wait_until
from tests.e2e.minio import Minio, free_port

COLUMNS = [
    "program",
    "accepted after",
    "seconds",
    "/ reading once",
    "rows",
    "requests",
    "refused",
    "most in flight",
]
COLUMNS += ["read / input", "MB written", "MB between workers", "workers lost"]
COLUMNS += ["sat out", "tasks redone", "MB of the slow shard"]
START_SECONDS = 300


def kill_all(nodes: list[subprocess.Popen[bytes]]) -> None:
    for node in nodes:
        node.kill()
    for node in nodes:
        node.wait()


class Rig:
    """A MinIO with the job's inputs. Clusters reach it through the throttle, and all else goes direct."""

    def __init__(self, args: argparse.Namespace, folder: Path, minio: Minio) -> None:
        self.args = args
        self.folder = folder
        self.bucket = minio.new_bucket()
        link = Link(args.store_round_trip / 1000, args.store_rate * 1e6)
        self.throttle = Throttle(minio.address, link, args.store_requests, args.refusal)
        self.shard = Link(0, args.slow_shard_rate * 1e6)
        if args.shards:
            self.throttle.slow_shard = SlowShard(self.shard, args.shards, args.queue_small)
        endpoint = f"http://{self.throttle.address}"
        self.direct = os.environ | minio.env
        self.throttled = self.direct | {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}
        data = f"{self.bucket}/data"
        sizes = ["--query-rows", args.query_rows, "--base-rows", args.base_rows, "--dims", args.dims]
        self.run(BINARY, "generate", "--out", data, *sizes, "--rows-per-file", args.rows_per_file)
        self.job = ["join", "--queries", f"{data}/queries", "--base", f"{data}/base", *shlex.split(args.join)]

    def run(self, *command: object, timeout: float | None = None) -> Report:
        argv = [*map(str, command), "--json"]
        result = subprocess.run(argv, env=self.direct, capture_output=True, timeout=timeout, check=False)
        report: Report = json.loads(result.stdout)
        return report

    def digest(self, out: str) -> str:
        return str(self.run(BINARY, "digest", "--out", out)["digest"])

    def read_once(self) -> Report:
        reader = [sys.executable, str(Path(__file__).with_name("read_once.py")), f"{self.bucket}/data/"]
        threads = str(min(self.args.store_requests, 32))
        report: Report = json.loads(
            subprocess.check_output([*reader, "--threads", threads], env=self.throttled)
        )
        return report

    def start_cluster(self, program: Path, name: str, stack: ExitStack, links: list[Link]) -> list[object]:
        """Returns the options that reach it."""
        folder, address = self.folder / name, f"127.0.0.1:{free_port()}"
        self.run(program, "credentials", "--out", folder, "--address", address)

        nodes: list[subprocess.Popen[bytes]] = []
        stack.callback(kill_all, nodes)

        def start(*arguments: object) -> None:
            command = [program, *arguments, "--credentials", folder / "node.json"]
            nodes.append(subprocess.Popen(list(map(str, command)), env=self.throttled))

        state = ["--state", f"{self.bucket}/{name}/state", "--page", "127.0.0.1:0"]
        start("coordinator", "--listen", address, *state, "--dir", folder / "coordinator")
        subnet = random.randrange(1, 255)
        for number in range(self.args.workers):
            # Ports that are free now would be taken by the workers' own calls before the last had started.
            listen = f"127.{subnet}.{number // 250}.{number % 250 + 1}:7710"
            options = ["--listen", listen, "--threads", 1, "--memory", self.args.memory]
            if self.args.link_rate:
                links.append(Link(0, self.args.link_rate * 1e6))
                options += ["--advertise", links[-1].expose(listen)]
            start("worker", "--cluster", address, *options, "--dir", folder / f"worker-{number}")

        cluster: list[object] = ["--cluster", folder / "client.json"]
        wait_until(
            lambda: (
                self.run(program, "status", *cluster).get("fleet", {}).get("workers") == self.args.workers
            ),
            START_SECONDS,
        )
        return cluster

    def measure(self, program: Path, name: str, once: Report) -> list[object]:
        alone, out = f"{self.bucket}/{name}/alone", f"{self.bucket}/{name}/out"
        self.run(program, *self.job, "--out", alone)
        links: list[Link] = []
        with ExitStack() as stack:
            cluster = self.start_cluster(program, name, stack, links)
            traffic = self.throttle.traffic = Traffic()
            self.shard.bytes_carried = 0
            start, accepted, timeout = time.monotonic(), "-", self.args.timeout
            try:
                report = self.run(program, *self.job, "--out", out, *cluster, "--detach", timeout=timeout)
                accepted = f"{time.monotonic() - start:.1f}"
                if "job_id" in report:
                    report = self.run(program, "wait", report["job_id"], *cluster, timeout=timeout)
            except subprocess.TimeoutExpired:
                report = {"error": "timed out"}
            seconds = time.monotonic() - start
        if "result_rows" in report:
            verdict = "equal" if self.digest(out) == self.digest(alone) else "DIFFERENT"
        else:
            verdict = "NONE"
            print(f"{program}: {report}", file=sys.stderr)
        return [
            program,
            accepted,
            f"{seconds:.1f}",
            f"{seconds / once['seconds']:.1f}",
            verdict,
            ", ".join(f"{count} {method}" for method, count in traffic.requests.most_common()),
            traffic.refused,
            traffic.most_in_flight,
            f"{traffic.bytes_read / once['bytes']:.2f}",
            f"{traffic.bytes_written / 1e6:.0f}",
            f"{sum(link.bytes_carried for link in links) / 1e6:.0f}" if links else "-",
            report.get("workers_lost", "-"),
            len(report.get("sat_out", [])),
            report.get("tasks_redone", "-"),
            f"{self.shard.bytes_carried / 1e6:.0f}",
        ]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.overload", description=__doc__)
    parser.add_argument("--programs", nargs="+", type=Path, default=[BINARY], help="builds to alternate")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--memory", default="256M", help="of each worker")
    parser.add_argument("--query-rows", default="40k")
    parser.add_argument("--base-rows", default="1M")
    parser.add_argument("--dims", type=int, default=64)
    parser.add_argument("--rows-per-file", default="250k")
    parser.add_argument("--join", default="", help="options for every join, such as --join=--approx")
    parser.add_argument(
        "--store-rate", type=float, default=50, metavar="MB/S", help="for all workers together"
    )
    parser.add_argument("--store-round-trip", type=float, default=20, metavar="MS")
    parser.add_argument(
        "--store-requests", type=int, default=32, metavar="N", help="in flight; more are refused"
    )
    parser.add_argument("--shards", type=int, metavar="N", help="one object in N lies on a slow shard")
    parser.add_argument("--slow-shard-rate", type=float, default=1.2, metavar="MB/S")
    parser.add_argument("--queue-small", action="store_true", help="small requests wait for that shard too")
    parser.add_argument("--refusal", type=int, choices=[429, 503], default=429)
    parser.add_argument("--link-rate", type=float, metavar="MB/S", help="of the calls that one worker takes")
    parser.add_argument("--timeout", type=float, default=300, metavar="SECONDS", help="of each job")
    parser.add_argument("--data", type=Path, default="data/bench", help="where its temporary files go")
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    table = Table(COLUMNS)
    with tempfile.TemporaryDirectory(dir=args.data) as folder, Minio(Path(folder) / "minio") as minio:
        rig = Rig(args, Path(folder).resolve(), minio)
        once = rig.read_once()
        rows = [rig.measure(path, f"run-{i}", once) for i, path in enumerate(args.programs * args.repeats)]
    for row in rows:
        table.add(*row)
    table.note(f"reading the inputs once, {once['bytes'] / 1e6:.0f} MB, took {once['seconds']} s")
    print(f"\n{table}\n{args.workers} workers; {args.query_rows} x {args.base_rows} x {args.dims}")
    sys.exit(any(row[COLUMNS.index("rows")] != "equal" for row in rows))


if __name__ == "__main__":
    main()
