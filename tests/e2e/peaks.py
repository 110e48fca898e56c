"""For the tests that hold a command's peak to its --memory."""

import json
import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from deltalake import write_deltalake
from oracle import make_table

DEEP = "/".join(["x" * 250] * 12)  # Few such paths take as much memory as many short ones.

# For a join with one small table, which the other streams past unless the plan is overridden.
PLANS = [[], ["--passes", 1]]
streamed_or_kept = pytest.mark.parametrize("plan", PLANS, ids=["streamed", "kept"])

# The kernel's own count misses no peak. It includes the parent's pages, so the parent is a small one.
PRINT_PEAK = """
import resource, subprocess, sys
code = subprocess.run(sys.argv[1:]).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)
sys.exit(code)
"""
# A process's counts include those of the children that it has waited for.
PRINT_BYTES_READ = """
import subprocess, sys
code = subprocess.run(sys.argv[1:]).returncode
print(open("/proc/self/io").read().split()[1])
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


def join_of_many_logged_files(folder, entries, files_each):
    """The same for a Delta table, whose log names files that it lacks."""
    join = join_of_many_files(folder, 0)
    write_deltalake(folder / "base", make_table(noise(1, 8)))
    for version in range(1, entries + 1):
        adds = (
            {"path": f"{DEEP}/{version}-{file}", "size": 1, "partitionValues": {}}
            for file in range(files_each)
        )
        (folder / f"base/_delta_log/{version:020}.json").write_text(
            "\n".join(json.dumps({"add": add}) for add in adds)
        )
    return join
