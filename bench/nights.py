"""Counts what a month of nights asks of S3. Each changes 1% of the base, refreshes the index, and joins new
queries through it. Every node restarts before each command, so only the workers' caches last."""

import argparse
import shlex
import shutil
import tempfile
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

from bench.relay import Link
from bench.results import Table
from bench.throttle import Throttle, Traffic
from tests.e2e.harness import Cluster, Nearjoin
from tests.e2e.minio import Minio

COLUMNS = ["night", "read %", "of it, refresh", "refresh wrote %", "requests: refresh, join"]
COLUMNS += ["seconds: refresh, join", "shipped %"]
CHANGED_SHARE = 0.01


class Nights:
    def __init__(self, args: argparse.Namespace, nearjoin: Nearjoin, minio: Minio, folder: Path) -> None:
        self.args, self.nearjoin, self.folder = args, nearjoin, folder
        self.root, self.s3, nearjoin.env = minio.new_bucket(), minio.filesystem, minio.env
        self.throttle = Throttle(minio.address, Link(0), 10_000, 503)
        self.random = np.random.default_rng(1)
        self.table = Table(COLUMNS)
        self.base, self.index = ["--base", f"{self.root}/base"], f"{self.root}/index"
        self.join = ["join", "--queries", f"{self.root}/queries", *self.base, "--out", f"{self.root}/out"]
        sizes = [
            "--base-rows",
            args.base_rows,
            "--query-rows",
            args.base_rows * 8 // 100,
            "--dims",
            args.dims,
        ]
        sizes += ["--rows-per-file", args.base_rows // args.files, "--clusters", 6 + args.base_rows // 20_000]
        nearjoin.run("generate", "--out", self.root, *sizes)
        self.bytes = sum(file.size for name in ("base", "queries") for file in self.files(name))

    def files(self, table: str) -> list[pyarrow.fs.FileInfo]:
        folder = f"{self.root.removeprefix('s3://')}/{table}"
        return list(self.s3.get_file_info(pyarrow.fs.FileSelector(folder)))

    def rewrite(self, path: str, changed_share: float) -> None:
        rows = pq.read_table(path, filesystem=self.s3)
        vectors = rows["vector"].combine_chunks().flatten().to_numpy().reshape(len(rows), -1).copy()
        changed = self.random.random(len(rows)) < changed_share
        vectors[changed] *= 1 + 0.01 * self.random.standard_normal(vectors[changed].shape, np.float32)
        column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), self.args.dims)
        pq.write_table(rows.set_column(1, "vector", column), path, filesystem=self.s3, use_dictionary=False)

    def run(self, *command: object) -> tuple[Any, Traffic]:
        options = ["--threads", 1, "--memory", self.args.memory, "--cache", self.folder / "cache"]
        options += ["--cache-size", 4 * self.bytes // self.args.workers, "--state", f"{self.root}/state"]
        env = dict.fromkeys(["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"], f"http://{self.throttle.address}")
        cluster = Cluster(self.nearjoin, self.folder / "cluster", self.args.workers, *options, env=env)
        try:
            self.throttle.traffic = traffic = Traffic()
            return self.nearjoin.json(*command, "--cluster", cluster.file), traffic
        finally:
            self.throttle.traffic = Traffic()
            cluster.down()

    def night(self, name: object, rewritten_share: float) -> None:
        files = self.files("base")
        for number in self.random.choice(len(files), round(rewritten_share * len(files)), replace=False):
            self.rewrite(files[number].path, CHANGED_SHARE / rewritten_share)
        for file in self.files("queries"):
            self.rewrite(file.path, 1)
        refresh, of_refresh = self.run("index", *self.base, "--out", self.index, "--deletion-vectors")
        join, of_join = self.run(*self.join, "--index", self.index, *shlex.split(self.args.join))
        sizes = [of_refresh.bytes_read + of_join.bytes_read, of_refresh.bytes_read, of_refresh.bytes_written]
        self.table.add(
            name,
            *(f"{100 * size / self.bytes:.1f}" for size in sizes),
            f"{of_refresh.requests.total()}, {of_join.requests.total()}",
            f"{refresh['seconds']:.1f}, {join['seconds']:.1f}",
            f"{100 * join['bytes_shipped'] / self.bytes:.0f}",
        )
        for table in (self.index, f"{self.root}/out"):
            self.nearjoin.run("clean", "--out", table, "--retention", "0s", "--delete")

    def digest(self) -> object:
        return self.nearjoin.json("digest", f"{self.root}/out")["digest"]

    def compare_digests(self) -> None:
        through = ["--index", self.index]
        for name, cached, plain in (("EXACT", through, []), ("APPROX", *[[*through, "--approx"]] * 2)):
            self.run(*self.join, *cached)
            digest = self.digest()
            self.nearjoin.run(*self.join, *plain)
            if self.digest() != digest:
                raise SystemExit(f"{name} has other rows with the caches")
        self.table.note("EXACT has the digest of a join with no index, and APPROX that of one with no cache")

    def measure(self) -> Table:
        self.night("the build", 0)
        for night in range(2, self.args.nights + 1):
            self.night(night, self.args.rewritten)
        for cache in sorted((self.folder / "cache").iterdir())[::4]:
            shutil.rmtree(cache)
        self.night("a quarter of the caches lost", self.args.rewritten)
        self.night("every file rewritten", 1)
        self.night("the night after", self.args.rewritten)
        self.compare_digests()
        return self.table


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.nights", description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--memory", default="2G", help="of each worker")
    parser.add_argument("--base-rows", type=int, default=1_000_000, help="the queries are 8%% as many")
    parser.add_argument("--dims", type=int, default=256)
    parser.add_argument("--files", type=int, default=100, help="of the base")
    parser.add_argument(
        "--rewritten", type=float, default=0.01, help="the share of them that a night changes"
    )
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--join", default="--approx", help="options for every night's join")
    parser.add_argument("--data", type=Path, default="data/bench", help="where its temporary files go")
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=args.data.resolve()) as name,
        Minio(Path(name, "minio")) as minio,
        closing(Nearjoin()) as nearjoin,
    ):
        table = Nights(args, nearjoin, minio, Path(name)).measure()
    print(f"\n{table}\nPercentages are of the bytes of both tables")


if __name__ == "__main__":
    main()
