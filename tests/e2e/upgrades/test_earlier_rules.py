"""What an earlier release pinned, for a queued job or an index, is checked again by today's rules.

Today's program makes each record from sound files. They are then swapped for files that it refuses, and the
record is edited into that of a release which had pinned those.
"""

import io
import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import INPUT
from index_workspace import ALL_LISTS, Workspace, assert_rows_come_from_the_index
from oracle import brute_force, make_table, read_rows

VECTORS = np.random.default_rng(1).integers(-99, 99, (40, 256)).astype("i1")
ROWS = make_table(VECTORS, tier=["low", "high"] * 20)
PACKED = pa.table({"id": range(40), "vector": list(map(bytes, VECTORS))})
AS_BYTES = ["--vector-type", "int8"]


def with_headers():
    """Each cell is as long as before, with NumPy's header for its first half."""
    cells = [io.BytesIO() for _ in VECTORS]
    for cell, vector in zip(cells, VECTORS, strict=True):
        np.save(cell, vector[:128])
    return PACKED.set_column(1, "vector", [[cell.getvalue() for cell in cells]])


def append_to(file):
    file.write_bytes(file.read_bytes() * 2)


def backdate(record, *tables, **changes):
    stored = json.loads(record.read_text()) | changes
    del stored["nearjoinCrc32"]
    for table in tables:
        stored[table].pop("rules", None)
        stored[table].pop("facts", None)
        for file in stored[table].get("files", []):
            now = Path(file["url"]).stat()
            version = f"{now.st_size}-{now.st_mtime_ns // 10**9}.{now.st_mtime_ns % 10**9:09}"
            file.update(size=now.st_size, version=version, changed_ms=now.st_ctime_ns // 10**6)
    record.write_text(json.dumps(stored))


@pytest.mark.parametrize("generation", [7, 9])
def test_a_queued_job_fails_if_its_own_files_are_now_refused(
    nearjoin, start_cluster, endless_tables, tmp_path, generation
):
    tiers = pa.DictionaryArray.from_arrays([0, 1] * 20, ["low", "high"], ordered=True)
    items = pa.table({"item": pa.StructArray.from_arrays([ROWS["vector"].chunk(0)], ["vector"])})
    with_ids = pa.table({"item": ROWS.to_struct_array()})
    failed_write = "part-00000-tid-7-6f1e2a34-0b5c-4d6e-8f70-91a2b3c4d5e6-1-1-c000.parquet"
    jobs = {
        "appended": (ROWS, [], append_to),
        "uncommitted": (ROWS, [], lambda file: file.with_name("_started_7").touch()),
        "ordered": (
            ROWS,
            ["--base-where", "tier < 'z'"],
            lambda file: pq.write_table(ROWS.set_column(2, "tier", tiers), file),
        ),
        "positions": (
            items,
            ["--base-vector-column", "item.vector"],
            lambda file: pq.write_table(with_ids, file),
        ),
        # A write that began after the job is none of its business.
        "sound": (
            ROWS,
            [],
            lambda file: (
                file.with_name("_started_8").touch(),
                file.with_name(failed_write.replace("tid-7", "tid-8")).touch(),
            ),
        ),
    }
    pq.write_table(ROWS, queries := tmp_path / "queries.parquet")
    state = ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    submit = ["join", "--detach", "--cluster", cluster.file, "--job-id"]
    nearjoin.run(*submit, "ahead", *endless_tables, "--out", tmp_path / "ahead")
    for job, (rows, options, _) in jobs.items():
        (tmp_path / job).mkdir()
        pq.write_table(rows, tmp_path / job / failed_write)
        tables = ["--queries", queries, "--base", tmp_path / job, *options]
        nearjoin.run(*submit, job, *tables, "-k", 3, "--out", tmp_path / "out" / job)
    cluster.down()
    for job, (_, _, spoil) in jobs.items():
        spoil(tmp_path / job / failed_write)
        backdate(tmp_path / "state/jobs" / job / "plan.json", "queries", "base", format_version=generation)

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    nearjoin.run("wait", "sound", *client)
    assert read_rows(tmp_path / "out/sound") == brute_force(ROWS, ROWS, 3)
    for job in jobs.keys() - {"sound"}:
        assert "this one refuses its input" in nearjoin.run("wait", job, *client, code=INPUT).stderr


def test_a_queued_job_needs_no_partition_that_it_rules_out(nearjoin, start_cluster, endless_tables, tmp_path):
    base = tmp_path / "base"
    rows = make_table([(1.0, day) for day in range(60)])
    for day in range(len(rows)):
        (base / f"day={day}").mkdir(parents=True)
        pq.write_table(rows.slice(day, 1), base / f"day={day}/a.parquet")
    pq.write_table(rows[:2], queries := tmp_path / "queries.parquet")
    state = ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    submit = ["join", "--detach", "--cluster", cluster.file, "--job-id"]
    nearjoin.run(*submit, "ahead", *endless_tables, "--out", tmp_path / "ahead")
    tables = ["--queries", queries, "--base", base, "--base-where", "day >= 1"]
    nearjoin.run(*submit, "late", *tables, "-k", 60, "--out", tmp_path / "out")
    cluster.down()
    (base / "day=0/a.parquet").unlink()
    backdate(tmp_path / "state/jobs/late/plan.json", "queries", "base", format_version=9)

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    nearjoin.run("wait", "late", *client)
    assert {(row[0], row[2]) for row in read_rows(tmp_path / "out")} == {
        (query, day) for query in range(2) for day in range(1, 60)
    }


@pytest.fixture
def work(nearjoin, tmp_path):
    work = Workspace(nearjoin, tmp_path)
    work.set_queries(VECTORS[:5])
    work.add("a", PACKED)
    work.build(*AS_BYTES)
    return work


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [(append_to, "was appended"), (lambda file: pq.write_table(with_headers(), file), ".npy file")],
)
def test_an_index_lets_no_refused_file_pass(work, spoil, cause):
    spoil(work.base / "a.parquet")
    backdate(work.companion("_manifest.json"), "base")
    assert cause in work.join(*AS_BYTES, *ALL_LISTS, code=INPUT).stderr
    assert cause in work.build(*AS_BYTES, code=INPUT).stderr


def test_an_index_of_sound_files_keeps_its_rows(work):
    backdate(work.companion("_manifest.json"), "base")
    work.join(*AS_BYTES, *ALL_LISTS)
    assert read_rows(work.out) == brute_force(work.queries, ROWS.drop_columns("tier"), 5)
    assert json.loads(work.build(*AS_BYTES, "--json").stdout)["kept_rows"] == len(VECTORS)
    assert "rules" in json.loads(work.companion("_manifest.json").read_text())["base"]
    backdate(work.companion("_manifest.json"), "base")
    assert_rows_come_from_the_index(work, *AS_BYTES)
