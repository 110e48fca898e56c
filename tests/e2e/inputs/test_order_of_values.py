"""A column is put in order only if its plain values are known to have that order."""

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import USAGE
from oracle import make_table, read_rows, write_arrow

# In each table, `tier` descends in its own order, and not in that of its bytes or numbers.
COPIES = make_table([(1.0, 0.0)] * 3)
NAMES, NUMBERS = ["high", "mid", "low"], [1, 3, 2]
SEEMING = ["a", "b", "c"]


def categories(values, ordered=True):
    return pd.Categorical(values, values[::-1], ordered=ordered)


def frame(values, ordered=True):
    return COPIES.to_pandas().assign(tier=categories(values, ordered))


def with_tier(tier, metadata=None):
    return COPIES.append_column(pa.field("tier", tier.type, metadata=metadata), tier)


def in_struct(table):
    fields = [table.field("tier")]
    struct = pa.StructArray.from_arrays([table["tier"].combine_chunks()], fields=fields)
    return COPIES.append_column("shop", struct)


def parquet(table):
    return lambda folder: pq.write_table(table, folder / "b.parquet")


def arrow(table):
    return lambda folder: write_arrow(table, folder / "b.arrow")


def after_a_plain_file(folder):
    pq.write_table(make_table([(0.0, 1.0)], [9], tier=["mid"]), folder / "a.parquet")
    frame(NAMES).to_parquet(folder / "b.parquet")


def rewritten_by_pyarrow(folder):
    frame(NUMBERS).to_parquet(folder / "b.parquet")
    pq.write_table(pq.read_table(folder / "b.parquet"), folder / "b.parquet")


def in_a_later_group(folder):
    tier = pa.chunked_array([pa.array(categories(SEEMING[:1])), pa.array(categories(SEEMING[1:]))])
    pq.write_table(with_tier(tier), folder / "b.parquet", row_group_size=1)


def replaced_by_codes(folder):
    table = pa.Table.from_pandas(COPIES.to_pandas().assign(tier=pd.Categorical(NUMBERS, ordered=True)))
    pq.write_table(table.set_column(2, "tier", table["tier"].chunk(0).indices), folder / "b.parquet")


def in_ascending_pieces(folder):
    for name, rows, tiers in ("a", COPIES[:1], ["high"]), ("b", COPIES[1:], ["mid", "low"]):
        tier = pa.array(pd.Categorical(tiers, ordered=True))
        pq.write_table(rows.append_column("tier", tier), folder / f"{name}.parquet")


def intervals(folder):
    rows = duckdb.connect().from_arrow(with_tier(pa.array([3600, 31, 5])))
    rows.project("id, vector::FLOAT[] AS vector, to_seconds(tier) AS tier").write_parquet(
        f"{folder}/b.parquet"
    )


ENUMS = pl.from_arrow(with_tier(pa.array(NAMES))).cast({"tier": pl.Enum(NAMES[::-1])})
UNFLAGGED = pa.array(categories(NAMES, ordered=False))
WITHOUT_ORDER = {
    "text": (parquet(with_tier(pa.array(categories(NAMES)))), "tier"),
    "another case": (arrow(with_tier(pa.array(categories(NAMES)))), "TIER"),
    "field": (parquet(in_struct(with_tier(pa.array(categories(NAMES))))), "shop.tier"),
    "numbers": (parquet(with_tier(pa.array(categories(NUMBERS)))), "tier"),
    "field of numbers": (parquet(in_struct(with_tier(pa.array(categories(NUMBERS))))), "shop.tier"),
    "beside an index": (lambda at: frame(NAMES).rename_axis("row").to_parquet(at / "b.parquet"), "tier"),
    "later file": (after_a_plain_file, "tier"),
    "only a note": (rewritten_by_pyarrow, "tier"),
    "folders": (lambda at: frame(NAMES).to_parquet(at, partition_cols=["tier"]), "Tier"),
    "numbers in Arrow": (arrow(with_tier(pa.array(categories(NUMBERS)))), "tier"),
    "no dictionary": (lambda at: frame(SEEMING).to_parquet(at / "b.parquet", use_dictionary=False), "tier"),
    "numbers that come in order": (lambda at: frame([1, 2, 3]).to_parquet(at / "b.parquet"), "tier"),
    "later group": (in_a_later_group, "tier"),
    "pieces that each ascend": (in_ascending_pieces, "tier"),
    "codes that the note calls categories": (replaced_by_codes, "tier"),
    "polars": (lambda at: ENUMS.write_parquet(at / "b.parquet"), "tier"),
    "earlier polars": (arrow(with_tier(UNFLAGGED, {"_PL_ENUM_VALUES": "3;low3;mid4;high"})), "tier"),
    "marked copy": (arrow(in_struct(with_tier(pa.array(NAMES), {"nearjoinOrdered": ""}))), "shop.tier"),
    "extension": (parquet(with_tier(pa.array(NUMBERS), {"ARROW:extension:name": "shop.size"})), "tier"),
    "interval": (intervals, "tier"),
}


