"""An id has the turn of its first try, however its retry is spelled and wherever that runs."""

import json
import os
import shutil
import signal
import subprocess
import time

import defects
import numpy as np
import pyarrow.parquet as pq
import pytest
from defects import A_PART, THE_OUTCOME, Before, killed_at, paused_after
from harness import INPUT, SUPERSEDED, UNAVAILABLE, USAGE, wait_until
from oracle import make_table, read_table
from test_outputs import AS_NOBODY

NIGHT = ["--job-id", "night", "-k", 1]
SMALL = ["--threads", 1, "--memory", "1G"]
THE_MARKER = "*/_put_if_absent.probe"


def k_of(out):
    return read_table(out).num_rows // 50


def elsewhere(folder):
    """Options for a command, which then has the home, the clock and the shared memory of another machine."""
    own_memory = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-ec",
        'mount -t tmpfs own /dev/shm; exec "$@"',
        "-",
    ]
    return {"launcher": own_memory, "env": defects.other_clock(folder) | {"XDG_STATE_HOME": folder / "home"}}


@pytest.fixture
def join(small_tables):
    return ["join", *small_tables, "--out"]


@pytest.fixture
def linked(nearjoin, join, tmp_path):
    """A file with a result, and a link to it from another folder."""
    file, link = tmp_path / "all/share/rows.parquet", tmp_path / "all/latest.parquet"
    nearjoin.run(*join, file, "-k", 3)
    link.symlink_to("share/rows.parquet")
    return file, link


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize("way", ["link", "linked folder", "moved folder"])
@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_retry_is_the_same_job_by_any_spelling(nearjoin, join, tmp_path, name, way, is_replaced):
    out = first = tmp_path / "share" / name
    nearjoin.run(*join, out, "-k", 3)
    if way == "link":
        (first := tmp_path / f"latest-{name}").symlink_to(out)
    if way == "linked folder":
        (tmp_path / "current").symlink_to(out.parent)
        first = tmp_path / "current" / name
    killed_at(nearjoin, THE_OUTCOME, *join, first, *NIGHT)
    if way == "moved folder":
        out = out.parent.rename(tmp_path / "moved") / name
    if is_replaced:
        nearjoin.run(*join, out, "-k", 2)

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED if is_replaced else 0)
    assert k_of(out) == (2 if is_replaced else 1)


def test_a_retry_while_the_share_is_away_forgets_nothing(nearjoin, join, linked, tmp_path):
    file, link = linked
    killed_at(nearjoin, THE_OUTCOME, *join, link, *NIGHT)
    nearjoin.run(*join, link, "-k", 2)
    away = file.parent.rename(tmp_path / "away")
    nearjoin.run(*join, link, *NIGHT, code=USAGE)
    away.rename(file.parent)

    nearjoin.run(*join, link, *NIGHT, code=SUPERSEDED)
    assert k_of(file) == 2


def put_records_beside(link, file):
    """As 0.4.0 had them: only the marker and the parts were beside the file."""
    here, there = (path.with_name(f".{path.name}.nearjoin") for path in (file, link))
    plan = json.loads((here / "jobs/night/plan.json").read_text())
    del plan["nearjoinCrc32"]
    plan |= {"format_version": 9, "state_url": str(there), "side_folder": str(here)}
    plan["spec"]["out"] = str(link)
    for record in there / "jobs/night/plan.json", there / "queue/night":
        record.parent.mkdir(parents=True)
        record.write_text(json.dumps(plan))
    (here / "runs").mkdir()
    run = (here / "jobs/night/scratch" / plan["run_id"]).rename(here / "runs" / plan["run_id"])
    (marker,) = run.rglob("_put_if_absent.probe")
    marker.write_text(marker.read_text().replace(str(here), str(there)))
    for folder in "jobs", "queue":
        shutil.rmtree(here / folder)


