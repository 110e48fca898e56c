"""A flipped bit in any stored file leaves a command's rows right, or the command names the damage."""

import random
import re
import shutil

import duckdb
import numpy as np
import polars as pl
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from index_workspace import ALL_LISTS, K, Workspace
from oracle import brute_force, make_table, read_rows
from vectors import clustered


@pytest.fixture
def work(nearjoin, tmp_path):
    """An index that was refreshed after its base lost some rows and moved the rest."""
    work = Workspace(nearjoin, tmp_path)
    rows = make_table(clustered(200, 0.2, seed=1)[0])
    work.add("a", rows)
    work.build("--runs", 1)
    work.allow_deletion_vectors()
    work.add("a", rows.take(np.arange(195)[::-1]))
    work.build("--runs", 1)
    return work


def flips(folder, times):
    """Damages each file in turn: anywhere, and near its end, where a footer is. Yields the file."""
    seeded, sound = random.Random(1), folder.with_name("sound")
    shutil.copytree(folder, sound)
    files = [file for file in folder.rglob("*") if file.is_file() and file.stat().st_size]
    for file in sorted(files, key=lambda file: file.name[:8]):
        for time in range(times):
            data = bytearray(file.read_bytes())
            data[-1 - int(seeded.random() * min(len(data), 1500 if time % 2 else len(data)))] ^= (
                1 << seeded.randrange(8)
            )
            file.write_bytes(data)
            yield file
            shutil.rmtree(folder)
            shutil.copytree(sound, folder)


def is_named(run, file):
    if run.returncode != 0:
        assert run.returncode == INPUT, run.stderr
        assert file.name in run.stderr or f"{file.parent.parent} is damaged" in run.stderr
    return run.returncode != 0


def kind(file):
    return re.match(r"0|_?[a-z]+", file.name)[0]


@pytest.mark.parametrize("refreshes", [False, True])
def test_an_index(work, refreshes):
    work.set_queries(clustered(200, 0.2, seed=1)[0])
    if refreshes:
        work.add("a", work.base_table().slice(60))
    right, named = brute_force(work.queries, work.base_table(), K), set()
    for file in flips(work.index, 3):
        refused = refreshes and is_named(work.build("--runs", 1, code=None), file)
        if refused or is_named(work.join(*ALL_LISTS, code=None), file):
            named.add(kind(file))
        else:
            assert read_rows(work.out) == right, file
    assert named >= {"0", "lists", "_lists", "_manifest", "_moves", "deletion"}


@pytest.mark.parametrize("name", ["table", "file.parquet"])
def test_a_result_and_its_records(work, nearjoin, tmp_path, name):
    work.out = tmp_path / "results" / name
    work.join("--job-id", "night")
    right, named = nearjoin.json("digest", work.out), set()
    for file in flips(work.out.parent, 6):
        if file.name == "ending.json":  # The log stands in for it.
            work.join("--job-id", "night")
            assert (nearjoin.json("digest", work.out), len(list(work.out.glob("_delta_log/*")))) == (right, 1)
            named.add(file.name)
        elif "_nearjoin" in file.parts and is_named(work.join("--job-id", "night", code=None), file):
            named.add(file.name)
        elif is_named(nearjoin.run("digest", work.out, code=None), file):
            named.add(file.suffix)
        else:
            assert nearjoin.json("digest", work.out) == right, file
    assert named >= ({".pq", ".json", "plan.json", "ending.json"} if name == "table" else {".parquet"})


def test_compacting_mends_an_index_with_a_damaged_file(work):
    (file,) = work.files()
    with open(file, "r+b") as data:
        data.seek(5000)
        data.write(b"rot")
    assert "checksum" in work.join(*ALL_LISTS, code=INPUT).stderr
    work.build("--compact")
    work.assert_exact_with_all_lists()


def test_other_tools_read_sealed_files(work, tmp_path):
    work.out = tmp_path / "out.parquet"
    work.join()
    for file in [str(work.out), *work.files()]:
        rows = pq.read_table(file, page_checksum_verification=True).to_pylist()
        assert len(rows) >= 200
        assert pl.read_parquet(file).to_dicts() == rows
        assert duckdb.read_parquet(file).pl().to_dicts() == rows
