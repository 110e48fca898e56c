"""A job that committed during a backup should keep its commit, whatever happens before the log is back."""

import shutil
import subprocess
from contextlib import suppress

import defects
from harness import wait_until
from open_bugs import NIGHT, job_status, known_issue, setting_up, submit


def copy_during_a_job(nearjoin, join, out, copy, with_log):
    job = defects.paused_after(nearjoin, "*/plan.json", *join, *NIGHT)
    job.kill()
    job.wait()
    shutil.copytree(out, copy, ignore=shutil.ignore_patterns("_delta_log"))
    nearjoin.run(*join, *NIGHT)
    for folder in ["data", "_delta_log"] if with_log else ["data"]:
        shutil.copytree(out / folder, copy / folder, dirs_exist_ok=True)


@known_issue("without its log, a table looks as if its first job had never committed")
def test_clean_spares_a_first_job(nearjoin, small_tables, tmp_path, trigger):
    out, copy = tmp_path / "out", tmp_path / "copy"
    with setting_up():
        copy_during_a_job(nearjoin, ["join", *small_tables, "--out", out], out, copy, with_log=not trigger)
        nearjoin.run("clean", "--out", copy, "--retention", "0s", "--delete")
    assert any(copy.glob("data/*/*.pq"))


@known_issue("the records of a job without a cluster do not show that they were restored")
def test_a_job_without_a_cluster_starts_no_new_log(nearjoin, small_tables, tmp_path, trigger):
    out, copy = tmp_path / "out", tmp_path / "copy"
    join = ["join", *small_tables, "--out", out]
    with setting_up():
        nearjoin.run(*join)
        copy_during_a_job(nearjoin, join, out, copy, with_log=not trigger)
        shutil.rmtree(out)
        copy.rename(out)
        report = nearjoin.json(*join, *NIGHT)
    assert report["version"] == 1


@known_issue("a table that is not back yet looks like a dropped one")
def test_a_cancel_before_the_table_is_back(nearjoin, start_cluster, small_tables, tmp_path, trigger):
    out, state = tmp_path / "out", tmp_path / "state"
    settings = ["--threads", 1, "--memory", "1G", "--state", state]
    with setting_up():
        cluster = start_cluster(1, *settings)
        submit(cluster, "join", *small_tables, "--out", out, "--min-workers", 2, *NIGHT)
        cluster.down()
        shutil.copytree(state, tmp_path / "records")
        cluster = start_cluster(2, *settings)
        nearjoin.run("wait", "night", "--cluster", cluster.file)
        cluster.down()
        shutil.copytree(out, tmp_path / "table")

        for folder in [state, out] if trigger else [state]:
            shutil.rmtree(folder)
        (tmp_path / "records").rename(state)
        cluster = start_cluster(1, *settings)
        nearjoin.start("cancel", "night", "--cluster", cluster.file).wait(200)
        shutil.copytree(tmp_path / "table", out, dirs_exist_ok=True)
        status = job_status(cluster)
    assert status["state"] == "committed"


@known_issue("with copied records, a deleted log looks like one that is still being restored")
def test_a_job_ends_if_its_log_is_gone_for_good(nearjoin, start_cluster, small_tables, tmp_path, trigger):
    join, state = ["join", *small_tables, "--out", tmp_path / "out"], tmp_path / "state"
    settings = ["--threads", 1, "--memory", "1G", "--state", state]
    with setting_up():
        nearjoin.run(*join)
        cluster = start_cluster(1, *settings)
        submit(cluster, *join, "--min-workers", 2, *NIGHT)
        wait_until(lambda: any(state.glob("jobs/night/attempts/origin-*")))
        cluster.down()
        if trigger:
            shutil.copytree(state.rename(tmp_path / "records"), state)
        shutil.rmtree(tmp_path / "out/_delta_log")
        cluster = start_cluster(1, *settings)
        cancel = nearjoin.start("cancel", "night", "--cluster", cluster.file)
        status = ["status", "night", "--cluster", cluster.file, "--json"]
        wait_until(
            lambda: cancel.poll() is not None or "lacks version" in nearjoin.run(*status, code=None).stdout
        )
    assert cancel.poll() == 0


@known_issue("a job that has computed goes on proposing its result", strict=False)
def test_a_cancel_is_stored_while_a_computed_job_awaits_its_log(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    join, state = ["join", *small_tables, "--out", tmp_path / "out"], tmp_path / "state"
    settings = ["--threads", 1, "--memory", "1G", "--state", state]
    with setting_up():
        nearjoin.run(*join)
        cluster = start_cluster(1, *settings)
        submit(cluster, *join, "--min-workers", 2, *NIGHT)
        wait_until(lambda: any(state.glob("jobs/night/attempts/origin-*")))
        cluster.down()
        shutil.copytree(state.rename(tmp_path / "records"), state)
        shutil.rmtree(tmp_path / "out/_delta_log")
        cluster = start_cluster(2 if trigger else 1, *settings)
        if trigger:
            wait_until(lambda: "lacks version" in str(cluster.status()))
        with suppress(subprocess.TimeoutExpired):
            nearjoin.start("cancel", "night", "--cluster", cluster.file).wait(5)
    assert (state / "jobs/night/outcome.json").exists()