@pytest.mark.parametrize("by_link", [True, False])
@pytest.mark.parametrize("is_replaced", [True, False])
def test_records_that_0_4_0_left_beside_a_link_are_found(nearjoin, join, linked, by_link, is_replaced):
    file, link = linked
    killed_at(nearjoin, A_PART, *join, file, *NIGHT)
    put_records_beside(link, file)
    out = link if by_link else file
    if is_replaced:
        nearjoin.run(*join, out, "-k", 2)

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED if is_replaced else 0)
    assert k_of(file) == (2 if is_replaced else 1)
    assert sorted(path.name for path in link.parent.iterdir()) == ["latest.parquet", "share"]


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_job_that_has_lost_its_working_files_keeps_its_turn(nearjoin, join, tmp_path, is_replaced):
    out = tmp_path / "out.parquet"
    killed_at(nearjoin, A_PART, *join, out, *NIGHT)
    shutil.rmtree(tmp_path / ".out.parquet.nearjoin/jobs/night/scratch")
    if is_replaced:
        nearjoin.run(*join, out, "-k", 2)

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED if is_replaced else 0)
    assert k_of(out) == (2 if is_replaced else 1)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_so_does_a_command_that_died_before_its_job_was_accepted(nearjoin, join, tmp_path, name):
    out = tmp_path / name
    killed_at(nearjoin, Before("*/plan.json"), *join, out, *NIGHT)
    nearjoin.run(*join, out, "-k", 2)
    assert nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")["unfinished_jobs"] == []
    assert not any(tmp_path.rglob("*.probe"))

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED)
    assert k_of(out) == 2


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize("moment", ["*/_clock.probe", THE_MARKER], ids=["probe", "marker"])
def test_clean_spares_a_job_that_is_being_accepted(nearjoin, join, tmp_path, name, moment):
    out = tmp_path / name
    nearjoin.run(*join, out, "-k", 2)
    job = paused_after(nearjoin, moment, *join, out, *NIGHT)
    assert nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")["files"] == []
    job.send_signal(signal.SIGCONT)
    assert (job.wait(60), k_of(out)) == (0, 1)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_one_that_a_later_job_has_passed_is_superseded(nearjoin, join, tmp_path, name):
    out = tmp_path / name
    job = paused_after(nearjoin, Before("*/plan.json"), *join, out, *NIGHT)
    nearjoin.run(*join, out, "-k", 2)
    assert nearjoin.json("clean", "--out", out, "--retention", "0s", "--delete")["files"]
    job.send_signal(signal.SIGCONT)
    assert (job.wait(60), k_of(out)) == (SUPERSEDED, 2)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_a_command_without_an_id_takes_no_earlier_turn(nearjoin, join, tmp_path, name):
    out = tmp_path / name
    killed_at(nearjoin, A_PART, *join, out, "-k", 1)
    between = paused_after(nearjoin, A_PART, *join, out, "-k", 2)
    nearjoin.run(*join, out, "-k", 1)
    between.send_signal(signal.SIGCONT)
    assert (between.wait(60), k_of(out)) == (SUPERSEDED, 1)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize("moment", ["part", "outcome", "verdict", "commit"])
def test_nor_towards_a_command_that_still_waits(nearjoin, join, tmp_path, name, moment):
    out = tmp_path / name
    the_commit = "*/out.parquet" if out.suffix else defects.A_LOG_ENTRY
    patterns = {"part": A_PART, "outcome": "*/outcome.json", "verdict": defects.THE_VERDICT}
    killed_at(nearjoin, patterns.get(moment, the_commit), *join, out, "-k", 1)
    (plan,) = tmp_path.rglob("plan.json")
    waits = [*join, out, "-k", 2, "--job-id", "night"]
    killed_at(nearjoin, Before("*/_clock.probe"), *waits)
    time.sleep(0.3)  # Commands that begin together may come in either order.

    has_gone_on = nearjoin.json(*join, out, "-k", 1)["run_id"] == plan.parent.name
    assert has_gone_on == (moment != "commit")
    nearjoin.run(*waits, code=SUPERSEDED)
    assert k_of(out) == 1


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_nor_towards_one_that_waits_for_a_leader(nearjoin, start_cluster, join, tmp_path, name):
    out = tmp_path / name
    cluster = start_cluster(1, *SMALL)
    killed_at(nearjoin, A_PART, *join, out, "-k", 1)
    cluster.kill(cluster.coordinators[0])
    waiting = nearjoin.start(
        *join, out, "-k", 2, "--job-id", "night", "--cluster", cluster.file, "--patience", 100
    )
    assert "trying for up to" in waiting.stderr.readline()
    waiting.send_signal(signal.SIGSTOP)
    nearjoin.run(*join, out, "-k", 1)
    cluster.restart(cluster.coordinators[0])
    waiting.send_signal(signal.SIGCONT)
    assert (waiting.wait(60), k_of(out)) == (SUPERSEDED, 1)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize("rival", ["earlier", "later"])
