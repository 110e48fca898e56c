"""--where and --distinct-on: against brute force, in every layout, under APPROX, and what they refuse."""

import datetime
import random

import conditions
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE, WRONG_RESULT, run_measured
from oracle import brute_force, make_table, read_rows, write_inputs
from peaks import streamed_or_kept
from vectors import clustered

K = 5
OTHER_OPTIONS = [
    (["--match-on", "flag"], {"match_on": ["flag"]}),
    (["--differ-on", "word"], {"differ_on": ["word"]}),
    (["--exclude-self"], {"exclude_self": True}),
    (["--keep-unmatched"], {"keep_unmatched": True}),
    (["--query-columns", "ts"], {"query_columns": ["ts"]}),
    (["--base-columns", "word,small"], {"base_columns": ["word", "small"]}),
]


@pytest.mark.parametrize("seed", range(8))
def test_seeded_joins_equal_brute_force(nearjoin, cluster, tmp_path, seed):
    """Vectors of a few small integers tie and repeat, and so do the base's ids."""
    rng = random.Random(seed)
    vectors = np.random.default_rng(seed).integers(-1, 3, (540, rng.choice([2, 3, 9]))).astype(np.float32)
    queries = conditions.table(rng, vectors[:40])
    base = conditions.table(rng, vectors[40:], rng.choices(range(300), k=500))
    join = write_inputs(tmp_path, queries, base, "out.parquet", row_group_size=50)
    spread = ["--cluster", cluster.file, "--stripes", 3, "--block-rows", 15, "--stripe-by"]
    for layout in [[], ["--passes", 3], ["--force-scratch"], [*spread, "lists"], [*spread, "chunks"]] * 3:
        k, metric = rng.choice([1, 4, 30]), rng.choice(["cosine", "dot", "l2"])
        text, where = conditions.condition(rng)
        keys = rng.sample(["id", "small", "word", "day", "price", "flag"], rng.choice([1, 2]))
        own = [
            (["--where", text], {"where": where}),
            (["--distinct-on", ",".join(keys)], {"distinct_on": keys}),
        ]
        threshold = ["--max-distance" if metric == "l2" else "--min-score", 1], {"threshold": 1}
        options = rng.choice([own[:1], own[:1], own[1:], own])
        options += rng.sample([*OTHER_OPTIONS, threshold], rng.randrange(3))
        words = ["-k", k, "--metric", metric, *(word for words, _ in options for word in words)]
        meaning = {name: value for _, named in options for name, value in named.items()}
        nearjoin.run(*join, *words, *layout)
        assert read_rows(tmp_path / "out.parquet") == brute_force(queries, base, k, metric, **meaning), words
        nearjoin.run("verify", *join[1:], *words)


@pytest.mark.parametrize("symbol", conditions.COMPARISONS)
def test_under_hamming_the_score_is_a_count(nearjoin, tmp_path, symbol):
    packed = np.arange(256, dtype=np.uint8)[:, None]
    bounds = np.resize([-1, 0, 1.5, 2, 3, 8.5, np.nan], 256)
    table, bits = (make_table(vectors, bound=bounds) for vectors in (packed, np.unpackbits(packed, axis=1)))
    join = [
        *write_inputs(tmp_path, table.slice(0, 14), table),
        "--vector-type",
        "bits",
        "--metric",
        "hamming",
    ]
    for command in ("join", "verify"):
        nearjoin.run(command, *join[1:], "-k", 99, "--where", f"score {symbol} query.bound")
    compare = conditions.COMPARISONS[symbol]
    assert read_rows(tmp_path / "out") == brute_force(
        bits.slice(0, 14), bits, 99, "hamming", where=lambda query, _, score: compare(score, query["bound"])
    )


def shop_tables():
    """A third of the base, which is nearest to every tenth query, is of one shop and opened late."""
    query_vectors, base_vectors = clustered(600, 0, seed=1)[0], clustered(6000, 0, seed=2)[0]
    query_vectors[::10] = query_vectors[0] + query_vectors[::10] / 100
    nearness = base_vectors @ query_vectors[0] / np.linalg.norm(base_vectors, axis=1)
    is_near = nearness > np.quantile(nearness, 2 / 3)
    rng = np.random.default_rng(0)
    return make_table(
        query_vectors, ts=rng.integers(1, 100, 600), bound=rng.uniform(0.3, 0.9, 600)
    ), make_table(
        base_vectors,
        opened=np.where(is_near, 100, rng.integers(100, size=6000)),
        shop=np.where(is_near, -1, rng.integers(300, size=6000)),
    )


OPEN = "base.opened <= query.ts"
RULES = {
    "where": (["--where", OPEN], {"where": lambda query, row, _: row["opened"] <= query["ts"]}),
    "ceiling": (
        ["--where", "score < query.bound"],
        {"where": lambda query, _, score: score < query["bound"]},
    ),
    "distinct": (["--distinct-on", "shop"], {"distinct_on": ["shop"]}),
}