@pytest.fixture
def run(nearjoin, tmp_path):
    """Runs a command on the table in the folder `t`."""

    def run(command, *options, code=0):
        table, out = tmp_path / "t", tmp_path / "out.parquet"
        tables = ["--table", table] if command == "dedup" else ["--queries", table, "--base", table]
        done = nearjoin.run(command, *tables, "--min-score", 0.9, "--out", out, *options, code=code)
        return done.stderr if code else read_rows(out)

    (tmp_path / "t").mkdir()
    return run


@pytest.mark.parametrize("form", WITHOUT_ORDER)
def test_such_a_column_serves_only_for_equality(run, tmp_path, form):
    write, name = WITHOUT_ORDER[form]
    write(tmp_path / "t")
    for options in (
        ["dedup", "--prefer", f"{name} DESC"],
        ["join", "--base-where", f"NOT ({name} < {name})"],
        ["join", "--where", f"base.id = 0 OR base.{name} >= query.{name}"],
    ):
        assert "cannot be put in order" in run(*options, code=USAGE)
    pairs = run(
        "join", "--where", f"base.{name} = query.{name}", "--query-where", f"{name} = {name} AND id < 3"
    )
    assert [(row[0], row[2]) for row in pairs] == [(0, 0), (1, 1), (2, 2)]


def test_folders_that_a_filter_rules_out_count_too(run, tmp_path):
    frame(NAMES).to_parquet(tmp_path / "t", partition_cols=["tier"])
    assert "order of its own" in run("join", "--base-where", "tier BETWEEN 'mid' AND 'high'", code=USAGE)


def test_workers_that_open_the_files_refuse_it_too(nearjoin, cluster, tmp_path):
    (table := tmp_path / "t").mkdir()
    for file in range(60):
        tier = pa.array(categories(NAMES))[:1] if file == 7 else ["mid"]
        pq.write_table(make_table([(1.0,)], [file], tier=tier), table / f"{file:02}.parquet")
    options = ["--min-score", 0.9, "--prefer", "tier", "--out", tmp_path / "out", "--cluster", cluster.file]
    assert "07.parquet" in nearjoin.run("dedup", "--table", table, *options, code=USAGE).stderr


def cast_to_text(folder):
    """pandas' note stays as it was."""
    table = pa.Table.from_pandas(frame(NAMES))
    pq.write_table(table.set_column(2, "tier", table["tier"].cast(pa.string())), folder / "b.parquet")


@pytest.mark.parametrize(
    "write",
    [
        lambda at: frame(NAMES, ordered=False).to_parquet(at / "b.parquet"),
        lambda at: frame(NUMBERS, ordered=False).to_parquet(at / "b.parquet"),
        lambda at: frame(NAMES, ordered=False).to_parquet(at, partition_cols=["tier"]),
        lambda at: ENUMS.cast({"tier": pl.Categorical}).write_ipc(at / "b.arrow"),
        parquet(with_tier(pa.array([bytes([n] * 16) for n in NUMBERS], pa.uuid()))),
        parquet(with_tier(pa.array(NUMBERS, pa.duration("s")))),
        cast_to_text,
    ],
)
def test_plain_values_go_by_their_own_order(run, tmp_path, write):
    write(tmp_path / "t")
    assert [row[0] for row in run("dedup", "--prefer", "tier DESC") if row[1]] == [1]
    pairs = run("join", "--where", "base.tier > query.tier", "--base-where", "tier >= tier")
    assert {(row[0], row[2]) for row in pairs} == {(0, 1), (0, 2), (2, 1)}
