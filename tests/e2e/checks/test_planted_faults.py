"""`verify` refuses each kind of wrong row under each option, in its sample and outside it."""

import datetime
import uuid
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from harness import INPUT, WRONG_RESULT
from oracle import make_table

ROWS, QUERY, FAR = 240, 130, 7
RANDOM = np.random.default_rng(3)
# Each of the later rows copies an earlier one, and has two near copies.
CENTRES = RANDOM.normal(size=(ROWS // 4, 8))
VECTORS = np.vstack([CENTRES + RANDOM.normal(size=CENTRES.shape) / 50 for _ in range(2)] * 2)
NUMBERS = np.arange(ROWS)
TABLE = make_table(VECTORS, shop=NUMBERS % 2, day=NUMBERS // 60, name=[f"item {row}" for row in NUMBERS])
CARRIED = ["--query-columns", "name", "--base-columns", "name"]
JOIN = ["--queries", "rows.parquet", "--base", "rows.parquet", *CARRIED]
DEDUP = ["--table", "rows.parquet", *CARRIED]
APPROX = ["--approx", "--lists", 4]

# With a row that the options keep from QUERY, though it is near.
JOINS = {
    "cosine": (["-k", 3], None),
    "dot": (["-k", 3, "--metric", "dot"], None),
    "l2": (["-k", 3, "--metric", "l2", "--use-dims", 6], None),
    "threshold": (["-k", "all", "--min-score", 0.99], None),
    "unmatched": (["-k", 3, "--metric", "l2", "--max-distance", 0.5, "--keep-unmatched"], None),
    "query filter": (["-k", 3, "--query-where", "id > 20"], None),
    "base filter": (["-k", 3, "--base-where", "id <> 70"], 70),
    "self": (["-k", 3, "--exclude-self"], QUERY),
    "match": (["-k", 3, "--match-on", "day"], 10),
    "differ": (["-k", 3, "--differ-on", "day"], QUERY),
    "exclude": (["-k", 3, "--exclude", "pairs.parquet"], 10),
    "where": (["-k", 3, "--where", "base.day < query.day"], 190),
    "distinct": (["-k", 3, "--distinct-on", "day"], None),
    "approx": (["-k", 3, *APPROX], None),
    "nprobe": (["-k", 3, *APPROX, "--nprobe", 1, "--exclude-self"], QUERY),
    "approx threshold": (["-k", "all", "--min-score", 0.99, *APPROX, "--base-where", "id <> 70"], 70),
}
DEDUPS = {
    "by id": (["--min-score", 0.99], 190),
    "distance": (["--metric", "l2", "--max-distance", 0.5], 190),
    "prefer": (["--min-score", 0.99, "--prefer", "shop DESC, day"], 190),
    "filter": (["--min-score", 0.99, "--where", "id <> 70"], 70),
    "match": (["--min-score", 0.99, "--match-on", "shop"], 190),
    "differ": (["--min-score", 0.99, "--differ-on", "day"], QUERY),
    "approx": (["--min-score", 0.99, *APPROX], 190),
}


@pytest.fixture(autouse=True)
def tables(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    pq.write_table(TABLE, "rows.parquet")
    pq.write_table(pa.table({"query_id": [QUERY] * 2, "base_id": [10, 10]}), "pairs.parquet")


def result_of(nearjoin, command, options):
    nearjoin.run(command, *options, "--out", "right.parquet")
    return pq.read_table("right.parquet")


def faults(nearjoin, rows, schema, options, sample, parts=1):
    pq.write_table(pa.Table.from_pylist(rows, schema), "checked.parquet", row_group_size=100)
    command = ["verify", *options, "--out", "checked.parquet", "--sample", sample, "--threads", 2]
    if parts == 1:
        return nearjoin.json(*command, code=None)["faults"]
    for part in range(parts):
        Path(f"{part}.json").write_text(nearjoin.run(*command, "--part", f"{part}/{parts}").stdout)
    return nearjoin.json("combine", *(f"{part}.json" for part in range(parts)), code=None)["faults"]


def assert_each_is_refused(nearjoin, right, options, is_own, planted):
    others = [row for row in right.to_pylist() if not is_own(row)]
    for sample in 0, ROWS:
        assert faults(nearjoin, right.to_pylist(), right.schema, options, sample) == []
        for name, rows in planted.items():
            assert faults(nearjoin, others + rows, right.schema, options, sample), (name, sample)


def true_match(nearjoin, options, base_id):
    """The row that QUERY would have for it, if no option forbade the pair."""
    kept = ("--metric", "--use-dims")
    scoring = [word for at, name in enumerate(options) if name in kept for word in options[at : at + 2]]
    pair = ["--query-where", f"id = {QUERY}", "--base-where", f"id = {base_id}"]
    (row,) = result_of(nearjoin, "join", [*JOIN, *scoring, *pair]).to_pylist()
    return row


def ranked(rows, is_distance):
    rows = sorted(rows, key=lambda row: (row["score"] if is_distance else -row["score"], row["base_id"]))
    return [row | {"rank": rank} for rank, row in enumerate(rows, start=1)]


@pytest.mark.parametrize("job", JOINS)
def test_a_wrong_row_of_a_join_is_refused(nearjoin, job):
    own_options, forbidden = JOINS[job]
    options, is_distance = [*JOIN, *own_options], "l2" in own_options
    right = result_of(nearjoin, "join", options)
    own = ranked(right.filter(pc.field("query_id") == QUERY).to_pylist(), is_distance)
    *better, last = own
    worse = np.nextafter(last["score"], np.inf if is_distance else -np.inf)
    planted = {
        "no such base id": [*better, last | {"base_id": 999}],
        "another base id": [*better, last | {"base_id": FAR, "base_name": f"item {FAR}"}],
        "no such query": [*own, last | {"query_id": 999, "rank": 1}],
        "the last bit of a score": [*better, last | {"score": worse}],
        "a query's value": [*better, last | {"query_name": "other"}],
        "a base row's value": [*better, last | {"base_name": "other"}],
        "a gap in the ranks": [*better, last | {"rank": len(own) + 1}],
        "swapped ranks": [own[0] | {"rank": 2}, own[1] | {"rank": 1}, *own[2:]],
        "one row twice": ranked([*better, own[0]], is_distance),
        "a null": [*better, last | {"score": None}],
        "no rows": [],
    }
    if forbidden is not None:
        planted["a forbidden pair"] = ranked([*better, true_match(nearjoin, options, forbidden)], is_distance)
    if job == "query filter":
        planted["a query that is left out"] = own + [row | {"query_id": 10} for row in own]
    assert_each_is_refused(nearjoin, right, options, lambda row: row["query_id"] == QUERY, planted)


@pytest.mark.parametrize("job", DEDUPS)
def test_a_wrong_row_of_a_dedup_is_refused(nearjoin, job):
    own_options, forbidden = DEDUPS[job]
    options = [*DEDUP, *own_options]
    right = result_of(nearjoin, "dedup", options)
    (own,) = right.filter(pc.field("id") == QUERY).to_pylist()
    match = true_match(nearjoin, options, forbidden)
    kept = own | dict.fromkeys(["duplicate_of", "score", "base_name"]) | {"keep": True}
    planted = {
        "a copy that is kept": [kept],
        "kept, but a duplicate": [own | {"keep": True}],
        "dropped for no row": [kept | {"keep": False}],
        "no such id": [own | {"duplicate_of": 999}],
        "a far row": [own | {"duplicate_of": FAR, "base_name": f"item {FAR}"}],
        "a forbidden row": [
            own | {"duplicate_of": forbidden} | {n: match[n] for n in ("score", "base_name")}
        ],
        "the last bit of a score": [own | {"score": np.nextafter(own["score"], 0.5)}],
        "its own value": [own | {"query_name": "other"}],
        "the other's value": [own | {"base_name": "other"}],
        "twice": [own, own],
        "no row": [],
    }
    assert_each_is_refused(nearjoin, right, options, lambda row: row["id"] == QUERY, planted)


def test_a_kept_row_carries_no_other_rows_values(nearjoin):
    options = [*DEDUP, "--min-score", 0.99]
    right = result_of(nearjoin, "dedup", options)
    planted = {"a value": [right.filter(pc.field("id") == 0).to_pylist()[0] | {"base_name": "other"}]}
    assert_each_is_refused(nearjoin, right, options, lambda row: row["id"] == 0, planted)


@pytest.mark.parametrize(("sample", "parts"), [(0, 1), (ROWS, 1), (ROWS, 2)])
@pytest.mark.parametrize("method", [[], APPROX, [*APPROX, "--nprobe", 1]], ids=["exact", "recall", "nprobe"])
def test_a_lost_copy_is_found_unless_it_is_excluded(nearjoin, method, sample, parts):
    Path("base").mkdir()
    for part in range(2):
        pq.write_table(TABLE[part * 120 :][:120], f"base/{part}.parquet")
    options = ["--queries", "rows.parquet", "--base", "base", "-k", 2, "--exclude-self", *method]
    without = result_of(nearjoin, "join", [*options, "--exclude", "pairs.parquet"])
    rows = without.to_pylist()
    assert (
        faults(nearjoin, rows, without.schema, [*options, "--exclude", "pairs.parquet"], sample, parts) == []
    )
    assert f"query {QUERY} " in faults(nearjoin, rows, without.schema, options, sample, parts)[0]


@pytest.mark.parametrize("parts", [1, 2])
@pytest.mark.parametrize("kind", ["k", "threshold", "dedup"])
def test_a_recall_far_below_the_asked_one_is_refused(nearjoin, kind, parts):
    pq.write_table(TABLE[:120], "rows.parquet")  # No copies.
    command, options = {
        "k": ("join", [*JOIN, "-k", 1, "--exclude-self"]),
        "threshold": ("join", [*JOIN, "-k", "all", "--min-score", 0.99, "--exclude-self"]),
        "dedup": ("dedup", [*DEDUP, "--min-score", 0.99]),
    }[kind]
    right = result_of(nearjoin, command, options)
    if kind == "k":
        seconds = result_of(nearjoin, "join", [*JOIN, "-k", 2, "--exclude-self"]).to_pylist()
        misses = {row["query_id"]: [row | {"rank": 1}] for row in seconds if row["rank"] == 2}
    else:
        kept = dict.fromkeys(["duplicate_of", "score", "base_name"]) | {"keep": True}
        misses = {row.get("id"): [row | kept] for row in right.to_pylist() if kind == "dedup"}

    def check(every, *more):
        rows = []
        for row in right.to_pylist():
            query = row.get("query_id", row.get("id"))
            rows += [row] if query % every else misses.get(query, [])
        return faults(nearjoin, rows, right.schema, [*options, "--approx", *more], ROWS, parts)

    assert check(15) == check(2, "--recall", 0.5) == check(1, "--nprobe", 1) == []
    assert "far below 0.95" in check(2)[0]


def test_a_base_id_that_does_not_exist_is_found_among_more_queries_than_are_audited(nearjoin):
    vectors = RANDOM.normal(size=(5000, 4096)).astype(np.float16)
    pq.write_table(make_table(vectors), "queries.parquet", compression="none", use_dictionary=False)
    pq.write_table(make_table(vectors[:2]), "base.parquet")
    options = ["--queries", "queries.parquet", "--base", "base.parquet", "-k", 1]
    right = result_of(nearjoin, "join", options)
    assert faults(nearjoin, right.to_pylist(), right.schema, options, 0) == []
    rows = [row | {"base_id": 9} if row["query_id"] < 10 else row for row in right.to_pylist()]
    assert len(faults(nearjoin, rows, right.schema, options, 0)) == 10


@pytest.mark.parametrize("chunks", [2, 40, 400])
def test_a_row_that_is_ruled_out_is_found_among_many_with_its_id(nearjoin, chunks):
    vectors = np.random.default_rng(4).normal(size=(400, 8))
    base = make_table(vectors, public=np.arange(400) % 2 == 0)
    pq.write_table(base.set_column(0, "id", pa.array(np.arange(400) // chunks)), "base.parquet")
    join = ["--queries", "rows.parquet", "--base", "base.parquet", "-k", 1]
    (private,) = result_of(nearjoin, "join", [*join, "--base-where", "NOT public"])[:1].to_pylist()
    options = [*join, "--base-where", "public"]
    right = result_of(nearjoin, "join", options)
    assert_each_is_refused(
        nearjoin, right, options, lambda row: row["query_id"] == private["query_id"], {"private": [private]}
    )


def test_a_dedup_that_misses_rare_near_copies_is_refused_or_called_unjudged(nearjoin):
    random = np.random.default_rng(1)
    vectors = random.normal(size=(10_000, 32))
    vectors[-200:] = vectors[:200] + random.normal(size=(200, 32)) / 100
    pq.write_table(make_table(vectors), "rows.parquet")
    table, approx = ["--table", "rows.parquet"], ["--min-score", 0.99, "--approx"]
    right = result_of(nearjoin, "dedup", [*table, *approx])
    assert faults(nearjoin, right.to_pylist(), right.schema, [*table, *approx], 200) == []
    none = result_of(nearjoin, "dedup", [*table, "--min-score", 1])
    assert "far below" in faults(nearjoin, none.to_pylist(), none.schema, [*table, *approx], 200)[0]
    blind = nearjoin.run("verify", *table, *approx, "--out", "checked.parquet", "--sample", 2)
    assert "too few to judge the recall" in blind.stderr


@pytest.mark.parametrize("kind", ["float16", "float32", "float64"])
def test_the_bits_of_a_carried_nan_do_not_count(nearjoin, kind):
    values = np.array([[np.nan] * 8] * 2, kind)
    pq.write_table(make_table(VECTORS[:2], name=pa.array(list(values))), "rows.parquet")
    right = result_of(nearjoin, "join", [*JOIN, "-k", 1])
    negated = right.set_column(5, "base_name", pa.array(list(-values)))
    pq.write_table(negated, "checked.parquet")
    nearjoin.run("verify", *JOIN, "-k", 1, "--out", "checked.parquet")


@pytest.mark.parametrize("in_parts", [False, True])
def test_digest_tells_changed_queries_from_wrong_ranks(nearjoin, in_parts):
    Path("queries").mkdir()
    pq.write_table(TABLE[:100], "queries/0.parquet")
    nearjoin.run("join", "--queries", "queries", "--base", "rows.parquet", "-k", 2, "--out", "table")

    def digest(k, code):
        command = ["digest", "table", "--queries", "queries", "-k", k]
        if in_parts:
            for part in range(2):
                Path(f"{part}.json").write_text(nearjoin.run(*command, "--part", f"{part}/2").stdout)
            command = ["combine", "0.json", "1.json"]
        nearjoin.run(*command, code=code)

    digest(2, 0)
    digest(3, WRONG_RESULT)
    pq.write_table(TABLE[100:], "queries/1.parquet")
    digest(2, INPUT)


def decimals(kind):
    return pa.array([Decimal(text) for text in ("-9.99", "-1.25", "1.25", "2.56", "9.99")], kind(7, 2))


def counts(kind, *values):
    return pa.array(values, f"int{kind.bit_width}").cast(kind)


FLOATS = [-np.inf, -2.5, 0, 1.5, 256, np.inf]
TEXTS = ["", "B", "a", "ab", "é"]
BYTES = [b"\x00\xff", b"\x01\x00", b"\x7f\x00", b"\x80\x00", b"\xff\x00"]
DAY = 86_400_000
ASCENDING = {
    **{f"int{bits}": pa.array([-(2 ** (bits - 1)), -1, 1, 127], f"int{bits}") for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": pa.array([1, 2 ** (bits - 1), 2**bits - 1], f"uint{bits}") for bits in (8, 16, 32, 64)},
    **{f"float{bits}": pa.array(np.array(FLOATS, f"float{bits}")) for bits in (16, 32, 64)},
    **{f"decimal{bits}": decimals(getattr(pa, f"decimal{bits}")) for bits in (32, 64, 128, 256)},
    **{str(kind): pa.array(TEXTS, kind) for kind in (pa.string(), pa.large_string(), pa.string_view())},
    **{str(kind): pa.array(BYTES, kind) for kind in (pa.binary(), pa.binary_view(), pa.binary(2))},
    **{
        str(kind): counts(kind, -256, -1, 1, 256)
        for kind in (pa.date32(), pa.timestamp("s"), pa.timestamp("ns", "UTC"), pa.duration("ms"))
    },
    **{str(kind): counts(kind, 1, 255, 256) for kind in (pa.time32("s"), pa.time64("ns"))},
    "date64": counts(pa.date64(), -DAY, DAY, 256 * DAY),
    "bool": pa.array([False, True]),
    "uuid": pa.array([uuid.UUID(int=number).bytes for number in (1, 256, 2**127)], pa.uuid()),
    "dictionary": pa.DictionaryArray.from_arrays([2, 0, 1], ["b", "c", "a"]),
}


@pytest.mark.parametrize("name", ASCENDING)
def test_a_dedup_is_held_to_the_order_of_each_type(nearjoin, name):
    values = ASCENDING[name]
    last = pa.array(np.array([np.nan], name)) if "float" in name else values[:0]
    column = pa.concat_arrays([values, last, pa.nulls(1, values.type)])
    # Each pair of values has a key and ids of its own. The greater id has the earlier value.
    pairs = [(early, late) for late in range(len(column)) for early in range(late)]
    places = [place for pair in pairs for place in reversed(pair)]
    value = pa.concat_arrays([column[place : place + 1] for place in places])
    rows = make_table(np.ones((len(places), 2)), pair=np.arange(len(places)) // 2, value=value)
    with pa.ipc.new_file("rows.arrow", rows.schema) as file:
        file.write(rows)
    job = ["--table", "rows.arrow", "--min-score", 0.5, "--match-on", "pair", "--prefer"]
    for own, other in ("value", "value DESC"), ("value DESC", "value"):
        kept = result_of(nearjoin, "dedup", [*job, own]).sort_by("id")["keep"].to_pylist()
        assert kept[1::2] == [own == "value" or late >= len(values) for _, late in pairs]
        nearjoin.run("verify", *job, own, "--out", "right.parquet")
        nearjoin.run("verify", *job, other, "--out", "right.parquet", "--sample", 0, code=WRONG_RESULT)


NOON = datetime.datetime(2027, 1, 1, 12)
NEARLY_EQUAL = {
    "bytes": [b"\xfe", b"\xff"],
    "bytes in a list": [[b"\xfe"], [b"\xff"]],
    "bytes in a struct": [{"in": b"\xfe"}, {"in": b"\xff"}],
    "the middle of a list": [[0] * 50 + [number] + [0] * 50 for number in (1, 2)],
    "the middle of a nested list": [[[0] * 50 + [number] + [0] * 50] for number in (1, 2)],
    "the middle of a text": ["a" * 500 + letter + "a" * 500 for letter in "bc"],
    "the middle of a text in a list": [["a" * 500 + letter + "a" * 500] for letter in "bc"],
    "the last bit": [0.1, np.nextafter(0.1, 1)],
    "the last bit in a list": [[0.1], [np.nextafter(0.1, 1)]],
    "a microsecond": [NOON, NOON.replace(microsecond=1)],
    "null and its name": [None, "null"],
    "null and its name in a list": [[None], ["null"]],
    "a comma in a list": [["a, b"], ["a", "b"]],
    "the last bit in a long list": [[0.5] * 50 + [last] for last in (0.1, np.nextafter(0.1, 1))],
    "beside a NaN in a long list": [[np.nan] * 50 + [last] for last in (1, 2)],
    "null and zero in a long list": [[1] * 50 + [last] for last in (None, 0)],
}


@pytest.mark.parametrize("name", NEARLY_EQUAL)
def test_a_carried_value_counts_in_full(nearjoin, name):
    pq.write_table(make_table(VECTORS[:2], name=pa.array(NEARLY_EQUAL[name])), "rows.parquet")
    right = result_of(nearjoin, "join", [*JOIN, "-k", 1])
    (own,) = right.filter(pc.field("query_id") == 0).to_pylist()
    planted = {side: [own | {side: NEARLY_EQUAL[name][1]}] for side in ("query_name", "base_name")}
    assert_each_is_refused(nearjoin, right, [*JOIN, "-k", 1], lambda row: row["query_id"] == 0, planted)