def test_it_loses_only_to_a_later_command_that_commits_meanwhile(nearjoin, join, tmp_path, name, rival):
    out = tmp_path / name
    killed_at(nearjoin, A_PART, *join, out, "-k", 1)
    waits = [*join, out, "-k", 2, "--job-id", "night"]
    if rival == "earlier":
        killed_at(nearjoin, Before("*/_clock.probe"), *waits)
    time.sleep(0.3)  # Commands that begin together may come in either order.
    rerun = paused_after(nearjoin, A_PART, *join, out, "-k", 1)
    nearjoin.run(*waits)
    rerun.send_signal(signal.SIGCONT)
    assert (rerun.wait(60), k_of(out)) == ((0, 1) if rival == "earlier" else (SUPERSEDED, 2))


def test_it_has_committed_if_the_first_command_publishes_its_turn(nearjoin, join, tmp_path):
    command = [*join, tmp_path / "out.parquet", "-k", 1]
    first = paused_after(nearjoin, A_PART, *command)
    time.sleep(0.3)  # Commands that begin together may come in either order.
    rerun = paused_after(nearjoin, THE_MARKER, *command)
    first.send_signal(signal.SIGCONT)
    assert first.wait(60) == 0
    written = (tmp_path / "out.parquet").read_bytes()
    rerun.send_signal(signal.SIGCONT)
    assert rerun.wait(60) == 0
    assert (tmp_path / "out.parquet").read_bytes() == written


def test_it_goes_on_beside_the_job_of_another_partition(nearjoin, join, tmp_path):
    out = tmp_path / "out"
    killed_at(nearjoin, A_PART, *join, out, "--partition", "day=1")
    (run,) = out.glob("data/*")
    killed_at(nearjoin, A_PART, *join, out, "--partition", "day=2")
    assert nearjoin.json(*join, out, "--partition", "day=1")["run_id"] == run.name


@pytest.mark.parametrize("retry", ["same home", "other user", "after a boot", "without the cluster"])
def test_a_retry_after_exit_code_4_has_the_first_commands_place(
    nearjoin, start_cluster, join, tmp_path, retry
):
    cluster, out = start_cluster(1, *SMALL), tmp_path / "out"
    client = ["--cluster", cluster.file]
    cluster.kill(cluster.coordinators[0])
    nearjoin.run(*join, out, *NIGHT, *client, "--patience", 0.5, code=UNAVAILABLE)
    cluster.restart(cluster.coordinators[0])
    nearjoin.run(*join, out, "-k", 2, *client)
    # A refusal of the retry gives no place up.
    (rival := tmp_path / "file").touch()
    out.rename(tmp_path / "aside")
    rival.rename(out)
    assert nearjoin.run(*join, out, *NIGHT, *client, code=None).returncode in (USAGE, INPUT)
    out.unlink()
    (tmp_path / "aside").rename(out)

    env = {"XDG_STATE_HOME": tmp_path / "home"} if retry == "other user" else {}
    env |= defects.other_clock(tmp_path) if retry == "after a boot" else {}
    nearjoin.run(*join, out, *NIGHT, *client * (retry != "without the cluster"), env=env, code=SUPERSEDED)
    assert k_of(out) == 2


