"""An output that one job after another writes, while its inputs change and other tools maintain it."""

import os
import time
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE, WRONG_RESULT
from oracle import brute_force, make_table, read_rows, read_table, write_inputs

K = 2
QUERY_VECTORS = np.random.default_rng(1).normal(size=(6, 8))
QUERIES = make_table(QUERY_VECTORS, shop=["a"] * 6)
BASE = make_table(np.random.default_rng(2).normal(size=(40, 8)), shop=["b"] * 40)
INVALID = make_table(np.full((3, 8), np.nan), shop=["a"] * 3)

# Statistics cannot rule this out, so only reading the rows shows that none passes.
NEVER = "id IN (1, 2) AND id <> 1 AND id <> 2"
EMPTY = {
    "no queries": ("queries", QUERIES.slice(0, 0), BASE, []),
    "no query passes": ("queries", QUERIES, BASE, ["--query-where", NEVER]),
    "no valid query": ("queries", INVALID, BASE, ["--invalid", "skip"]),
    "no base rows": ("base", QUERIES, BASE.slice(0, 0), []),
    "no base row passes": ("base", QUERIES, BASE, ["--base-where", NEVER]),
    "no valid base row": ("base", QUERIES, INVALID, ["--invalid", "skip"]),
    "only unmatched rows": ("base", QUERIES, BASE, ["--base-where", "shop = 'B'", "--keep-unmatched"]),
}
OUTPUTS = {"table": ("out", []), "partition": ("out", ["--partition", "day=1"]), "file": ("out.parquet", [])}


@pytest.fixture
def night(nearjoin, tmp_path):
    def run(day, *options, queries=QUERIES, base=BASE, command="join", **how):
        tables = write_inputs(tmp_path, queries, base)[1:]
        return nearjoin.json(command, *tables, "-k", K, "--partition", f"day={day}", *options, **how)

    return run


@pytest.mark.parametrize("output", OUTPUTS)
@pytest.mark.parametrize("case", EMPTY)
def test_an_empty_input_replaces_rows_only_if_allowed(nearjoin, tmp_path, case, output):
    side, queries, base, options = EMPTY[case]
    name, place = OUTPUTS[output]

    def join(queries, base, *options, **how):
        return nearjoin.run(*write_inputs(tmp_path, queries, base, name), "-k", K, *place, *options, **how)

    assert f"warning: --{side} had no rows" in join(queries, base, *options).stderr
    join(QUERIES, BASE)
    refusal = join(queries, base, *options, code=INPUT).stderr
    assert f"error: --{side} " in refusal
    assert "--allow-empty" in refusal
    assert [row[:4] for row in read_rows(tmp_path / name)] == brute_force(QUERIES, BASE, K)
    assert "warning: --" not in join(queries, base, *options, "--allow-empty").stderr
    assert read_table(tmp_path / name)["base_id"].drop_null().length() == 0


def test_an_empty_night_minds_only_its_own_partition(night, cluster, tmp_path):
    on_cluster = ["--cluster", cluster.file]
    night(1, *on_cluster)
    for _ in range(2):
        assert night(2, "--query-where", NEVER, *on_cluster)["empty_input"] == "queries"
    assert night(1, "--base-where", NEVER, *on_cluster, code=INPUT)["state"] == "failed"
    assert read_rows(tmp_path / "out") == [(*row, "1") for row in brute_force(QUERIES, BASE, K)]


@pytest.mark.parametrize("options", [["--match-on", "shop"], ["--min-score", 1]])
def test_a_job_that_finds_no_match_is_not_empty(nearjoin, tmp_path, options):
    """One row of many passes the filter, which a sample would miss."""
    base = make_table(np.random.default_rng(3).normal(size=(100_000, 8)), shop=["b"] * 100_000)
    join = write_inputs(tmp_path, QUERIES, base, row_group_size=50_000)
    nearjoin.run(*join)
    report = nearjoin.json(*join, "--base-where", "id = 77777 OR shop <> shop", *options)
    assert (report["result_rows"], report["version"], report["empty_input"]) == (0, 1, None)


