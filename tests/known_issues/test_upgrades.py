"""A sound job that an earlier version accepted should go on after the upgrade."""

import json

from deltalake import DeltaTable, write_deltalake
from open_bugs import NIGHT, known_issue, setting_up, submit
from oracle import make_table
from peaks import noise


@known_issue("only the log could show that the partition's values were read rightly")
def test_a_trimmed_log_fails_no_earlier_versions_job(
    nearjoin, start_cluster, endless_tables, tmp_path, trigger
):
    base, state = tmp_path / "base", tmp_path / "state"
    with setting_up():
        rows = make_table(noise(20, 4)).append_column("day", [[1] * 20])
        write_deltalake(base, rows, partition_by="day")
        cluster = start_cluster(1, "--threads", 1, "--state", state)
        submit(cluster, "join", *endless_tables, "--out", tmp_path / "ahead", "--job-id", "ahead")
        tables = ["--queries", base, "--base", base, "--base-columns", "day"]
        submit(cluster, "join", *tables, "--out", tmp_path / "out", *NIGHT)
        cluster.down()
        plan = state / "jobs/night/plan.json"
        plan.write_text(json.dumps(json.loads(plan.read_text()) | {"format_version": 3}))
        write_deltalake(base, rows, mode="append")
        DeltaTable(base).create_checkpoint()
        if trigger:
            (base / f"_delta_log/{0:020}.json").unlink()
        client = ["--cluster", start_cluster(1, "--threads", 1, "--state", state).file]
        nearjoin.run("cancel", "ahead", *client)
        ending = nearjoin.run("wait", "night", *client, code=None)
    assert ending.returncode == 0, ending.stderr
