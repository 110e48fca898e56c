"""`verify`, `digest` and `recall` pass every right result, and no wrong one."""

import shutil
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import INPUT, USAGE, WRONG_RESULT
from oracle import make_table

K = 4
VECTORS = np.random.default_rng(1).normal(size=(300, 8))
QUERIES = make_table(np.random.default_rng(2).normal(size=(200, 8)), shop=np.arange(200) % 2)
BASE = make_table(VECTORS, shop=np.arange(300) % 2)
JOB = ["--queries", "queries.parquet", "--base", "base", "-k", K]


@pytest.fixture(autouse=True)
def queries(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    pq.write_table(QUERIES, "queries.parquet")


def write_base(*files):
    Path("base").mkdir(exist_ok=True)
    for number, rows in enumerate(files):
        pq.write_table(rows, f"base/{number}.parquet")


def joined(nearjoin, *options):
    nearjoin.run("join", *JOB, "--out", "out.parquet", *options)
    return pq.read_table("out.parquet").sort_by([("query_id", "ascending"), ("rank", "ascending")])


def replaced(rows, name, changes):
    values = rows[name].to_numpy().copy()
    values[list(changes)] = list(changes.values())
    return rows.set_column(rows.column_names.index(name), name, pa.array(values))


def verify(nearjoin, rows, *options, parts=1, **how):
    pq.write_table(rows, "checked.parquet", row_group_size=37)
    return verify_file(nearjoin, "checked.parquet", *options, parts=parts, **how)


def verify_file(nearjoin, out, *options, parts, **how):
    command = ["verify", *JOB, "--out", out, *options]
    if parts == 1:
        return nearjoin.json(*command, **how)
    for part in range(parts):
        Path(f"{part}.json").write_text(nearjoin.run(*command, "--part", f"{part}/{parts}").stdout)
    return nearjoin.json("combine", *(f"{part}.json" for part in range(parts)), **how)


@pytest.mark.parametrize("ids", [None, [f"item {row}" for row in range(300)]])
def test_rows_of_nulls_have_one_digest(nearjoin, ids):
    write_base(make_table(VECTORS, ids))
    digests = set()
    for out, block_rows in [("a.parquet", 200), ("b.parquet", 7), ("c", 33)]:
        options = ["--min-score", 0.85, "--keep-unmatched", "--block-rows", block_rows]
        nearjoin.run("join", *JOB, "--out", out, *options)
        digests.add(nearjoin.json("digest", out)["digest"])
    assert pq.read_table("a.parquet")["rank"].null_count > 0
    assert len(digests) == 1


@pytest.mark.parametrize(("step", "scale"), [(Decimal("0.001"), 3), (Decimal(2**64), 0)])
def test_decimal_ids_count_in_full(nearjoin, step, scale):
    for name, first in [("a.parquet", 0), ("b.parquet", 300)]:
        write_base(
            make_table(VECTORS, pa.array([(first + n) * step for n in range(300)], pa.decimal128(30, scale)))
        )
        nearjoin.run("join", *JOB, "--out", name)
    assert nearjoin.json("digest", "a.parquet")["digest"] != nearjoin.json("digest", "b.parquet")["digest"]
    recalls = [
        nearjoin.json("recall", name, "--exact", "a.parquet")["recall"] for name in ("a.parquet", "b.parquet")
    ]
    assert recalls == [1, 0]


@pytest.mark.parametrize("seed", range(4))
def test_the_order_of_ranks_is_checked_in_any_order_of_rows(nearjoin, seed):
    random = np.random.default_rng(seed)
    write_base(BASE)
    rows = joined(nearjoin)
    order = random.permutation(len(rows))
    assert verify(nearjoin, rows.take(order), "--sample", 0)["ok"]
    rank = random.integers(1, K)
    row = random.integers(len(QUERIES)) * K + rank
    swapped = replaced(rows, "rank", {row - 1: rank + 1, row: rank}).take(order)
    assert "out of order" in verify(nearjoin, swapped, "--sample", 0, code=WRONG_RESULT)["faults"][0]


@pytest.mark.parametrize(
    ("options", "forbidden"),
    [(["--match-on", "shop"], 1), (["--differ-on", "shop"], 0), (["--exclude", "pairs.parquet"], 0)],
)
def test_a_forbidden_neighbour_is_found_without_a_sample(nearjoin, options, forbidden):
    write_base(BASE)
    pq.write_table(pa.table({"query_id": [100, 3], "base_id": [0, None]}), "pairs.parquet")
    rows = joined(nearjoin, *options)
    assert verify(nearjoin, rows, *options, "--sample", 0)["ok"]
    wrong = replaced(rows, "base_id", {100 * K: forbidden})
    faults = verify(nearjoin, wrong, *options, "--sample", 0, code=WRONG_RESULT)["faults"]
    assert faults == [f"query 100 has base id {forbidden}, which the options do not allow"]


def test_parts_confirm_each_approximate_match_in_the_base(nearjoin):
    """Each base row comes twice, with another carried value."""
    write_base(*(make_table(VECTORS, copy=np.full(300, copy)) for copy in range(2)))
    options = ["--approx", "--nprobe", 1, "--lists", 16, "--base-columns", "copy"]
    rows = joined(nearjoin, *options)
    whole = verify(nearjoin, rows, *options)
    assert verify(nearjoin, rows, *options, parts=2)["recall"] == whole["recall"] < 1
    made_up = replaced(replaced(rows, "base_id", {K - 1: 999}), "score", {K - 1: -0.99})
    assert "no match of it" in verify(nearjoin, made_up, *options, parts=2, code=WRONG_RESULT)["faults"][0]


def test_parts_skip_a_file_of_vectors_of_another_length(nearjoin):
    write_base(make_table(VECTORS), make_table(VECTORS[:5, :6], np.arange(300, 305)))
    rows = joined(nearjoin, "--invalid", "skip")
    assert verify(nearjoin, rows, "--invalid", "skip", parts=2)["base_rows"] == 300


def test_a_partition_whose_ids_were_converted_is_right(nearjoin):
    for day, kind in enumerate([pa.decimal128(14, 2), pa.decimal128(12, 0)]):
        write_base(make_table(VECTORS, pa.array(range(300), kind)))
        nearjoin.run("join", *JOB, "--out", "out", "--partition", f"day={day}")
    assert nearjoin.json("verify", *JOB, "--out", "out", "--partition", "day=1")["ok"]


def test_a_result_is_held_to_the_version_that_it_was_joined_with(nearjoin):
    for rows in (BASE[:100], BASE[100:]):
        write_deltalake("base", rows, mode="append")
        nearjoin.run("join", *JOB, "--out", "out", "--block-rows", 50)
    DeltaTable("out").restore(0)
    Path("link").symlink_to("base")
    shutil.copytree("base", "copy")
    command = ["verify", "--queries", "queries.parquet", "-k", K, "--out", "out", "--base"]
    for base in ("base", "link"):
        assert nearjoin.json(*command, base)["base_rows"] == 100
    assert "is not as it was" in nearjoin.run(*command, "copy", code=INPUT).stderr
    nearjoin.run(*command, "copy", "--base-version", 0)
    assert DeltaTable("out").optimize.compact()["numFilesAdded"] == 1
    assert nearjoin.json(*command, "base")["base_rows"] == 100


def test_one_file_is_not_blamed_for_an_input_file_that_has_gone(nearjoin):
    write_base(BASE[:100], BASE[100:])
    joined(nearjoin)
    Path("base/1.parquet").unlink()
    assert "is not as it was" in nearjoin.run("verify", *JOB, "--out", "out.parquet", code=INPUT).stderr


def test_the_recall_of_one_partition_goes_by_that_partition_of_the_exact_result(nearjoin):
    for day, rows in enumerate([BASE[:150], BASE[150:]]):
        write_base(rows)
        nearjoin.run("join", *JOB, "--out", "out", "--partition", f"day={day}")
    nearjoin.run("join", *JOB, "--out", "alone")
    for exact in ("out", "alone"):
        assert nearjoin.json("recall", "out", "--exact", exact, "--partition", "day=1")["recall"] == 1
    for result, exact in ("out", "out"), ("out", "alone"), ("alone", "out"):
        assert "--partition day=" in nearjoin.run("recall", result, "--exact", exact, code=USAGE).stderr


def test_a_partition_that_no_job_wrote_passes_no_check(nearjoin):
    write_base(BASE)
    for out, day, options in ("out", 1, []), ("out", 2, ["--min-score", 1]), ("exact", 2, ["--min-score", 1]):
        nearjoin.run("join", *JOB, "--out", out, "--partition", f"day={day}", *options)
    assert nearjoin.json("recall", "out", "--exact", "exact", "--partition", "day=2")["exact_rows"] == 0
    assert nearjoin.json("digest", "out", "--partition", "day=2")["result_rows"] == 0
    for check in ["recall", "out", "--exact", "exact"], ["digest", "exact"]:
        assert "no result for day=1" in nearjoin.run(*check, "--partition", "day=1", code=INPUT).stderr
    DeltaTable("out").delete("day = '1'")
    assert "no result for day=1" in nearjoin.run("digest", "out", "--partition", "day=1", code=INPUT).stderr


def test_an_exact_table_whose_rows_were_deleted_gives_no_recall(nearjoin):
    write_base(BASE)
    for out in "out", "exact":
        nearjoin.run("join", *JOB, "--out", out)
    DeltaTable("exact").delete()
    assert "have been deleted" in nearjoin.run("recall", "out", "--exact", "exact", code=INPUT).stderr


def test_a_deduplication_has_no_ranks_to_check(nearjoin):
    nearjoin.run("dedup", "--table", "queries.parquet", "--min-score", 0.9, "--out", "out.parquet")
    nearjoin.run("digest", "out.parquet", "--queries", "queries.parquet", "-k", 1, code=USAGE)


def test_parts_do_not_blame_a_result_for_a_changed_base(nearjoin):
    write_base(BASE[:100])
    joined(nearjoin)
    pq.write_table(BASE[100:], "base/more.parquet")
    assert "is not as it was" in verify_file(nearjoin, "out.parquet", parts=2, code=INPUT)["error"]["message"]


def test_a_compacted_night_that_was_restored_is_held_to_its_own_inputs(nearjoin):
    night = [*JOB, "--out", "out", "--partition", "day=1"]
    write_deltalake("base", BASE[:100])
    nearjoin.run("join", *night, "--block-rows", 50)
    assert DeltaTable("out").optimize.compact()["numFilesAdded"] == 1
    write_deltalake("base", BASE[100:], mode="append")
    nearjoin.run("join", *night)
    for restored, base_rows in (1, 100), (2, 300), (3, 100):
        DeltaTable("out").restore(restored)
        assert nearjoin.json("verify", *night)["base_rows"] == base_rows


def test_a_night_whose_log_entry_has_expired_is_not_blamed_for_a_later_input(nearjoin):
    night = [*JOB, "--out", "out", "--partition"]
    write_deltalake("base", BASE[:100])
    for day in 1, 2:
        nearjoin.run("join", *night, f"day={day}")
    DeltaTable("out").create_checkpoint()
    Path(f"out/_delta_log/{0:020}.json").unlink()
    nearjoin.run("verify", *night, "day=1", "--metric", "dot", code=WRONG_RESULT)
    write_deltalake("base", BASE[100:], mode="append")
    assert "is not as it was" in nearjoin.run("verify", *night, "day=1", code=INPUT).stderr
    nearjoin.run("verify", *night, "day=1", "--base-version", 0)


def test_two_rows_of_one_group_are_found_however_far_apart_they_lie(nearjoin):
    write_base(BASE)
    rows = joined(nearjoin).sort_by("rank")
    verdict = verify(nearjoin, rows, "--distinct-on", "shop", "--sample", 0, code=WRONG_RESULT)
    groups = set(zip(rows["query_id"].to_numpy(), rows["base_id"].to_numpy() % 2, strict=True))
    assert verdict["fault_count"] == len(rows) - len(groups)


def test_a_value_that_the_result_could_not_hold_matters_only_in_a_neighbour(nearjoin):
    vectors, nanoseconds = VECTORS.copy(), np.arange(300) * 1000
    vectors[7], nanoseconds[7] = 100, 1
    write_base(make_table(vectors, seen=pa.array(nanoseconds, pa.timestamp("ns", "UTC"))))
    options = ["--metric", "l2", "--base-columns", "seen"]
    nearjoin.run("join", *JOB, "--out", "out", *options)
    rows = DeltaTable("out").to_pyarrow_table()
    assert verify(nearjoin, rows, *options)["ok"]
    write_base(make_table(vectors, seen=pa.array(nanoseconds + 1, pa.timestamp("ns", "UTC"))))
    assert not verify(nearjoin, rows, *options, code=WRONG_RESULT)["ok"]


def test_verify_refuses_an_order_that_the_job_refuses(nearjoin):
    job = ["--table", "queries.parquet", "--min-score", 0.9, "--prefer", "shop", "--out", "out.parquet"]
    nearjoin.run("dedup", *job)
    shops = pa.DictionaryArray.from_arrays(np.arange(200) % 2, ["b", "a"], ordered=True)
    pq.write_table(QUERIES.set_column(2, "shop", shops), "queries.parquet")
    assert "order" in nearjoin.run("verify", *job, code=USAGE).stderr