def test_an_empty_base_replaces_an_index_only_if_allowed(nearjoin, tmp_path):
    write_deltalake(tmp_path / "base", BASE)
    index = ["index", "--base", tmp_path / "base", "--out", tmp_path / "index"]
    nearjoin.run(*index)
    DeltaTable(tmp_path / "base").delete()
    assert "--allow-empty" in nearjoin.run(*index, code=INPUT).stderr
    assert DeltaTable(tmp_path / "index").version() == 0
    assert nearjoin.json(*index, "--allow-empty")["version"] == 1


@pytest.mark.parametrize("place", [[], ["--partition", "day=1"]])
def test_a_job_keeps_what_others_set_on_the_table(nearjoin, tmp_path, place):
    join, out = [*write_inputs(tmp_path, QUERIES, BASE), *place], tmp_path / "out"
    nearjoin.run(*join)
    DeltaTable(out).alter.set_table_properties({"owner": "fraud"}, raise_if_not_exists=False)
    DeltaTable(out).alter.set_table_description("Neighbours")
    DeltaTable(out).alter.set_column_metadata("score", {"comment": "cosine"})
    nearjoin.run(*join, "--base-columns", "shop")
    table = DeltaTable(out)
    assert (table.metadata().configuration["owner"], table.metadata().description) == ("fraud", "Neighbours")
    notes = {field.name: field.metadata for field in table.schema().fields if field.metadata}
    assert notes == {"score": {"comment": "cosine"}}


def vacuum(out, hours=0, full=True):
    DeltaTable(out).vacuum(hours, dry_run=False, enforce_retention_duration=False, full=full)


@pytest.mark.parametrize("full", [True, False])
def test_a_vacuum_erases_deleted_and_replaced_rows(night, tmp_path, full):
    out = tmp_path / "out"
    for _ in range(12):  # Past a checkpoint.
        night(1)
    DeltaTable(out).delete("query_id = 3")
    vacuum(out, full=full)
    files = [file for suffix in ("pq", "parquet") for file in out.glob(f"[!_]*/**/*.{suffix}")]
    assert sorted(map(str, files)) == sorted(DeltaTable(out).file_uris())
    assert not list(out.glob("_data/**/*.pq"))
    assert read_rows(out) == [(*row, "1") for row in brute_force(QUERIES, BASE, K) if row[0] != 3]


def test_a_plain_reader_fails_or_gets_the_true_rows(nearjoin, tmp_path):
    join, out = write_inputs(tmp_path, QUERIES, BASE), tmp_path / "out"
    nearjoin.run(*join, "-k", 1)
    for file in out.rglob("*"):
        os.utime(file, (time.time() - 7200,) * 2)
    nearjoin.run(*join, "-k", 2)
    vacuum(out, hours=1)
    with pytest.raises(pa.ArrowInvalid, match="READ_AS_DELTA_TABLE"):
        pd.read_parquet(out)
    vacuum(out)
    assert sorted(pd.read_parquet(out).itertuples(index=False, name=None)) == brute_force(QUERIES, BASE, 2)
    nearjoin.run(*join, "-k", 3)
    with pytest.raises(pa.ArrowInvalid, match="READ_AS_DELTA_TABLE"):
        pd.read_parquet(out)


def test_an_index_outlasts_a_vacuum(nearjoin, tmp_path):
    join, index = write_inputs(tmp_path, QUERIES, BASE), tmp_path / "index"
    nearjoin.run("index", "--base", tmp_path / "base.parquet", "--out", index)
    vacuum(index)
    nearjoin.run(*join, "-k", K, "--index", index)
    assert read_rows(tmp_path / "out") == brute_force(QUERIES, BASE, K)


COLUMNS = {
    "narrower": (pa.array([2**40] * 6), pa.array([7] * 6, pa.int8())),
    "wider": (pa.array([7] * 6, pa.int32()), pa.array([8] * 6, pa.uint64())),
    "floats": (pa.array([0.1] * 6), pa.array([0.5] * 6, pa.float32())),
    "decimals": (pa.array([Decimal("100.25")] * 6), pa.array([Decimal("1.5")] * 6)),
    "then nulls": (pa.array([[1.5]] * 6), pa.nulls(6)),
    "first nulls": (pa.nulls(6), pa.array([7] * 6)),
    "then empty lists": (pa.array([[1]] * 6), pa.array([[]] * 6)),
    "then absent": (pa.array([7] * 6), None),
    "first absent": (None, pa.array([7] * 6)),
}


