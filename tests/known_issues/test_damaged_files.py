"""One file that is damaged in the store should not be published, and should hold nothing up."""

import pytest
from open_bugs import NIGHT, known_issue, setting_up, submit


@known_issue("only its plan tells which tables a job uses")
@pytest.mark.parametrize("command", ["cancel", "clean"])
def test_a_queued_jobs_damaged_plan_stops_no_command(
    nearjoin, start_cluster, small_tables, tmp_path, trigger, command
):
    state, other = tmp_path / "state", tmp_path / "other"
    with setting_up():
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
        nearjoin.run("join", *small_tables, "--out", other, "--cluster", cluster.file)
        submit(cluster, "join", *small_tables, "--out", tmp_path / "out", "--min-workers", 2, *NIGHT)
        cluster.down()
        plan = state / "jobs/night/plan.json"
        if trigger:
            plan.write_bytes(plan.read_bytes()[:100])
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", "--state", state)
        options = ["night", "--cluster", cluster.file] if command == "cancel" else ["--out", other]
        run = nearjoin.run(command, *options, code=None)
        assert run.returncode == 0 or "plan.json is damaged" in run.stderr, run.stderr
    assert run.returncode == 0, run.stderr
