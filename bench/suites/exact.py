"""EXACT against Faiss's brute force on the five named sets."""

from dataclasses import dataclass

from bench.harness import Harness, Job
from bench.peers.engine import Knobs
from bench.results import Table
from bench.timing import Timing, against


@dataclass(frozen=True)
class Duel:
    ours: Timing
    faiss: Timing
    faiss_recall: float
    release: list[Timing]
    """Empty if none was given."""

    @property
    def speedup(self) -> float:
        return self.faiss.median / self.ours.median


def duel(harness: Harness, job: Job, faiss_every: int = 1) -> Duel:
    """Times them in turn, and stops if nearjoin's answer is not the brute force's."""
    programs = harness.programs().items()
    joins = [program.nearjoin("join", *job.arguments(), out=f"{name}.parquet") for name, program in programs]
    faiss = harness.peer("join", *job.arguments(), knobs=Knobs(), every=faiss_every)
    ours, *release, faiss_timing = harness.time(*joins, faiss)
    truth = job.truth()
    for join in joins:
        truth.require_exact(join.out)
    return Duel(ours, faiss_timing, truth.recall_of_result(faiss.out), release)


def run(harness: Harness, faiss_every: int) -> Table:
    header = ["set", "size", "speed-up", "nearjoin s", "GB", "Faiss s", "GB", "Faiss recall"]
    table = Table([*header, "over the multiply", "multiply s", *harness.release_header()])
    for data in harness.named_sets():
        result = duel(harness, Job(data), faiss_every)
        (matmul,) = harness.time(harness.matmul(data))
        table.add(
            *(data.folder.name, data.size(), f"{result.speedup:.1f}x"),
            *(result.ours, result.ours.gigabytes, result.faiss, result.faiss.gigabytes),
            f"{result.faiss_recall:.4f}",
            *against(result.ours, [matmul, *result.release]),
            merit=result.speedup,
        )
        table.note(result.faiss.report["library"])
        table.note(f"The bare float32 multiply is ESTIMATED from its rate on {matmul.report['library']}.")
    if faiss_every > 1:
        table.note(
            f"Faiss is ESTIMATED: it searched 1/{faiss_every} of the queries; only that time is scaled."
        )
    return table