@pytest.mark.parametrize("case", COLUMNS)
def test_nights_may_differ_in_a_carried_column(night, tmp_path, case):
    expected, jobs = [], []
    for day, column in enumerate(COLUMNS[case]):
        queries = QUERIES if column is None else QUERIES.append_column("coupon", column)
        jobs.append((day, *([] if column is None else ["--query-columns", "coupon"])))
        night(*jobs[-1], queries=queries)
        assert night(*jobs[-1], queries=queries, command="verify")["ok"]
        expected += [(str(day), None if column is None else column[0].as_py())] * (len(QUERIES) * K)
    rows = read_table(tmp_path / "out").sort_by("day")
    assert list(zip(rows["day"].to_pylist(), rows["query_coupon"].to_pylist(), strict=True)) == expected
    assert pl.read_delta(str(tmp_path / "out")).sort("day").select("day", "query_coupon").rows() == expected
    # Some readers cast nothing.
    for file in DeltaTable(tmp_path / "out").file_uris():
        assert all(field.type == rows.schema.field(field.name).type for field in pq.read_schema(file))


def test_nights_may_differ_in_their_ids(night, tmp_path):
    named = make_table(QUERY_VECTORS, [f"order-{row}" for row in range(6)])
    narrow = BASE.set_column(0, "id", BASE["id"].cast(pa.int16()))
    night(0, queries=QUERIES.slice(0, 0))
    night(1, queries=named)
    night(2, queries=QUERIES.slice(0, 0))
    night(3, queries=named, base=narrow)
    rows = brute_force(named, BASE, K)
    assert sorted(read_rows(tmp_path / "out")) == sorted((*row, day) for day in "13" for row in rows)
    assert "query_id" in night(4, code=USAGE)["error"]["message"]


def test_a_value_that_the_table_cannot_hold_fails_its_night(night, tmp_path):
    night(1, queries=make_table(QUERY_VECTORS, np.arange(6, dtype="int32")))
    refusal = night(2, queries=make_table(QUERY_VECTORS, np.arange(6) << 40), code=INPUT)
    assert "query_id" in refusal["error"]["message"]
    assert DeltaTable(tmp_path / "out").version() == 0


def test_verify_reads_the_versions_that_the_night_joined(nearjoin, tmp_path):
    queries, base, seen = (tmp_path / name for name in ("queries", "base", "seen"))
    options = ["--queries", queries, "--base", base, "--exclude", seen, "--out", tmp_path / "out", "-k", K]
    for day in range(3):
        write_deltalake(queries, QUERIES.slice(day), mode="overwrite")
        write_deltalake(base, BASE.slice(10 * day), mode="overwrite")
        best = [row[2] for row in brute_force(QUERIES, BASE.slice(10 * day), 1)]
        write_deltalake(seen, pa.table({"query_id": range(6), "base_id": best}), mode="overwrite")
        nearjoin.run("join", *options, "--partition", f"day={day}")
    for day in range(3):
        assert nearjoin.json("verify", *options, "--partition", f"day={day}")["queries"] == 6 - day
    nearjoin.run("verify", *options, "--partition", "day=0", "--base-version", 2, code=INPUT)
    nearjoin.run("verify", *options, "--partition", "day=0", "--metric", "l2", code=WRONG_RESULT)


@pytest.mark.parametrize("out", ["out", "out.parquet"])
@pytest.mark.parametrize("base", ["base", "base.parquet"])
def test_verify_does_not_blame_a_result_for_a_changed_base(nearjoin, tmp_path, out, base):
    def write(rows):
        if base == "base":
            write_deltalake(tmp_path / base, rows, mode="overwrite")
        else:
            pq.write_table(rows, tmp_path / base)

    pq.write_table(QUERIES, tmp_path / "queries.parquet")
    options = ["--queries", tmp_path / "queries.parquet", "--base", tmp_path / base, "--out", tmp_path / out]
    write(BASE)
    nearjoin.run("join", *options)
    write(BASE.slice(20))
    if base == "base":
        nearjoin.run("verify", *options)
    else:
        assert "is not as it was" in nearjoin.run("verify", *options, code=INPUT).stderr
