"""`nearjoin dedup`, against a brute force that orders the rows in plain Python."""

import datetime
import json
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE, WRONG_RESULT, run_measured
from oracle import brute_force_dedup, make_table, read_rows, read_table

ROWS = 500
THRESHOLDS = {"cosine": 0.97, "dot": 9, "l2": 1.0}


def crowded_vectors(rows=ROWS):
    """On a coarse grid, so that scores tie. Some are zero, and three vectors have many copies."""
    rng = np.random.default_rng(1)
    vectors = rng.integers(-2, 3, (rows, 5)).astype(np.float32)
    vectors[rng.random(rows) < 0.1] = 0
    copies = rng.random(rows) < 0.4
    vectors[copies] = rng.integers(-2, 3, (3, 5))[rng.integers(0, 3, copies.sum())]
    return vectors


def drawn(values, kind=None, seed=2):
    return pa.array(values, kind).take(np.random.default_rng(seed).integers(0, len(values), ROWS))


def crowded_table(ids=None, **columns):
    ids = np.random.default_rng(3).permutation(ROWS) - 100 if ids is None else ids
    keys = {"shop": drawn([1, 1, 1, 2, 3, None], seed=4), "lang": drawn(["de", "en", None], seed=5)}
    return make_table(crowded_vectors(), ids, **keys, **columns)


