"""Small tables, and a check of a Result against the scores of the oracle."""

import numpy as np
import oracle

QUERIES = np.random.default_rng(1).standard_normal((60, 24), dtype=np.float32)
BASE = np.random.default_rng(2).standard_normal((900, 24), dtype=np.float32)


def all_scores(queries, base, metric="cosine"):
    base = base.astype(np.float64)
    return np.array([oracle.scores(query, base, metric) for query in queries.astype(np.float64)])


def assert_nearest(result, queries=QUERIES, base=BASE, k=20, metric="cosine", allowed=True):
    """`allowed` masks the pairs that may match. Ids must be row numbers."""
    scores = all_scores(queries, base, metric)
    order = np.argsort(scores if metric in ("l2", "hamming") else -scores, axis=1, kind="stable")
    allowed = np.broadcast_to(allowed, scores.shape)
    expected = [
        (query, rank, row)
        for query, rows in enumerate(order)
        for rank, row in enumerate(rows[allowed[query, rows]][:k], start=1)
    ]
    found = result.to_arrow().select(["query_id", "rank", "base_id", "score"]).drop_null()
    query_ids, ranks, base_ids, found_scores = (
        found.sort_by([("query_id", "ascending"), ("rank", "ascending")]).to_pydict().values()
    )
    assert list(zip(query_ids, ranks, base_ids, strict=True)) == expected
    np.testing.assert_array_equal(found_scores, scores[query_ids, base_ids])
