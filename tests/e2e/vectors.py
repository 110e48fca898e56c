"""Skewed vectors, and the recall of a result on them by brute force."""

import numpy as np
from oracle import read_table

DIMS, CLUSTERS, HOT_CLUSTERS = 16, 200, 5


def clustered(rows, hot_share, seed, world=0):
    """Returns the vectors, and which of them are in the few tight, hot clusters."""
    centres = np.random.default_rng(world).standard_normal((CLUSTERS, DIMS))
    random = np.random.default_rng([world, seed])
    hot = random.random(rows) < hot_share
    cluster = np.where(
        hot, random.integers(HOT_CLUSTERS, size=rows), random.integers(HOT_CLUSTERS, CLUSTERS, size=rows)
    )
    noise = np.where(hot, 0.05, 0.6)[:, None] * random.standard_normal((rows, DIMS))
    return (centres[cluster] + noise).astype(np.float32), hot


def neighbours_in(out, k):
    """Each query's base ids and scores, where ids are positions. Checks that it has k distinct ones."""
    table = read_table(out).sort_by([("query_id", "ascending"), ("rank", "ascending")])
    query_ids, ranks, ids, scores = (column.to_numpy().reshape(-1, k) for column in table.columns[:4])
    assert (query_ids == np.arange(len(ids))[:, None]).all()
    assert (ranks == np.arange(1, k + 1)).all()
    assert (np.diff(np.sort(ids)) > 0).all()
    return ids, scores


def recalls(out, queries, base, k, metric="cosine"):
    """For each query, the share of its rows that are as good as its true k-th. Checks the scores too."""
    ids, scores = neighbours_in(out, k)
    assert len(ids) == len(queries)
    queries, base = queries.astype(np.float64), base.astype(np.float64)
    if metric == "cosine":
        queries, base = (x / np.linalg.norm(x, axis=1, keepdims=True) for x in (queries, base))
    if metric == "l2":
        np.testing.assert_allclose(scores, np.linalg.norm(queries[:, None] - base[ids], axis=2), atol=1e-9)
    else:
        np.testing.assert_allclose(scores, (queries[:, None] * base[ids]).sum(axis=2), atol=1e-9)
    shares = []
    for first in range(0, len(queries), 250):
        merits = queries[first : first + 250] @ base.T
        if metric == "l2":
            merits -= (base * base).sum(axis=1) / 2
        kth = np.partition(merits, -k, axis=1)[:, -k, None]
        shares.append((np.take_along_axis(merits, ids[first : first + 250], 1) >= kth - 1e-12).mean(axis=1))
    return np.concatenate(shares)
