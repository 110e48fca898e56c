"""The checker: a verdict on each promise, from a record alone."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise, permutations
from typing import Any

from tests.e2e.harness import CANCELLED, INPUT, SUPERSEDED, UNAVAILABLE, USAGE
from tests.faults.record import (
    KILL_STORE,
    NO_JOB,
    PATIENCE_SECONDS,
    PAUSE_STORE,
    STATE_READ_ONLY,
    STATE_WRITABLE,
    STORE_IS_SLOW,
    STORE_RETURNS,
    BadWorker,
    Call,
    Crash,
    Fault,
    History,
    InOrder,
    Inventory,
    Job,
    Overwrite,
    Read,
    Record,
    Reference,
    SecretSearch,
    WholeFleet,
    digest_of_partitions,
    is_one_file,
)

Checks = Iterator[tuple[bool, str]]
"""Whether each case holds, and what to say if it does not."""

STORE_IS_DOWN = re.compile(
    r"error sending request|body error|503 Service Unavailable|status 503|NETWORK_CONNECTION"
)
FILE_IS_GONE = re.compile(r"FileNotFoundError|not found|NoSuchKey|No such file", re.IGNORECASE)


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

    def accepted_at(self, job: str) -> float:
        """When a client first heard that it was."""
        return min((call.end for call in self.calls_of[job] if "state" in call.reply), default=math.inf)

    def overlaps(self, event: Call | Read, beginnings: list[str], ending: str) -> bool:
        """A fault lasted during the event, or in the second before, and so is perhaps still felt."""
        faults = self.record.all(Fault)
        starts = [fault.start for fault in faults if fault.name in beginnings]
        ends = [fault.start for fault in faults if fault.name == ending]
        return any(
            start < event.end and event.start < end + 1 for start, end in zip(starts, ends, strict=False)
        )

    def state_was_read_only(self, call: Call) -> bool:
        return self.overlaps(call, [STATE_READ_ONLY], STATE_WRITABLE)

    def store_was_unavailable(self, event: Call | Read) -> bool:
        """A slow store turns requests away for the whole run."""
        is_slow = any(fault.name == STORE_IS_SLOW for fault in self.record.all(Fault))
        return is_slow or self.overlaps(event, [KILL_STORE, PAUSE_STORE], STORE_RETURNS)

    def store_failed(self, read: Read) -> bool:
        return self.store_was_unavailable(read) and bool(STORE_IS_DOWN.search(read.error))

    def expected(self, out: str, version: int) -> tuple[int, str] | None:
        """The rows and the digest of a version, in which each partition is that of its latest writer."""
        writers = self.histories.get(out, [])
        if version >= len(writers) or not set(writers) <= {*self.jobs, NO_JOB}:
            return None
        jobs = (self.jobs[writer] for writer in writers[: version + 1] if writer != NO_JOB)
        latest = {job.partition: self.references[job.recipe] for job in jobs}
        digests = {partition: reference.digest for partition, reference in latest.items()}
        return sum(reference.rows for reference in latest.values()), digest_of_partitions(digests)

    def submitted(self, like: Job) -> list[int]:
        """The times of the jobs that wrote the same rows of its output, in the order of their versions."""
        if is_one_file(like.out):
            return sorted(
                reply["submitted_us"] for job, reply in self.ended("committed") if job.out == like.out
            )
        writers = (writer for writer in self.histories.get(like.out, []) if writer in self.outcomes)
        return [self.outcomes[w]["submitted_us"] for w in writers if self.jobs[w].partition == like.partition]


def undisturbed_equals_brute_force(evidence: Evidence) -> Checks:
    for reference in evidence.references.values():
        yield not reference.flaws, f"{reference.recipe}: {reference.flaws}"


def finished_jobs_equal_the_undisturbed(evidence: Evidence) -> Checks:
    for job, reply in evidence.ended("committed"):
        if is_one_file(job.out):
            continue
        reference = evidence.references[job.recipe]
        reads = [r for r in evidence.reads if (r.out, r.version) == (job.out, reply["version"]) and r.digest]
        seen = {(read.rows, read.digest) for read in reads}
        expected = (
            evidence.expected(job.out, reply["version"])
            if job.partition
            else (reference.rows, reference.digest)
        )
        yield seen == {expected}, f"{job.id} ({job.recipe}) was read as {seen}, not {expected}"


def reports_are_true(evidence: Evidence) -> Checks:
    for job, reply in evidence.ended("committed"):
        reference = evidence.references[job.recipe]
        holds = reply["result_rows"] == reference.rows and reply["method"] == reference.method
        yield holds, f"{job.id} reports {reply['result_rows']} rows by {reply['method']}"


def readers_see_whole_versions(evidence: Evidence) -> Checks:
    def was_cleaned(read: Read) -> bool:
        """A reader of a version that has been replaced is safe only for the retention period."""
        cleans = [call for call in evidence.calls if call.words[:3] == ["clean", "--out", read.out]]
        is_replaced = read.version is not None and read.version + 1 < len(
            evidence.histories.get(read.out, [])
        )
        overlaps = any("0s" in c.words and c.start < read.end and read.start < c.end for c in cleans)
        return read.latest and is_replaced and overlaps and bool(FILE_IS_GONE.search(read.error))

    for read in evidence.reads:
        if read.error:
            yield evidence.store_failed(read) or was_cleaned(read), str(read)
        elif read.version is not None:
            yield (read.rows, read.digest) == evidence.expected(read.out, read.version), str(read)


def retained_versions_are_whole(evidence: Evidence) -> Checks:
    """Only `clean --retention 0s` ends a version's retention, and only if that had been replaced by then."""
    looks = sorted(evidence.record.all(Inventory), key=lambda look: look.start)
    for look in looks:
        oldest = 0
        for call in evidence.calls:
            if (
                call.words[:3] == ["clean", "--out", look.out]
                and "0s" in call.words
                and call.start < look.end
            ):
                after = next(
                    (each for each in looks if each.out == look.out and each.start >= call.end), look
                )
                oldest = max(oldest, min(after.latest, look.latest))
        broken = {version: file for version, file in look.lacking.items() if int(version) >= oldest}
        yield not broken, f"at {look.end}, {look.out} retains the versions from {oldest}, but lacks {broken}"


