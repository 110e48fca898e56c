"""--memory holds however long a filter or --where is."""

import re

import numpy as np
import pytest
from harness import USAGE
from oracle import brute_force, make_table, read_rows, write_inputs
from peaks import noise, run_within


def from_file(folder, text):
    (folder / "condition").write_text(text)
    return f"@{folder}/condition"


def join_of_kinds(folder, queries):
    tables = [make_table(noise(rows, 16, rows), kind=np.arange(rows) % 97) for rows in (queries, 100)]
    return [*write_inputs(folder, *tables, row_group_size=queries), "-k", 3, "--threads", 2]


def test_a_filter_that_lists_many_ids(nearjoin, tmp_path):
    queries, base = make_table(noise(3, 16, seed=1)), make_table(noise(80_000, 16))
    join = [*write_inputs(tmp_path, queries, base, row_group_size=10_000), "-k", 3, "--threads", 2]
    wanted = np.arange(0, 2 * len(base), 2)
    listed = ",".join(map(str, wanted))
    run_within(nearjoin, 200, *join, "--base-where", from_file(tmp_path, f"id IN ({listed})"))
    assert read_rows(tmp_path / "out") == brute_force(queries, base.take(wanted[wanted < len(base)]), 3)


LONG_AND_SHORT = {
    "both tables": (
        " OR ".join(f"(query.kind = {term % 60} AND base.kind = {term // 60})" for term in range(1800)),
        "query.kind < 60 AND base.kind < 30",
    ),
    "the score": (
        f"score NOT IN {tuple(range(2, 3000))} AND score < query.kind * 0.01",
        "score < query.kind * 0.01",
    ),
    "arithmetic": (
        " OR ".join(f"base.kind = query.kind + {term}" for term in range(2000)),
        "base.kind >= query.kind",
    ),
}


@pytest.mark.parametrize("about", LONG_AND_SHORT)
def test_a_long_condition_gives_the_rows_of_a_short_one(nearjoin, tmp_path, about):
    long, short = LONG_AND_SHORT[about]
    join = [*join_of_kinds(tmp_path, 15_000), "--exclude-self"]
    nearjoin.run(*join, "--where", short)
    expected = read_rows(tmp_path / "out")
    run_within(nearjoin, 200, *join, "--where", from_file(tmp_path, long))
    assert read_rows(tmp_path / "out") == expected


@pytest.mark.parametrize(
    ("option", "term", "terms"),
    [("--base-where", "id>{0}", 80_000), ("--where", "base.id>query.id+{0}", 38_000)],
    ids=["filter", "where"],
)
def test_a_condition_that_cannot_fit_is_refused(nearjoin, tmp_path, option, term, terms):
    condition = from_file(tmp_path, " OR ".join(map(term.format, range(terms))))
    error = run_within(nearjoin, 140, *join_of_kinds(tmp_path, 10), option, condition, code=USAGE).stderr
    assert re.search(r"does not fit: it needs \d+ MiB.* ha(s|ve) \d+ MiB", error)
