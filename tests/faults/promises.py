"""The checker: a verdict on each promise, from a record alone."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from tests.e2e.harness import CANCELLED, INPUT, SUPERSEDED, UNAVAILABLE, USAGE
from tests.faults.record import (
    PATIENCE_SECONDS,
    STATE_READ_ONLY,
    STATE_WRITABLE,
    Call,
    Crash,
    Fault,
    History,
    Job,
    Overwrite,
    Read,
    Record,
    Reference,
    SecretSearch,
)

Checks = Iterator[tuple[bool, str]]
"""Whether each case holds, and what to say if it does not."""

STORE_IS_DOWN = re.compile(r"error sending request|body error|503 Service Unavailable")


class Evidence:
    """A record, indexed."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.jobs = {job.id: job for job in record.all(Job)}
        self.references = {reference.recipe: reference for reference in record.all(Reference)}
        self.histories = {history.out: history.jobs for history in record.all(History)}
        self.overwritten = {overwrite.job: overwrite.file for overwrite in record.all(Overwrite)}
        self.reads = record.all(Read)
        self.calls = sorted(record.all(Call), key=lambda call: call.end)
        self.calls_of: dict[str, list[Call]] = defaultdict(list)
        self.outcomes: dict[str, dict[str, Any]] = {}
        """The first that a client was told."""
        for call in self.calls:
            self.calls_of[call.job].append(call)
            if call.has_outcome:
                self.outcomes.setdefault(call.job, call.reply)

    def ended(self, state: str) -> list[tuple[Job, dict[str, Any]]]:
        return [(self.jobs[job], reply) for job, reply in self.outcomes.items() if reply["state"] == state]

    def state_was_read_only(self, call: Call) -> bool:
        """At some time during the call, or in the second before, in which a node may not yet have noticed."""
        starts, ends = (
            [f.start for f in self.record.all(Fault) if f.name == name]
            for name in (STATE_READ_ONLY, STATE_WRITABLE)
        )
        return any(
            start < call.end and call.start < end + 1 for start, end in zip(starts, ends, strict=False)
        )

    def expected_digest(self, out: str, version: int) -> str | None:
        writers = self.histories.get(out, [])
        job = self.jobs.get(writers[version]) if version < len(writers) else None
        return self.references[job.recipe].digest if job else None


def undisturbed_equals_brute_force(evidence: Evidence) -> Checks:
    for reference in evidence.references.values():
        yield not reference.flaws, f"{reference.recipe}: {reference.flaws}"


def finished_jobs_equal_the_undisturbed(evidence: Evidence) -> Checks:
    for job, reply in evidence.ended("committed"):
        reference = evidence.references[job.recipe]
        reads = [r for r in evidence.reads if (r.out, r.version) == (job.out, reply["version"]) and r.digest]
        seen = {(read.rows, read.digest) for read in reads}
        expected = (reference.rows, reference.digest)
        yield seen == {expected}, f"{job.id} ({job.recipe}) was read as {seen}, not {expected}"


def reports_are_true(evidence: Evidence) -> Checks:
    for job, reply in evidence.ended("committed"):
        reference = evidence.references[job.recipe]
        methods = {reference.method, "exact"} if reference.method == "approx" else {reference.method}
        holds = reply["result_rows"] == reference.rows and reply["method"] in methods
        yield holds, f"{job.id} reports {reply['result_rows']} rows by {reply['method']}"


def readers_see_whole_versions(evidence: Evidence) -> Checks:
    def was_cleaned(read: Read) -> bool:
        """A reader of a version that has been replaced is safe only for the retention period."""
        cleans = [call for call in evidence.calls if call.words[:3] == ["clean", "--out", read.out]]
        is_replaced = read.version is not None and read.version + 1 < len(
            evidence.histories.get(read.out, [])
        )
        overlaps = any("0s" in c.words and c.start < read.end and read.start < c.end for c in cleans)
        return read.latest and is_replaced and overlaps

    for read in evidence.reads:
        if read.error:
            is_outage = read.out.startswith("s3://") and bool(STORE_IS_DOWN.search(read.error))
            yield is_outage or was_cleaned(read), str(read)
        elif read.version is not None:
            yield read.digest == evidence.expected_digest(read.out, read.version), str(read)


def commits_are_visible_and_last(evidence: Evidence) -> Checks:
    known: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for call in evidence.calls:
        if call.reply.get("state") == "committed":
            known[evidence.jobs[call.job].out].append((call.end, call.reply["version"]))
    for read in evidence.reads:
        if read.version is not None:
            known[read.out].append((read.end, read.version))
    for read in evidence.reads:
        if read.latest and not read.error:
            newest = max((version for at, version in known[read.out] if at < read.start), default=-1)
            seen = -1 if read.version is None else read.version
            yield seen >= newest, f"{read} began after version {newest} was reported or seen"


def each_committed_job_is_one_version(evidence: Evidence) -> Checks:
    for job in evidence.jobs.values():
        reply = evidence.outcomes.get(job.id, {})
        expected = [reply["version"]] if reply.get("state") == "committed" else []
        found = [n for n, writer in enumerate(evidence.histories.get(job.out, [])) if writer == job.id]
        yield found == expected, f"{job.id} is {reply.get('state')} as {expected}, and wrote versions {found}"
    for out, writers in evidence.histories.items():
        yield set(writers) <= set(evidence.jobs), f"{out} has versions that no client asked for: {writers}"


