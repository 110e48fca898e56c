"""join --approx among so many lists that the rows seek theirs across zones."""

import numpy as np
from oracle import make_table, read_rows, write_inputs
from vectors import neighbours_in

DIMS, BASE_ROWS, COPIES = 192, 80_000, 2000
QUERIES = 132_000  # With under 2 ** 17, the rows would descend the tree.
LISTS = 4200  # These are trained in branches.


def embeddings(rows, seed):
    """They fill 64 dimensions evenly, so the tree misplaces most of them."""
    mixing = np.random.default_rng(0).standard_normal((64, DIMS), np.float32)
    return np.random.default_rng(seed).standard_normal((rows, 64), np.float32) @ mixing


def join_of(folder, queries, base):
    tables = write_inputs(folder, make_table(queries), make_table(base), row_group_size=5000)
    return [*tables, "-k", 3, "--approx", "--lists", LISTS, "--recall", 0.5]


def test_queries_find_their_copies_and_the_same_rows_however_the_job_runs(nearjoin, cluster, tmp_path):
    base, queries = embeddings(BASE_ROWS, seed=1), embeddings(QUERIES, seed=2)
    queries[-COPIES:] = base[:COPIES]
    join = join_of(tmp_path, queries, base)
    recall = nearjoin.json(*join)["recall"]

    ids, _ = neighbours_in(tmp_path / "out", 3)
    assert (ids[-COPIES:, 0] == np.arange(COPIES)).all()
    merits = queries[:1000] @ (base / np.linalg.norm(base, axis=1, keepdims=True)).T
    assert (np.take_along_axis(merits, ids[:1000], 1) >= np.partition(merits, -3)[:, -3, None]).mean() >= 0.48

    expected = read_rows(tmp_path / "out")
    assert nearjoin.json(*join, "--cluster", cluster.file, "--stripes", 5)["recall"] == recall
    assert read_rows(tmp_path / "out") == expected
