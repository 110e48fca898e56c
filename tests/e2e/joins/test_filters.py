"""A filtered join equals brute force on the rows that DuckDB selects with the same condition."""

import datetime
import decimal
import uuid

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows
from vectors import clustered, neighbours_in

K = 4
NEW_YEAR = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)


def items(rows, seed):
    random = np.random.default_rng(seed)
    times = [NEW_YEAR + datetime.timedelta(days=4 * row / rows) for row in range(rows)]
    return make_table(
        clustered(rows, 0.1, seed)[0],
        dt=[time.date() for time in times],
        seen=times,
        lang=pa.array(random.choice(["de", "en", "é"], rows), mask=random.random(rows) < 0.1),
        price=pa.array([decimal.Decimal(row) / 4 for row in range(rows)], pa.decimal128(9, 2)),
        stock=pa.array(random.integers(0, 5, rows, np.int16), mask=random.random(rows) < 0.1),
        live=random.random(rows) < 0.8,
    )


QUERIES, BASE = items(120, 1), items(1200, 2)


def select(table, condition):
    with duckdb.connect() as database:
        database.execute("SET TimeZone = 'UTC'")
        database.register("items", table)
        return table.take(
            database.execute(f"SELECT id FROM items WHERE {condition} ORDER BY id").fetchnumpy()["id"]
        )


def write_hive(table, path):
    options = {"row_group_size": 50, "basename_template": "{i}.parquet", "use_threads": False}
    pq.write_to_dataset(table, path, partition_cols=["dt"], **options)


def write_ipc(table, path):
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table, max_chunksize=70)


WRITERS = {
    "one file": lambda table, path: pq.write_table(table, path, row_group_size=50),
    "dictionaries and INT96": lambda table, path: pq.write_table(
        table.set_column(4, "lang", table["lang"].dictionary_encode()),
        path,
        50,
        use_deprecated_int96_timestamps=True,
    ),
    "Hive": write_hive,
    "polars": lambda table, path: pl.from_arrow(table).write_parquet(
        path, partition_by="dt", row_group_size=50
    ),
    "Delta": lambda table, path: write_deltalake(path, table, partition_by=["dt", "live"]),
    "Arrow": write_ipc,
}
QUERY_WHERE = "dt != DATE '2027-01-02' AND lang IS NOT NULL"
BASE_WHERE = "dt >= '2027-01-03' AND (lang IN ('en', 'é') OR NOT stock < 3) AND live"


def write_join(folder, write=write_hive):
    write(QUERIES, folder / "queries")
    write(BASE, folder / "base")
    return [
        "join",
        "--queries",
        folder / "queries",
        "--base",
        folder / "base",
        "--out",
        folder / "out",
        "-k",
        K,
    ]


@pytest.mark.parametrize("writer", WRITERS)
def test_every_layout_gives_duckdbs_rows(nearjoin, tmp_path, writer):
    join = write_join(tmp_path, WRITERS[writer])
    for condition in (
        BASE_WHERE,
        "dt = '2027-01-04'",
        "seen BETWEEN '2027-01-02' AND TIMESTAMP '2027-01-02 06:00:00' OR price > 290.1",
        "lang > 'en' AND stock NOT IN (0, 1) AND price > stock AND id < 600",
    ):
        queries, base = select(QUERIES, QUERY_WHERE), select(BASE, condition)
        report = nearjoin.json(*join, "--query-where", QUERY_WHERE, "--base-where", condition)
        assert read_rows(tmp_path / "out") == brute_force(queries, base, K), condition
        assert report["queries"] == len(queries)


