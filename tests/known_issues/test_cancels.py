"""A cancel should end its job, and with the true outcome."""

from open_bugs import NIGHT, known_issue, setting_up, submit

SMALL = ["--threads", 1, "--memory", "1G"]


@known_issue("only the plan tells the run to cancel, and the output that may have its rows")
def test_a_job_whose_damaged_plan_has_no_copy_can_be_cancelled(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    state = tmp_path / "state"
    with setting_up():
        cluster = start_cluster(1, *SMALL, "--state", state)
        submit(cluster, "join", *small_tables, "--out", tmp_path / "out", "--min-workers", 2, *NIGHT)
        cluster.down()
        plan = state / "jobs/night/plan.json"
        plan.write_bytes(plan.read_bytes()[:100])
        if trigger:  # As an earlier release left it.
            (state / "queue/night").write_bytes(b"")
        cluster = start_cluster(1, *SMALL, "--state", state)
        code = nearjoin.start("cancel", "night", "--cluster", cluster.file).wait(60)
    assert code == 0