@pytest.fixture
def dedup(nearjoin, tmp_path):
    def run(table, *options, metric="cosine", out="out", code=0):
        if isinstance(table, pa.Table):
            pq.write_table(table, tmp_path / "table.parquet", row_group_size=max(len(table) // 7, 1))
            table = tmp_path / "table.parquet"
        option = "--max-distance" if metric == "l2" else "--min-score"
        limit = [] if option in options else [option, THRESHOLDS[metric]]
        words = ["--table", table, "--out", tmp_path / out, "--metric", metric, *limit, *options]
        if code != 0:
            return nearjoin.run("dedup", *words, code=code).stderr
        run.report = nearjoin.json("dedup", *words)
        if "--cluster" not in options:
            run.verdict = nearjoin.json("verify", *words, "--sample", ROWS)
        return read_rows(tmp_path / out)

    return run


@pytest.mark.parametrize("metric", THRESHOLDS)
@pytest.mark.parametrize("prefer", [[], ["id DESC"], ["shop DESC", "lang"]], ids=str)
def test_each_row_gets_its_best_earlier_match(dedup, tmp_path, metric, prefer):
    table = crowded_table()
    rows = dedup(table, *(["--prefer", ", ".join(prefer)] if prefer else []), metric=metric)
    assert rows == brute_force_dedup(table, THRESHOLDS[metric], prefer, metric=metric)
    dropped = sum(not keep for _, keep, _, _ in rows)
    assert 0 < dropped < ROWS
    report = dedup.report
    assert (report["dropped_rows"], report["result_rows"], report["queries_cut_off"]) == (dropped, ROWS, None)
    columns = {"id": pa.int64(), "keep": pa.bool_(), "duplicate_of": pa.int64(), "score": pa.float64()}
    assert read_table(tmp_path / "out").schema == pa.schema(columns)


def test_a_dropped_row_still_drops_later_ones(dedup):
    chain = make_table([(0.0, 0.0), (1.0, 0.0), (2.0, 0.0), (3.5, 0.0)])
    expected = [(0, True, None, None), (1, False, 0, 1), (2, False, 1, 1), (3, True, None, None)]
    assert dedup(chain, metric="l2") == expected


def test_zero_vectors_match_only_a_threshold_of_zero(dedup):
    table = crowded_table()
    assert dedup(table, "--min-score", 0, "--prefer", "lang") == brute_force_dedup(table, 0, ["lang"])
    assert all(keep for _, keep, _, _ in dedup(make_table(np.zeros((100, 3)))))


ORDERED = {
    "floats": pa.array([-np.inf, -1.5, -0.0, 0.0, 1e-300, 2, np.inf, np.nan, None]),
    "float32": pa.array([0.5, -0.5, np.nan, None], pa.float32()),
    "int8": pa.array([-128, -1, 0, 127, None], pa.int8()),
    "uint64": pa.array([0, 1, 2**63, 2**64 - 1, None], pa.uint64()),
    "booleans": pa.array([True, False, None]),
    "decimals": pa.array([Decimal("-10.5"), Decimal("-0.1"), Decimal("2.0"), Decimal(10**30), None]),
    "text": pa.array(
        ["", "a", "a\0", "a\0\0", "a\1", "ab", "é", "a" * 8, "a" * 8 + "\0", "a" * 9, "a" * 16, None]
    ),
    "dictionary": pa.array(["z", "m", "a", None]).dictionary_encode(),
    "bytes": pa.array([b"\0\xff", b"\xff\0", b"\1\1", None], pa.binary(2)),
    "dates": pa.array([datetime.date(1960, 1, 1), datetime.date(2027, 1, 5), None]),
    "times": pa.array([-5, 0, 7, None], pa.timestamp("ms", "UTC")),
    "nulls": pa.nulls(1),
}


@pytest.mark.parametrize("kind", ORDERED)
def test_prefer_orders_values_then_nan_then_nulls(dedup, kind):
    table = crowded_table(quality=drawn(ORDERED[kind]))
    for prefer in (["quality"], ["quality DESC", "shop"]):
        assert dedup(table, "--prefer", ",".join(prefer)) == brute_force_dedup(table, 0.97, prefer)


def test_prefer_takes_fields_and_names_with_spaces(dedup):
    flat = crowded_table(**{"a b": drawn([1, 2])})
    meta = pa.StructArray.from_arrays([flat["shop"].combine_chunks()], ["shop"])
    expected = brute_force_dedup(flat, 0.97, ["a b DESC", "shop"])
    for prefer in ("a b desc , meta.shop ASC", '"a b" DESC,meta.shop'):
        assert dedup(flat.drop_columns("shop").append_column("meta", meta), "--prefer", prefer) == expected


def test_quotes_keep_a_name_whole(dedup):
    flat = crowded_table(**{"a, desc": drawn([1, 2])})
    table = flat.append_column("s p", pa.StructArray.from_arrays([flat["shop"].combine_chunks()], ["z z"]))
    assert dedup(table, "--prefer", '"a, desc", `s p`."z z" DESC') == brute_force_dedup(
        flat, 0.97, ["a, desc", "shop DESC"]
    )


@pytest.mark.parametrize("folders", [["10", "9", "NaN"], ["9", "09"]], ids=str)
def test_folders_with_no_clear_order_are_refused(dedup, tmp_path, folders):
    pq.write_to_dataset(crowded_table(grade=drawn(folders)), tmp_path / "graded", partition_cols=["grade"])
    assert "folders of column 'grade'" in dedup(
        tmp_path / "graded", "--prefer", "shop, grade, lang", code=USAGE
    )


def test_joins_and_deduplications_share_no_table_of_partitions(nearjoin, dedup, tmp_path):
    dedup(crowded_table(), "--partition", "day=a")
    join = [
        "join",
        "--queries",
        tmp_path / "table.parquet",
        "--base",
        tmp_path / "table.parquet",
        "--partition",
        "day=b",
    ]
    assert "hold deduplications" in nearjoin.run(*join, "--out", tmp_path / "out", code=USAGE).stderr
    nearjoin.run(*join, "--out", tmp_path / "joins")
    assert "hold joins" in dedup(crowded_table(), "--partition", "day=a", out="joins", code=USAGE)


def test_folders_are_preferred_by_their_values(dedup, tmp_path):
    table = crowded_table(grade=drawn([2.5, 10.5, 9.0]))
    pq.write_to_dataset(table, tmp_path / "graded", partition_cols=["grade"])
    assert dedup(tmp_path / "graded", "--prefer", "grade DESC") == brute_force_dedup(
        table, 0.97, ["grade DESC"]
    )


@pytest.mark.parametrize("prefer", [[], ["lang DESC"]], ids=str)
def test_ids_may_be_strings_or_positions(dedup, tmp_path, prefer):
    options = ["--prefer", *prefer] if prefer else []
    named = crowded_table([f"a-long-prefix-{number * 7 % ROWS}" for number in range(ROWS)])
    assert dedup(named, *options, out="out.parquet") == brute_force_dedup(named, 0.97, prefer)
    numbered = crowded_table(np.arange(ROWS))
    assert dedup(named, "--row-ids", *options) == brute_force_dedup(numbered, 0.97, prefer)
    np.save(tmp_path / "matrix.npy", crowded_vectors())
    assert dedup(tmp_path / "matrix.npy") == brute_force_dedup(numbered, 0.97)


@pytest.mark.parametrize(
    "keys",
    [
        {"match_on": ["shop"]},
        {"differ_on": ["shop"]},
        {"differ_on": ["shop", "lang"]},
        {"match_on": ["lang"], "differ_on": ["shop"]},
    ],
    ids=str,
)
@pytest.mark.parametrize("prefer", ["id", "id DESC", "quality"])
def test_keys(dedup, keys, prefer):
    table = crowded_table(quality=drawn(range(1000)))
    options = [f"--{name.replace('_', '-')}={','.join(columns)}" for name, columns in keys.items()]
    assert dedup(table, *options, "--prefer", prefer) == brute_force_dedup(table, 0.97, [prefer], **keys)


@pytest.mark.parametrize("option", ["--where", "--base-where"])
def test_filtered_and_invalid_rows_neither_appear_nor_drop_others(dedup, option):
    vectors = crowded_vectors()
    vectors[::9, 0] = np.nan
    table = crowded_table().set_column(1, "vector", make_table(vectors)["vector"])
    passing = table.filter(pc.field("shop") == 1)
    valid = table.filter(np.arange(ROWS) % 9 > 0).filter(pc.field("shop") == 1)
    assert "--invalid skip" in dedup(table, option, "shop = 1", code=INPUT)
    assert dedup(table, option, "shop = 1", "--invalid", "skip") == brute_force_dedup(valid, 0.97)
    lists = Path(dedup.report["skipped_list"]).iterdir()
    listed = [json.loads(line) for file in lists for line in file.read_text().splitlines()]
    assert dedup.report["skipped_rows"] == len(listed) == len(passing) - len(valid)
    assert dedup.report["queries"] == dedup.report["base_rows"] == len(valid)


@pytest.mark.parametrize(
    "layout",
    [
        ["--passes", 3],
        ["--stripes", 5, "--stripe-by", "lists"],
        ["--force-scratch"],
        ["--stream", "base"],
        ["--stream", "queries"],
    ],
    ids=str,
)
def test_no_layout_changes_a_row(dedup, cluster, layout):
    table = crowded_table()
    options = ["--prefer", "lang DESC", "--query-columns", "shop", "--base-columns", "lang", *layout]
    expected = brute_force_dedup(table, 0.97, ["lang DESC"], query_columns=["shop"], base_columns=["lang"])
    assert dedup(table, *options) == expected
    assert dedup(table, *options, "--cluster", cluster.file, "--block-rows", 60) == expected


def test_versions_of_a_delta_table_and_partitions_of_the_result(dedup, tmp_path):
    table = crowded_table()
    for part in (table.slice(0, 200), table.slice(200)):
        write_deltalake(tmp_path / "delta", part, mode="append")
    dedup(tmp_path / "delta", "--base-version", 0, "--partition", "day=a")
    rows = dedup(tmp_path / "delta", "--partition", "day=b")
    for day, known in (("a", table.slice(0, 200)), ("b", table)):
        assert [row[:4] for row in rows if row[4] == day] == brute_force_dedup(known, 0.97)


def test_an_empty_table_replaces_no_rows_unasked(dedup):
    table = crowded_table()
    assert dedup(table.slice(0, 0)) == []
    assert dedup(table.slice(0, 1)) == [(table["id"][0].as_py(), True, None, None)]
    assert "--table" in dedup(table, "--where", "shop = 99", code=INPUT)
    assert dedup(table, "--where", "shop = 99", "--allow-empty") == []


@pytest.mark.parametrize(
    "row",
    [
        (True, None, None),
        (True, 3, 1.0),
        (None, 3, 1.0),
        (False, None, None),
        (False, 1, 1.0),
        (False, 2, 1.0),
    ],
    ids=str,
)
def test_verify_finds_one_wrong_row(nearjoin, dedup, tmp_path, row):
    rows = dedup(
        make_table(np.ones((4, 2)), quality=[None, 1.0, np.nan, 2.0]),
        "--prefer",
        "quality DESC",
        out="o.parquet",
    )
    assert rows[1] == (1, False, 3, 1.0)
    rows[1] = (1, *row)
    schema = pq.read_schema(tmp_path / "o.parquet")
    pq.write_table(pa.table(list(zip(*rows, strict=True)), schema), tmp_path / "wrong.parquet")
    options = ["--table", tmp_path / "table.parquet", "--min-score", 0.97, "--prefer", "quality DESC"]
    nearjoin.run("verify", *options, "--out", tmp_path / "wrong.parquet", code=WRONG_RESULT)
    plan = nearjoin.json("explain", *options)
    assert (plan["queries"], plan["base_rows"], plan["k"]) == (4, 4, 1)


def test_refusals_name_their_cause(nearjoin, dedup, tmp_path):
    table = crowded_table(tags=drawn([[1], []]))
    assert "'tags' is list" in dedup(table, "--prefer", "tags", code=USAGE)
    grades = pa.DictionaryArray.from_arrays(drawn([0, 1]), ["low", "high"], ordered=True)
    assert "order of its own" in dedup(crowded_table(grade=grades), "--prefer", "grade", code=USAGE)
    assert "empty name" in dedup(table, "--prefer", "shop,", code=USAGE)
    assert "shop" in dedup(table, "--prefer", "shpo DESC", code=INPUT)
    assert "--max-distance" in dedup(table, "--min-score", 1, metric="l2", code=USAGE)
    assert "one filter" in dedup(table, "--where", "shop = 1", "--base-where", "shop = 2", code=USAGE)
    repeated = dedup(crowded_table(np.arange(ROWS) % (ROWS - 1)), code=INPUT)
    assert "id '0' is repeated" in repeated and "with --row-ids" in repeated
    without = ["dedup", "--table", tmp_path / "table.parquet", "--out", tmp_path / "out"]
    assert "needs a threshold" in nearjoin.run(*without, code=USAGE).stderr


@pytest.mark.parametrize("metric", ["cosine", "l2"])
def test_approx_finds_the_asked_share_of_the_drops_and_every_copy(nearjoin, dedup, cluster, tmp_path, metric):
    rng = np.random.default_rng(6)
    rows, dims = 40_000, 32
    vectors = rng.normal(size=(200, dims))[rng.integers(0, 200, rows)] + rng.normal(size=(rows, dims))
    vectors[:12_000] = vectors[rng.integers(30_000, 33_000, 12_000)]
    vectors[2000:12_000] += 0.35 * rng.normal(size=(10_000, dims))
    vectors = rng.permutation(vectors.astype(np.float32))
    table = make_table(vectors)
    limit = ["--max-distance", 2.6] if metric == "l2" else ["--min-score", 0.95]
    exact = dedup(table, *limit, metric=metric, out="exact")
    approx = [*limit, "--approx", "--recall", 0.9]
    found = dedup(table, *approx, metric=metric)
    report = dedup.report
    assert report["method"] == "approx" and dedup.verdict["recall"] > 0.85

    true_drops, drops = (np.array([not row[1] for row in result]) for result in (exact, found))
    is_copy = np.ones(rows, bool)
    is_copy[np.unique(vectors, axis=0, return_index=True)[1]] = False
    assert (is_copy <= drops).all() and (drops <= true_drops).all()
    recall = drops.sum() / true_drops.sum()
    assert 0.9 <= recall < 1
    assert report["recall"]["mean"] == pytest.approx(recall, abs=0.05)
    assert nearjoin.json("recall", tmp_path / "out", "--exact", tmp_path / "exact")["recall"] == recall

    layout = ["--cluster", cluster.file, "--stripes", 5, "--stripe-by", "lists"]
    assert dedup(table, *approx, *layout, metric=metric, out="again.parquet") == found
    assert dedup.report["recall"] == report["recall"]
    digests = [nearjoin.json("digest", tmp_path / out)["digest"] for out in ("out", "again.parquet", "exact")]
    assert digests[0] == digests[1] != digests[2]


def test_a_row_meets_a_group_of_copies_as_one(dedup):
    rows = 20_000
    vectors = np.random.default_rng(7).normal(size=(rows, 16))
    probing = ["--min-score", 1, "--approx", "--lists", 50, "--nprobe", 1, "--prefer", "id DESC"]
    dedup(make_table(vectors), *probing)
    usual_pairs = dedup.report["pairs"]
    vectors[::2] = vectors[0]
    dropped = [row for row in dedup(make_table(vectors), *probing) if not row[1]]
    assert dropped == [(row, False, row + 2, 1) for row in range(0, rows - 2, 2)]
    assert dedup.report["pairs"] <= usual_pairs


def test_a_long_preferred_column_fits_in_the_memory(nearjoin, tmp_path):
    rng = np.random.default_rng(8)
    padded = [str(number).encode().ljust(1000, b"\0") for number in rng.permutation(100_000)]
    table = make_table(rng.normal(size=(len(padded), 8)).astype(np.float32), name=padded)
    pq.write_table(table, tmp_path / "table.parquet", row_group_size=2000)
    words = ["dedup", "--table", tmp_path / "table.parquet", "--out", tmp_path / "out", "--min-score", 0.99]
    sizes = ["--memory", "600M", "--threads", 1, "--scratch-size", "2G"]
    report, peak = run_measured(nearjoin, *words, "--prefer", "name", *sizes)
    assert report["result_rows"] == len(padded) and peak <= 600
