"""An index neither commits nor serves a join unless it has each row of its base once."""

import json
from pathlib import Path

import pytest
from deltalake import DeltaTable
from harness import INPUT
from index_workspace import ALL_LISTS, BY_LISTS, Workspace, assert_joins_give
from oracle import make_table
from vectors import clustered

BASE = make_table(clustered(2000, 0.1, seed=1)[0])
RUNS = ["--runs", 2]


@pytest.fixture
def work(nearjoin, tmp_path):
    """All of the index's rows have moved."""
    work = Workspace(nearjoin, tmp_path)
    for rows in (BASE[::-1], BASE):
        work.add("a", rows[:1200])
        work.add("b", rows[1200:])
        work.build(*RUNS)
    return work


def swap(one, other):
    first, second = one.read_bytes(), other.read_bytes()
    one.write_bytes(second)
    other.write_bytes(first)


@pytest.mark.parametrize("damage", [lambda one, _: Path.unlink(one), swap], ids=["lost", "swapped"])
def test_no_job_goes_on_without_a_runs_moves(work, damage):
    damage(*work.companion("").glob("_moves-*"))
    assert "_moves-run-" in work.join(*BY_LISTS, "--base-where", "id >= 0", code=INPUT).stderr
    assert "_moves-run-" in work.build(*RUNS, code=INPUT).stderr
    work.assert_live_rows_are_the_bases()
    work.build("--compact")
    assert_joins_give(work, BASE)


def test_moves_that_the_log_does_not_name_count_for_nothing(work):
    first, second = sorted(work.companion("").glob("_moves-*"))
    for name in ("_moves-run-0-00.parquet", f"_moves-run-0-{'f' * 16}.parquet"):
        first.with_name(name).write_bytes(second.read_bytes())
    assert_joins_give(work, BASE, "--base-where", "id >= 0")
    work.build(*RUNS)
    work.assert_live_rows_are_the_bases()


def add_to_sums(work, field, amounts):
    manifest = json.loads(work.companion("_manifest.json").read_text())
    del manifest["nearjoinCrc32"]
    for of_file, amount in zip(manifest["sums"], amounts, strict=True):
        of_file[field] = int(of_file[field]) + amount
    work.companion("_manifest.json").write_text(json.dumps(manifest))


def test_a_refresh_whose_runs_hold_other_rows_than_the_files_gave_does_not_commit(work):
    add_to_sums(work, "hashes", [0, 1])
    assert "do not add up" in work.build(*RUNS, code=INPUT).stderr
    assert DeltaTable(work.index).version() == 1
    work.build("--compact")
    assert_joins_give(work, BASE)


def test_a_join_takes_no_row_from_an_index_that_miscounts_a_file(work):
    add_to_sums(work, "rows", [-1, 1])
    for file in work.index.glob("data/*/*.pq"):
        content = bytearray(file.read_bytes())
        content[len(content) // 2] ^= 1
        file.write_bytes(content)
    assert_joins_give(work, BASE)


def test_compacting_mends_damaged_lists(work):
    work.companion("_lists.bin").write_bytes(b"damaged")
    assert "--compact" in work.join(*ALL_LISTS, code=INPUT).stderr
    work.build("--compact")
    assert_joins_give(work, BASE)