@pytest.mark.parametrize("probing", [["--nprobe", 1], ["--recall", 0.9]], ids=["nprobe", "recall"])
@pytest.mark.parametrize("rule", RULES)
def test_approx_gives_k_allowed_rows_in_every_layout(nearjoin, cluster, tmp_path, rule, probing):
    words, meaning = RULES[rule]
    tables = shop_tables()
    join = [*write_inputs(tmp_path, *tables), "-k", K, *words, "--approx", "--lists", 200, *probing]
    report = nearjoin.json(*join)
    rows, exact = read_rows(tmp_path / "out"), brute_force(*tables, K, **meaning)
    assert [row[:2] for row in rows] == [row[:2] for row in exact]
    queries, base = (table.drop_columns("vector").to_pylist() for table in tables)
    if rule == "distinct":
        assert len({(query, base[row]["shop"]) for query, _, row, _ in rows}) == len(rows)
    else:
        assert all(meaning["where"](queries[query], base[row], score) for query, _, row, score in rows)
    recall = len({row[::2] for row in rows} & {row[::2] for row in exact}) / len(exact)
    assert report["recall"]["mean"] <= recall + 0.05
    assert report["method"] == "approx" if "--nprobe" in probing else recall >= 0.88
    nearjoin.run("verify", *join[1:])
    for layout in (["--passes", 3], ["--cluster", cluster.file, "--stripes", 4, "--stripe-by", "lists"]):
        nearjoin.run(*join, *layout)
        assert read_rows(tmp_path / "out") == rows


@pytest.mark.parametrize("layout", [[], ["--passes", 3]], ids=["whole", "passes"])
def test_under_approx_a_lower_bound_sends_no_query_to_all_rows(nearjoin, tmp_path, layout):
    join = [*write_inputs(tmp_path, *shop_tables()), "--approx", "--lists", 200, "--nprobe", 1, *layout]
    # Under a threshold, a query probes for one row more than k.
    plain = nearjoin.json(*join, "-k", 21)
    bounds = shop_tables()[0]["bound"].to_pylist()
    expected = [row for row in read_rows(tmp_path / "out") if row[1] <= 20 and row[3] > bounds[row[0]]]
    bounded = nearjoin.json(*join, "-k", 20, "--where", "score > query.bound")
    assert 0 < bounded["result_rows"] < plain["queries"] * 20
    assert read_rows(tmp_path / "out") == expected


def test_an_index_must_carry_the_columns(nearjoin, tmp_path):
    tables = shop_tables()
    index = ["index", "--base", tmp_path / "base.parquet", "--out", tmp_path / "index", "--lists", 8]
    join = [
        *write_inputs(tmp_path, *tables),
        "-k",
        K,
        "--approx",
        "--nprobe",
        8,
        "--index",
        tmp_path / "index",
    ]
    join += ["--where", f"{OPEN} AND base.id >= 0", "--distinct-on", "shop"]
    nearjoin.run(*index)
    assert "--base-columns shop,opened" in nearjoin.run(*join, code=INPUT).stderr
    nearjoin.run(*index, "--base-columns", "opened,shop")
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == brute_force(*tables, K, **RULES["where"][1], distinct_on=["shop"])


@streamed_or_kept
def test_memory_is_kept_to(nearjoin, tmp_path, plan):
    """The vectors are short, so keys and ranks take most of it."""
    rng = np.random.default_rng(0)
    numbers = rng.permutation(1_000_000)
    names = pc.utf8_lpad(pa.array(numbers).cast(pa.string()), 40)
    base = make_table(rng.normal(size=(len(numbers), 4)).astype(np.float32), number=numbers, name=names)
    join = write_inputs(tmp_path, base.slice(0, 3000), base, row_group_size=20_000)
    join += ["--where", "base.name != query.name AND base.number * 0.5 < query.number + 99"]
    report, peak_mib = run_measured(
        nearjoin, *join, *plan, "--distinct-on", "name", "--memory", "256M", "--threads", 2
    )
    assert report["result_rows"] == 3000 * 20
    assert peak_mib <= 256


def test_kept_stripes_serve_queries_of_other_types(nearjoin, cluster, tmp_path):
    base = make_table([(1.0, float(row)) for row in range(40)], size=range(40))
    join = [
        *write_inputs(tmp_path, base, base),
        "--cluster",
        cluster.file,
        "--where",
        "base.size < query.size",
    ]
    for size, rows in ((3, 3), (None, 0), (4.5, 5), (7, 7)):
        pq.write_table(make_table([(1.0, 0.0)], size=[size]), tmp_path / "queries.parquet")
        assert nearjoin.json(*join)["result_rows"] == rows