@pytest.mark.parametrize("retry", ["to the same leader", "to the next leader", "with other options"])
def test_so_has_one_from_another_machine_if_a_leader_heard_that(
    nearjoin, start_cluster, join, tmp_path, retry
):
    state, out = tmp_path / "state", tmp_path / "out"
    cluster = start_cluster(1, *SMALL, "--state", state)
    client = ["--cluster", cluster.file]
    cluster.kill(cluster.workers[0])
    wait_until(lambda: not cluster.status()["workers"][0]["alive"])
    first = nearjoin.start(*join, out, *NIGHT, *client, "--patience", 100)
    wait_until(lambda: any(state.glob("jobs/night/scratch/tries/*.json")))
    first.kill()
    first.wait()
    if retry == "to the next leader":
        defects.restart_with(cluster, cluster.coordinators[0])
    cluster.restart(cluster.workers[0])
    nearjoin.run(*join, out, "-k", 2, *client)

    is_other = retry == "with other options"
    options = ["--metric", "dot"] * is_other
    nearjoin.run(
        *join, out, *NIGHT, *options, *client, **elsewhere(tmp_path), code=0 if is_other else SUPERSEDED
    )
    assert k_of(out) == (1 if is_other else 2)
    wait_until(lambda: not (state / "jobs/night/scratch").exists())


def test_a_cluster_knows_a_retry_by_another_spelling(nearjoin, cluster, join, linked):
    file, link = linked
    night = ["--job-id", "spelled-twice", "--cluster", cluster.file]
    run_id = nearjoin.json(*join, link, *night)["run_id"]
    assert nearjoin.json(*join, file, *night)["run_id"] == run_id
    file.unlink()
    assert nearjoin.json(*join, file, *night)["run_id"] == run_id


def test_a_cluster_spares_a_namesake_in_other_records_at_its_path(nearjoin, start_cluster, join, tmp_path):
    state, out = tmp_path / "state", tmp_path / "out"
    for machine, k in ("a", 1), ("b", 2):
        cluster = start_cluster(1, *SMALL, "--state", state)
        waiting = ["--job-id", "night", "--min-workers", 2, "--detach", "--cluster", cluster.file]
        nearjoin.run(*join, out, "-k", k, *waiting)
        cluster.down()
        state.rename(tmp_path / machine)
    for machine, k in ("a", 1), ("b", 2):
        (tmp_path / machine).rename(state)
        cluster = start_cluster(2, *SMALL, "--state", state)
        nearjoin.run("wait", "night", "--cluster", cluster.file, "--patience", 5)
        wait_until(lambda: not (state / "queue/night").exists())
        nearjoin.run("clean", "--out", out, "--state", state, "--retention", "0s", "--delete")
        cluster.down()
        state.rename(tmp_path / machine)
        assert k_of(out) == k


@pytest.mark.parametrize("first", ["killed", "paused", "paused, without an id"])
def test_a_job_keeps_its_turn_when_its_link_is_switched(nearjoin, join, linked, first):
    file, link = linked
    night = [*join, link, *(["-k", 1] if "without" in first else NIGHT)]
    job = paused_after(nearjoin, A_PART, *night)
    time.sleep(0.3)  # Commands that begin together may come in either order.
    link.unlink()
    link.symlink_to(shutil.copy(file, file.with_name("green.parquet")))
    nearjoin.run(*join, link, "-k", 2)
    if first == "killed":
        job.kill()
        job.wait()
        job = nearjoin.start(*night)
    job.send_signal(signal.SIGCONT)
    assert (job.wait(60), k_of(link)) == (SUPERSEDED, 2)


def test_a_command_keeps_its_place_if_it_could_not_see_a_link(nearjoin, start_cluster, join, tmp_path):
    cluster, out = start_cluster(1, *SMALL), tmp_path / "current/out"
    cluster.kill(cluster.coordinators[0])
    nearjoin.run(*join, out, *NIGHT, "--cluster", cluster.file, "--patience", 0.5, code=UNAVAILABLE)
    cluster.restart(cluster.coordinators[0])
    (tmp_path / "v1").mkdir()
    out.parent.symlink_to("v1")
    nearjoin.run(*join, out, "-k", 2)

    nearjoin.run(*join, out, *NIGHT, "--cluster", cluster.file, code=SUPERSEDED)
    assert k_of(out) == 2


