"""Small tables, and their true neighbours by NumPy."""

import numpy as np
import pyarrow as pa

QUERIES = np.random.default_rng(1).standard_normal((60, 24), dtype=np.float32)
BASE = np.random.default_rng(2).standard_normal((900, 24), dtype=np.float32)


def table_of(vectors, **columns):
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return pa.table({"id": np.arange(len(vectors)), "vector": column} | columns)


def all_scores(queries, base, metric="cosine"):
    queries, base = queries.astype(np.float64), base.astype(np.float64)
    if metric == "l2":
        return np.linalg.norm(queries[:, None] - base[None], axis=2)
    lengths = np.outer(np.linalg.norm(queries, axis=1), np.linalg.norm(base, axis=1))
    return queries @ base.T / (lengths if metric == "cosine" else 1)


def assert_nearest(result, queries=QUERIES, base=BASE, k=20, metric="cosine", allowed=True):
    """`allowed` masks the pairs that may match. Ids must be row numbers."""
    scores = all_scores(queries, base, metric)
    order = np.argsort(scores if metric == "l2" else -scores, axis=1, kind="stable")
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
    np.testing.assert_allclose(found_scores, scores[query_ids, base_ids], rtol=1e-11, atol=1e-14)