@pytest.mark.parametrize("on_cluster", [False, True])
@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--stripes", 3, "--block-rows", 16], {}),
        (["--row-ids", "--exclude-self"], {"exclude_self": True}),
        (["--approx", "--lists", 8, "--nprobe", 8, "--base-columns", "lang"], {"base_columns": ["lang"]}),
        (["--match-on", "stock", "--keep-unmatched"], {"match_on": ["stock"], "keep_unmatched": True}),
    ],
)
def test_filters_combine_with_other_options(nearjoin, cluster, tmp_path, on_cluster, options, expected):
    join = [*write_join(tmp_path), "--query-where", QUERY_WHERE, "--base-where", BASE_WHERE, *options]
    nearjoin.run(*join, *(["--cluster", cluster.folder] if on_cluster else []))
    rows = brute_force(select(QUERIES, QUERY_WHERE), select(BASE, BASE_WHERE), K, **expected)
    assert read_rows(tmp_path / "out") == rows
    assert nearjoin.json("verify", *join[1:])["ok"]


@pytest.mark.parametrize("method", [[], ["--approx", "--lists", 8]])
@pytest.mark.parametrize("condition", ["dt > '2030-01-01'", "stock > 2 AND stock < 3", "id IN (5, 119)"])
def test_a_filter_may_leave_few_rows_or_none(nearjoin, tmp_path, condition, method):
    join = [*write_join(tmp_path), *method]
    nearjoin.run(*join, "--query-where", condition)
    assert [row[:2] for row in read_rows(tmp_path / "out")] == [
        row[:2] for row in brute_force(select(QUERIES, condition), BASE, K)
    ]
    nearjoin.run(*join, "--base-where", condition, "--keep-unmatched")
    assert read_rows(tmp_path / "out") == brute_force(
        QUERIES, select(BASE, condition), K, keep_unmatched=True
    )


def test_a_query_id_may_repeat_among_rows_that_are_dropped(nearjoin, tmp_path):
    join = write_join(tmp_path, WRITERS["one file"])
    pq.write_table(QUERIES.set_column(0, "id", pa.array(np.arange(120) % 30)), tmp_path / "queries")
    nearjoin.run(*join, "--query-where", "dt = '2027-01-01'")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES[:30], BASE, K)
    nearjoin.run(*join, "--query-where", "dt <= '2027-01-02'", code=INPUT)


def test_approx_reaches_its_recall_among_the_rows_that_pass(nearjoin, tmp_path):
    queries, base = clustered(2000, 0.1, 3)[0], clustered(200_000, 0.1, 4)[0]
    shop = np.random.default_rng(5).integers(0, 10, len(base))
    pq.write_table(make_table(queries), tmp_path / "queries")
    pq.write_table(make_table(base, shop=shop), tmp_path / "base", row_group_size=20_000)
    join = [
        "join",
        "--queries",
        tmp_path / "queries",
        "--base",
        tmp_path / "base",
        "--base-where",
        "shop = 3",
    ]
    nearjoin.run(*join, "--out", tmp_path / "exact")
    assert nearjoin.json(*join, "--out", tmp_path / "out", "--approx", "--lists", 100)["method"] == "approx"
    ids, scores = neighbours_in(tmp_path / "out", 20)
    assert (shop[ids] == 3).all()
    assert (scores >= neighbours_in(tmp_path / "exact", 20)[1][:, -1:]).mean() >= 0.94


@pytest.mark.parametrize("condition", [BASE_WHERE, "dt = '2027-01-02'"])
@pytest.mark.parametrize("ids", [[], ["--row-ids"]])
def test_an_index_serves_only_the_filter_that_it_was_built_with(nearjoin, tmp_path, condition, ids):
    join = [*write_join(tmp_path), *ids, "--approx", "--nprobe", 8, "--index", tmp_path / "index"]
    build = ["index", "--base", tmp_path / "base", "--out", tmp_path / "index", "--lists", 8, *ids]
    nearjoin.run(*build)
    assert "--base-where" in nearjoin.run(*join, "--base-where", condition, code=INPUT).stderr

    nearjoin.run(*build, "--base-where", condition)
    nearjoin.run(*join, "--base-where", condition)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, select(BASE, condition), K)
    for other in ([], ["--base-where", condition + " AND stock > 1"]):
        assert "filter" in nearjoin.run(*join, *other, code=INPUT).stderr

    nearjoin.run(*build)
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, K)


