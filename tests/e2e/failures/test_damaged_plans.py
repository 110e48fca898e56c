"""A damaged record of a queued job holds nothing up."""

import json

import defects
import pytest
from harness import wait_until
from oracle import read_rows
from test_stranded_jobs import NIGHT, ask, assert_unknown, ending_of, kill_leader_after, submit


@pytest.mark.parametrize(
    ("damaged", "ending"), [("request", "committed"), ("request", "cancelled"), ("later plan", "cancelled")]
)
def test_clean_works_and_the_job_ends(nearjoin, start_cluster, small_tables, tmp_path, damaged, ending):
    state, other = tmp_path / "state", tmp_path / "other"
    options = ["--threads", 1, "--memory", "1G", "--state", state]
    cluster = start_cluster(1, *options)
    nearjoin.run("join", *small_tables, "--out", other, "--cluster", cluster.file)
    submit(cluster, "join", *small_tables, "--out", tmp_path / "out", "--min-workers", 2, *NIGHT)
    cluster.down()
    (run,) = tmp_path.glob("out/_data/night-*")
    request = state / "jobs/night/plan.json"
    plan = request if damaged == "request" else state / f"jobs/night/opened/{run.name}+1.json"
    plan.parent.mkdir(exist_ok=True)
    plan.write_bytes(request.read_bytes()[:100])

    cluster = start_cluster(1, *options)
    nearjoin.run("clean", "--out", other)
    if ending == "cancelled":
        nearjoin.run("cancel", "night", "--cluster", cluster.file)
    else:
        cluster.add_worker()
    assert ending_of(cluster)["state"] == ending


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize("ending", ["failed", "committed"])
def test_a_job_whose_commit_has_begun_ends_as_its_output_shows(
    nearjoin, start_cluster, small_tables, tmp_path, name, ending
):
    state, other, out = tmp_path / "state", tmp_path / "other", tmp_path / name
    result = out if out.suffix else out / f"_delta_log/{0:020}.json"
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
    nearjoin.run("join", *small_tables, "--out", other, "--cluster", cluster.file)
    (leader,) = cluster.coordinators
    last_write = f"*/{result.name}" if ending == "committed" else "*/night/outcome.json"
    defects.restart_with(cluster, leader, env=defects.pausing_after(last_write, tmp_path))
    submit(cluster, "join", *small_tables, "--out", out, "--min-workers", 2, *NIGHT)
    cluster.add_worker()
    wait_until((tmp_path / "paused").exists)
    cluster.kill(leader)
    plan = min(state.glob("jobs/night/opened/*.json"))
    plan.write_bytes(plan.read_bytes()[:100])

    nearjoin.run("clean", "--out", other)
    cluster.restart(leader)
    assert ending_of(cluster)["state"] == ending
    assert result.exists() == (ending == "committed")
    if result.exists():
        nearjoin.run("verify", *small_tables, "--out", out)


def test_clean_keeps_all_versions_for_a_plan_without_a_copy(nearjoin, start_cluster, small_tables, tmp_path):
    state, other = tmp_path / "state", tmp_path / "other"
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
    nearjoin.run("join", *small_tables, "--out", other)
    (old,) = other.glob("data/*")
    nearjoin.run("join", *small_tables, "--out", other, "--cluster", cluster.file)
    submit(cluster, "join", *small_tables, "--out", tmp_path / "out", "--min-workers", 2, *NIGHT)
    cluster.down()
    plan = state / "jobs/night/plan.json"
    sound = plan.read_bytes()
    plan.write_bytes(sound[:100])
    (state / "queue/night").write_bytes(b"")  # As an earlier release left it.

    clean = ["clean", "--out", other, "--delete", "--retention", "0s"]
    assert str(plan) in nearjoin.run(*clean).stderr
    assert old.exists()
    plan.write_bytes(sound)
    nearjoin.run(*clean)
    assert not old.exists()


@pytest.mark.parametrize("name", ["out", "out.parquet"])
@pytest.mark.parametrize(
    ("last_write", "damaged", "is_committed"),
    [
        (defects.THE_OUTCOME, "outcome.json", False),
        (defects.THE_VERDICT, "outcome.json", True),
        ("*/night/ending.json", "outcome.json", True),
        ("*/night/ending.json", "ending.json", True),
    ],
    ids=["outcome", "outcome with a verdict", "outcome with an ending", "ending"],
)
def test_a_job_ends_although_its_outcome_or_ending_is_damaged(
    nearjoin, start_cluster, small_tables, tmp_path, name, last_write, damaged, is_committed
):
    state, out = tmp_path / "state", tmp_path / name
    nearjoin.run("join", *small_tables, "--out", out, "-k", 1)
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
    leader = kill_leader_after(cluster, last_write, [*small_tables, "--out", out, "-k", 2], tmp_path)
    record = state / "jobs/night" / damaged
    record.write_bytes(record.read_bytes()[:100])
    cluster.restart(leader)
    wait = nearjoin.start("wait", "night", "--cluster", cluster.file, "--json")
    ending = json.loads(wait.communicate(timeout=30)[0])
    assert (ending["state"], len(read_rows(out))) == (("committed", 100) if is_committed else ("failed", 50))
    wait_until(lambda: not (state / "queue/night").exists())
    defects.restart_with(cluster, leader)
    assert ending_of(cluster)["state"] == ending["state"]


def test_a_job_whose_plan_is_damaged_in_its_last_write_holds_up_no_cancel(
    nearjoin, start_cluster, small_tables, tmp_path
):
    state, out = tmp_path / "state", tmp_path / "out.parquet"
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
    (leader,) = cluster.coordinators
    defects.restart_with(
        cluster, leader, env=defects.pausing_after(defects.Before("*/out.parquet"), tmp_path)
    )
    submit(cluster, "join", *small_tables, "--out", out, "--min-workers", 2, *NIGHT)
    cluster.add_worker()
    wait_until((tmp_path / "paused").exists)
    cluster.kill(leader)
    plan = min(state.glob("jobs/night/opened/*.json"))
    sound = plan.read_bytes()
    plan.write_bytes(sound[:100])
    cluster.restart(leader)
    assert_unknown(cluster)
    plan.write_bytes(sound)
    assert ask(cluster, "wait")["result_rows"] == len(read_rows(out))


def test_a_job_that_trips_the_leader_fails_alone(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path
):
    state = tmp_path / "state"
    cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
    (leader,) = cluster.coordinators
    submit(cluster, "join", *endless_tables, "--out", tmp_path / "out", *NIGHT)
    wait_until(lambda: any(state.glob("jobs/night/progress/*.json")))
    cluster.kill(leader)
    for record in state.glob("jobs/night/progress/*.json"):
        progress = json.loads(record.read_text())
        record.write_text(json.dumps(progress | {"receipts": [{"task": {"step": 2**31 - 1}}]}))
    cluster.restart(leader)
    assert nearjoin.json("wait", "night", "--cluster", cluster.file, code=1)["state"] == "failed"
    nearjoin.run("join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file)
