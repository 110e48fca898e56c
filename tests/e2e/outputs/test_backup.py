"""Follows docs/operations.md, and loses or restores records in the ways that it says cost no result."""

import shutil
import subprocess
from pathlib import Path

import defects
import numpy as np
import pyarrow.parquet as pq
import pytest
from backup_recipes import BACK_UP, RESTORE_ON_S3, RESTORE_STATE, RESTORE_TABLE, shell
from deltalake import DeltaTable
from harness import UNAVAILABLE, USAGE, wait_until
from oracle import make_table, read_rows


@pytest.fixture
def own_cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return start_cluster(1, "--state", tmp_path / "state")


@pytest.fixture
def night(small_tables, own_cluster):
    def command(day):
        names = ["--job-id", f"night-{day}", "--partition", f"day={day}"]
        return ["join", *small_tables, "--out", "nights", *names, "--cluster", own_cluster.file]

    return command


def stop(cluster):
    for node in cluster.nodes:
        cluster.kill(node)


def start(cluster):
    for node in cluster.nodes:
        cluster.restart(node)


def wait_for_empty_queue(folder):
    wait_until(lambda: not list(folder.glob("state/queue/*")))


@pytest.mark.parametrize("lost", [["state"], ["state", "nights"]], ids=["records", "all"])
def test_a_backup_from_the_middle_of_a_job_is_restored(nearjoin, own_cluster, night, tmp_path, lost):
    nearjoin.run(*night(1))
    wait_for_empty_queue(tmp_path)
    # The second night is stored, and cannot end before the backup is complete.
    blocker = tmp_path / "state/jobs/night-2/outcome.json"
    blocker.mkdir(parents=True)
    nearjoin.run(*night(2), "--detach")
    stop(own_cluster)
    blocker.rmdir()
    shell(BACK_UP)
    start(own_cluster)
    nearjoin.run(*night(2))
    wait_for_empty_queue(tmp_path)
    digest = nearjoin.json("digest", "nights")["digest"]

    stop(own_cluster)
    for folder in lost:
        shutil.rmtree(folder)
    shell(RESTORE_STATE)
    if "nights" in lost:
        shell(RESTORE_TABLE)
        assert DeltaTable("nights").to_pyarrow_table().num_rows == 50 * 20
    start(own_cluster)

    for day in (1, 2):
        report = nearjoin.json("wait", f"night-{day}", "--cluster", own_cluster.file)
        assert (report["version"], report["result_rows"]) == (day - 1, 50 * 20)
    wait_for_empty_queue(tmp_path)
    nearjoin.run("clean", "--out", "nights", "--state", "state", "--retention", "0s", "--delete")
    assert nearjoin.json("digest", "nights")["digest"] == digest


def test_a_backup_has_no_hint_of_a_checkpoint_that_it_lacks(nearjoin, small_tables, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "state").mkdir()
    nearjoin.run("join", *small_tables, "--out", "nights")
    # As a copy sees it when a checkpoint is written after the folder was listed.
    (tmp_path / "nights/_delta_log/_last_checkpoint").write_text('{"version": 10, "size": 5}')
    shell(BACK_UP)
    shutil.rmtree("nights")
    shell(RESTORE_TABLE)
    assert DeltaTable("nights").to_pyarrow_table().num_rows == 50 * 20


def back_up_around(commit):
    """The backup has the job as unfinished in its records and its folder, and as committed in the log."""
    steps = BACK_UP.strip().splitlines()
    shell("\n".join(steps[:-2]))
    commit()
    shell("\n".join(steps[-2:]))


def restore_all_but_the_log():
    shutil.copytree("backup/nights", "nights", ignore=shutil.ignore_patterns("_delta_log"))


def restore_the_log():
    Path("backup/nights/_delta_log").rename("nights/_delta_log")


@pytest.fixture
def restored_records(nearjoin, own_cluster, night, tmp_path):
    """They lack the second night's commit. The nodes are down, and the table is gone."""
    nearjoin.run(*night(1))
    wait_for_empty_queue(tmp_path)
    own_cluster.kill(*own_cluster.workers)
    nearjoin.run(*night(2), "--detach", "--min-workers", 1)
    own_cluster.kill(*own_cluster.coordinators)

    def commit():
        start(own_cluster)
        nearjoin.run("wait", "night-2", "--cluster", own_cluster.file)
        wait_for_empty_queue(tmp_path)

    back_up_around(commit)
    stop(own_cluster)
    for folder in "state", "nights":
        shutil.rmtree(folder)
    shell(RESTORE_STATE)


