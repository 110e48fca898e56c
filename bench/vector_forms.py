"""The CPU time of reading vectors in each stored form: python3 bench/vector_forms.py PROGRAM FOLDER.

A filter keeps only the first and the last row of each row group, so all rows are decoded and few are joined.
"""

import resource
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS, DIMS, GROUP_ROWS, RUNS = 1 << 20, 256, 1 << 13, 3


def forms() -> Iterator[tuple[str, pa.Array, str]]:
    floats = np.random.default_rng(0).standard_normal((ROWS, DIMS), np.float32)
    stored: dict[str, np.ndarray] = {
        "float32": floats,
        "bfloat16": (floats.view(np.uint32) >> 16).astype(np.uint16),
        "float16": floats.astype(np.float16),
        "int8": (floats * 20).astype(np.int8),
        "bits": np.packbits(floats > 0, axis=1),
    }
    for kind, values in stored.items():
        options = f"--vector-type {kind} --metric {'hamming' if kind == 'bits' else 'l2'}"
        lists = pa.FixedSizeListArray.from_arrays(values.ravel(), values.shape[1])
        fixed = pa.Array.from_buffers(pa.binary(values[0].nbytes), ROWS, [None, pa.py_buffer(values)])
        yield f"{kind} list", lists, options
        if kind == "float32":
            yield f"{kind} list, a quarter", lists, f"--use-dims {DIMS // 4}"
        yield f"{kind} binary", fixed.cast(pa.binary()), options
        yield f"{kind} fixed binary", fixed, options


def cpu_seconds(command: list[str]) -> float:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run(command, check=True, capture_output=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main(program: str, folder: Path) -> None:
    queries, base, out = (str(folder / name) for name in ("queries", "base", "out.parquet"))
    ids = np.arange(ROWS)
    for name, vectors, options in forms():
        table = pa.table({"id": ids, "vector": vectors, "kept": (ids + 1) % GROUP_ROWS < 2})
        pq.write_table(table[:1], queries)
        command = [program, "join", "--queries", queries, "--base", base, "--out", out, "--threads", "1"]
        command += ["--base-where", "kept = true", *options.split()]
        for container in ("Parquet", "Arrow"):
            if container == "Parquet":
                pq.write_table(table, base, row_group_size=GROUP_ROWS)
            else:
                with pa.ipc.new_file(base, table.schema) as writer:
                    writer.write_table(table, GROUP_ROWS)
            seconds = sorted(cpu_seconds(command) for _ in range(RUNS))
            print(f"{name:26}{container:9}{seconds[0]:.2f} to {seconds[-1]:.2f} s", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
