"""Files whose statistics or types differ from what the rest of their table says."""

import datetime

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE
from oracle import brute_force, make_table, read_rows


def rows(count, **columns):
    return make_table(np.ones((count, 2), np.float32), **columns)


@pytest.fixture
def join(nearjoin, tmp_path):
    """Gives the result's pairs of ids, or else the error."""
    pq.write_table(rows(1), tmp_path / "one")

    def run(*options, queries="one", code=0):
        out = tmp_path / "out.parquet"
        paths = ["--queries", tmp_path / queries, "--base", tmp_path / "base", "--out", out]
        done = nearjoin.run("join", *paths, *options, code=code)
        if code:
            return done.stderr
        return sorted((row["query_id"], row["base_id"]) for row in pq.read_table(out).to_pylist())

    return run


@pytest.mark.parametrize("has_bounds", [True, False])
def test_a_null_count_that_polars_overstates_drops_no_row(join, tmp_path, has_bounds):
    count = 400_000  # Two pages, and Polars counts the nulls once for each.
    table = rows(count, shop=pa.array(np.arange(count) % 3, mask=np.arange(count) % 2 == 0))
    statistics = {"null_count": True, "min": has_bounds, "max": has_bounds, "distinct_count": False}
    pl.from_arrow(table).write_parquet(tmp_path / "base", row_group_size=count, statistics=statistics)
    assert join("--base-where", "shop = 0 AND id < 20") == [(0, 3), (0, 9), (0, 15)]
    if has_bounds:
        (tmp_path / "base").write_bytes((tmp_path / "base").read_bytes().replace(b"Polars", b"Nobody"))
        assert join("--base-where", "shop = 0 AND id < 20") == [(0, 3), (0, 9), (0, 15)]


@pytest.mark.parametrize(
    ("value", "texts"),
    [(True, ["true", "TRUE"]), (datetime.time(9), ["09:00", "09:00:00"]), (7, ["7", "007"])],
)
def test_a_delta_partition_of_text_keeps_its_values_apart(join, tmp_path, value, texts):
    write_deltalake(tmp_path / "base", rows(2, key=texts), partition_by="key")
    assert join("--match-on", "key", queries="base") == [(0, 0), (1, 1)]
    pq.write_table(rows(1, key=[value]), tmp_path / "typed")
    assert "which are one value" in join("--match-on", "key", queries="typed", code=USAGE)
    write_deltalake(tmp_path / "base", rows(1, key=texts[1:]), partition_by="key", mode="overwrite")
    assert join("--match-on", "key", queries="typed") == [(0, 0)]


@pytest.mark.parametrize(
    ("large", "other"),
    [
        (pa.array([2**63 + 1], pa.uint64()), pa.array([1], pa.int32())),
        (pa.array([2**53 + 1]), pa.array([0.5])),
        (pa.array([datetime.datetime(9999, 12, 31)]), pa.array([1], pa.timestamp("ns"))),
    ],
)
def test_a_value_that_the_files_common_type_lacks_is_no_damage(join, tmp_path, large, other):
    (tmp_path / "base").mkdir()
    for name, values in {"large": large, "other": other}.items():
        pq.write_table(rows(1, c=values), tmp_path / "base" / name)
    error = join("--base-columns", "c", code=INPUT)
    assert f'base/large: column "c" has type "{large.type}" here' in error
    assert "damaged" not in error


@pytest.mark.parametrize("version", ["V1", "V2"])
def test_a_null_among_duckdbs_arrays_is_an_invalid_row(nearjoin, tmp_path, version):
    items = make_table(np.random.default_rng(0).random((3000, 8), "float32"))
    pq.write_table(items[:50], tmp_path / "queries.parquet")
    with_nulls = "SELECT id, (CASE WHEN id % 7 < 5 THEN vector::FLOAT[] END)::FLOAT[8] AS vector FROM items"
    duckdb.sql(f"COPY ({with_nulls}) TO '{tmp_path}/base.parquet' (PARQUET_VERSION {version})")
    tables = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / "base.parquet"]
    join = ["join", *tables, "-k", 3, "--out", tmp_path / "out"]

    assert "row 5: the vector is null" in nearjoin.run(*join, code=INPUT).stderr
    for remedy in (["--invalid", "skip"], ["--base-where", "vector IS NOT NULL"]):
        nearjoin.run(*join, *remedy)
        assert read_rows(tmp_path / "out") == brute_force(
            items[:50], items.filter(np.arange(3000) % 7 < 5), 3
        )