def one_file_is_whole_and_never_older(evidence: Evidence) -> Checks:
    """It is the result of a job that commits, and of none before the latest whose commit was reported."""
    for read in evidence.reads:
        if not is_one_file(read.out) or read.error:
            continue
        writers = [(job, reply) for job, reply in evidence.ended("committed") if job.out == read.out]
        reported = [
            reply["submitted_us"]
            for job, reply in writers
            if any(call.has_outcome and call.end < read.start for call in evidence.calls_of[job.id])
        ]
        allowed = {
            evidence.references[job.recipe].digest
            for job, reply in writers
            if reply["submitted_us"] >= max(reported, default=0)
            and min(call.start for call in evidence.calls_of[job.id]) < read.end
        }
        yield read.digest in allowed if read.digest else not reported, f"{read} is none of {allowed}"


def commits_are_visible_and_last(evidence: Evidence) -> Checks:
    known: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for call in evidence.calls:
        if call.reply.get("state") == "committed" and not is_one_file(evidence.jobs[call.job].out):
            known[evidence.jobs[call.job].out].append((call.end, call.reply["version"]))
    for read in evidence.reads:
        if read.version is not None:
            known[read.out].append((read.end, read.version))
    for read in evidence.reads:
        if read.latest and not read.error and not is_one_file(read.out):
            newest = max((version for at, version in known[read.out] if at < read.start), default=-1)
            seen = -1 if read.version is None else read.version
            yield seen >= newest, f"{read} began after version {newest} was reported or seen"


def each_committed_job_is_one_version(evidence: Evidence) -> Checks:
    for job in evidence.jobs.values():
        if is_one_file(job.out):
            continue
        reply = evidence.outcomes.get(job.id, {})
        expected = [reply["version"]] if reply.get("state") == "committed" else []
        found = [n for n, writer in enumerate(evidence.histories.get(job.out, [])) if writer == job.id]
        yield found == expected, f"{job.id} is {reply.get('state')} as {expected}, and wrote versions {found}"
    for out, writers in evidence.histories.items():
        yield (
            set(writers) <= {*evidence.jobs, NO_JOB},
            f"{out} has versions that no client asked for: {writers}",
        )


def each_version_without_a_job_has_a_cause(evidence: Evidence) -> Checks:
    """A job that did not commit may be withdrawn once. Each refresh that hides rows needs one property."""
    committed = {job.id for job, _ in evidence.ended("committed")}
    for history in evidence.record.all(History):
        jobs = [job for job in evidence.jobs.values() if job.out == history.out]
        unexplained = Counter(history.withdrawn) - Counter({job.id for job in jobs} - committed)
        yield not unexplained, f"{history.out} withdraws {list(unexplained)} without cause"
        changes = history.jobs.count(NO_JOB) - len(history.withdrawn)
        allowed = sum(evidence.references[job.recipe].hides_rows for job in jobs)
        yield changes <= allowed, f"{history.out} has {changes} changes of properties, not {allowed}"


