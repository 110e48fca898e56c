"""Long filters work, and a file past a limit is refused by name."""

import re
import struct
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import INPUT, USAGE
from oracle import make_table, read_rows

ROWS = 600
VECTORS = np.random.default_rng(3).normal(size=(ROWS, 4)).astype(np.float32)


@pytest.fixture
def join(nearjoin, tmp_path):
    """Finds every row of the file or table `base` for one query."""
    pq.write_table(make_table(VECTORS[:1]), tmp_path / "queries")
    places = [
        "--queries",
        tmp_path / "queries",
        "--base",
        tmp_path / "base",
        "--out",
        tmp_path / "out.parquet",
    ]
    return lambda *options, code=0: nearjoin.run("join", *places, "-k", ROWS, *options, code=code)


def listed(column, count):
    return f"{column} IN ({', '.join(map(str, range(0, 3 * count, 3)))})"


def is_listed(row):
    return row % 3 == 0 and row != 3


@pytest.mark.parametrize(
    ("condition", "is_kept"),
    [
        (listed("price", 100_000), is_listed),
        ("NOT " + listed("price", 100_000), lambda row: not is_listed(row)),
        (listed("half", 20_000), is_listed),
        (" OR ".join(f"price = {number}" for number in range(0, 150_000, 3)), is_listed),
        (
            " OR ".join(f"(id = {number} AND price < 300)" for number in range(0, 33_000, 3)),
            lambda row: is_listed(row) and row < 300,
        ),
    ],
    ids=["in", "not in", "halves", "or", "or of pairs"],
)
def test_a_long_filter(join, tmp_path, condition, is_kept):
    prices = np.arange(ROWS, dtype=np.float64)
    prices[[0, 3]] = -0.0, np.nan
    base = make_table(VECTORS, price=prices, half=prices.astype(np.float16))
    pq.write_table(base, tmp_path / "base", row_group_size=200)
    (tmp_path / "where").write_text(condition + "\r\n", "utf-8-sig")
    join("--base-where", f"@{tmp_path / 'where'}")
    assert sorted(row[2] for row in read_rows(tmp_path / "out.parquet")) == list(filter(is_kept, range(ROWS)))


def test_the_file_of_a_filter_must_be_there(join, tmp_path):
    assert "cannot be read" in join("--base-where", f"@{tmp_path / 'none'}", code=USAGE).stderr


def deep_parquet():
    groups = 30_000
    # In Thrift's compact protocol: optional groups "g" of one child each, and then an optional int32 "x".
    elements = b"\x35\x02\x18\x01g\x15\x02\x00" * groups + b"\x15\x02\x25\x02\x18\x01x\x00"
    count = bytes([(groups + 1) & 0x7F | 0x80, (groups + 1) >> 7 & 0x7F | 0x80, (groups + 1) >> 14])
    footer = b"\x15\x02\x19\xfc" + count + elements + b"\x16\x00\x19\x0c\x00"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"


def test_a_deep_parquet_schema_is_refused(join, tmp_path):
    (tmp_path / "base").write_bytes(deep_parquet())
    assert re.search("base: .*its schema is nested more than 500 deep", join(code=INPUT).stderr)


def test_a_deep_schema_in_a_checkpoint_is_refused(join, tmp_path):
    (tmp_path / "base/_delta_log").mkdir(parents=True)
    (tmp_path / f"base/_delta_log/{0:020}.checkpoint.parquet").write_bytes(deep_parquet())
    assert "its schema is nested more than 500 deep" in join(code=INPUT).stderr


def test_a_deep_schema_in_a_result_is_refused_and_can_be_replaced(nearjoin, join, tmp_path):
    (tmp_path / "out.parquet").write_bytes(deep_parquet())
    assert "nested more than 500 deep" in nearjoin.run("digest", tmp_path / "out.parquet", code=INPUT).stderr
    pq.write_table(make_table(VECTORS), tmp_path / "base")
    join()
    assert "base_id" in pq.read_schema(tmp_path / "out.parquet").names


@pytest.mark.parametrize("kind", ["fixed_shape_tensor", "variable_shape_tensor", "opaque"])
def test_a_deep_description_of_an_extension_type_is_no_obstacle(join, tmp_path, kind):
    description = {
        "ARROW:extension:name": f"arrow.{kind}",
        "ARROW:extension:metadata": '{"shape":' + "[" * 300_000 + "]" * 300_000 + "}",
    }
    rows = make_table(VECTORS)
    schema = rows.schema.set(1, rows.schema.field("vector").with_metadata(description))
    pq.write_table(pa.table(rows.columns, schema=schema), tmp_path / "base")
    join()


@pytest.mark.parametrize("use", [("--base-columns", "month"), ("--base-where", "month >= 202702")])
def test_pandas_periods_are_refused_if_they_are_read(join, tmp_path, use):
    months = pa.array(pd.period_range("2027-01", periods=ROWS, freq="M").array)
    pq.write_table(make_table(VECTORS, month=months), tmp_path / "base")
    join()
    assert "holds pandas periods" in join(*use, code=INPUT).stderr


@pytest.mark.parametrize(("depth", "code"), [(60, 0), (61, INPUT)])
def test_a_deep_column_is_refused_only_if_it_is_read(join, tmp_path, depth, code):
    column = pa.array(range(ROWS))
    for _ in range(depth):
        column = pa.StructArray.from_arrays([column], ["a"])
    pq.write_table(make_table(VECTORS, deep=column), tmp_path / "base")
    join()
    assert ("nested more than 60" in join("--base-columns", "deep", code=code).stderr) == bool(code)


@pytest.mark.parametrize("scale", [2**30, -(2**30)])
def test_a_wild_decimal_scale_is_refused(join, tmp_path, scale):
    base = make_table(VECTORS, price=pa.nulls(ROWS, pa.decimal128(9, scale)))
    with pa.ipc.new_file(tmp_path / "base", base.schema) as writer:
        writer.write_table(base)
    assert f"decimals of scale {scale}" in join("--base-where", "price > 1.5", code=INPUT).stderr


@pytest.mark.parametrize(
    "type_", [pa.month_day_nano_interval(), pa.struct([]), pa.decimal128(9, -2)], ids=str
)
def test_a_column_that_parquet_cannot_hold_is_refused(join, tmp_path, type_):
    base = make_table(VECTORS, odd=pa.nulls(ROWS, type_))
    with pa.ipc.new_file(tmp_path / "base", base.schema) as writer:
        writer.write_table(base)
    assert "'base_odd' has type" in join("--base-columns", "odd", code=USAGE).stderr


def test_a_wild_partition_value_is_refused(join, tmp_path):
    write_deltalake(
        tmp_path / "base", make_table(VECTORS, price=[Decimal("1.25")] * ROWS), partition_by="price"
    )
    (log,) = (tmp_path / "base/_delta_log").glob("*.json")
    log.write_text(log.read_text().replace('"price":"1.25"', '"price":"1e-2147483647"'))
    for options in (["--base-columns", "price"], ["--base-where", "price > 1"]):
        assert "partition value" in join(*options, code=INPUT).stderr
