"""VALUE [NOT] IN LIST_COLUMN, in filters and in --where."""

import random

import conditions
import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import USAGE, WRONG_RESULT
from oracle import brute_force, make_table, read_rows, write_arrow, write_inputs
from vectors import clustered


def seeded_tables(rng, seed):
    """Vectors of a few small integers tie and repeat."""
    vectors = np.random.default_rng(seed).integers(-1, 3, (330, rng.choice([2, 9]))).astype(np.float32)
    both = conditions.table(rng, vectors).append_column("lists", conditions.lists(rng, len(vectors)))
    return both.slice(0, 30), both.slice(30)


def write_as_arrow(folder, queries, base):
    join = write_inputs(folder, make_table(np.ones((1, 1))), make_table(np.ones((1, 1))))
    for table, path in ((queries, join[2]), (base, join[4])):
        write_arrow(table, path)
    return join


@pytest.mark.parametrize("seed", range(4))
def test_seeded_conditions_equal_brute_force(nearjoin, cluster, tmp_path, seed):
    rng = random.Random(seed)
    queries, base = seeded_tables(rng, seed)
    join = (write_as_arrow if seed % 2 else write_inputs)(tmp_path, queries, base)
    spread = ["--cluster", cluster.file, "--stripes", 3, "--block-rows", 15, "--stripe-by"]
    for layout in [[], ["--passes", 3], ["--force-scratch"], [*spread, "lists"], [*spread, "chunks"]] * 3:
        text, truth = conditions.of_lists(rng, ["query", "base"])
        k = rng.choice([1, 4, 300])
        nearjoin.run(*join, "-k", k, "--where", text, *layout)
        expected = brute_force(
            queries, base, k, where=lambda q, b, _, truth=truth: truth({"query": q, "base": b})
        )
        assert read_rows(tmp_path / "out") == expected, text
        nearjoin.run("verify", *join[1:], "-k", k, "--where", text)


@pytest.mark.parametrize("seed", range(2))
def test_seeded_filters_equal_brute_force(nearjoin, cluster, tmp_path, seed):
    rng = random.Random(seed)
    queries, base = seeded_tables(rng, seed)
    join = (write_as_arrow if seed % 2 else write_inputs)(tmp_path, queries.slice(0, 1), base)
    for layout in [[], ["--cluster", cluster.file]] * 12:
        text, truth = conditions.of_lists(rng, ["base"])
        if any(sign in text for sign in "+*") or " - " in text:  # Filters have no arithmetic.
            continue
        nearjoin.run(*join, "-k", 300, "--base-where", text.replace("base.", ""), "--allow-empty", *layout)
        expected = {row["id"] for row in base.to_pylist() if truth({"base": row})}
        assert {row[2] for row in read_rows(tmp_path / "out")} == expected, text


@pytest.mark.parametrize("written", ["IN", "NOT IN"])
@pytest.mark.parametrize(("value", "lists"), [("base", "query"), ("query", "base"), ("base", "base")])
def test_nulls_count_as_in_sqls_subqueries(nearjoin, tmp_path, written, value, lists):
    cells = [["a"], ["b", "a", "a"], ["b"], [], None, [None], ["a", None], ["b", None]]
    words, tags = ["a"] * 8 + [None] * 8, cells * 2
    rows = make_table(np.ones((16, 2)), word=words, tags=tags, void=pa.nulls(16), voids=[[], [None]] * 8)
    join = write_inputs(tmp_path, rows, rows)
    for word, tags in [("word", "tags"), ("void", "tags"), ("word", "voids"), ("word", "void")]:
        nearjoin.run(*join, "-k", 16, "--where", f"{value}.{word} {written} {lists}.{tags}")
        pairs = duckdb.sql(
            f"SELECT query.id, base.id FROM rows query, rows base WHERE {lists}.{tags} IS NOT NULL AND "
            f"{value}.{word}::TEXT {written} (SELECT unnest({lists}.{tags}::TEXT[]))"
        )
        assert {row[::2] for row in read_rows(tmp_path / "out")} == set(pairs.fetchall()), (word, tags)


