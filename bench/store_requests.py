"""Counts the requests that open and read one table on S3, as each usual writer lays it out."""

import argparse
import os
import shlex
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

from bench.relay import Link
from bench.results import Table
from bench.throttle import Throttle, Traffic
from tests.e2e.harness import BINARY
from tests.e2e.minio import Minio

DIMS = 256
COLUMNS = ["writer", "MB", "program", "to open", "seconds", "in all", "seconds", "read / input"]


def noise(rows: int) -> pa.Table:
    values = np.random.default_rng(rows).random(rows * DIMS, np.float32)
    return pa.table({"id": np.arange(rows), "vector": pa.FixedSizeListArray.from_arrays(values, DIMS)})


def in_files_of_100_mb(rows: pa.Table, folder: Path) -> None:
    for first in range(0, len(rows), 96_000):
        pq.write_table(rows.slice(first, 96_000), folder / f"{first:09}.parquet")


def generate(rows: pa.Table, folder: Path) -> None:
    sizes = f"--base-rows {len(rows)} --query-rows 1 --dims {DIMS} --quiet".split()
    subprocess.run([BINARY, "generate", "--out", folder.parent, *sizes], check=True)


WRITERS: dict[str, Callable[[pa.Table, Path], object]] = {
    "pyarrow": lambda rows, folder: pq.write_table(rows, folder / "a.parquet"),
    "page-index": lambda rows, folder: pq.write_table(rows, folder / "a.parquet", write_page_index=True),
    "pyarrow-100MB": in_files_of_100_mb,
    "duckdb": lambda rows, folder: duckdb.from_arrow(rows).write_parquet(str(folder / "a.parquet")),
    "polars": lambda rows, folder: pl.DataFrame(rows).write_parquet(folder / "a.parquet"),
    "generate": generate,
}


def upload(minio: Minio, writer: str, rows: pa.Table, scratch: Path) -> tuple[str, int]:
    """Returns the table's URL and its bytes."""
    bucket = minio.new_bucket()
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        (base := Path(folder, "base")).mkdir()
        WRITERS[writer](rows, base)
        for file in base.iterdir():
            minio.client.upload_file(file, bucket.removeprefix("s3://"), f"base/{file.name}")
        return f"{bucket}/base", sum(file.stat().st_size for file in base.iterdir())


def measure(minio: Minio, throttle: Throttle, *command: object) -> tuple[int, str]:
    """Returns the requests of every kind, and the seconds."""
    throttle.traffic, start = Traffic(), time.monotonic()
    endpoints = dict.fromkeys(["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"], f"http://{throttle.address}")
    env = os.environ | minio.env | endpoints
    subprocess.run([*map(str, command)], env=env, stdout=subprocess.DEVNULL, check=True)
    return throttle.traffic.requests.total(), f"{time.monotonic() - start:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", default=[BINARY])
    parser.add_argument("--writers", nargs="+", choices=WRITERS, default=list(WRITERS))
    parser.add_argument("--rows", type=int, default=435_000)
    parser.add_argument("--join", default="--threads 8 --memory 8G", help="options of the job")
    parser.add_argument("--store-round-trip", type=float, default=30, metavar="MS")
    parser.add_argument("--store-rate", type=float, default=1000, metavar="MB/S")
    parser.add_argument("--data", type=Path, default="data/bench", help="where its temporary files go")
    args = parser.parse_args()
    args.data.mkdir(parents=True, exist_ok=True)

    table, rows = Table(COLUMNS), noise(args.rows)
    with tempfile.TemporaryDirectory(dir=args.data) as name, Minio(Path(name, "minio")) as minio:
        throttle = Throttle(
            minio.address, Link(args.store_round_trip / 1000, args.store_rate * 1e6), 1000, 503
        )
        pq.write_table(noise(10), queries := Path(name, "queries.parquet"))
        for writer in args.writers:
            base, size = upload(minio, writer, rows, Path(name))
            job = ["--queries", queries, "--base", base, "--quiet", *shlex.split(args.join)]
            for program in args.programs:
                opening = measure(minio, throttle, program, "explain", *job)
                whole = measure(minio, throttle, program, "join", *job, "--out", Path(name, "out.parquet"))
                share = f"{throttle.traffic.bytes_read / size:.2f}"
                table.add(writer, round(size / 1e6), program, *opening, *whole, share)
    print(f"\n{table}")


if __name__ == "__main__":
    main()
