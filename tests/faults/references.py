"""Runs each recipe undisturbed, in one process of one thread, and holds the result against brute force."""

import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import product

import pyarrow as pa

from tests.e2e.harness import Nearjoin
from tests.e2e.oracle import brute_force, brute_force_dedup
from tests.faults import storage
from tests.faults.recipes import BASE_ROWS, QUERIES, Recipe, Tables
from tests.faults.record import Reference

FLAWS_KEPT = 5

Values = tuple[object, ...]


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


def _matches_with_groups(recipe: Recipe, query: pa.Table, base: pa.Table) -> list[tuple[Values, Values]]:
    """Every match, in order. Any may stand for its group, since APPROX need not find the best of each."""
    carried, keys = recipe.oracle.get("base_columns", []), recipe.oracle.get("distinct_on", [])
    options = recipe.oracle | {"k": len(base), "distinct_on": (), "base_columns": [*carried, *keys]}
    rows = brute_force(query, base, **options)
    return [(row[2 : len(row) - len(keys)], row[len(row) - len(keys) :]) for row in rows]


def _are_distinct(groups: tuple[Values, ...]) -> bool:
    named = [group for group in groups if group and None not in group]
    return len(set(named)) == len(named)


def _approx_flaws(recipe: Recipe, queries: pa.Table, base: pa.Table, result: pa.Table) -> Iterator[str]:
    """Each query has as many rows as in an exact join, and they are true matches, in the true order."""
    positions, rows_of = defaultdict(list), defaultdict(list)
    for position, base_id in enumerate(base["id"].to_pylist()):
        positions[base_id].append(position)
    for row in storage.sorted_rows(result):
        rows_of[row[0]].append(row)
    for number, query_id in enumerate(queries["id"].to_pylist()):
        query, rows = queries.slice(number, 1), rows_of.pop(query_id, [])
        k = recipe.oracle["k"]
        count = k if len(rows) == k else len(brute_force(query, base, **recipe.oracle))
        if [row[1] for row in rows] != list(range(1, count + 1)):
            yield f"query {query_id} does not have {count} ranks"
        named = sorted({position for row in rows for position in positions[row[2]]})
        candidates = base.take(pa.array(named, pa.int64()))
        found = _matches_with_groups(recipe, query, candidates)
        matches = (match for match, _ in found)
        choices = ({group for match, group in found if match == row[2:]} for row in rows)
        # Each `in` goes on from the match before.
        if not all(row[2:] in matches for row in rows):
            yield f"query {query_id} has a row that is no match, or is out of order: {[r[:4] for r in rows]}"
        elif not any(map(_are_distinct, product(*choices))):
            yield f"query {query_id} has two rows of one group"
    yield from (f"there is no query {query_id}" for query_id in rows_of)


def _index_flaws(_recipe: Recipe, _queries: pa.Table, base: pa.Table, result: pa.Table) -> Iterator[str]:
    def contents(table: pa.Table) -> Counter[str]:
        return Counter(map(repr, table.select(["id", "vector"]).to_pylist()))

    if contents(base) != contents(result):
        yield "the index does not hold each base row once"


def dedup_flaws(recipe: Recipe, table: pa.Table, _base: pa.Table, result: pa.Table) -> Iterator[str]:
    """Under --approx a row may be kept, or be dropped for a worse match, unless its best is a copy."""
    vectors = dict(zip(table["id"].to_pylist(), table["vector"].to_pylist(), strict=True))
    found = {row[0]: row for row in storage.sorted_rows(result)}
    if result.num_rows != table.num_rows or found.keys() != vectors.keys():
        yield "the result does not have each row once"
        return
    positions = {own: position for position, own in enumerate(vectors)}

    def is_sound(row: Values) -> bool:
        """It is what the row would get in a table of itself and its `duplicate_of`."""
        pair = table.take(sorted({positions[own] for own in (row[0], row[2]) if own in positions}))
        return repr(row) in map(repr, brute_force_dedup(pair, **recipe.oracle))

    for true_row in brute_force_dedup(table, first=QUERIES, **recipe.oracle):
        row = found[true_row[0]]
        may_differ = recipe.method == "approx" and not true_row[1] and vectors[row[0]] != vectors[true_row[2]]
        if repr(row) != repr(true_row) and not (may_differ and is_sound(row)):
            yield f"{row}, and brute force has {true_row}"


FIND_FLAWS = {"exact": _exact_flaws, "approx": _approx_flaws, "index": _index_flaws}


def make_references(nearjoin: Nearjoin, tables: Tables, recipes: dict[str, Recipe]) -> Iterator[Reference]:
    with tempfile.TemporaryDirectory() as folder:
        index = f"{folder}/index"
        for name, recipe in recipes.items():
            out = index if recipe.method == "index" else f"{folder}/{name}"
            if recipe.hides_rows:
                storage.allow_deletion_vectors(out)
            report = nearjoin.json(*recipe.with_index(index).arguments(out), "--threads", 1)
            result = storage.rows_of(storage.open_table(out))
            find_flaws = dedup_flaws if recipe.command == "dedup" else FIND_FLAWS[recipe.method]
            flaws = list(find_flaws(recipe, *tables.of(recipe), result))
            # Only --approx leaves the program a choice: it joins exactly where that is quicker.
            if recipe.method != "approx" and report["method"] != recipe.method:
                flaws.insert(0, f"the method is {report['method']}, not {recipe.method}")
            digest = storage.digest(result)
            yield Reference(
                name,
                report["method"],
                result.num_rows,
                digest,
                flaws[:FLAWS_KEPT],
                report["bytes_read"],
                recipe.hides_rows,
            )
