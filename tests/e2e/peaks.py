"""For the tests that hold a command's peak to its --memory."""

import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

# The kernel's own count misses no peak. It includes the parent's pages, so the parent is a small one.
PRINT_PEAK = """
import resource, subprocess, sys
code = subprocess.run(sys.argv[1:]).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)
sys.exit(code)
"""


def noise(rows, dims, seed=0):
    return np.random.default_rng(seed).standard_normal((rows, dims), dtype=np.float32)


def npy_tables(folder, query_rows, base_rows, dims):
    """Returns the --queries and --base."""
    np.save(folder / "queries.npy", noise(query_rows, dims, seed=1))
    np.save(folder / "base.npy", noise(base_rows, dims))
    return ["--queries", folder / "queries.npy", "--base", folder / "base.npy"]


def texts(widths):
    """Each differs from the others. The widths are multiples of 10."""
    numbers = pc.utf8_lpad(pa.array(np.arange(len(widths))).cast(pa.string()), 10, "0")
    return pc.binary_repeat(numbers, pa.array(widths // 10))


def run_within(nearjoin, mebibytes, *command, code=0):
    """Returns the finished process, whose `stdout` is the command's own."""
    launcher = [sys.executable, "-c", PRINT_PEAK]
    run = nearjoin.run(*command, "--memory", f"{mebibytes}M", "--quiet", code=code, launcher=launcher)
    run.stdout, _, peak = run.stdout.rstrip().rpartition("\n")
    assert int(peak) <= mebibytes
    return run


def join_of_many_files(folder, files, below=""):
    """Returns the arguments of a join with a base of one-row files."""
    (folder / "base" / below).mkdir(parents=True)
    np.save(folder / "queries.npy", noise(1, 8))
    content = (folder / "queries.npy").read_bytes()
    for number in range(files):
        (folder / "base" / below / f"{number:040}.npy").write_bytes(content)
    return ["join", "--queries", folder / "queries.npy", "--base", folder / "base", "--out", folder / "out"]
