"""What a filter that keeps 1% of a base costs, and how long thousands of files on S3 take to pin."""

import argparse
import os
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
from deltalake import write_deltalake

from bench.data import synthetic
from bench.relay import Link
from bench.results import Table
from bench.timing import Command, alternate
from tests.e2e.harness import BINARY
from tests.e2e.minio import Minio
from tests.e2e.oracle import make_table, read_table

DAYS, KEPT_DAY, DIMS = 100, 37, 64
FILE_ROWS = 4000


def write_hive(base: pa.Table, folder: Path) -> None:
    sizes = {"max_rows_per_file": FILE_ROWS, "row_group_size": FILE_ROWS, "min_rows_per_group": FILE_ROWS}
    pq.write_to_dataset(base, folder, ["day"], use_dictionary=False, **sizes)


def time_filters(folder: Path, query_rows: int, base_rows: int, repeats: int) -> Table:
    queries, vectors = synthetic.tallyway(query_rows, base_rows, DIMS)
    base = make_table(vectors, day=np.arange(base_rows) * DAYS // base_rows)
    shuffled = base.take(np.random.default_rng(0).permutation(base_rows))
    pq.write_table(make_table(queries), folder / "queries")
    write_hive(base.filter(base["day"].to_numpy() == KEPT_DAY), folder / "alone")
    write_hive(base, folder / "Hive folders")
    write_deltalake(folder / "Delta partitions", base, partition_by="day")
    for name, rows in (("sorted column", base), ("unsorted column", shuffled)):
        pq.write_table(rows, folder / name, row_group_size=FILE_ROWS, use_dictionary=False)

    def join(name: str, layout: str, *options: str) -> Command:
        out = folder / f"{name}.parquet"
        tables = ["--queries", folder / "queries", "--base", folder / layout]
        return Command([BINARY, "join", *tables, "--out", out, "--json", *options], out)

    where = ("--base-where", f"day = {KEPT_DAY}")
    layouts = ("Hive folders", "Delta partitions", "sorted column", "unsorted column")
    commands = {"alone": join("alone", "alone"), **{name: join(name, name, *where) for name in layouts}}
    commands["Hive folders, --row-ids"] = join("numbered", "Hive folders", *where, "--row-ids")
    timings = alternate(list(commands.values()), sorted(os.sched_getaffinity(0)), repeats)

    order = [("query_id", "ascending"), ("rank", "ascending")]
    expected = read_table(commands["alone"].out).sort_by(order)
    table = Table(["base", "of those rows alone", "seconds", "in CPU time"])
    for (name, command), timing in zip(commands.items(), timings, strict=True):
        compared = ["score"] if "--row-ids" in name else expected.column_names
        if read_table(command.out).sort_by(order).select(compared) != expected.select(compared):
            raise SystemExit(f"WRONG ANSWER: {name}")
        table.add(
            name,
            f"{timing.median / timings[0].median:.2f}",
            timing,
            f"{timing.cpu_median / timings[0].cpu_median:.2f}",
        )
    return table


def time_pinning(folder: Path, files: int, round_trip: float, programs: list[Path], repeats: int) -> Table:
    """`explain` pins the inputs as a join does, and then stops."""
    vectors = np.random.default_rng(0).random((files * 1000, 4), np.float32)
    base = make_table(vectors, day=np.arange(len(vectors)) // 1000)
    pq.write_table(base[:10], folder / "queries")
    for first in range(0, len(base), 1000):
        (folder / "s3/folder").mkdir(parents=True, exist_ok=True)
        pq.write_table(base[first : first + 1000], folder / f"s3/folder/{first:010}.parquet")
    write_deltalake(folder / "s3/Delta", base, partition_by="day")
    table = Table(["table", "program", "seconds"])
    with Minio(folder / "minio") as minio:
        bucket = minio.new_bucket()
        pyarrow.fs.copy_files(
            str(folder / "s3"), bucket.removeprefix("s3://"), destination_filesystem=minio.filesystem
        )
        endpoint = f"http://{Link(round_trip).expose(minio.address)}"
        environment = minio.env | {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint}
        for name in ("folder", "Delta"):
            words = ["explain", "--queries", folder / "queries", "--base", f"{bucket}/{name}", "--json"]
            commands = [Command([program, *words], folder / "none", environment) for program in programs]
            timings = alternate(commands, sorted(os.sched_getaffinity(0)), repeats)
            for program, timing in zip(programs, timings, strict=True):
                if timing.report["base_rows"] != len(base):
                    raise SystemExit(f"WRONG ANSWER: {program} found other rows in the {name}")
                table.add(name, program, timing)
    return table


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=["filter", "pinning"])
    parser.add_argument("--query-rows", type=int, default=50_000)
    parser.add_argument("--base-rows", type=int, default=4_000_000)
    parser.add_argument("--files", type=int, default=3000)
    parser.add_argument("--round-trip", type=float, default=0.03, help="to the store, in seconds")
    parser.add_argument("--against", type=Path, nargs="*", default=[], help="other builds to time in pinning")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if options.suite == "filter":
            print(time_filters(folder, options.query_rows, options.base_rows, options.repeats))
        else:
            programs = [BINARY, *options.against]
            print(time_pinning(folder, options.files, options.round_trip, programs, options.repeats))


if __name__ == "__main__":
    main()
