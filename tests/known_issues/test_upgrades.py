"""A sound job that an earlier version accepted should go on after the upgrade."""

import json

import pyarrow.parquet as pq
from open_bugs import NIGHT, known_issue, setting_up, submit
from oracle import make_table
from peaks import noise


@known_issue("nothing tells whether what the listing refuses was there when the job was accepted")
def test_a_link_that_came_later_fails_no_earlier_versions_job(
    nearjoin, start_cluster, endless_tables, tmp_path, trigger
):
    base, state = tmp_path / "base", tmp_path / "state"
    with setting_up():
        base.mkdir()
        pq.write_table(make_table(noise(20, 4)), base / "rows.parquet")
        cluster = start_cluster(1, "--threads", 1, "--state", state)
        submit(cluster, "join", *endless_tables, "--out", tmp_path / "ahead", "--job-id", "ahead")
        submit(cluster, "join", "--queries", base, "--base", base, "--out", tmp_path / "out", *NIGHT)
        cluster.down()
        plan = state / "jobs/night/plan.json"
        plan.write_text(json.dumps(json.loads(plan.read_text()) | {"format_version": 3}))
        if trigger:
            (base / "latest.parquet").symlink_to("rows.parquet")
        client = ["--cluster", start_cluster(1, "--threads", 1, "--state", state).file]
        nearjoin.run("cancel", "ahead", *client)
        ending = nearjoin.run("wait", "night", *client, code=None)
    assert ending.returncode == 0, ending.stderr
