"""Folders that also hold deleted, replaced or uncommitted rows, and plain ones that look like them."""

import json
from pathlib import Path
from urllib.parse import parse_qs

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from foreign_files import part
from harness import INPUT
from minio import Minio
from oracle import make_table, read_rows
from s3_front import s3_front

UUID = "6f1e2a34-0b5c-4d6e-8f70-91a2b3c4d5e6"


def parquet(name, notes=None):
    pq.write_table(
        make_table([(1.0,)], [name]).replace_schema_metadata(notes), sink := pa.BufferOutputStream()
    )
    return sink.getvalue().to_pybytes()


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


class Lake:
    """Each data file has one row, with its path as the id."""

    def __init__(self, nearjoin, folder, minio):
        self.nearjoin, self.folder, self.minio = nearjoin, folder, minio
        self.root = minio.new_bucket() if minio else f"{folder}/lake"
        self.env = minio.env if minio else None
        (folder / "queries").write_bytes(parquet("query"))

    def put(self, path, content=None):
        content = parquet(path) if content is None else content
        if self.minio:
            with self.minio.filesystem.open_output_stream(
                f"{self.root.removeprefix('s3://')}/{path}"
            ) as file:
                file.write(content)
        else:
            Path(self.root, path).parent.mkdir(parents=True, exist_ok=True)
            Path(self.root, path).write_bytes(content)

    def join(self, *paths, code=0):
        """Gives the files that were read, or with a `code` the refusal."""
        out = self.folder / "out.parquet"
        tables = ["--queries", self.folder / "queries", "--base", *(f"{self.root}/{path}" for path in paths)]
        done = self.nearjoin.run("join", *tables, "-k", 100, "--out", out, code=code, env=self.env)
        return done.stderr if code else {row[2] for row in read_rows(out)}


@pytest.fixture(params=["disk", "s3"])
def lake(request, nearjoin, tmp_path):
    return Lake(nearjoin, tmp_path, request.getfixturevalue("minio") if request.param == "s3" else None)


def ways_to(file):
    folder = file.rpartition("/")[0]
    return ["t", "t/**/*.parquet", folder, f"{folder}/*.parquet", file]


@pytest.mark.parametrize(
    ("writer", "file", "mark"),
    [
        ("Paimon", f"t/day=1/bucket-0/data-{UUID}-0.parquet", "t/schema/schema-0"),
        ("Hudi", f"t/eu/{UUID}-0_0-21-34_20270101120000123.parquet", "t/eu/.hoodie_partition_metadata"),
        ("Spark stream", f"t/day=1/hour=2/{part(0)}", "t/_spark_metadata/0"),
        ("Databricks", f"t/day=1/part-00000-tid-71-{UUID}-3-1.c000.parquet", "t/day=1/_started_71"),
    ],
)
def test_no_path_leads_round_a_mark(lake, writer, file, mark):
    lake.put(file)
    assert lake.join("t") == lake.join(file) == {file}
    lake.put(mark, b"v1")
    for path in ways_to(file):
        refusal = lake.join(path, code=INPUT)
        assert f"the {writer} " in refusal
        assert "a glob" not in refusal


@pytest.mark.parametrize(
    ("writer", "file", "notes"),
    [
        ("DuckLake", f"t/items/ducklake-{UUID}.parquet", None),
        ("Iceberg", "t/data/rows.parquet", {"iceberg.schema": "{}"}),
    ],
)
def test_a_file_may_carry_the_mark_itself(lake, writer, file, notes):
    lake.put(file, parquet(file, notes))
    for path in ways_to(file):
        assert f" {writer} " in lake.join(path, code=INPUT)


def test_names_that_only_resemble_marks_are_no_obstacle(lake):
    files = {"t/bucket-0/ducklake-export.parquet", "t/snapshot/snapshot-1/a.parquet", "t/schema/b.parquet"}
    for file in files:
        lake.put(file)
    lake.put("t/schema/schema-1.json", b"{}")
    lake.put("t/bucket-0/_started_1", b"")
    assert lake.join("t/**/*.parquet") == files


def test_a_file_from_databricks_counts_from_its_commit_until_it_is_replaced(lake):
    def write(transaction, task=0):
        lake.put(f"t/{(name := f'part-0000{task}-tid-{transaction}-{UUID}-3-1-c000.parquet')}")
        return name

    def commit(transaction, added, removed=()):
        lake.put(f"t/_started_{transaction}", b"")
        lake.put(f"t/_committed_{transaction}", json.dumps({"added": added, "removed": removed}).encode())

    vacuumed, first = write(1), write(2)
    commit(2, [first])
    assert lake.join("t") == {f"t/{vacuumed}", f"t/{first}"}
    commit(3, [second := write(3)], [first])
    assert first in lake.join("t", code=INPUT)
    assert lake.join("t/*-tid-3-*") == lake.join(f"t/{second}") == {f"t/{second}"}
    assert write(3, task=1) in lake.join("t/*-tid-3-*", code=INPUT)


