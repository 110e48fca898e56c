"""What commit fbaab8e stored still opens whole, and a job that it left unfinished finishes.

That commit wrote release_fbaab8e/, with paths and times as in samples.py. A copy cannot keep a file's
change time, so those were taken out of the records. Each join has `-k 3`, rows.parquet as its queries and
items/ as its base. items/ began as a copy of those rows. Then its second file was rewritten in reverse, with
three rows removed.

finished             a join with `--job-id done`
refreshed            an index of items/, refreshed after the rewrite, with deletion vectors
decided_refresh      that refresh, killed between storing its outcome and publishing it
unfinished_refresh   that refresh, killed just before its outcome, as were those below
unfinished           a join
unfinished_approx    the same with APPROX and the index
"""

import json
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from foreign_files import part
from harness import INPUT
from oracle import live_rows, read_rows
from samples import (
    APPROX,
    HERE,
    INDEX_ITEMS,
    JOIN_ITEMS,
    NIGHT,
    assert_serves_items,
    expected,
    lay_out_samples,
)


@pytest.fixture(autouse=True)
def samples(tmp_path, monkeypatch):
    lay_out_samples("release_fbaab8e", tmp_path)
    monkeypatch.chdir(tmp_path)


def test_a_finished_job_keeps_its_result_and_its_id(nearjoin):
    report = nearjoin.json(*JOIN_ITEMS, "--out", f"{HERE}/finished", "--job-id", "done")
    assert (report["state"], report["version"], report["result_rows"]) == ("committed", 0, 360)
    assert read_rows(Path("finished")) == expected("items")
    assert nearjoin.json(*JOIN_ITEMS, "--out", "finished")["version"] == 1


@pytest.mark.parametrize("index", ["refreshed", "decided_refresh", "unfinished_refresh"])
def test_an_index_serves_a_join_and_its_next_refresh_keeps_only_its_lists(nearjoin, index):
    if index != "refreshed":
        assert nearjoin.json(*INDEX_ITEMS, "--out", f"{HERE}/{index}", *NIGHT)["version"] == 1
    old_files = set(DeltaTable(index).file_uris())
    assert_serves_items(nearjoin, index)
    nearjoin.run(*INDEX_ITEMS, "--out", f"{HERE}/{index}")
    assert not old_files & set(DeltaTable(index).file_uris())
    assert_serves_items(nearjoin, index)
    ids = sorted(pq.read_table("items")["id"].to_pylist())
    assert sorted(live_rows(DeltaTable(index))["id"].to_pylist()) == ids


@pytest.mark.parametrize(
    ("out", "options"),
    [("unfinished", ["--block-rows", 30]), ("unfinished_approx", [*APPROX, f"{HERE}/refreshed"])],
)
def test_an_unfinished_join_does_all_its_work_again(nearjoin, out, options):
    old_parts = list(Path(out).glob("data/*/*.pq"))
    assert old_parts
    assert nearjoin.json(*JOIN_ITEMS, "--out", f"{HERE}/{out}", *options, *NIGHT)["resumed_tasks"] == 0
    assert not any(part.exists() for part in old_parts)
    assert read_rows(Path(out)) == expected("items")


@pytest.mark.parametrize(("out", "job"), [("fresh", []), ("unfinished_approx", NIGHT)])
def test_approx_needs_no_lists_of_that_version(nearjoin, out, job):
    """Their counts of rows do not hold for the lists that this version puts the rows in."""
    lists = list(Path("refreshed").glob("_data/*/*lists*"))
    assert lists
    for file in lists:
        file.unlink()
    nearjoin.run(*JOIN_ITEMS, "--out", f"{HERE}/{out}", *APPROX, f"{HERE}/refreshed", *job)
    assert read_rows(Path(out)) == expected("items")


@pytest.mark.parametrize(("invalid", "generation"), [("skip", 3), ("fail", 3), ("fail", 2)])
def test_a_night_gets_other_types_and_does_not_escape_the_upgrade(
    nearjoin, start_cluster, endless_tables, tmp_path, invalid, generation
):
    rows = pq.read_table("rows.parquet")
    pq.write_table(rows.set_column(0, "id", rows["id"].cast("int32")), "narrow.parquet")
    state = ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    nearjoin.run(
        "join", *endless_tables, "--out", "ahead", "--job-id", "ahead", "--detach", "--cluster", cluster.file
    )
    night = ["join", "--base", "items", "--out", "nights", "--invalid", invalid, "--queries"]
    nearjoin.run(
        *night, "narrow.parquet", "--partition", "day=1", *NIGHT, "--detach", "--cluster", cluster.file
    )
    cluster.down()
    file = tmp_path / "state/jobs/night/plan.json"
    plan = json.loads(file.read_text()) | {"format_version": generation}
    if generation == 2:  # Its plans name no types.
        del plan["partition_schema"]
    file.write_text(json.dumps(plan))
    nearjoin.run(*night, "rows.parquet", "--partition", "day=2")

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    if invalid == "skip":
        assert "submit it again" in nearjoin.run("wait", "night", *client, code=INPUT).stderr
    else:
        assert nearjoin.json("wait", "night", *client)["result_rows"] == 20 * len(rows)


