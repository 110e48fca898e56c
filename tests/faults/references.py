"""Runs each recipe undisturbed, in one process of one thread, and holds the result against brute force."""

import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator

import pyarrow as pa

from tests.e2e.harness import Nearjoin
from tests.e2e.oracle import brute_force, scores, vectors_of
from tests.faults import storage
from tests.faults.recipes import BASE_ROWS, QUERIES, Recipe, Tables
from tests.faults.record import Reference

FLAWS_KEPT = 5


def _exact_flaws(recipe: Recipe, queries: pa.Table, base: pa.Table, result: pa.Table) -> Iterator[str]:
    """Covers every query, unless the tables were scaled up."""
    sample = queries.slice(0, max(QUERIES * BASE_ROWS // base.num_rows, 20))
    unchecked = set(queries["id"].to_pylist()[sample.num_rows :])
    found = [row for row in storage.sorted_rows(result) if row[0] not in unchecked]
    expected = brute_force(sample, base, **recipe.oracle)
    if len(found) != len(expected):
        yield f"{len(found)} rows, and brute force has {len(expected)}"
    for row, true_row in zip(found, expected, strict=False):
        if repr(row) != repr(true_row):
            yield f"{row[:4]}, and brute force has {true_row[:4]}"


def _approx_flaws(recipe: Recipe, queries: pa.Table, base: pa.Table, result: pa.Table) -> Iterator[str]:
    """Each query has k distinct base rows, in order, with their true scores."""
    k, metric = recipe.oracle["k"], recipe.oracle["metric"]
    base_vectors = vectors_of(base)
    positions, rows_of = defaultdict(list), defaultdict(list)
    for position, base_id in enumerate(base["id"].to_pylist()):
        positions[base_id].append(position)
    for row in storage.sorted_rows(result):
        rows_of[row[0]].append(row)
    for query_id, vector in zip(queries["id"].to_pylist(), vectors_of(queries), strict=True):
        rows = rows_of.pop(query_id, [])
        order = [(score if metric == "l2" else -score, base_id) for _, _, base_id, score, *_ in rows]
        if [row[1] for row in rows] != list(range(1, k + 1)) or order != sorted(order):
            yield f"query {query_id} does not have {k} rows in order"
        for (base_id, score), times in Counter(row[2:4] for row in rows).items():
            if list(scores(vector, base_vectors[positions[base_id]], metric)).count(score) < times:
                yield f"query {query_id} and base row {base_id} do not score {score}, {times} time(s)"
    yield from (f"there is no query {query_id}" for query_id in rows_of)


def _index_flaws(_recipe: Recipe, _queries: pa.Table, base: pa.Table, result: pa.Table) -> Iterator[str]:
    def contents(table: pa.Table) -> Counter[str]:
        return Counter(map(repr, table.select(["id", "vector"]).to_pylist()))

    if contents(result) != contents(base):
        yield "the index does not hold each base row once"


FIND_FLAWS = {"exact": _exact_flaws, "approx": _approx_flaws, "index": _index_flaws}


def make_references(nearjoin: Nearjoin, tables: Tables, recipes: dict[str, Recipe]) -> Iterator[Reference]:
    with tempfile.TemporaryDirectory() as folder:
        index = f"{folder}/index"
        for name, recipe in recipes.items():
            out = index if recipe.method == "index" else f"{folder}/{name}"
            job = recipe.with_index(index) if name == "approx-indexed" else recipe
            nearjoin.run(*job.arguments(out), "--threads", 1)
            result = storage.open_table(out).to_pyarrow_table()
            flaws = list(FIND_FLAWS[recipe.method](recipe, *tables.of(recipe), result))
            yield Reference(name, recipe.method, result.num_rows, storage.digest(result), flaws[:FLAWS_KEPT])
