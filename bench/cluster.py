"""How well a cluster of processes uses its cores, beside one process and beside `explain`."""

import argparse
import os
import shlex
import statistics
import tempfile
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from bench.relay import Link
from bench.results import Table
from bench.timing import Timing
from tests.e2e.harness import Cluster, Nearjoin, wait_until
from tests.e2e.minio import Minio

COLUMNS = ["options", "stripes x copies x passes, block", "seconds", "of one process", "predicted", "loading"]
COLUMNS += ["again, warm", "shuffle/k", "coordinator core", "MB: coordinator, worker"]


def peak_megabytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1000


def cpu_seconds(pid: int) -> float:
    return float(sum(psutil.Process(pid).cpu_times()[:2]))


def move_to_another_site(cluster: Cluster, link: Link) -> None:
    """Every call between two workers then crosses the link, which is worse than two sites."""
    for worker in cluster.workers:
        cluster.kill(worker)
        command = worker["command"]
        command += ["--advertise", link.expose(command[command.index("--listen") + 1])]
        cluster.restart(worker)
    count = len(cluster.workers)
    wait_until(
        lambda: len((status := cluster.status())["workers"]) == 2 * count == 2 * status["fleet"]["workers"]
    )


@dataclass
class Variant:
    options: list[str]
    cold: Timing = field(default_factory=Timing)
    warm: Timing = field(default_factory=Timing)
    predicted_seconds: float = 0
    coordinator_cores: list[float] = field(default_factory=list)

    def run(self, cluster: Cluster, job: list[str]) -> None:
        job = [*job, *self.options, "--cluster", str(cluster.file), "--quiet"]
        self.predicted_seconds = cluster.nearjoin.json("explain", *job)["seconds"]
        coordinator = cluster.coordinators[0]["pid"]
        before = cpu_seconds(coordinator)
        self.cold.report = cluster.nearjoin.json("join", *job)
        self.cold.seconds.append(self.cold.report["seconds"])
        self.coordinator_cores.append((cpu_seconds(coordinator) - before) / self.cold.report["seconds"])
        self.warm.seconds.append(cluster.nearjoin.json("join", *job)["seconds"])

    def cells(self, cluster: Cluster, alone: Timing) -> list[object]:
        report = self.cold.report
        return [
            " ".join(self.options) or "default",
            f"{report['stripes']}x{report['copies']}x{report['passes']}, {report['block_rows']}",
            self.cold,
            f"{alone.median / self.cold.median:.0%}",
            f"{self.predicted_seconds:.3g}",
            f"{report['loading_seconds']:.2g}",
            self.warm,
            f"{report['shuffled_candidates'] / report['result_rows']:.1f}",
            f"{statistics.median(self.coordinator_cores):.2f}",
            f"{peak_megabytes(cluster.coordinators[0]['pid'])}, "
            f"{max(peak_megabytes(worker['pid']) for worker in cluster.workers)}",
        ]


def measure(args: argparse.Namespace, stack: ExitStack) -> Table:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.data))).resolve()
    nearjoin = stack.enter_context(closing(Nearjoin()))
    root, cluster_env = str(folder), {}
    if args.s3 or args.store_rate:
        minio = stack.enter_context(Minio(folder / "minio"))
        root, nearjoin.env = minio.new_bucket(), minio.env
        if args.store_rate:
            endpoint = f"http://{Link(0.02, args.store_rate * 1e6).expose(minio.address)}"
            cluster_env = {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}

    sizes = ["--query-rows", args.query_rows, "--base-rows", args.base_rows, "--dims", args.dims]
    nearjoin.run("generate", "--out", f"{root}/data", *sizes, *shlex.split(args.shape))
    job = ["--queries", f"{root}/data/queries", "--base", f"{root}/data/base", "--out", f"{root}/out"]
    job += shlex.split(args.join)
    cores = min(args.workers * args.threads, len(os.sched_getaffinity(0)))
    # Workers keep only the stripes of their latest job, so this one makes the next start cold.
    nearjoin.run("generate", "--out", f"{root}/tiny", "--query-rows", 10, "--base-rows", 1000)
    tiny_job = [
        "--queries",
        f"{root}/tiny/queries",
        "--base",
        f"{root}/tiny/base",
        "--out",
        f"{root}/tiny/out",
    ]

    machines = ["--threads", args.threads, "--memory", args.memory, "--state", f"{root}/state"]
    cluster = Cluster(nearjoin, folder / "cluster", args.workers, *machines, env=cluster_env)
    stack.callback(cluster.down)
    if args.round_trip:
        move_to_another_site(cluster, Link(args.round_trip / 1000))

    variants = [Variant(shlex.split(options)) for options in args.variants]
    alone = Timing()
    for repeat in range(args.repeats):
        alone.seconds.append(nearjoin.json("join", *job, "--threads", cores, "--quiet")["seconds"])
        for variant in variants:
            nearjoin.run("join", *tiny_job, "--cluster", cluster.file, "--quiet")
            variant.run(cluster, job)
            if repeat == 0:
                nearjoin.run("verify", *job, "--sample", 50)

    table = Table(COLUMNS)
    for variant in variants:
        table.add(*variant.cells(cluster, alone))
    table.note(f"one process on {cores} cores: {alone} s; every variant's result is verified")
    return table


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.cluster", description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--memory", default="3G", help="of each worker")
    parser.add_argument("--query-rows", default="320k")
    parser.add_argument("--base-rows", default="4M")
    parser.add_argument("--dims", type=int, default=64)
    parser.add_argument("--shape", default="", help="options for `generate`, such as --shape=--sorted")
    parser.add_argument("--join", default="", help="options for every join, such as --join=--approx")
    parser.add_argument("--variants", nargs="+", default=[""], help='tunings to alternate, as "--copies 2"')
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--s3", action="store_true", help="keep everything in a local MinIO")
    parser.add_argument(
        "--store-rate", type=int, metavar="MB/S", help="put that MinIO 20 ms away, at this rate"
    )
    parser.add_argument("--round-trip", type=float, metavar="MS", help="between any two workers")
    parser.add_argument("--data", type=Path, default="data/bench", help="where its temporary files go")
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        table = measure(args, stack)
    print(f"\n{table}\n{args.workers} workers; {args.query_rows} x {args.base_rows} x {args.dims}")


if __name__ == "__main__":
    main()