def test_queued_jobs_of_that_generation(nearjoin, start_cluster, endless_tables, tmp_path):
    """A plan that waits for its files to be opened packs their change times, so it cannot be a sample."""
    rows = pq.read_table("rows.parquet")
    Path("many").mkdir()
    for file in range(60):
        pq.write_table(rows[2 * file : 2 * file + 2], f"many/{file:02}.parquet")
    state = ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    join = ["--queries", "rows.parquet", "-k", 3, "--base"]
    jobs = {
        "ahead": endless_tables,
        "opening": [*join, "many"],
        "skipping": [*join, "items", "--invalid", "skip"],
    }
    for job, options in jobs.items():
        nearjoin.run("join", *options, "--out", job, "--job-id", job, "--detach", "--cluster", cluster.file)
    cluster.down()
    for job in ("opening", "skipping"):
        file = tmp_path / "state/jobs" / job / "plan.json"
        plan = json.loads(file.read_text())
        assert ("opening" in plan) == (job == "opening")
        file.write_text(json.dumps(plan | {"format_version": 3}))

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    nearjoin.run("wait", "opening", *client)
    assert read_rows(Path("opening")) == expected()
    assert "submit it again" in nearjoin.run("wait", "skipping", *client, code=INPUT).stderr


@pytest.mark.parametrize("files", [2, 60])
def test_no_queued_job_keeps_inputs_that_its_generation_misread(
    nearjoin, start_cluster, endless_tables, tmp_path, files
):
    """What it overlooked is added once the jobs are accepted. With 60 files, those are yet to be opened."""
    rows = pq.read_table("rows.parquet")
    for base in ("grown", "filtered", "keyed", "checksums", "half", "stream"):
        Path(base, "key=a").mkdir(parents=True)
        for file in range(files):
            pq.write_table(rows[file::files], f"{base}/key=a/{part(file)}")
    write_deltalake("twins", rows.append_column("ID", rows["id"]))
    state = ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    jobs = {"ahead": endless_tables}
    for base in ("grown", "filtered", "checksums", "half", "stream", "twins"):
        jobs[base] = ["--queries", "rows.parquet", "-k", 3, "--base", base]
    jobs["filtered"] += ["--base-where", "id > 5"]
    jobs["keyed"] = ["--queries", "keyed", "--base", "keyed", "--match-on", "key"]
    jobs["half-by-glob"] = ["--queries", "rows.parquet", "--base", "hal*"]
    nearjoin.run("index", "--base", "stream", "--out", "index")
    jobs["recalled"] = ["--queries", "grown", "--base", "stream", "--index", "index"]
    for job, options in jobs.items():
        submit = ["--job-id", job, "--detach", "--cluster", cluster.file]
        nearjoin.run("join", *options, "--out", f"out/{job}", *submit)
    cluster.down()
    for job in jobs.keys() - {"ahead"}:
        file = tmp_path / "state/jobs" / job / "plan.json"
        file.write_text(json.dumps(json.loads(file.read_text()) | {"format_version": 3}))
    for folder in ("grown/key=b", "checksums/key=b.crc"):
        Path(folder).mkdir()
        pq.write_table(rows, f"{folder}/more.parquet")
    write_deltalake("twins", rows, mode="overwrite", schema_mode="overwrite")
    pq.write_table(rows, f"half/key=a/{part(files)}")
    for base, committed in (("stream", 1), ("half", files + 1)):
        entry = [json.dumps({"path": f"key=a/{part(file)}"}) for file in range(committed)]
        Path(base, "_spark_metadata").mkdir()
        Path(base, "_spark_metadata/0").write_text("\n".join(["v1", *entry]))

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    nearjoin.run("wait", "grown", *client)
    assert read_rows(Path("out/grown")) == expected()
    for job in ("filtered", "keyed", "checksums", "half", "stream", "twins", "recalled", "half-by-glob"):
        assert "submit it again" in nearjoin.run("wait", job, *client, code=INPUT).stderr


def test_what_its_inputs_have_gained_or_lost_since_fails_no_queued_job(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    rows = pq.read_table("rows.parquet")

    def add_batch(batch):
        pq.write_table(rows, f"stream/{part(batch)}")
        Path(f"stream/_spark_metadata/{batch}").write_text("v1\n" + json.dumps({"path": part(batch)}))

    Path("stream/_spark_metadata").mkdir(parents=True)
    add_batch(0)
    Path("linked").mkdir()
    pq.write_table(rows, "linked/rows.parquet")
    write_deltalake("trimmed", rows)
    write_deltalake("twins", rows.append_column("ID", rows["id"]))
    sound, state = ("stream", "linked", "trimmed"), ["--threads", 1, "--state", tmp_path / "state"]
    cluster = start_cluster(1, *state)
    submit = ["join", "--detach", "--cluster", cluster.file, "--job-id"]
    nearjoin.run(*submit, "ahead", *endless_tables, "--out", "ahead")
    for job in (*sound, "twins"):
        nearjoin.run(*submit, job, "--queries", "rows.parquet", "-k", 3, "--base", job, "--out", f"out/{job}")
    cluster.down()
    for job in (*sound, "twins"):
        file = tmp_path / "state/jobs" / job / "plan.json"
        file.write_text(json.dumps(json.loads(file.read_text()) | {"format_version": 3}))
    add_batch(1)
    pq.write_table(rows, f"stream/{part(2)}")
    Path("linked/latest.parquet").symlink_to("rows.parquet")
    for table in ("trimmed", "twins"):
        write_deltalake(table, rows[:5], mode="overwrite", schema_mode="overwrite")
        DeltaTable(table).create_checkpoint()
        Path(table, f"_delta_log/{0:020}.json").unlink()

    client = ["--cluster", start_cluster(1, *state).file]
    nearjoin.run("cancel", "ahead", *client)
    for job in sound:
        nearjoin.run("wait", job, *client)
        assert read_rows(Path("out", job)) == expected()
    assert "submit it again" in nearjoin.run("wait", "twins", *client, code=INPUT).stderr