def an_older_job_never_replaces_a_newer(evidence: Evidence) -> Checks:
    def submitted(out: str) -> list[int]:
        return [
            evidence.outcomes[job]["submitted_us"] for job in evidence.histories.get(out, []) if job in ended
        ]

    ended = evidence.outcomes
    for out in evidence.histories:
        for older, newer in pairwise(submitted(out)):
            yield older <= newer, f"in {out}, a job of {newer} replaced one of {older}"
    for job, reply in evidence.ended("superseded"):
        yield max(submitted(job.out), default=0) > reply["submitted_us"], f"nothing superseded {job.id}"


def one_id_is_one_job_with_one_outcome(evidence: Evidence) -> Checks:
    for job in evidence.jobs:
        calls = evidence.calls_of[job]
        submissions = {call.reply["submitted_us"] for call in calls if "state" in call.reply}
        outcomes = {(call.reply["state"], call.reply.get("version")) for call in calls if call.has_outcome}
        yield len(submissions) <= 1 and len(outcomes) <= 1, f"{job} began {submissions}, ended {outcomes}"


def accepted_jobs_are_never_forgotten(evidence: Evidence) -> Checks:
    for job in evidence.jobs:
        calls = evidence.calls_of[job]
        accepted_at = min((call.end for call in calls if "state" in call.reply), default=None)
        for call in calls:
            if accepted_at is not None and call.start > accepted_at and call.exit_code is not None:
                yield "state" in call.reply or call.exit_code == UNAVAILABLE, f"{job}: {call.stderr}"


def faults_only_delay_jobs(evidence: Evidence) -> Checks:
    for job in evidence.jobs:
        reply = evidence.outcomes.get(job, {})
        allowed = {"committed", "superseded"}
        if any(call.words[0] == "cancel" for call in evidence.calls_of[job]):
            allowed.add("cancelled")
        if job in evidence.overwritten:
            allowed.add("failed")
        yield reply.get("state") in allowed, f"{job} ended as {reply.get('state')}: {reply.get('failure')}"


def an_overwritten_input_is_named_or_unused(evidence: Evidence) -> Checks:
    """If the job commits, it must equal the undisturbed one like any other."""
    for job, file in evidence.overwritten.items():
        reply = evidence.outcomes.get(job, {})
        error = reply.get("error", {})
        is_named = error.get("exit_code") == INPUT and file in error["message"]
        yield reply.get("state") != "failed" or is_named, f"{job} failed with {error}"


def clients_ride_through_faults(evidence: Evidence) -> Checks:
    """And their exit codes tell the outcome."""
    codes = {"cancelled": CANCELLED, "superseded": SUPERSEDED, "failed": INPUT}
    for call in evidence.calls:
        command, state = call.words[0], call.reply.get("state", "")
        if call.exit_code is None:
            holds = call.end - call.start < PATIENCE_SECONDS
        elif call.met_read_only_store:
            holds = evidence.state_was_read_only(call)
        elif call.exit_code == UNAVAILABLE and not state:
            # Without a cluster, the client itself needs the store.
            holds = "--cluster" not in call.words or call.end - call.start >= PATIENCE_SECONDS
        elif command == "cancel":
            holds = call.has_outcome and call.exit_code == (0 if state == "cancelled" else USAGE)
        elif command in ("status", "clean"):
            holds = call.exit_code == 0
        else:
            holds = call.exit_code == codes.get(state, 0) and (call.has_outcome or "--detach" in call.words)
        yield holds, f"{command} {call.job} exited with {call.exit_code} as '{state}': {call.stderr}"


def nodes_do_not_crash(evidence: Evidence) -> Checks:
    crashes = evidence.record.all(Crash)
    yield not crashes, str(crashes)


def secrets_stay_secret(evidence: Evidence) -> Checks:
    for search in evidence.record.all(SecretSearch):
        yield not search.found_in, f"a secret is in {search.found_in}"


def the_run_is_complete(evidence: Evidence) -> Checks:
    outs = {job.out for job in evidence.jobs.values()}
    yield bool(evidence.ended("committed")), "no job committed"
    yield outs <= set(evidence.histories), "the record stops before the last look at every table"


PROMISES: list[Callable[[Evidence], Checks]] = [
    undisturbed_equals_brute_force,
    finished_jobs_equal_the_undisturbed,
    reports_are_true,
    readers_see_whole_versions,
    commits_are_visible_and_last,
    each_committed_job_is_one_version,
    an_older_job_never_replaces_a_newer,
    one_id_is_one_job_with_one_outcome,
    accepted_jobs_are_never_forgotten,
    faults_only_delay_jobs,
    an_overwritten_input_is_named_or_unused,
    clients_ride_through_faults,
    nodes_do_not_crash,
    secrets_stay_secret,
    the_run_is_complete,
]


@dataclass
class Verdict:
    cases: Counter[str]
    """How many were checked, by promise."""
    broken: dict[str, list[str]]


def judge(record: Record) -> Verdict:
    evidence = Evidence(record)
    verdict = Verdict(Counter(), {})
    for promise in PROMISES:
        for holds, complaint in promise(evidence):
            verdict.cases[promise.__name__] += 1
            if not holds:
                verdict.broken.setdefault(promise.__name__, []).append(complaint)
    return verdict