def test_a_retry_passes_no_more_jobs_for_coming_late(nearjoin, join, tmp_path):
    out = tmp_path / "out"
    nearjoin.run(*join, out, "-k", 3)
    killed_at(nearjoin, Before("*/plan.json"), *join, out, *NIGHT)
    time.sleep(0.3)  # Commands that begin together may come in either order.
    nearjoin.run(*join, out, "-k", 2)
    time.sleep(10)

    nearjoin.run(*join, out, *NIGHT, code=SUPERSEDED)
    assert k_of(out) == 2


def test_a_job_needs_no_home_that_answers(nearjoin, join, tmp_path):
    (switch := tmp_path / "switch").touch()
    env = defects.hanging_disk(tmp_path / "home", switch) | {"XDG_STATE_HOME": tmp_path / "home"}
    nearjoin.run(*join, tmp_path / "out", *NIGHT, env=env)
    assert k_of(tmp_path / "out") == 1


def test_a_command_keeps_its_place_without_a_home(nearjoin, join, tmp_path):
    (home := tmp_path / "no folder").touch()
    night, env = [*join, tmp_path / "out", *NIGHT], {"XDG_STATE_HOME": home}
    job = paused_after(nearjoin, Before("*/plan.json"), *night, env=env)
    time.sleep(0.5)  # Commands that begin together may come in either order.
    nearjoin.run(*join, tmp_path / "out", "-k", 2)
    job.kill()
    job.wait()

    nearjoin.run(*night, env=env, code=SUPERSEDED)
    assert k_of(tmp_path / "out") == 2


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_a_cluster_holds_an_id_that_it_has_found_in_the_output(nearjoin, start_cluster, join, tmp_path, name):
    out, cluster = tmp_path / name, start_cluster(1, *SMALL)
    client = ["--cluster", cluster.file]
    run_id = nearjoin.json(*join, out, *NIGHT)["run_id"]
    nearjoin.run(*join, out, *NIGHT, *client, "--detach")
    defects.restart_with(cluster, cluster.coordinators[0])

    assert nearjoin.json("wait", "night", *client)["run_id"] == run_id
    nearjoin.run(*join, out, *NIGHT, "--metric", "dot", *client, code=USAGE)


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize("queries_are", ["changed", "deleted"])
def test_such_an_id_is_refused_for_other_inputs(nearjoin, start_cluster, tmp_path, name, queries_are):
    queries, base, out = tmp_path / "queries.parquet", tmp_path / "base.parquet", tmp_path / name
    for table in queries, base:
        pq.write_table(make_table(np.eye(50, dtype="float32")), table)
    night = ["join", "--queries", queries, "--base", base, "--out", out, *NIGHT]
    nearjoin.run(*night)
    queries.unlink()
    if queries_are == "changed":
        pq.write_table(make_table(-np.eye(50, dtype="float32")), queries)

    code = USAGE if queries_are == "changed" else 0
    told = nearjoin.run(*night, "--cluster", start_cluster(1, *SMALL).file, code=code).stderr
    assert (f"{queries} has changed" in told) == (queries_are == "changed")


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")


@needs_root
def test_a_clean_by_root_leaves_a_linked_file_to_its_owner(nearjoin, join, linked, tmp_path):
    file, link = linked
    killed_at(nearjoin, A_PART, *join, file, *NIGHT)
    put_records_beside(link, file)
    subprocess.run(["chown", "-hR", "65534:65534", tmp_path / "all"], check=True)
    nearjoin.run("clean", "--out", link, "--delete", umask=0o022)

    nearjoin.run(*join, link, "-k", 2, "--scratch-size", 0, launcher=AS_NOBODY)
    nearjoin.run(*join, link, *NIGHT, "--scratch-size", 0, launcher=AS_NOBODY, code=SUPERSEDED)
    assert k_of(file) == 2


@needs_root
def test_the_records_of_a_file_shut_out_no_user_who_may_replace_it(nearjoin, join, linked):
    file, link = linked
    file.parent.chmod(0o777)
    killed_at(nearjoin, A_PART, *join, link, *NIGHT)
    nearjoin.run(*join, file, "-k", 2, "--scratch-size", 0, launcher=AS_NOBODY)
    assert k_of(file) == 2
