"""A call to the store that lands late should not change how a job has ended."""

import shutil
import threading
from contextlib import suppress

from harness import INPUT, wait_until
from minio import Minio
from open_bugs import NIGHT, known_issue, setting_up
from peaks import npy_tables
from s3_front import s3_front


@known_issue("the records of two jobs with one id have the same names")
def test_a_late_delete_takes_no_record_of_the_next_job_with_that_id(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    state = tmp_path / "state"

    def run_night(out):
        cluster = start_cluster(1, "--threads", 1, "--state", state)
        nearjoin.run("join", *small_tables, "--out", tmp_path / out, *NIGHT, "--cluster", cluster.file)
        wait_until(lambda: not (state / "queue/night").exists())
        cluster.down()

    with setting_up():
        run_night("first")
        shutil.rmtree(state / "jobs/night")  # As `clean` does after a week.
        run_night("second")
        if trigger:
            (state / "jobs/night/plan.json").unlink()
        cluster = start_cluster(1, "--threads", 1, "--state", state)
        ending = nearjoin.run("wait", "night", "--cluster", cluster.file, code=None)
    assert ending.returncode == 0, ending.stderr


@known_issue("only a marker in the output tells of an earlier leader's try")
def test_a_refusal_by_a_leader_that_is_denied_the_output_keeps_out_a_late_plan(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    plans, is_dead, has_landed = [], threading.Event(), False

    def hold_the_plan(exchange):
        if not is_dead.is_set() and exchange.command == "PUT" and "/plan.json" in exchange.path:
            plans.append(exchange.body)
            is_dead.wait(200)
            return exchange.refuse(504, "GatewayTimeout")
        if trigger and is_dead.is_set() and exchange.path.startswith(outputs.removeprefix("s3:/")):
            return exchange.refuse(403, "AccessDenied")
        return exchange.pass_on()

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, hold_the_plan) as env:
        records, outputs = minio.new_bucket(), minio.new_bucket()
        cluster = start_cluster(1, "--threads", 1, "--state", f"{records}/state", env=env)
        job = [*npy_tables(tmp_path, 5, 50, 8), "--out", f"{outputs}/out", *NIGHT]
        command = nearjoin.start("join", *job, "--cluster", cluster.file, "--patience", 200)
        wait_until(lambda: plans)
        cluster.kill(cluster.coordinators[0])
        is_dead.set()
        (tmp_path / "base.npy").write_bytes(b"no matrix")
        cluster.restart(cluster.coordinators[0])
        assert command.wait(200) == INPUT, command.stderr.read()
        plan = {"Bucket": records.removeprefix("s3://"), "Key": "state/jobs/night/plan.json"}
        with suppress(minio.client.exceptions.ClientError):
            minio.client.put_object(**plan, Body=plans[0], IfNoneMatch="*")
            has_landed = True
        cluster.down()
    assert not has_landed
