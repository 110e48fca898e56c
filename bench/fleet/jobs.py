"""Submits the job, follows it, and kills its leader."""

import json
import shlex
import time

from bench.fleet.machine import Machine, ticks
from bench.fleet.nights import night_of, queries_of

SUMMARY = """state seconds reading_seconds scoring_seconds workers passes workers_lost bytes_read
    bytes_from_cache bytes_shipped failure"""
COURSE = "state activity progress seconds_left waits_for workers_lost store_fault error"


def join_options(machine: Machine, job: str) -> list[str]:
    """The word `exact` in a job's name drops the method, and `tenth` takes every tenth file of queries."""
    words = job.split("-")
    tables = [
        "--queries",
        queries_of(machine, job) + ("/part-*0.parquet" if "tenth" in words else ""),
        "--base",
        f"{machine.lake}/data/base",
        "--out",
        f"{machine.lake}/out/{job}",
    ]
    return [*tables, "-k", "20", *([] if "exact" in words else machine.method)]


def crew(machine: Machine, seconds: float = 30) -> None:
    """Waits for all workers, and fails if over 2% are still missing."""
    for _ in ticks(seconds):
        status = machine.nearjoin("status", *machine.cluster())
        fit = sum(worker["alive"] for worker in status.get("workers", []))
        if fit >= machine.workers:
            break
    machine.keep("crew", status)
    print(f"{fit} of {machine.workers} workers are fit")
    if fit < 0.98 * machine.workers:
        raise SystemExit(1)


def submit(machine: Machine, job: str, options: str = "") -> None:
    """Runs the join in the background."""
    # By the time that the standby is asked to kill the leader, it may lead itself.
    store = machine.store()
    store.put(f"/{machine.bucket}/leaders/{job}", store.get(f"/{machine.bucket}/state/leader.json"))
    command = [*join_options(machine, job), *machine.cluster(), "--job-id", job, *shlex.split(options)]
    through = ["--index", f"{machine.lake}/index"] if night_of(job) > 1 else []
    machine.processes.start(job, [machine.program, "join", *command, *through])


def index(machine: Machine, job: str, options: str = "") -> None:
    """Builds or refreshes the base's index, in the background."""
    tables = ["--base", f"{machine.lake}/data/base", "--out", f"{machine.lake}/index", "--deletion-vectors"]
    command = [*tables, *machine.cluster(), "--job-id", job, *shlex.split(options)]
    machine.processes.start(job, [machine.program, "index", *command])


def watch(machine: Machine, job: str, seconds: float = 540, until_scored: float = 1) -> None:
    """Follows the job to its end, or until that share of its scoring is done. Fails if time runs out."""
    before_scoring = None
    noted = -1
    for waited in ticks(seconds):
        report = machine.nearjoin("status", job, *machine.cluster())
        course = json.dumps({field: report[field] for field in COURSE.split() if report.get(field)})
        if waited // 5 > noted:
            noted = int(waited // 5)
            with (machine.home / f"{job}-course.log").open("a") as log:
                print(round(time.time()), course, file=log)
        if "state" not in report:
            if machine.processes.pid(job):
                continue
            raise SystemExit((machine.home / f"{job}.log").read_text()[-1000:] + course)
        (machine.home / f"{job}-report.json").write_text(json.dumps(report))
        if report["state"] not in ("queued", "running"):
            print(json.dumps({field: report[field] for field in SUMMARY.split()}))
            machine.keep(f"{job}-status", machine.nearjoin("status", *machine.cluster()))
            raise SystemExit(0 if report["state"] == "committed" and until_scored == 1 else "it has ended")
        if until_scored < 1 and any(phase["activity"] == "scoring" for phase in report["timeline"]):
            before_scoring = report["progress"] if before_scoring is None else before_scoring
            if report["progress"] - before_scoring >= until_scored * (1 - before_scoring):
                return print(round(time.time()), course)
    raise SystemExit(f"not yet: {course}")


def kill_leader(machine: Machine, job: str, port: int) -> None:
    """Kills this coordinator if it led when the job was submitted."""
    if (
        json.loads(machine.store().get(f"/{machine.bucket}/leaders/{job}"))["address"]
        == f"{machine.host}:{port}"
    ):
        machine.processes.kill("server")
        print("killed at", round(time.time()))
