"""A join keeps within --memory where its rows are far from the average that the plan goes by."""

import sys

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from oracle import brute_force, make_table, read_rows, read_table

# The kernel's own count misses no peak. It includes the parent's pages, so the parent is a small one.
PRINT_PEAK = """
import resource, subprocess, sys
code = subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)
sys.exit(code)
"""


def noise(rows, dims, seed=0):
    return np.random.default_rng(seed).standard_normal((rows, dims), dtype=np.float32)


def texts(widths):
    """Each begins with its row's number. The widths are multiples of 10."""
    numbers = pc.utf8_lpad(pa.array(np.arange(len(widths))).cast(pa.string()), 10, "0")
    return pc.binary_repeat(numbers.cast(pa.large_string()), pa.array(widths // 10))


def by_topic(rows, long_bytes, seed, long_topics=1):
    """Rows of 40 topics, in random order. Those of the first few topics have long text."""
    topic = np.random.default_rng(seed).integers(40, size=rows)
    vectors = 5 * noise(40, 32)[topic] + noise(rows, 32, seed)
    return make_table(vectors, text=texts(np.where(topic < long_topics, long_bytes, 10)))


def write_join(folder, queries, base, row_group_size=5000, compression="zstd"):
    for name, table in [("queries", queries), ("base", base)]:
        options = {"row_group_size": row_group_size, "compression": compression, "use_dictionary": False}
        pq.write_table(table, folder / f"{name}.parquet", **options)
    tables = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *tables, "--out", folder / "out", "--threads", 2]


def run_within(nearjoin, mebibytes, *join, code=0):
    """Returns what the join said."""
    launcher = [sys.executable, "-c", PRINT_PEAK]
    run = nearjoin.run(*join, "--memory", f"{mebibytes}M", "--quiet", code=code, launcher=launcher)
    assert int(run.stdout) <= mebibytes
    return run.stderr


def test_millions_of_queries_with_one_id_are_refused(nearjoin, tmp_path):
    rows = 12_000_000
    queries = make_table(noise(rows, 2), np.arange(rows) % 2)
    join = write_join(tmp_path, queries, make_table(noise(100, 2)), 1 << 20, "none")
    assert "is repeated" in run_within(nearjoin, 200, *join, "-k", 1, code=INPUT)


@pytest.mark.parametrize(
    ("side", "method"), [("base", []), ("query", ["--approx", "--lists", 60, "--nprobe", 3])]
)
def test_similar_rows_have_long_text(nearjoin, tmp_path, side, method):
    long, short = by_topic(200_000, 80_000, seed=1), by_topic(2000, 10, seed=2)
    join = write_join(tmp_path, *((short, long) if side == "base" else (long, short)))

    run_within(nearjoin, 200, *join, f"--{side}-columns", "text", "-k", 1, *method)

    result = read_table(tmp_path / "out")
    assert result.num_rows == (short if side == "base" else long).num_rows
    assert result[f"{side}_text"].cast(pa.large_string()) == long["text"].take(result[f"{side}_id"])


@pytest.mark.parametrize("method", [[], ["--approx", "--lists", 40, "--nprobe", 40]], ids=["exact", "approx"])
@pytest.mark.parametrize(
    "tuning",
    [
        ["--stripes", 5, "--block-rows", 20],
        ["--passes", 8, "--block-rows", 60],
        ["--passes", 3, "--block-rows", 20, "--force-scratch"],
    ],
    ids=["one pass", "passes", "bundles"],
)
def test_a_deal_by_bytes_changes_no_row(nearjoin, start_cluster, tmp_path, method, tuning):
    queries, base = by_topic(300, 2000, seed=1), by_topic(3000, 2000, seed=2, long_topics=8)
    cluster = start_cluster(2, "--threads", 1)
    options = ["--query-columns", "text", "--base-columns", "text", "-k", 3, "--cluster", cluster.file]

    nearjoin.run(
        *write_join(tmp_path, queries, base)[:-2], *options, *method, "--stripe-by", "lists", *tuning
    )

    expected = brute_force(queries, base, 3, query_columns=["text"], base_columns=["text"])
    assert read_rows(tmp_path / "out") == expected
