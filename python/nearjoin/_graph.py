"""A result's rows as the edges of a graph, which SciPy holds."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from nearjoin._errors import UsageError


def as_stored(rows: pa.Table) -> pa.Table:
    """With UUIDs as their bytes and categories as their values, which Arrow can sort and hash."""
    for inner in ("value_type", "storage_type"):
        rows = rows.cast(pa.schema(f.with_type(getattr(f.type, inner, f.type)) for f in rows.schema))
    return rows


def find_groups(edges: pa.Table) -> pa.Table:
    from scipy.sparse import coo_matrix
    from scipy.sparse.csgraph import connected_components

    sides = [as_stored(pa.table({"id": edges[side]})) for side in ("query_id", "base_id")]
    ends = pa.concat_tables(sides, promote_options="permissive")["id"]
    ids = pc.unique(ends).sort()
    queries, neighbours = np.split(pc.index_in(ends, ids).to_numpy(), 2)
    links = coo_matrix((np.ones(len(queries), bool), (queries, neighbours)), shape=(len(ids), len(ids)))
    _, labels = connected_components(links, directed=False)
    _, firsts, sizes = np.unique(labels, return_index=True, return_counts=True)
    members = pa.table({"id": ids, "group": ids.take(firsts[labels])}).filter(sizes[labels] > 1)
    members = members.sort_by([("group", "ascending"), ("id", "ascending")])
    kind = edges["query_id"].type
    return members.cast(pa.schema({"id": kind, "group": kind})) if kind == edges["base_id"].type else members


def find_places(found: pa.ChunkedArray, ids: Any, count: int | None, name: str) -> tuple[np.ndarray, int]:
    """The place of each of `found` among `ids`, by default 0 to `count` - 1, and the number of places."""
    hint = f"pass {name}: each id once, in the order that the matrix should have"
    if ids is None and not pa.types.is_integer(found.type):
        raise UsageError(f"the result's {name} are not row numbers", hint)
    if ids is None and count is None:
        raise UsageError(f"the job left rows out, so the number of {name} is unknown", hint)
    known = as_stored(pa.table({"id": np.arange(count or 0) if ids is None else ids}))["id"]
    found = as_stored(pa.table({"id": found}))["id"]
    if pc.count_distinct(known, mode="all").as_py() < len(known):
        raise UsageError(f"{name} has an id twice", hint)
    places = pc.index_in(found, known)
    if places.null_count:
        stranger = found.filter(places.is_null())[0].as_py()
        among = f"a row number below {count:,}" if ids is None else f"in {name}"
        raise UsageError(f"the result has the id {stranger!r}, which is not {among}", hint)
    return places.to_numpy(), len(known)


def to_distances(scores: np.ndarray, metric: str) -> np.ndarray:
    if metric == "dot":
        raise UsageError("a dot product is not a distance", 'pass values="score"')
    return 1 - scores if metric == "cosine" else scores


def both_ways(rows: np.ndarray, columns: np.ndarray, values: np.ndarray, size: int) -> tuple[np.ndarray, ...]:
    """Adds each edge's reverse. SciPy's own arithmetic would drop the zeros that join copies."""
    rows, columns = np.concatenate([rows, columns]), np.concatenate([columns, rows])
    _, kept = np.unique(rows.astype(np.int64) * size + columns, return_index=True)
    return rows[kept], columns[kept], np.tile(values, 2)[kept]


def to_sparse(rows: np.ndarray, columns: np.ndarray, values: np.ndarray, shape: tuple[int, int]) -> Any:
    """Each row's entries are in ascending order of value, which scikit-learn expects."""
    from scipy.sparse import csr_matrix

    order = np.lexsort((columns, values, rows))
    starts = np.searchsorted(rows[order], np.arange(shape[0] + 1))
    return csr_matrix((values[order], columns[order], starts), shape=shape)
