"""Deadlines, priorities, and what a cluster shows and keeps of its jobs."""

import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import INPUT, REPOSITORY, SUPERSEDED, USAGE, fetch, wait_until
from minio import Minio


def submit(nearjoin, cluster, job_id, *options):
    return nearjoin.json("join", *options, "--job-id", job_id, "--detach", "--cluster", cluster.file)


def jobs_of(cluster):
    return {job["job_id"]: job for job in cluster.status()["jobs"]}


def test_a_late_job_says_so_and_gives_the_same_rows(nearjoin, small_tables, tmp_path):
    early = nearjoin.run("join", *small_tables, "--out", tmp_path / "early", "--deadline", "4h", "--json")
    assert not json.loads(early.stdout)["late"]
    assert json.loads(early.stdout)["deadline_us"] / 1e6 == pytest.approx(time.time() + 4 * 3600, abs=600)
    assert "deadline" not in early.stderr

    past = ["--deadline", "2020-01-01T06:00Z"]
    late = nearjoin.run("join", *small_tables, "--out", tmp_path / "late", *past, "--json", env={"TZ": "UTC"})
    assert json.loads(late.stdout)["late"]
    assert "ended after its deadline, 2020-01-01 06:00:00 UTC" in late.stderr
    assert nearjoin.json("digest", tmp_path / "late") == nearjoin.json("digest", tmp_path / "early")

    refused = nearjoin.run("join", *small_tables, "--out", tmp_path / "no", "--deadline", "0600", code=USAGE)
    assert "'0600' is not a deadline" in refused.stderr


def test_a_retry_keeps_the_first_deadline(nearjoin, cluster, small_tables, tmp_path):
    job = ["join", *small_tables, "--out", tmp_path / "out", "--job-id", "due", "--cluster", cluster.file]
    first, second = (nearjoin.json(*job, "--deadline", "4h") for _ in range(2))
    assert (second["deadline_us"], second["version"]) == (first["deadline_us"], 0)


def test_a_queued_job_counts_the_time_of_those_ahead(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path
):
    cluster = start_cluster(1, "--threads", 1)
    submit(nearjoin, cluster, "long", *endless_tables, "--out", tmp_path / "long")
    submit(nearjoin, cluster, "short", *small_tables, "--out", tmp_path / "short", "--deadline", "20s")
    jobs = jobs_of(cluster)
    assert jobs["short"]["seconds_left"] > jobs["long"]["seconds_left"] > 20
    shown = nearjoin.run("status", "short", "--cluster", cluster.file).stdout
    assert re.search(r"queued, .* left, late; waits for the queue, with 1 ahead", shown)
    assert not jobs["long"]["late"]
    waiter = nearjoin.start("wait", "short", "--cluster", cluster.file, "--quiet")
    assert "job short is predicted to miss its deadline" in waiter.stderr.readline()


@pytest.mark.parametrize("name", ["out", "out.parquet"])
def test_priority_orders_the_queue_but_the_later_job_keeps_the_output(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path, name
):
    cluster = start_cluster(1, "--threads", 1)
    submit(nearjoin, cluster, "long", *endless_tables, "--out", tmp_path / "long", "--priority", 5)
    wait_until(lambda: jobs_of(cluster)["long"]["timeline"])
    submit(nearjoin, cluster, "earlier", *small_tables, "--out", tmp_path / name, "-k", 1)
    submit(nearjoin, cluster, "later", *small_tables, "--out", tmp_path / name, "-k", 2, "--priority", 1)
    waits = {job_id: job["waits_for"] for job_id, job in jobs_of(cluster).items() if job["state"] == "queued"}
    assert waits == {"earlier": "the queue, with 2 ahead", "later": "the queue, with 1 ahead"}
    nearjoin.run("cancel", "long", "--cluster", cluster.file)
    nearjoin.run("wait", "later", "--cluster", cluster.file)
    nearjoin.run("wait", "earlier", "--cluster", cluster.file, code=SUPERSEDED)
    assert nearjoin.json("digest", tmp_path / name)["result_rows"] == 2 * 50


@pytest.mark.parametrize(("of_long", "of_urgent"), [(["--priority", 9], []), ([], ["--min-workers", 2])])
def test_a_takeover_keeps_recent_jobs_and_speeds_and_the_running_job_goes_on(
    nearjoin, start_cluster, small_tables, endless_tables, tmp_path, of_long, of_urgent
):
    """An urgent job is queued only behind one as urgent, or while it lacks its workers."""
    cluster = start_cluster(1, "--threads", 1, "--standbys", 1)
    on_cluster = ["--cluster", cluster.file, "--out", tmp_path / "out"]
    nearjoin.run("join", *small_tables, "--job-id", "done", *on_cluster)
    nearjoin.run("join", *small_tables[:3], tmp_path / "absent", "--job-id", "bad", *on_cluster, code=INPUT)
    submit(nearjoin, cluster, "long", *endless_tables, "--out", tmp_path / "long", *of_long)
    wait_until(lambda: jobs_of(cluster)["long"]["pairs"] or jobs_of(cluster)["long"]["queries_per_second"])
    submit(nearjoin, cluster, "next", *small_tables, "--out", tmp_path / "next")
    urgent = [*small_tables, "--out", tmp_path / "urgent", "--priority", 9]
    submit(nearjoin, cluster, "urgent", *urgent, *of_urgent)
    before = cluster.status()
    leader = cluster.leader()
    history = Path(leader["command"][leader["command"].index("--state") + 1]) / "history.json"
    wait_until(lambda: "REFUSED" in history.read_text())

    cluster.kill(leader)
    states = {"done": "committed", "bad": "refused", "long": "running", "next": "queued", "urgent": "queued"}
    wait_until(lambda: {job_id: job["state"] for job_id, job in jobs_of(cluster).items()} == states)
    after = cluster.status()
    assert after["jobs"][:2] == before["jobs"][:2]
    assert "absent" in after["jobs"][1]["failure"]["message"]
    assert after["fleet"]["experience"]["stripes_name"] == before["fleet"]["experience"]["stripes_name"]
    assert wait_until(lambda: jobs_of(cluster)["long"]["timeline"])[:2] == before["jobs"][2]["timeline"][:2]
    queues = [[(job["priority"], job["waits_for"]) for job in each["jobs"][3:]] for each in (before, after)]
    assert queues[0] == queues[1]


