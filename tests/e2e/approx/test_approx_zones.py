"""join --approx among so many lists that the rows seek theirs across zones."""

import numpy as np
import pytest
from oracle import make_table, read_rows, write_inputs
from vectors import neighbours_in

DIMS, BASE_ROWS, QUERIES, COPIES = 128, 80_000, 4000, 1000


def embeddings(rows, seed):
    """They fill 24 dimensions evenly, so a descent misplaces most of them."""
    mixing = np.random.default_rng(0).standard_normal((24, DIMS), np.float32)
    return np.random.default_rng(seed).standard_normal((rows, 24), np.float32) @ mixing


BASE = embeddings(BASE_ROWS, seed=1)


@pytest.mark.parametrize("lists", [2000, 9000], ids=["one task", "branches and circles"])
def test_queries_find_their_copies_and_the_same_rows_however_the_job_runs(nearjoin, cluster, tmp_path, lists):
    queries = np.concatenate([embeddings(QUERIES, seed=2), BASE[:COPIES]])
    tables = write_inputs(tmp_path, make_table(queries), make_table(BASE), row_group_size=5000)
    join = [*tables, "-k", 3, "--approx", "--lists", lists]
    report = nearjoin.json(*join, "--recall", 0.8)
    assert report["method"] == "approx"

    ids, _ = neighbours_in(tmp_path / "out", 3)
    assert (ids[-COPIES:, 0] == np.arange(COPIES)).all()
    merits = queries[:1000] @ (BASE / np.linalg.norm(BASE, axis=1, keepdims=True)).T
    assert (np.take_along_axis(merits, ids[:1000], 1) >= np.partition(merits, -3)[:, -3, None]).mean() >= 0.78

    # The job in between leaves stripes whose rows have descended.
    expected = read_rows(tmp_path / "out")
    on_cluster = ["--cluster", cluster.file, "--stripes", 5]
    nearjoin.run(*join, *on_cluster, "--nprobe", 2)
    assert nearjoin.json(*join, *on_cluster, "--recall", 0.8)["recall"] == report["recall"]
    assert read_rows(tmp_path / "out") == expected


def test_a_row_lies_in_the_list_that_its_near_copy_probes_first(nearjoin, tmp_path):
    queries = BASE[:QUERIES] + 0.01 * embeddings(QUERIES, seed=3)
    tables = write_inputs(tmp_path, make_table(queries), make_table(BASE), row_group_size=5000)
    report = nearjoin.json(*tables, "-k", 1, "--approx", "--lists", 2000, "--recall", 0.9)
    assert (neighbours_in(tmp_path / "out", 1)[0][:, 0] == np.arange(QUERIES)).mean() > 0.9
    # After a descent, the nearest lists lack many rows, and a query probes its own list besides.
    assert report["recall"]["mean_probes"] < 1.25
