"""An independent brute force, with the score of docs/kernel.md, and small tables to run it on."""

import operator

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder


def lane_sum(terms):
    lanes = np.zeros((*terms.shape[:-1], 8))
    for dim in range(terms.shape[-1]):
        lanes[..., dim % 8] += terms[..., dim]
    s = np.moveaxis(lanes, -1, 0)
    return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]))


def scores(query, base, metric):
    if metric == "hamming":
        return np.count_nonzero(query != base, axis=-1)
    if metric == "l2":
        return np.sqrt(lane_sum((query - base) * (query - base)))
    dots = lane_sum(query * base)
    if metric == "dot":
        return dots + 0.0
    query_fraction, query_exponent = np.frexp(lane_sum(query * query))
    base_fractions, base_exponents = np.frexp(lane_sum(base * base))
    halves, odd = np.divmod(query_exponent + base_exponents, 2)
    norms = np.ldexp(np.sqrt(np.ldexp(query_fraction * base_fractions, odd)), halves)
    return np.clip(np.divide(dots, norms, out=np.zeros_like(dots), where=norms > 0), -1, 1) + 0.0


def vectors_of(table):
    return np.array(table["vector"].to_pylist(), dtype=np.float64)


def brute_force(
    queries,
    base,
    k,
    metric="cosine",
    match_on=(),
    differ_on=(),
    exclude=frozenset(),
    exclude_self=False,
    threshold=None,
    keep_unmatched=False,
    query_columns=(),
    base_columns=(),
    where=None,
    distinct_on=(),
):
    """The result's rows as tuples, sorted."""
    base_vectors = vectors_of(base)
    base_rows = base.drop_columns("vector").to_pylist()
    ids = [row["id"].encode() if isinstance(row["id"], str) else row["id"] for row in base_rows]
    by_id = np.array(sorted(range(len(ids)), key=ids.__getitem__), dtype=np.int64)
    sign = 1 if metric in ("l2", "hamming") else -1
    rows = []
    for query, vector in zip(queries.drop_columns("vector").to_pylist(), vectors_of(queries), strict=True):
        score = scores(vector, base_vectors, metric) if base_rows else np.zeros(0)
        carried = tuple(query[name] for name in query_columns)
        found, groups = [], set()
        for position in by_id[np.argsort(sign * score[by_id], kind="stable")]:
            row = base_rows[position]
            if len(found) == k or (threshold is not None and sign * score[position] > sign * threshold):
                break
            if any(query[key] is None or query[key] != row[key] for key in match_on):
                continue
            if any(query[key] is not None and query[key] == row[key] for key in differ_on):
                continue
            if (query["id"], row["id"]) in exclude:
                continue
            if exclude_self and row["id"] == query["id"]:
                continue
            if where and not where(query, row, float(score[position])):
                continue
            group = tuple(row[key] for key in distinct_on)
            if not group or None in group or group not in groups:
                groups.add(group)
                match = (query["id"], len(found) + 1, row["id"], float(score[position]))
                found.append(match + carried + tuple(row[name] for name in base_columns))
        if keep_unmatched and not found:
            found = [(query["id"], None, None, None, *carried, *[None] * len(base_columns))]
        rows += found
    return sorted(rows, key=lambda row: (row[0], row[1] or 0))


def in_order_of_dedup(rows, prefer):
    """`prefer` has COLUMN or COLUMN DESC. Values come first, then NaN, then nulls."""
    rows = sorted(rows, key=lambda row: row["id"].encode() if isinstance(row["id"], str) else row["id"])
    for term in reversed(prefer):
        name = term.removesuffix(" DESC")
        nulls = [row for row in rows if row[name] is None]
        nans = [row for row in rows if row[name] != row[name]]
        values = [row for row in rows if row[name] is not None and row[name] == row[name]]
        rows = [*sorted(values, key=operator.itemgetter(name), reverse=name != term), *nans, *nulls]
    return rows


def brute_force_dedup(table, threshold, prefer=(), first=None, **options):
    """The result's rows as tuples, sorted. With `first`, only those for so many of the table's."""
    ordered = in_order_of_dedup(table.drop_columns("vector").to_pylist(), prefer)
    place = {row["id"]: number for number, row in enumerate(ordered)}
    options |= {"threshold": threshold, "where": lambda query, row, _: place[row["id"]] < place[query["id"]]}
    rows = brute_force(table.slice(0, first), table, 1, keep_unmatched=True, **options)
    return [(own, rank is None, *others) for own, rank, *others in rows]


def read_table(out):
    return pq.read_table(out) if out.is_file() else DeltaTable(out).to_pyarrow_table()


def live_rows(delta):
    """Reads a DeltaTable that may have deletion vectors, which `to_pyarrow_table` refuses."""
    query = QueryBuilder().register("t", delta)
    # On several threads, deltalake 1.5 can apply a vector to the wrong rows of its file.
    query.execute("set datafusion.execution.target_partitions = 1").read_all()
    rows = pa.table(query.execute("select * from t").read_all())
    # Text and bytes come as views, which pyarrow cannot reorder.
    plain = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}
    fields = [each.with_type(plain.get(each.type, each.type)) for each in rows.schema]
    return rows.cast(pa.schema(fields))


def read_rows(out):
    return rows_of(read_table(out))


def rows_of(result):
    """A result's rows as tuples, sorted."""
    columns = [column.to_pylist() for column in result.columns]
    return sorted(zip(*columns, strict=True), key=lambda row: (row[0], row[1] or 0))


def make_table(vectors, ids=None, **columns):
    vectors = np.asarray(vectors)
    vector = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return pa.table({"id": np.arange(len(vectors)) if ids is None else ids, "vector": vector, **columns})


def write_arrow(table, path, compression=None):
    options = pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_file(path, table.schema, options=options) as file:
        file.write_table(table, max_chunksize=70)


def write_inputs(folder, queries, base, out="out", row_group_size=200):
    """Writes both tables, and returns the start of a join's arguments."""
    pq.write_table(queries, folder / "queries.parquet", row_group_size=row_group_size)
    pq.write_table(base, folder / "base.parquet", row_group_size=row_group_size)
    inputs = ["--queries", folder / "queries.parquet", "--base", folder / "base.parquet"]
    return ["join", *inputs, "--out", folder / out]
