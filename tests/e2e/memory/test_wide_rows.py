"""Carried columns of any size arrive whole, and within the memory that the job was given."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import peak_mib, run_measured
from oracle import brute_force, make_table, write_inputs


def noise(rows, seed):
    return np.random.default_rng(seed).standard_normal((rows, 8), np.float32)


def documents(ids, size):
    """Each repeats its id."""
    return pc.binary_repeat(pa.array([f"{number:016}" for number in ids], pa.large_string()), size // 16)


def rows_without_text(nearjoin, out, side, text_of):
    """Checks each row's text, a few at a time, and gives the other columns."""
    rows = []
    for file in nearjoin.run("files", out).stdout.splitlines():
        for batch in pq.ParquetFile(file).iter_batches(64):
            for *row, text in zip(*batch.to_pydict().values(), strict=True):
                assert text == text_of(row[0 if side == "query" else 2])
                rows.append(tuple(row))
    return sorted(rows)


def test_over_2_gib_of_strings_in_one_stripe(nearjoin, tmp_path):
    size, vectors = 2**17, noise(17_000, 1)
    queries = make_table(vectors[::1000])
    join = write_inputs(tmp_path, queries, queries)
    (tmp_path / "base").mkdir()
    for ids in np.split(np.arange(len(vectors)), 17):
        part = make_table(vectors[ids], ids, text=documents(ids, size))
        pq.write_table(part, tmp_path / f"base/{ids[0]:05}.parquet", use_dictionary=False, write_batch_size=8)
    join[4] = tmp_path / "base"
    report = nearjoin.json(*join, "-k", 3, "--base-columns", "text", "--memory", "8G", "--threads", 4)
    assert (report["passes"], report["stripes"]) == (1, 1)
    rows = rows_without_text(nearjoin, tmp_path / "out", "base", lambda id_: f"{id_:016}" * (size // 16))
    assert rows == brute_force(queries, make_table(vectors), 3)


def test_a_long_document_is_every_querys_neighbour(nearjoin, tmp_path):
    vectors = noise(2000, 2)
    vectors[0] = 1
    texts = ["abcdefghij" * 100_000] + ["short"] * 1999
    queries, base = make_table(1 + noise(2300, 1) / 100), make_table(vectors, text=texts)
    options = ["-k", 1, "--base-columns", "text", "--memory", "300M", "--threads", 2]
    _, peak = run_measured(nearjoin, *write_inputs(tmp_path, queries, base), *options)
    assert peak <= 300
    rows = rows_without_text(nearjoin, tmp_path / "out", "base", texts.__getitem__)
    assert rows == brute_force(queries, make_table(vectors), 1)
    assert {row[2] for row in rows} == {0}


def test_popular_wide_rows_on_a_cluster(nearjoin, start_cluster, tmp_path):
    cluster = start_cluster(2, "--threads", 2, "--memory", "300M")
    vectors = noise(3000, 2)
    vectors[::150] = 1 + noise(20, 3) / 100
    texts = [f"{row:06}" * 10_000 * (row % 150 == 0) for row in range(3000)]
    queries = make_table(1 + noise(700, 1) / 100)
    join = write_inputs(tmp_path, queries, make_table(vectors, text=texts))
    report = nearjoin.json(*join, "--base-columns", "text", "--cluster", cluster.file, "--copies", 1)
    assert report["workers_lost"] == 0
    assert max(peak_mib(worker["pid"]) for worker in cluster.workers) <= 300
    rows = rows_without_text(nearjoin, tmp_path / "out", "base", texts.__getitem__)
    assert rows == brute_force(queries, make_table(vectors), 20)


@pytest.mark.parametrize(("rows", "size"), [(8000, 2**13), (30, 2**20)], ids=["many", "long"])
def test_wide_query_columns_are_repeated_for_each_neighbour(nearjoin, tmp_path, rows, size):
    vectors, base = noise(rows, 1), make_table(noise(40, 2))
    join = write_inputs(
        tmp_path, make_table(vectors, text=documents(range(rows), size)), base, row_group_size=2**21 // size
    )
    _, peak = run_measured(
        nearjoin, *join, "-k", 10, "--query-columns", "text", "--memory", "200M", "--threads", 2
    )
    assert peak <= 200
    found = rows_without_text(nearjoin, tmp_path / "out", "query", lambda id_: f"{id_:016}" * (size // 16))
    assert found == brute_force(make_table(vectors), base, 10)
