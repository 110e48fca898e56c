"""A table's dims are the commonest length among the rows that a job reads, wherever the odd ones stand."""

import random
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT


def table_of(lengths, first_id=0, nested=False):
    """A length of None is a null vector."""
    ids = range(first_id, first_id + len(lengths))
    vectors = [None if length is None else [1.0] * length for length in lengths]
    type_ = pa.list_(pa.float32())
    if nested:
        vectors, type_ = [vector and [vector] for vector in vectors], pa.list_(type_)
    return pa.table({"id": ids, "vector": pa.array(vectors, type_), "length": pa.array(lengths, pa.int32())})


def write(table, path, kind="parquet", piece=1 << 20):
    path.parent.mkdir(exist_ok=True)
    if kind == "parquet":
        return pq.write_table(table, path, row_group_size=piece, data_page_size=2000)
    options = pa.ipc.IpcWriteOptions(compression="zstd" if kind == "packed" else None)
    with pa.ipc.new_file(path, table.schema, options=options) as writer:
        writer.write_table(table, max_chunksize=piece)


def self_join(tmp_path, where=None):
    tables = ["--queries", tmp_path / "table", "--base", tmp_path / "table"]
    filters = ["--query-where", where, "--base-where", where] if where else []
    return ["join", *tables, *filters, "-k", 1, "--out", tmp_path / "out.parquet"]


def joined_ids(tmp_path):
    return sorted(pq.read_table(tmp_path / "out.parquet")["query_id"].to_pylist())


@pytest.mark.parametrize("seed", range(24))
def test_skipping_keeps_the_commonest_length(nearjoin, tmp_path, seed):
    rng = random.Random(seed)
    lengths = []
    # With over 48 files, each is counted by a task of its own.
    for number in range(30 if seed % 6 == 0 else rng.randrange(1, 4)):
        runs = [[rng.choice([2, 4, 6, None])] * rng.choice([1, 300, 500]) for _ in range(rng.randrange(2, 6))]
        own = [length for run in runs for length in run]
        table = table_of(own, len(lengths), nested=rng.random() < 0.2)
        kind = rng.choice(["parquet", "parquet", "plain", "packed"])
        write(table, tmp_path / "table" / f"{number:02}", kind, rng.choice([400, 5000]))
        lengths += own
    dropped = rng.choice([None, 2, 4, 6])
    counts = Counter(length for length in lengths if length not in (None, dropped))
    dims = max(counts, key=lambda length: (counts[length], length), default=0)

    where = dropped and f"length IS NULL OR length <> {dropped}"
    nearjoin.run(*self_join(tmp_path, where), "--invalid", "skip")
    assert joined_ids(tmp_path) == [row for row, length in enumerate(lengths) if length == dims]


def test_no_sample_of_a_large_table_decides(nearjoin, tmp_path):
    """The footer's mean and the first and last rows all say 3, and 4 leads 2 by two rows."""
    lengths = [3] * 300 + [2, 4] * 150_000 + [1, 4, 4] + [3] * 300
    write(table_of(lengths), tmp_path / "table" / "all")
    write(table_of([4]), tmp_path / "query" / "one")
    tables = ["--queries", tmp_path / "query", "--base", tmp_path / "table", "--invalid", "skip"]
    nearjoin.run("join", *tables, "-k", 1, "--out", tmp_path / "out.parquet")
    assert pq.read_table(tmp_path / "out.parquet")["base_id"].to_pylist() == [301]


@pytest.mark.parametrize(
    ("lengths", "kind", "where", "odd_row"),
    [
        ([8] * 3000 + [4] * 1000, "parquet", None, 3000),  # The mean is whole.
        ([4] * 300 + [8] * 3000, "plain", None, 0),
        ([4] + [8] * 3000, "parquet", "id <> 7", 0),
    ],
)
def test_error_names_an_odd_row(nearjoin, tmp_path, lengths, kind, where, odd_row):
    write(table_of(lengths), tmp_path / "table" / "all", kind)
    error = nearjoin.run(*self_join(tmp_path, where), "--threads", 1, code=INPUT).stderr
    assert f"row {odd_row}: the vector has 4 values, where others have 8" in error


def test_dropped_rows_do_not_set_the_dims(nearjoin, tmp_path):
    write(table_of([2] * 1000 + [6] * 1000), tmp_path / "table" / "all")
    nearjoin.run(*self_join(tmp_path, "length = 6"))
    assert joined_ids(tmp_path) == list(range(1000, 2000))
