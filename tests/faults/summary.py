"""Adds up verdicts, and counts what the runs really went through."""

from collections import Counter
from dataclasses import dataclass, field

from tests.faults.promises import PROMISES, Evidence, judge
from tests.faults.record import Fault, Record, is_one_file

COMPLAINTS_SHOWN = 3
OPTIONS_COUNTED = (
    "--base-where",
    "--differ-on",
    "--distinct-on",
    "--exclude",
    "--force-scratch",
    "--index",
    "--match-on",
    "--min-workers",
    "--priority=1",
    "--stream",
    "--stripe-by",
    "--vector-type",
    "--where",
)


def tally(record: Record) -> Counter[str]:
    evidence = Evidence(record)
    counts = Counter({"runs": 1, "calls": len(evidence.calls), "reads": len(evidence.reads)})
    counts["reads that failed"] = sum(bool(read.error) for read in evidence.reads)
    counts["clients killed"] = sum(call.exit_code is None for call in evidence.calls)
    cleans = [call for call in evidence.calls if call.words[0] == "clean"]
    counts["files cleaned"] = sum(len(call.reply.get("files", [])) for call in cleans)
    for job_id, reply in evidence.outcomes.items():
        counts["jobs"] += 1
        counts[f"jobs {reply['state']}"] += 1
        counts[f"jobs {reply['state']}, with an input overwritten"] += job_id in evidence.overwritten

    spans = []
    for job, reply in evidence.ended("committed"):
        counts[f"jobs committed: {job.recipe}"] += 1
        counts["jobs committed on S3"] += job.out.startswith("s3://")
        counts["jobs committed to a partition"] += bool(job.partition)
        counts["jobs committed to one file"] += is_one_file(job.out)
        counts["jobs committed with a worker sitting out"] += bool(reply["sat_out"])
        # Nearly all that this recipe reads is its base.
        read_little = 2 * reply["bytes_read"] < evidence.references[job.recipe].bytes_read
        counts["jobs committed on kept stripes: plain"] += job.recipe == "plain" and read_little
        words = evidence.calls_of[job.id][0].words
        for option in OPTIONS_COUNTED:
            counts[f"jobs committed with {option}"] += option in words
        counts["jobs committed in several passes"] += reply["passes"] > 1
        for counter in ("workers_lost", "tasks_redone", "tiles_redone", "stripes_reloaded", "resumed_tasks"):
            counts[f"jobs committed with {counter}"] += reply[counter] > 0
        if job.on_cluster:
            spans.append((reply["submitted_us"] / 1e6, reply["submitted_us"] / 1e6 + reply["seconds"]))
    for fault in record.all(Fault):
        if fault.name.startswith("return"):
            counts[f"nodes that {fault.name}"] += 1
            continue
        if fault.name.startswith("bad"):
            counts[fault.name] += 1
            continue
        counts["faults"] += 1
        # Some job is under way whenever any is accepted and unfinished.
        if any(start < fault.start < end for start, end in spans):
            counts.update(["faults during a job", f"faults during a job: {fault.name}"])
            counts[f"faults during a job that was {fault.activity}"] += bool(fault.activity)
    return +counts


@dataclass
class Summary:
    counts: Counter[str] = field(default_factory=Counter)
    cases: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)

    def add(self, name: str, record: Record) -> bool:
        """Prints what the record breaks, and tells whether it keeps every promise."""
        verdict = judge(record)
        self.counts += tally(record)
        self.cases += verdict.cases
        for promise, complaints in verdict.broken.items():
            self.broken[promise] += len(complaints)
            for complaint in complaints[:COMPLAINTS_SHOWN]:
                print(f"{name}: {promise}: {complaint}", flush=True)
        return not verdict.broken

    def __str__(self) -> str:
        lines = [f"{count:8,} {name}" for name, count in sorted(self.counts.items())] + [""]
        for name in (promise.__name__ for promise in PROMISES):
            verdict = f"BROKEN in {self.broken[name]:,} of" if self.broken[name] else "held in all"
            verdict = f"{verdict} {self.cases[name]:,} cases" if self.cases[name] else "not tested"
            lines.append(f"{name.replace('_', ' '):42}{verdict}")
        return "\n".join(lines)