@pytest.mark.parametrize(
    ("condition", "ids"),
    [
        ("base.day > query.day - INTERVAL '1' WEEK", [1, 2]),
        ("base.month < query.month", [0, 1]),
        ("base.month = '09'", [1]),
        ("base.month = query.text", [0]),
    ],
)
def test_folders_have_the_types_that_they_spell(nearjoin, tmp_path, condition, ids):
    base = make_table([(1.0,)] * 3, day=["2027-01-01", "2027-01-02", "2027-02-01"], month=["08", "09", "10"])
    queries = make_table([(1.0,)], day=[datetime.date(2027, 1, 8)], month=[10], text=["08"])
    pq.write_to_dataset(base, tmp_path / "base", partition_cols=["day", "month"])
    pq.write_table(queries, tmp_path / "queries.parquet")
    tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base"]
    for command in ("join", "verify"):
        nearjoin.run(command, *tables, "--out", tmp_path / "out", "--where", condition)
    assert [row[2] for row in read_rows(tmp_path / "out")] == ids


@pytest.mark.parametrize("empty", [0, 1])
def test_an_empty_table_gives_no_rows(nearjoin, tmp_path, empty):
    tables = [table.slice(0, 0 if side == empty else 9) for side, table in enumerate(shop_tables())]
    join = [*write_inputs(tmp_path, *tables), "--where", f"{OPEN} + 1 AND score > query.bound"]
    assert nearjoin.json(*join, "--distinct-on", "shop")["result_rows"] == 0


@pytest.mark.parametrize("term", ["base.big + 1", "query.big * 2", "base.ns + INTERVAL '1' SECOND"])
def test_an_overflow_fails_the_job(nearjoin, cluster, tmp_path, term):
    table = make_table([(1.0,)] * 2, big=[0, 2**63 - 1], ns=pa.array([0, 2**63 - 1], pa.timestamp("ns")))
    join = [*write_inputs(tmp_path, table, table), "--where", f"{term} IS NOT NULL"]
    for place in ([], ["--cluster", cluster.file]):
        assert f"overflows 64 bits in {term}" in nearjoin.run(*join, *place, code=INPUT).stderr


@pytest.mark.parametrize(
    ("words", "code", "cause"),
    [
        ("small < 3", USAGE, "write query.NAME, base.NAME or score"),
        ("base.smal < 3", INPUT, '"small"'),
        ("query.small < base.word", USAGE, '"base.word" (string)'),
        ("score < query.word", USAGE, '"query.word" (string)'),
        ("score < base.real", USAGE, "only with a constant or a query's column"),
        ("score < 1 OR base.flag", USAGE, "joined to the rest by AND"),
        ("score IS NULL", USAGE, "only with a constant"),
        ("score * 2 < 1", USAGE, '"* 2 < 1"'),
        ("base.ts > query.ts - 30", USAGE, "INTERVAL '30' DAY"),
        ("base.ts > query.ts - INTERVAL '1' MONTH", USAGE, "WEEK, DAY, HOUR, MINUTE or SECOND"),
        ("base.ts > query.ts - INTERVAL '1.5' DAY", USAGE, "a whole number"),
        ("base.big > query.big + INTERVAL '1' DAY", USAGE, "a column of type int64"),
        ("base.big - query.big < 3", USAGE, "a number or an interval"),
        ("base.big + 1 * 2 < 3", USAGE, '"* 2 < 3"'),
        ("base.price * 1e75 < 3", USAGE, "76 digits"),
        (["--distinct-on", "real"], USAGE, "keys are strings"),
        (["--distinct-on", "prize"], INPUT, '"price"'),
    ],
)
def test_mistakes_are_refused_before_the_job_is_accepted(nearjoin, tmp_path, words, code, cause):
    table = conditions.table(random.Random(0), [(1.0,)] * 20)
    join = [*write_inputs(tmp_path, table, table), *(["--where", words] if isinstance(words, str) else words)]
    for command in ("join", "explain"):
        assert cause in nearjoin.run(command, *join[1:], code=code).stderr
    assert not list(tmp_path.glob("out/**/plan.json"))


@pytest.mark.parametrize("method", [[], ["--approx"]], ids=["exact", "approx"])
@pytest.mark.parametrize("rule", RULES)
def test_verify_finds_a_broken_rule_outside_its_sample(nearjoin, tmp_path, rule, method):
    join = [*write_inputs(tmp_path, *shop_tables(), "out.parquet"), "-k", K]
    results = []
    for words in ([], RULES[rule][0]):
        nearjoin.run(*join, *words)
        results.append(pq.read_table(tmp_path / "out.parquet").sort_by("query_id"))
    wrong, right = results
    first = np.flatnonzero(wrong["base_id"].to_numpy() != right["base_id"].to_numpy())[0] // K * K
    mixed = [right.slice(0, first), wrong.slice(first, K), right.slice(first + K)]
    pq.write_table(pa.concat_tables(mixed), tmp_path / "out.parquet")
    verdict = nearjoin.run("verify", *join[1:], *RULES[rule][0], *method, "--sample", 1, code=WRONG_RESULT)
    assert ("of its group" if rule == "distinct" else "do not allow") in verdict.stdout + verdict.stderr