def test_a_takeover_keeps_an_urgent_job_ahead_of_the_one_that_gave_way(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    cluster = start_cluster(1, "--threads", 1, "--standbys", 1)
    submit(nearjoin, cluster, "long", *endless_tables, "--out", tmp_path / "long")
    wait_until(lambda: jobs_of(cluster)["long"]["queries_per_second"])
    submit(nearjoin, cluster, "urgent", *endless_tables, "--out", tmp_path / "urgent", "--priority", 9)
    wait_until(lambda: jobs_of(cluster)["urgent"]["queries_per_second"])
    before = jobs_of(cluster)["urgent"]

    cluster.kill(cluster.leader())
    assert (
        wait_until(lambda: jobs_of(cluster).get("urgent", {}).get("timeline"))[:2] == before["timeline"][:2]
    )
    assert [job["state"] for job in jobs_of(cluster).values()] == ["queued", "running"]
    nearjoin.run("cancel", "urgent", "--cluster", cluster.file)
    wait_until(lambda: jobs_of(cluster)["long"]["queries_per_second"])


def test_an_id_takes_other_options_only_once_its_records_are_gone(
    nearjoin, start_cluster, small_tables, tmp_path
):
    state = tmp_path / "state"
    cluster = start_cluster(1, "--state", state)
    job = ["join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file, "--job-id"]
    assert [nearjoin.json(*job, job_id)["version"] for job_id in ("first", "second")] == [0, 1]
    wait_until(lambda: not list((state / "queue").iterdir()))
    assert nearjoin.json("clean", "--state", state, "--retention", "0s", "--delete")["files"] == []
    for _ in range(2):  # The second retry finds the id in the output, and the cluster then holds it again.
        assert nearjoin.json(*job, "first")["version"] == 0
        assert "other options" in nearjoin.run(*job, "first", "-k", 1, code=USAGE).stderr
        shutil.rmtree(state / "jobs/first")
    assert nearjoin.json(*job, "first", "-k", 1)["version"] == 2
    assert [job["version"] for job in cluster.status()["jobs"]] == [1, 2]


def test_a_hung_store_is_named_and_its_time_is_in_the_timeline(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    with Minio(tmp_path / "minio") as minio:
        cluster = start_cluster(1, "--threads", 1, env=minio.env)
        submit(nearjoin, cluster, "night", *endless_tables, "--out", f"{minio.new_bucket()}/out")
        minio.pause()
        try:
            wait_until(lambda: "waiting for the store" in jobs_of(cluster)["night"]["activity"])
            job = jobs_of(cluster)["night"]
        finally:
            minio.resume()
    assert job["waits_for"] == "the store"
    assert sum(phase["store_seconds"] for phase in job["timeline"]) > 2


def firing_alerts(metrics, folder):
    """Has Prometheus's own tool judge the manual's rules, against ten minutes of these metrics."""
    manual = (REPOSITORY / "docs/operations.md").read_text()
    (folder / "rules.yml").write_text(re.search(r"```yaml\n(groups:.*?)```", manual, re.DOTALL)[1])
    samples = [line.rpartition(" ") for line in metrics.splitlines() if not line.startswith("#")]
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": f"{value}+0x10"} for name, _, value in samples],
        "promql_expr_test": [{"expr": 'ALERTS{alertstate="firing"}', "eval_time": "10m"}],
    }
    (folder / "test.yml").write_text(json.dumps({"rule_files": ["rules.yml"], "tests": [test]}))
    # The test expects no alert, so its failure lists those that fire.
    run = subprocess.run(["promtool", "test", "rules", folder / "test.yml"], capture_output=True, text=True)
    firing = set(re.findall(r'alertname="(\w+)"', run.stdout + run.stderr))
    assert bool(run.returncode) == bool(firing), run
    return firing


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_the_manuals_alerts_fire_for_a_late_job_and_a_refused_one(
    nearjoin, start_cluster, endless_tables, tmp_path
):
    cluster = start_cluster(1, "--threads", 1)

    def metrics_with(text):
        url = cluster.started["page_url"] + "metrics"
        return wait_until(lambda: text in (metrics := fetch(url, cluster.page_token)) and metrics)

    submit(nearjoin, cluster, "early", *endless_tables, "--out", tmp_path / "a", "--deadline", "30d")
    assert firing_alerts(metrics_with('job_late{job_id="early"}'), tmp_path) == set()
    submit(nearjoin, cluster, "night", *endless_tables, "--out", tmp_path / "b", "--deadline", "20s")
    assert firing_alerts(metrics_with('job_late{job_id="night"}'), tmp_path) == {"NearjoinJobLate"}

    nearjoin.run("cancel", "night", "--cluster", cluster.file)
    absent = [*endless_tables[:3], tmp_path / "absent", "--out", tmp_path / "c"]
    nearjoin.run("join", *absent, "--cluster", cluster.file, code=INPUT)
    assert firing_alerts(metrics_with('jobs{state="refused"} 1'), tmp_path) == {"NearjoinJobFailed"}
