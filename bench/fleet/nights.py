"""Later nights. A job named night2, night3-again or the like has that night's queries, and uses the index."""

import argparse
import re

from bench.fleet.machine import Machine

MOST_FILE_BYTES = 64 << 20  # Of generate.


def night_of(job: str) -> int:
    found = re.match(r"night(\d+)", job)
    return int(found[1]) if found else 1


def queries_of(machine: Machine, job: str) -> str:
    return f"{machine.lake}/{'data' if night_of(job) == 1 else f'night{night_of(job)}'}/queries"


def _count(text: str) -> int:
    return round(float(text.replace("k", "e3").replace("M", "e6").replace("B", "e9")))


def changes(machine: Machine, job: str) -> list[tuple[list[object], str]]:
    """For each new file, the options of generate and the path of any file that it replaces. A hundredth of
    the base's files is replaced, and all queries are new. The rows follow on those of the night before."""
    parser = argparse.ArgumentParser()
    for option in ("--base-rows", "--query-rows", "--dims"):
        parser.add_argument(option, type=_count, required=True)
    parser.add_argument("--rows-per-file", type=_count, default=250_000)
    sizes, others = parser.parse_known_args(machine.sizes)
    file_rows = min(sizes.rows_per_file, MOST_FILE_BYTES // (4 * sizes.dims))
    base_files, query_files = (-(-rows // file_rows) for rows in (sizes.base_rows, sizes.query_rows))
    past, replaced = night_of(job) - 1, max(2, round(base_files / 100))
    end = base_files + past * replaced

    def options(out: str, base_rows: int, query_rows: int, file: int) -> list[object]:
        rows = ["--base-rows", base_rows, "--query-rows", query_rows, "--rows-per-file", file_rows]
        return ["--out", out, *rows, "--dims", sizes.dims, *others, "--part", f"{file}/{2 * file + 1}"]

    base = [
        (
            options(f"{machine.lake}/data", end * file_rows, sizes.query_rows, file),
            f"/{machine.bucket}/data/base/part-{file - base_files:05}.parquet",
        )
        for file in range(end - replaced, end)
    ]
    folder, query_rows = queries_of(machine, job).removesuffix("/queries"), past * query_files * file_rows
    return base + [
        (options(folder, 0, query_rows + sizes.query_rows, file), "")
        for file in range(past * query_files, (past + 1) * query_files)
    ]