def an_older_job_never_replaces_a_newer(evidence: Evidence) -> Checks:
    for job in {(job.out, job.partition): job for job in evidence.jobs.values()}.values():
        for older, newer in pairwise([] if is_one_file(job.out) else evidence.submitted(job)):
            yield older <= newer, f"in {job.out}, a job of {newer} replaced one of {older}"
    for job, reply in evidence.ended("superseded"):
        yield max(evidence.submitted(job), default=0) > reply["submitted_us"], f"nothing superseded {job.id}"
    for pair in evidence.record.all(InOrder):
        writers = [w for w in evidence.histories.get(evidence.jobs[pair.later].out, []) if w != NO_JOB]
        yield writers[-1:] == [pair.later], f"{pair.later} came after {pair.earlier}, yet {writers} wrote"


def turns_follow_acceptance(evidence: Evidence) -> Checks:
    """The other verdicts trust the turns that jobs report. This one holds those to the clients' own clock."""
    ranked = [*evidence.ended("committed"), *evidence.ended("superseded")]
    for (job, reply), (other, other_reply) in permutations(ranked, 2):
        began = min(call.start for call in evidence.calls_of[other.id])
        if (job.out, job.partition) == (other.out, other.partition) and evidence.accepted_at(job.id) < began:
            holds = reply["submitted_us"] < other_reply["submitted_us"]
            yield holds, f"{job.id} was accepted before {other.id} began, yet has the later turn"


def one_id_is_one_job_with_one_outcome(evidence: Evidence) -> Checks:
    for job in evidence.jobs:
        calls = evidence.calls_of[job]
        submissions = {call.reply["submitted_us"] for call in calls if "state" in call.reply}
        outcomes = {(call.reply["state"], call.reply.get("version")) for call in calls if call.has_outcome}
        yield len(submissions) <= 1 and len(outcomes) <= 1, f"{job} began {submissions}, ended {outcomes}"


def accepted_jobs_are_never_forgotten(evidence: Evidence) -> Checks:
    for job in evidence.jobs:
        for call in evidence.calls_of[job]:
            if call.start > evidence.accepted_at(job) and call.exit_code is not None:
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
        yield (
            reply.get("state") != "failed" or is_named,
            f"{job} failed with {error}",
        )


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
            had_no_store = "--cluster" not in call.words and evidence.store_was_unavailable(call)
            holds = had_no_store or call.end - call.start >= PATIENCE_SECONDS
        elif command == "cancel":
            holds = call.has_outcome and call.exit_code == (0 if state == "cancelled" else USAGE)
        elif command in ("status", "clean"):
            holds = call.exit_code == 0
        else:
            holds = call.exit_code == codes.get(state, 0) and (call.has_outcome or "--detach" in call.words)
        yield holds, f"{command} {call.job} exited with {call.exit_code} as '{state}': {call.stderr}"


def bad_workers_are_named(evidence: Evidence) -> Checks:
    named = {
        entry["worker"] for c in evidence.calls for entry in c.reply.get("sat_out") or [] if entry["cause"]
    }
    for worker in evidence.record.all(BadWorker):
        yield worker.address in named, f"no report names {worker.address}, but only {named}"


def jobs_are_planned_for_all_workers(evidence: Evidence) -> Checks:
    for fleet in evidence.record.all(WholeFleet):
        planned = evidence.outcomes.get(fleet.job, {}).get("workers")
        yield planned == fleet.workers, f"{fleet.job} was planned for {planned} of {fleet.workers} workers"


def nodes_do_not_crash(evidence: Evidence) -> Checks:
    crashes = evidence.record.all(Crash)
    yield not crashes, str(crashes)


def secrets_stay_secret(evidence: Evidence) -> Checks:
    for search in evidence.record.all(SecretSearch):
        yield not search.found_in, f"a secret is in {search.found_in}"


def the_run_is_complete(evidence: Evidence) -> Checks:
    outs = {job.out for job in evidence.jobs.values() if not is_one_file(job.out)}
    yield bool(evidence.ended("committed")), "no job committed"
    yield outs <= set(evidence.histories), "the record stops before the last look at every table"


PROMISES: list[Callable[[Evidence], Checks]] = [
    undisturbed_equals_brute_force,
    finished_jobs_equal_the_undisturbed,
    reports_are_true,
    readers_see_whole_versions,
    retained_versions_are_whole,
    one_file_is_whole_and_never_older,
    commits_are_visible_and_last,
    each_committed_job_is_one_version,
    each_version_without_a_job_has_a_cause,
    an_older_job_never_replaces_a_newer,
    turns_follow_acceptance,
    one_id_is_one_job_with_one_outcome,
    accepted_jobs_are_never_forgotten,
    faults_only_delay_jobs,
    an_overwritten_input_is_named_or_unused,
    clients_ride_through_faults,
    bad_workers_are_named,
    jobs_are_planned_for_all_workers,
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