@pytest.mark.parametrize("old", [part(0), "rows.parquet"])
def test_databricks_replaces_the_files_of_any_writer(lake, old):
    lake.put(f"t/day=1/{old}")
    lake.put(kept := "t/day=1/kept.parquet")
    lake.put("t/day=1/_committed_2", json.dumps({"added": [], "removed": [old]}).encode())
    for path in ways_to(f"t/day=1/{old}"):
        assert "the Databricks " in lake.join(path, code=INPUT)
    assert lake.join(kept) == {kept}


def test_a_commit_of_databricks_speaks_only_of_its_own_folder(lake):
    lake.put("t/_committed_2", json.dumps({"added": [], "removed": ["_SUCCESS"]}).encode())
    files = {f"t/day={day}/part-0000{day}-tid-2-{UUID}-3-1.c000.parquet" for day in range(2)}
    for file in files:
        folder, _, name = file.rpartition("/")
        lake.put(file)
        lake.put(f"{folder}/_committed_2", json.dumps({"added": [name], "removed": []}).encode())
    assert lake.join("t") == lake.join("t/day=*") == lake.join(*files) == files


def test_a_lone_file_of_a_stream_with_an_empty_log_is_refused(nearjoin, tmp_path):
    lake = Lake(nearjoin, tmp_path, None)
    lake.put(file := f"t/{part(0)}")
    Path(lake.root, "t/_spark_metadata").mkdir()
    assert "the Spark stream " in lake.join(file, code=INPUT)


@pytest.mark.parametrize("mark", ["_started_71", "_spark_metadata/0"])
def test_a_link_from_above_leads_round_no_mark(nearjoin, tmp_path, mark):
    lake = Lake(nearjoin, tmp_path, None)
    lake.put(file := f"t/part-00000-tid-71-{UUID}-3-1.c000.parquet" if "71" in mark else f"t/{part(0)}")
    Path(lake.root, "latest.parquet").symlink_to(file)
    Path(lake.root, "links").mkdir()
    Path(lake.root, "links/a.parquet").symlink_to(f"../{file}")
    paths = ["latest.parquet", "la*.parquet", "li*/*"]
    assert [lake.join(path) for path in paths] == [{file}] * 3
    lake.put(f"t/{mark}", b"v1")
    for path in paths:
        assert "as committed" in lake.join(path, code=INPUT)


def test_no_neighbour_of_a_named_file_is_listed(nearjoin, minio, tmp_path):
    lake, prefixes = Lake(nearjoin, tmp_path, minio), set()
    lake.put(file := f"t/{part(0)}")

    def note(exchange):
        prefixes.update(parse_qs(exchange.path.partition("?")[2]).get("prefix", []))
        exchange.pass_on()

    with s3_front(minio, note) as lake.env:
        assert lake.join(file) == {file}
    assert prefixes
    assert not any(f"t/{part(1)}".startswith(prefix) for prefix in prefixes)


def test_a_note_that_is_named_like_a_commit_marks_nothing(lake):
    lake.put("t/rows.parquet")
    lake.put("t/_committed_by", b"the night shift")
    assert lake.join("t") == {"t/rows.parquet"}


@pytest.mark.parametrize(
    ("path", "most"), [("a/t", 1), ("a/t/*", 2), ("a/t/day={}", 4), ("a/t/day={}/" + part(0), 7)]
)
def test_the_search_for_marks_takes_few_listings(nearjoin, minio, tmp_path, path, most):
    """The bound is for each partition, and leaves room for the paths' own listings."""
    lake, days, listings = Lake(nearjoin, tmp_path, minio), range(20), []
    for day in days:
        lake.put(f"a/t/day={day}/{part(0)}")

    def count(exchange):
        listings.extend([exchange.path] if "list-type" in exchange.path else [])
        key, mark, query = exchange.path.partition("?")
        exchange.path = key.replace("=", "%3D") + mark + query  # As it must be signed.
        exchange.pass_on()

    with s3_front(minio, count) as lake.env:
        assert len(lake.join(*{path.format(day) for day in days})) == len(days)
    assert len(listings) <= most * len(days)
