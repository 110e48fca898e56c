"""A job that has committed keeps its commit and its files, whichever records are put back, and when."""

import shutil

import defects
import pytest
from harness import CANCELLED, UNAVAILABLE, USAGE, wait_until
from oracle import read_rows
from test_stranded_jobs import NIGHT, ask, assert_unknown, kill_leader_after, submit

SMALL = ["--threads", 1, "--memory", "1G"]
CLEAN = ["clean", "--retention", "0s", "--delete", "--out"]
WORKING_FILES = shutil.ignore_patterns(".*")


def stop(cluster):
    for node in filter(cluster.is_running, cluster.nodes):
        cluster.kill(node)


def put_back(backup, folder):
    shutil.rmtree(folder)
    backup.rename(folder)


@pytest.mark.parametrize("name", ["table", "file.parquet"])
@pytest.mark.parametrize(
    "backup", ["of a queued job", "of a bare plan", "of the queue alone", "of an outcome", "of the disk"]
)
def test_no_cancel_of_a_committed_job_succeeds_while_its_share_is_away(
    nearjoin, start_cluster, small_tables, tmp_path, name, backup
):
    share, state = tmp_path / "share", tmp_path / "state"
    cluster, options = start_cluster(1, *SMALL, "--state", state), [*small_tables, "--out", share / name]
    (leader,) = cluster.coordinators
    if backup == "of an outcome":
        kill_leader_after(cluster, defects.THE_OUTCOME, options, tmp_path)
    else:
        options += ["--min-workers", 2]
        if backup == "of a bare plan":  # The leader dies as it accepts the job.
            kill_leader_after(cluster, "*/night/plan.json", options, tmp_path)
            cluster.restart(leader)
        submit(cluster, "join", *options, *NIGHT)
        cluster.kill(leader)
    if backup == "of the disk":  # A snapshot keeps the files themselves, with all their times.
        shutil.copytree(state.rename(tmp_path / "backup"), state)
    else:
        shutil.copytree(state, tmp_path / "backup")
    if backup == "of the queue alone":  # The copy passed `jobs` before the job was accepted.
        shutil.rmtree(tmp_path / "backup/jobs/night")
    cluster.restart(leader)
    cluster.add_worker()
    ask(cluster, "wait")
    wait_until(lambda: not (state / "queue/night").exists())
    rows = read_rows(share / name)

    stop(cluster)
    put_back(tmp_path / "backup", state)
    away = share.rename(tmp_path / "away")
    share.mkdir()
    cluster.restart(leader)
    assert_unknown(cluster)
    share.rmdir()  # Nothing was written to the bare mount point.
    away.rename(share)
    assert ask(cluster, "cancel", code=USAGE)["state"] == "committed"
    wait_until(lambda: not (state / "queue/night").exists())
    if name == "table":
        nearjoin.run(*CLEAN, share / name, "--state", state)
    assert read_rows(share / name) == rows


def test_a_restored_job_that_was_cancelled_stays_cancelled(start_cluster, small_tables, tmp_path):
    out, state = tmp_path / "out", tmp_path / "state"
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, "join", *small_tables, "--out", out, "--min-workers", 2, *NIGHT)
    shutil.copytree(state, tmp_path / "backup", ignore=WORKING_FILES)
    ask(cluster, "cancel")
    wait_until(lambda: not (state / "queue/night").exists())
    cluster.down()
    put_back(tmp_path / "backup", state)
    cluster = start_cluster(2, *SMALL, "--state", state)
    ask(cluster, "wait", "--patience", 30, code=CANCELLED)
    assert not any(out.glob("_delta_log/*"))


@pytest.mark.parametrize("is_first", [False, True], ids=["later job", "first job"])
@pytest.mark.parametrize("command", ["rerun", "clean"])
def test_nothing_deletes_a_committed_file_before_the_log_is_back(
    nearjoin, small_tables, tmp_path, command, is_first
):
    """The backup has the job as unfinished in its records, and as committed in the log."""
    out, backup = tmp_path / "out", tmp_path / "backup"
    join = ["join", *small_tables, "--out", out, "--partition"]
    if not is_first:
        nearjoin.run(*join, "day=1")
    defects.killed_at(nearjoin, "*/plan.json", *join, "day=2", *NIGHT)
    shutil.copytree(out, backup)
    nearjoin.run(*join, "day=2", *NIGHT)
    nearjoin.run(*join, "day=3")
    for folder in "_delta_log", "_data", "data":
        shutil.copytree(out / folder, backup / folder, dirs_exist_ok=True)
    digest, parts = nearjoin.json("digest", out)["digest"], set(out.glob("data/**/*.pq"))

    log = (backup / "_delta_log").rename(tmp_path / "log")
    put_back(backup, out)
    if command == "clean":
        nearjoin.run(*CLEAN, out, code=None)
    else:
        nearjoin.run(*join, "day=2", *NIGHT, "--patience", 2, code=0 if is_first else UNAVAILABLE)
    assert parts <= set(out.glob("data/**/*.pq"))
    if not is_first:
        assert not any(out.glob("_delta_log/*"))
    shutil.copytree(log, out / "_delta_log", dirs_exist_ok=True)
    assert nearjoin.json("digest", out)["digest"] == digest
    assert nearjoin.json(*join, "day=2", *NIGHT)["version"] == (0 if is_first else 1)


@pytest.mark.parametrize("workers", [1, 2], ids=["queued", "with workers"])
def test_a_job_whose_log_is_deleted_is_unknown_and_its_cancel_is_kept(
    nearjoin, start_cluster, small_tables, tmp_path, workers
):
    out, state = tmp_path / "out", tmp_path / "state"
    join = ["join", *small_tables, "--out", out]
    nearjoin.run(*join, "-k", 1)
    cluster = start_cluster(1, *SMALL, "--state", state)
    submit(cluster, *join, "--min-workers", 2, *NIGHT)
    cluster.down()
    shutil.copytree(state.rename(tmp_path / "records"), state)
    log = (out / "_delta_log").rename(tmp_path / "log")
    cluster = start_cluster(workers, *SMALL, "--state", state)
    if workers == 2:
        assert "lacks version 0" in ask(cluster, "wait", "--patience", 5, code=UNAVAILABLE)["store_fault"]
    assert_unknown(cluster)
    defects.restart_with(cluster, cluster.coordinators[0])
    log.rename(out / "_delta_log")
    ask(cluster, "wait", code=CANCELLED)
    assert len(read_rows(out)) == 50
