"""EXACT against Faiss's brute force on the five named sets."""

from dataclasses import dataclass

from bench.harness import Harness, Job
from bench.peers.engine import Knobs
from bench.results import Table
from bench.timing import Timing


@dataclass(frozen=True)
class Duel:
    ours: Timing
    faiss: Timing
    faiss_recall: float

    @property
    def speedup(self) -> float:
        return self.faiss.median / self.ours.median


def duel(harness: Harness, job: Job, faiss_every: int = 1) -> Duel:
    """Times both in turn, and stops if nearjoin's answer is not the brute force's."""
    ours = harness.nearjoin("join", *job.arguments())
    faiss = harness.peer("join", *job.arguments(), knobs=Knobs(), every=faiss_every)
    our_timing, faiss_timing = harness.time(ours, faiss)
    truth = job.truth()
    truth.require_exact(ours.out)
    return Duel(our_timing, faiss_timing, truth.recall_of_result(faiss.out))


def run(harness: Harness, faiss_every: int) -> Table:
    table = Table(["set", "size", "speed-up", "nearjoin s", "GB", "Faiss s", "GB", "Faiss recall"])
    for data in harness.named_sets():
        result = duel(harness, Job(data), faiss_every)
        table.add(
            *(data.folder.name, data.size(), f"{result.speedup:.1f}x"),
            *(result.ours, result.ours.gigabytes, result.faiss, result.faiss.gigabytes),
            f"{result.faiss_recall:.4f}",
            merit=result.speedup,
        )
        table.note(result.faiss.report["library"])
    if faiss_every > 1:
        table.note(
            f"Faiss is ESTIMATED: it searched 1/{faiss_every} of the queries; only that time is scaled."
        )
    return table
