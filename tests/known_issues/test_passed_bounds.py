"""A job should keep within the memory, scratch and open files that it was accepted with."""

import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE
from open_bugs import (
    known_issue,
    noise,
    setting_up,
)
from oracle import make_table

# The kernel's own count misses no peak. It includes the parent's pages, so the parent is a small one.
PRINT_PEAK = """
import resource, subprocess, sys
code = subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, timeout=240).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)
sys.exit(code)
"""


def texts(widths):
    """Each differs from the others. The widths are multiples of 10."""
    numbers = pc.utf8_lpad(pa.array(np.arange(len(widths))).cast(pa.string()), 10, "0")
    return pc.binary_repeat(numbers, pa.array(widths // 10))


def write_join(folder, queries, base, **options):
    """Returns the start of the join's arguments."""
    options = {"compression": "zstd", "use_dictionary": False, "row_group_size": 5000} | options
    for name, table in [("queries", queries), ("base", base)]:
        pq.write_table(table, folder / f"{name}.parquet", **options)
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *tables, "--threads", 2]


@pytest.fixture
def peak_under(nearjoin, tmp_path):
    """peak_under(MiB of --memory, *arguments) gives the peak in MiB of a join that commits or is refused."""

    def measure(memory, *arguments, out="out"):
        options = ["--memory", f"{memory}M", "--out", tmp_path / out, "--quiet"]
        with setting_up():
            join = nearjoin.run(*arguments, *options, code=None, launcher=[sys.executable, "-c", PRINT_PEAK])
            assert join.returncode in (0, USAGE, INPUT), join.stderr
        return int(join.stdout)

    return measure


@known_issue("stripes are sized by the table's average row")
def test_memory_holds_when_the_rows_with_long_text_are_similar(tmp_path, peak_under, trigger):
    random = np.random.default_rng(0)
    centres, topic = 5 * noise(20, 32, seed=2), random.integers(20, size=200_000)
    is_long = (topic if trigger else random.permutation(topic)) == 0
    base = make_table(centres[topic] + noise(len(topic), 32), text=texts(np.where(is_long, 40_000, 10)))
    queries = make_table(centres[topic[:500]] + noise(500, 32, seed=1))
    assert peak_under(200, *write_join(tmp_path, queries, base), "--base-columns", "text", "-k", 2) <= 200


@known_issue("beside a carried column, an id is taken to have at most 64 bytes")
def test_memory_holds_with_long_base_ids_and_a_carried_column(tmp_path, peak_under, trigger):
    base = make_table(noise(300_000, 16), texts(np.full(300_000, 1000)), price=np.arange(300_000))
    join = write_join(tmp_path, make_table(noise(10_000, 16, seed=1)), base)
    assert peak_under(300, *join, *(["--base-columns", "price"] if trigger else [])) <= 300