@pytest.mark.usefixtures("restored_records")
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_restored_job_waits_for_its_log(nearjoin, own_cluster, is_cancelled):
    job = ["night-2", "--cluster", own_cluster.file]
    restore_all_but_the_log()
    for node in own_cluster.coordinators if is_cancelled else own_cluster.nodes:
        own_cluster.restart(node)
    outcome = Path("state/jobs/night-2/outcome.json")
    if is_cancelled:
        nearjoin.start("cancel", *job)
        wait_until(outcome.exists)

    def waits_for_the_log():
        status = nearjoin.json("status", *job)
        assert status["state"] in ("queued", "running")
        return "lacks version 0" in (status.get("store_fault") or "")

    wait_until(waits_for_the_log)
    assert outcome.exists() == is_cancelled, "a cancel outlasts its leader"
    restore_the_log()
    assert nearjoin.json("wait", *job)["version"] == 1
    assert DeltaTable("nights").to_pyarrow_table().num_rows == 2 * 50 * 20


@pytest.mark.usefixtures("restored_records")
def test_neither_cancel_nor_clean_harms_a_job_before_its_table_is_back(nearjoin, own_cluster, tmp_path):
    own_cluster.restart(*own_cluster.coordinators)
    nearjoin.run("cancel", "night-2", "--cluster", own_cluster.file, code=UNAVAILABLE)
    wait_for_empty_queue(tmp_path)
    restore_all_but_the_log()
    nearjoin.run("clean", "--out", "nights", "--state", "state", "--retention", "0s", "--delete")
    restore_the_log()
    assert DeltaTable("nights").to_pyarrow_table().num_rows == 2 * 50 * 20
    assert nearjoin.json("wait", "night-2", "--cluster", own_cluster.file)["version"] == 1


def test_clean_gives_up_no_job_without_the_log(nearjoin, small_tables, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "state").mkdir()
    join = ["join", *small_tables, "--out", "nights", "--job-id"]
    nearjoin.run(*join, "first", "-k", 1)
    defects.killed_at(nearjoin, "*/plan.json", *join, "second")
    back_up_around(lambda: nearjoin.run(*join, "second"))
    shutil.rmtree("nights")

    restore_all_but_the_log()
    nearjoin.run("clean", "--out", "nights", "--retention", "0s", "--delete")
    restore_the_log()
    assert DeltaTable("nights").to_pyarrow_table().num_rows == 50 * 20
    assert nearjoin.json(*join, "second")["version"] == 1


def test_a_refused_clean_gives_up_no_job(nearjoin, small_tables, tmp_path):
    join = ["join", *small_tables, "--out", tmp_path / "nights", "--job-id", "first"]
    defects.killed_at(nearjoin, "*/plan.json", *join)
    (stray := tmp_path / "nights/log-being-restored").write_text("x")
    nearjoin.run("clean", "--out", tmp_path / "nights", "--retention", "0s", "--delete", code=USAGE)
    stray.unlink()
    assert nearjoin.json(*join)["version"] == 0