@pytest.mark.parametrize("method", [[], ["--approx", "--lists", 20, "--nprobe", 20]], ids=["exact", "approx"])
def test_long_lists_rule_out_the_nearest_rows(nearjoin, tmp_path, method):
    queries, base = make_table(clustered(40, 0, seed=1)[0]), make_table(clustered(3000, 0, seed=2)[0])
    nearest = np.reshape([row[2] for row in brute_force(queries, base, 600)], (40, 600))
    queries = queries.append_column("seen", [[row[: 15 * place] for place, row in enumerate(nearest)]])
    join = [*write_inputs(tmp_path, queries, base), "-k", 5]
    for written in ("IN", "NOT IN"):
        nearjoin.run(*join, "--where", f"base.id {written} query.seen", *method)
        expected = [
            (query, int(row))
            for query in range(40)
            for row in (nearest[query, : 15 * query] if written == "IN" else nearest[query, 15 * query :])[:5]
        ]
        assert [row[::2] for row in read_rows(tmp_path / "out")] == expected
    nearjoin.run("verify", *join[1:], "--where", "base.id IN query.seen", code=WRONG_RESULT)


def test_folders_and_missing_columns_meet_lists(nearjoin, tmp_path):
    for name, columns in {"code=7": {"codes": [["7"]]}, "code=007": {"codes": [["7"]]}, "code=x": {}}.items():
        (tmp_path / "base" / name).mkdir(parents=True)
        pq.write_table(make_table(np.ones((1, 2)), [name], **columns), tmp_path / "base" / name / "0.parquet")
    pq.write_table(make_table(np.ones((1, 2)), codes=[["007", "x"]]), tmp_path / "queries")
    join = ["join", "--queries", tmp_path / "queries", "--base", tmp_path / "base", "--out", tmp_path / "out"]
    for words, ids in [
        (["--base-where", "code IN codes"], ["code=7"]),
        (["--base-where", "code NOT IN codes"], ["code=007"]),
        (["--where", "base.code IN query.codes"], ["code=007", "code=x"]),
    ]:
        nearjoin.run(*join, *words)
        assert [row[2] for row in read_rows(tmp_path / "out")] == ids


def test_an_index_serves_a_filter_on_the_lists_that_it_carries(nearjoin, tmp_path):
    tags = [[f"t{row % 3}", f"t{row % 5}"] for row in range(400)]
    queries, base = (
        make_table(clustered(9, 0, seed=1)[0]),
        make_table(clustered(400, 0, seed=2)[0], tags=tags),
    )
    pq.write_table(queries, tmp_path / "queries")
    write_deltalake(tmp_path / "base", base)
    tables = ["--base", tmp_path / "base", "--out"]
    nearjoin.run("index", *tables, tmp_path / "index", "--base-columns", "tags", "--lists", 4)
    join = [
        "join",
        "--queries",
        tmp_path / "queries",
        *tables,
        tmp_path / "out",
        "--index",
        tmp_path / "index",
    ]
    nearjoin.run(*join, "-k", 5, "--base-where", "'t2' IN tags")
    assert read_rows(tmp_path / "out") == brute_force(
        queries, base, 5, where=lambda _, b, __: "t2" in b["tags"]
    )


@pytest.mark.parametrize(
    ("option", "text", "cause"),
    [
        ("--base-where", "1 IN tags", "compares the value '1' with the column 'tags' (string)"),
        ("--base-where", "'a' IN word", "the column 'word', which has no lists"),
        ("--base-where", "word IN 'a'", "a list in brackets, or a column of lists"),
        ("--base-where", "'a' IN (tags)", "IN without brackets"),
        ("--base-where", "tags IN tags", "compares"),
        ("--where", "base.id IN query.tags", "compares the column 'base.id' (int64) with"),
        ("--where", "base.id IN query.id", "which has no lists"),
        ("--where", "score IN query.vector", "may compare the score only"),
    ],
)
def test_what_cannot_be_compared_is_refused(nearjoin, tmp_path, option, text, cause):
    rows = make_table(np.ones((1, 2)), word=["a"], tags=[["a"]])
    assert (
        cause.replace("'", '"')
        in nearjoin.run(*write_inputs(tmp_path, rows, rows), option, text, code=USAGE).stderr
    )