def test_verify_tells_a_result_of_another_filter(nearjoin, tmp_path):
    join = write_join(tmp_path)
    nearjoin.run(*join, "--base-where", "live")
    assert not nearjoin.json("verify", *join[1:], "--base-where", "NOT live", code=None)["ok"]
    nearjoin.run(*join, "--query-where", "stock = 1")
    verdict = nearjoin.json("verify", *join[1:], "--query-where", "stock = 1", "--sample", 10)
    assert verdict["sampled_queries"] == 10
    nearjoin.run(*join, "--base-where", "live")
    assert not nearjoin.json("verify", *join[1:], "--base-where", "live", "--query-where", "live", code=None)[
        "ok"
    ]


def test_a_uuid_is_written_as_text(nearjoin, tmp_path):
    join = write_join(tmp_path, WRITERS["one file"])
    keys = [uuid.UUID(int=row * 7**40) for row in range(len(BASE))]
    pq.write_table(
        BASE.append_column("key", pa.array([key.bytes for key in keys], pa.uuid())), tmp_path / "base", 50
    )
    nearjoin.run(*join, "--base-where", f"key IN ('{keys[5]}', '{keys[900]}')")
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE.take([5, 900]), K)


@pytest.mark.parametrize(
    ("condition", "code", "cause"),
    [
        ("", USAGE, "the value is empty"),
        ("lang LIKE 'e%'", USAGE, "LIKE"),
        ("lang = en", INPUT, 'no column "en"'),
        ("stock = 'few'", USAGE, 'compares the column "stock"'),
    ],
)
def test_a_wrong_filter_is_refused_before_anything_is_written(nearjoin, tmp_path, condition, code, cause):
    assert cause in nearjoin.run(*write_join(tmp_path), "--base-where", condition, code=code).stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("dated", ["queries", "base"])
def test_dates_match_date_partitions(nearjoin, tmp_path, dated):
    join = write_join(tmp_path)
    table = {"queries": QUERIES, "base": BASE}[dated]
    pq.write_table(table.rename_columns({"dt": "day"}), tmp_path / "dated")
    join[join.index(tmp_path / dated)] = tmp_path / "dated"
    join += ["--match-on", "day=dt" if dated == "queries" else "dt=day"]
    nearjoin.run(*join)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, K, match_on=["dt"])
    assert nearjoin.json("verify", *join[1:])["ok"]

    partitioned = tmp_path / ("base" if dated == "queries" else "queries")
    (partitioned / "dt=2027-01-02").rename(partitioned / "dt=2027-1-2")
    assert "--match-on" in nearjoin.run(*join, code=USAGE).stderr


@pytest.mark.parametrize(
    ("values", "query_folders", "base_folders"),
    [
        ([True, False], None, ["true", "False"]),
        ([9, 10], None, ["09", "10"]),
        ([NEW_YEAR, NEW_YEAR.replace(hour=2)], None, ["2027-01-01 00%3A00%3A00.000000Z", "2027-01-01T02"]),
        ([0, 1], ["2027-01-01T00", "2027-01-01T02"], ["2027-01-01", "2027-01-01 02%3A00%3A00.0"]),
        ([0, 1], ["True", "False"], ["true", "false"]),
        ([0, 1], ["07", "007"], ["07", "007"]),
    ],
)
def test_folders_match_the_values_that_they_spell(nearjoin, tmp_path, values, query_folders, base_folders):
    join = write_join(tmp_path, lambda table, path: path.mkdir())
    queries, base = (table.append_column("key", [values * (len(table) // 2)]) for table in (QUERIES, BASE))
    for name, table, folders in (("queries", queries, query_folders), ("base", base, base_folders)):
        for half in (0, 1):
            (folder := tmp_path / name / (f"key={folders[half]}" if folders else str(half))).mkdir()
            pq.write_table((table.drop_columns("key") if folders else table)[half::2], folder / "0.parquet")
    nearjoin.run(*join, "--match-on", "key")
    assert read_rows(tmp_path / "out") == brute_force(queries, base, K, match_on=["key"])
