"""Each join option equals brute force, alone and combined."""

import datetime
import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import USAGE
from oracle import brute_force, make_table, read_rows, read_table, write_inputs

SEEN = {(query, row) for query in range(0, 150, 2) for row in range(140) if (query + row) % 3 > 0}
# The command line's words, and the oracle's.
OPTIONS = {
    "match": (["--match-on", "country,shop"], {"match_on": ["country", "shop"]}),
    "differ": (["--differ-on", "day,seller"], {"differ_on": ["day", "seller"]}),
    "exclude": (["--exclude", "seen.parquet"], {"exclude": SEEN}),
    "self": (["--exclude-self"], {"exclude_self": True}),
    "threshold": (["--max-distance", 2], {"threshold": 2}),
    "unmatched": (["--keep-unmatched"], {"keep_unmatched": True}),
    "carry": (
        ["--query-columns", "day,country", "--base-columns", "tags,shop"],
        {"query_columns": ["day", "country"], "base_columns": ["tags", "shop"]},
    ),
}
COMBINATIONS = [names for size in (1, 2, len(OPTIONS)) for names in itertools.combinations(OPTIONS, size)]


def shops(seed, rows, ids, shop_type):
    rng = np.random.default_rng(seed)
    return make_table(
        rng.integers(-2, 3, (rows, 5)).astype(np.float32),
        ids,
        country=rng.choice(
            np.array(["de", "fr", "", None, f"only-{seed}"]), rows, p=[0.7, 0.1, 0.1, 0.05, 0.05]
        ),
        shop=pa.array(rng.zipf(1.5, rows) % 100, shop_type),
        day=[datetime.date(2027, 1, 1 + row % 28) for row in range(rows)],
        seller=rng.choice(np.array(["a", "b", None]), rows),
        tags=[[str(row)] * (row % 3) for row in range(rows)],
    )


@pytest.mark.parametrize("names", COMBINATIONS, ids="+".join)
def test_options_equal_brute_force(nearjoin, cluster, tmp_path, names):
    queries = shops(1, 120, np.arange(120), pa.int16())
    base = shops(2, 1500, np.arange(1500) % 130, pa.int64())
    words = [word for name in names for word in OPTIONS[name][0]]
    expected = brute_force(queries, base, 6, "l2", **{k: v for n in names for k, v in OPTIONS[n][1].items()})
    pq.write_table(
        pa.table(list(zip(*SEEN, strict=True)), ["query_id", "base_id"]), tmp_path / "seen.parquet"
    )
    spread = ["--cluster", cluster.file, "--stripes", 6, "--block-rows", 25, "--stripe-by"]
    layouts = {
        "out.parquet": [],
        "passes": ["--passes", 3, "--block-rows", 50],
        "chunks": [*spread, "chunks"],
        "lists": [*spread, "lists"],
        "every-list-probed": [*spread, "lists", "--approx", "--lists", 8, "--nprobe", 8],
    }
    for out, layout in layouts.items():
        join = write_inputs(tmp_path, queries, base, out)
        nearjoin.run(*join, "-k", 6, "--metric", "l2", *words, *layout, cwd=tmp_path)
        assert read_rows(tmp_path / out) == expected, out


def test_min_score_is_inclusive(nearjoin, tmp_path):
    base = make_table([(3.0, 0.0), (2.0, 0.0), (1.0, 0.0)])
    nearjoin.run(*write_inputs(tmp_path, make_table([(1.0, 0.0)]), base), "--metric", "dot", "--min-score", 2)
    assert read_rows(tmp_path / "out") == [(0, 1, 0, 3.0), (0, 2, 1, 2.0)]


@pytest.mark.parametrize(
    "layout", [[], ["--passes", 3, "--base-columns", "note"], ["--approx", "--lists", 2, "--nprobe", 2]]
)
def test_queries_with_more_than_k_matches_are_counted(nearjoin, tmp_path, layout):
    queries, base = make_table([(1.0,), (2.0,), (3.0,), (6.0,)]), make_table([(1.0,), (2.0,), (3.0,), (6.0,)])
    join = [
        *write_inputs(tmp_path, queries, base.append_column("note", [list("abcd")])),
        "-k",
        2,
        "--metric",
        "dot",
        *layout,
    ]
    # The queries have 1, 2, 3 and 4 matches.
    assert nearjoin.json(*join, "--min-score", 6)["queries_cut_off"] == 2
    assert (
        "cut off at k, with more matches within the threshold: 2."
        in nearjoin.run(*join, "--min-score", 6).stdout
    )
    assert len(read_rows(tmp_path / "out")) == 7
    assert nearjoin.json(*join, "--min-score", 36)["queries_cut_off"] == 0
    assert nearjoin.json(*join).get("queries_cut_off") is None


def test_every_query_is_kept_when_nothing_matches(nearjoin, tmp_path):
    queries = shops(3, 30, np.arange(30), pa.int64())
    for base in (queries.slice(0, 0), queries):
        join = write_inputs(tmp_path, queries, base)
        nearjoin.run(
            *join, "--metric", "dot", "--min-score", 1e30, "--keep-unmatched", "--base-columns", "tags"
        )
        assert read_rows(tmp_path / "out") == [(query, None, None, None, None) for query in range(30)]
    assert read_table(tmp_path / "out").column_names[4:] == ["base_tags"]


def test_many_tiny_keys_beside_a_huge_one(nearjoin, tmp_path):
    rng = np.random.default_rng(4)
    keys = np.where(np.arange(200_000) % 2 == 0, 0, np.arange(200_000))
    table = make_table(rng.normal(size=(200_000, 4)).astype(np.float32), key=keys)
    queries = table.slice(0, 12)
    nearjoin.run(*write_inputs(tmp_path, queries, table, row_group_size=50_000), "--match-on", "key", "-k", 3)
    assert read_rows(tmp_path / "out") == brute_force(queries, table, 3, match_on=["key"])


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["--match-on", "code"], "string in the queries and int64 in the base"),
        (["--match-on", "price"], "double in the queries"),
        (["--differ-on", "code"], "--differ-on column 'code' is string in the queries"),
        (["--differ-on", "=code"], "--differ-on takes COLUMN or"),
        (["--differ-on", "code", "--match-on", "code"], "both match and differ"),
        (["--exclude-self"], "compares ids"),
        (["--base-columns", "code,code"], "two columns named 'base_code'"),
        (["--max-distance", 1], "only to l2"),
        (["--metric", "l2", "--min-score", 1], "does not apply to l2"),
        (["--min-score", 90], "no cosine reaches --min-score 90"),
        (["--metric", "dot", "--min-score", "inf"], "no score reaches"),
        (["--match-on", "code="], "QUERY_COLUMN=BASE_COLUMN"),
    ],
)
def test_options_that_cannot_apply_are_refused(nearjoin, tmp_path, words, cause):
    queries = make_table([(1.0, 0.0)], ["a"], code=["1"], price=[1.0])
    base = make_table([(1.0, 0.0)], code=[1], price=[1.0])
    assert cause in nearjoin.run(*write_inputs(tmp_path, queries, base), *words, code=USAGE).stderr