@pytest.fixture
def first_job_in_the_backup(nearjoin, small_tables, tmp_path, monkeypatch):
    """Gives its command. It committed during the backup, and the table is gone."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "state").mkdir()
    join = ["join", *small_tables, "--out", "nights", "--job-id", "first"]
    defects.killed_at(nearjoin, "*/plan.json", *join)
    back_up_around(lambda: nearjoin.run(*join))
    shutil.rmtree("nights")
    return join


def test_a_job_that_runs_during_a_restore_is_never_mixed_with_the_copy(nearjoin, first_job_in_the_backup):
    *first_steps, last_step = RESTORE_TABLE.strip().splitlines()
    shell("\n".join(first_steps))
    run = nearjoin.json(*first_job_in_the_backup)["run_id"]
    with pytest.raises(subprocess.CalledProcessError):
        shell(last_step)
    shutil.rmtree("nights")
    shell(last_step)
    assert nearjoin.json(*first_job_in_the_backup)["run_id"] != run
    assert (DeltaTable("nights").version(), len(read_rows(Path("nights")))) == (0, 50 * 20)


def test_clean_takes_nothing_from_a_table_that_is_restored_in_the_order_for_s3(
    nearjoin, first_job_in_the_backup
):
    backup = Path("backup/nights")
    files = [str(file.relative_to(backup)) for file in backup.rglob("*") if file.is_file()]
    for step in RESTORE_ON_S3:
        for file in filter(step.copies, files):
            Path("nights", file).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(backup / file, Path("nights", file))
        nearjoin.run("clean", "--out", "nights", "--retention", "0s", "--delete", code=None)
    assert nearjoin.json(*first_job_in_the_backup)["version"] == 0
    assert len(read_rows(Path("nights"))) == 50 * 20


def test_a_restored_index_serves_joins_and_is_refreshed(nearjoin, small_tables, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "state").mkdir()
    build = ["index", *small_tables[2:], "--out", "index", "--lists", 8]
    join = ["join", *small_tables, "--index", "index", "--approx", "--nprobe", 2, "--out"]
    nearjoin.run(*build)
    nearjoin.run(*join, "before")
    shell(BACK_UP, "index")
    shutil.rmtree("index")
    shell(RESTORE_TABLE, "index")

    nearjoin.run(*join, "after")
    assert read_rows(tmp_path / "after") == read_rows(tmp_path / "before")
    assert nearjoin.json(*build)["version"] == 1


def test_queued_jobs_go_on_with_a_restored_index(nearjoin, own_cluster, small_tables, endless_tables):
    on_cluster = ["--cluster", own_cluster.file]
    build = ["index", *small_tables[2:], "--out", "index", "--lists", 8, *on_cluster]
    join = ["join", *small_tables, "--index", "index", "--approx", "--nprobe", 2, *on_cluster]
    nearjoin.run(*build)
    nearjoin.run(*join, "--out", "before")
    nearjoin.run("join", *endless_tables, *on_cluster, "--out", "other", "--job-id", "ahead", "--detach")
    nearjoin.run(*join, "--out", "after", "--job-id", "join", "--detach")
    nearjoin.run(*build, "--compact", "--job-id", "refresh", "--detach")
    stop(own_cluster)
    shell(BACK_UP, "index")
    for folder in "state", "index":
        shutil.rmtree(folder)
    shell(RESTORE_STATE + RESTORE_TABLE, "index")
    start(own_cluster)

    nearjoin.run("cancel", "ahead", *on_cluster)
    nearjoin.run("wait", "join", *on_cluster)
    assert read_rows(Path("after")) == read_rows(Path("before"))
    assert nearjoin.json("wait", "refresh", *on_cluster)["version"] == 1


@pytest.mark.parametrize("is_moved", [False, True], ids=["in-place", "moved"])
def test_cancel_is_too_late_for_a_job_that_only_the_log_knows_as_committed(
    nearjoin, own_cluster, night, tmp_path, is_moved
):
    nearjoin.run(*night(1))
    wait_for_empty_queue(tmp_path)
    digest = nearjoin.json("digest", "nights")["digest"]
    stop(own_cluster)
    for name in ("outcome.json", "ending.json", "copy-*.json"):
        next((tmp_path / "state/jobs/night-1").glob(name)).unlink()
    state = tmp_path / "state"
    if is_moved:
        state = state.rename(tmp_path / "moved")
        command = own_cluster.coordinators[0]["command"]
        command[command.index("--state") + 1] = str(state)
    start(own_cluster)

    assert (
        nearjoin.json("cancel", "night-1", "--cluster", own_cluster.file, code=USAGE)["state"] == "committed"
    )
    wait_until(lambda: not list(state.glob("queue/*")))
    assert (state / "jobs/night-1/ending.json").exists()
    assert nearjoin.json("digest", "nights")["digest"] == digest


@pytest.mark.parametrize("backup", ["cp -al base copy", "chmod -R go-r base"])
def test_a_link_or_a_chmod_leaves_an_index_usable(nearjoin, small_tables, tmp_path, monkeypatch, backup):
    monkeypatch.chdir(tmp_path)
    shell(f"cp -r {small_tables[3]} base")
    join = [
        "join",
        *small_tables[:2],
        "--base",
        "base",
        "--index",
        "index",
        "--approx",
        "--nprobe",
        2,
        "--out",
    ]
    nearjoin.run("index", "--base", "base", "--out", "index", "--lists", 8)
    nearjoin.run(*join, "before")
    shell(backup)
    nearjoin.run(*join, "after")
    assert read_rows(tmp_path / "after") == read_rows(tmp_path / "before")


def test_hard_links_to_an_index_fail_no_queued_job(nearjoin, own_cluster, endless_tables, tmp_path):
    on_cluster = ["--cluster", own_cluster.file]
    base = make_table(np.random.default_rng(0).normal(size=(2000, 8)))
    (tmp_path / "base").mkdir()
    pq.write_table(base[:1900], tmp_path / "base/0.parquet")
    build = ["index", "--base", "base", "--out", "index", *on_cluster]
    nearjoin.run(*build)
    pq.write_table(base[1900:], tmp_path / "base/1.parquet")
    nearjoin.run("join", *endless_tables, *on_cluster, "--out", "other", "--job-id", "ahead", "--detach")
    nearjoin.run(*build, "--job-id", "refresh", "--detach")
    shell("cp -al index copy")
    nearjoin.run("cancel", "ahead", *on_cluster)
    assert nearjoin.json("wait", "refresh", *on_cluster)["result_rows"] == len(base)
