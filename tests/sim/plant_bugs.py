"""Shows that the simulator and the fault run catch bugs, by planting each in a copy of the tree.

Run it in the build environment: python tests/sim/plant_bugs.py
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]

Finding = str | None
"""The first line about a seed that failed."""

ENDINGS = "--endings"
"""In place of a hazard: the series of seeds with restores, moves and bare mount points."""
TEXT_JOB = "--text"
"""Likewise: one undisturbed job with the shape of the full one on text."""


class Bug(NamedTuple):
    name: str
    path: str
    right: str
    wrong: str
    hazard: str = ""
    """If given, only seeds with this one may find it."""
    in_fault_run: bool = False
    """Real processes must show it too."""


BUGS = [
    Bug(
        "a reply counted twice",
        "src/cluster/worker/delivery.cc",
        "open_.emplace(context_.runtime.Random(),",
        "open_.emplace([this] { uint64_t n = 0; while (open_.contains(n)) ++n; return n; }(),",
    ),
    Bug(
        "a stripe skipped once it has no holder",
        "src/cluster/worker/owner.cc",
        "    opened_ += delivery_.OpenLast(",
        "    if (!delivery_.is_idle() && context_.routes().HoldersOf(round_.visits.back().stripe).empty())\n"
        "      round_.visits.pop_back();\n"
        "    else opened_ += delivery_.OpenLast(",
    ),
    Bug(
        "a chunk counted twice",
        "src/cluster/worker/loading/intake.cc",
        "    pieces_.push_back(std::move(piece));",
        "    if (arrived_ == 4) pieces_.push_back(piece);\n    pieces_.push_back(std::move(piece));",
    ),
    Bug(
        "a chunk missed",
        "src/cluster/worker/loading/intake.cc",
        "    pieces_.push_back(std::move(piece));",
        "    pieces_.push_back(arrived_ == 4 ? piece->Slice(0, 0) : piece);",
    ),
    Bug("a tie dropped at the floor", "src/join/candidates.cc", "> floors.id_keys(", ">= floors.id_keys("),
    Bug(
        "a log entry without put-if-absent",
        "src/delta/publish.cc",
        "!store_.PutIfAbsent(LogFileUrl(url_, taken_), SealEntry(entry))",
        "(store_.Put(LogFileUrl(url_, taken_), SealEntry(entry)), false)",
    ),
    Bug(
        "an outcome without put-if-absent",
        "src/job/ledger.cc",
        "if (store_.PutIfAbsent(url, PackedJson(record)))",
        "if (std::is_same_v<Record, Outcome>) return store_.Put(url, PackedJson(record)), record;\n"
        "  if (store_.PutIfAbsent(url, PackedJson(record)))",
    ),
    Bug(
        "a kept stripe that ignores the base's version",
        "src/planner/sameness.cc",
        "  layout.set_regions(",
        "  for (DataFile& file : *about.mutable_base()->mutable_files())\n"
        "    file.clear_version(), file.clear_changed_ms();\n"
        "  layout.set_regions(",
    ),
    Bug(
        "a kept stripe that ignores the metric",
        "src/planner/sameness.cc",
        "  spec.set_nprobe(",
        "  spec.clear_metric();\n  spec.set_nprobe(",
    ),
    Bug(
        "a waiting read that holds the slot which its input needs",
        "src/cluster/coordinator/task_board.cc",
        "return stalled_[earlier] || !leases_[earlier].done();",
        "return stalled_[earlier];",
    ),
    Bug(
        "leftovers deleted without the word of the log",
        "src/delta/clean.cc",
        "    log.Retain(log.VersionOf(job_id)",
        "    if (std::ranges::any_of(files, IsJobMarker)) log.Retain(log.VersionOf(job_id)",
        "records-lost",
        in_fault_run=True,
    ),
    Bug(
        "a job in the log that is committed only while it has its marker",
        "src/job/ending_rules.cc",
        "if (read.history == Past::kThisRun) return",
        "if (read.history == Past::kThisRun && read.has_marker) return",
        "records-lost",
        in_fault_run=True,
    ),
    Bug(
        "a leader that trusts restored records",
        "src/cluster/coordinator/job_queue.cc",
        ".is_witness = job.is_own ||",
        ".is_witness = true ||",
        ENDINGS,
    ),
    Bug(
        "a try that does not hold its folder",
        "src/job/ending.cc",
        "held_ = std::move(held);",
        'held_ = store_.Hold("/elsewhere");',
        ENDINGS,
    ),
    Bug(
        "a clean-up that takes an unpublished job for a superseded one",
        "src/job/ending_rules.cc",
        "seen.history == Past::kLaterTurn;",
        "seen.history != Past::kNoAnswer;",
        ENDINGS,
    ),
    Bug(
        "an unknown job that is tried again only if asked",
        "src/cluster/coordinator/job_queue.cc",
        " && runtime_.Now() - tried_at < kUnknownRetrySeconds",
        "",
        ENDINGS,
    ),
    Bug(
        "a job accepted but not queued",
        "src/job/ledger.cc",
        "  PutInQueue(plan.job_id(), PackedJson(accepted",
        "  if (false) PutInQueue(plan.job_id(), PackedJson(accepted",
    ),
    Bug(
        "scratch read without its checksums",
        "src/store/scratch.cc",
        "if (ChecksumOf(read.substr(",
        "if (!read.empty() || ChecksumOf(read.substr(",
        "scratch-damaged",
    ),
    Bug(
        "a full scratch blamed on the job",
        "src/cluster/coordinator/scheduler.cc",
        "  crew_.NoteFailure(worker, heartbeat.failure(),",
        "  if (!heartbeat.has_failed_task()) return Fail(heartbeat.failure());\n"
        "  crew_.NoteFailure(worker, heartbeat.failure(),",
        "scratch-full",
    ),
    Bug(
        "a keeper that hides that it cannot read its scratch",
        "src/cluster/worker/calls.cc",
        "send, on_error_);",
        "send, [](const Error&) {});",
        "scratch-gone",
    ),
    Bug(
        "a worker that takes calls that were given up for brief faults",
        "src/cluster/worker/troubles.cc",
        "? 0 : kStoreDeadlineSeconds",
        "? 0 : 0.1",
        "store-hangs",
    ),
    Bug(
        "spare products that the leader neither counts nor has dropped",
        "src/cluster/coordinator/task_board.cc",
        "      if (StepAt(plan_, task.step).products_per_worker() > 0) "
        "spares_of_[keepers.back()].insert(task);\n",
        "      if (!keepers.empty()) --copies_[{task.step, worker}];\n",
        "tight-plan",
    ),
    Bug(
        "a leader that keeps quiet about a share that hangs",
        "src/cluster/coordinator/election.cc",
        "is_fit && epoch_ && !IsS3(url)",
        "is_fit && epoch_ && IsS3(url)",
        "standby-store-hangs",
    ),
    Bug(
        "spare products that are never dropped",
        "src/cluster/worker/worker_job.cc",
        "  for (const Task& task : orders_.spares()) product_store_->Drop(TaskId::Of(task));\n",
        "",
        "tight-plan",
    ),
    Bug(
        "dropped products whose bytes stay",
        "src/cluster/worker/product_store.cc",
        "  if (products_.erase(task) == 0) return;\n",
        "  if (!products_.contains(task)) return;\n"
        "  scope_.After(1e6, [kept = products_.extract(task).mapped()] {});\n",
        "tight-plan",
    ),
    Bug(
        "padding on scratch that no plan counts",
        "src/exchange/scratch_rows.cc",
        "  file_.Finish();\n",
        "  file_.Append(std::string(4096, ' '));\n  file_.Finish();\n",
        "tight-plan",
    ),
    Bug(
        "a plan that outlives its workers",
        "src/job/replanning.cc",
        "  std::optional<Plan> best;\n",
        "  std::optional<Plan> best;\n  if (!machines.empty()) return best;\n",
        "uneven-workers",
    ),
    Bug(
        "the saved lists of another range of queries",
        "src/work/steps/queries.cc",
        "Hash(plan.run_id(), range)",
        "Hash(plan.run_id(), range * 0)",
        "churn",
    ),
    Bug(
        "a waypoint that counts open visits as answered",
        "src/cluster/worker/checkpointer.cc",
        "  std::erase_if(counted_,",
        "  for (const uint64_t name : open) answered_[name];\n  std::erase_if(counted_,",
        "owner-lost",
    ),
    Bug(
        "a revision that skips a pass which was only begun",
        "src/planner/inheritance.cc",
        "before + next.layout().stripes() > met",
        "before >= met",
        "rival-planner",
    ),
    Bug(
        "a stuck scratch that nobody watches",
        "src/cluster/worker/worker_job.cc",
        "  scratch_watch_.Tick();\n",
        "",
        "scratch-slow",
    ),
    Bug(
        "a job that gets its place at the try that gets through",
        "src/cluster/coordinator/client_service.cc",
        "  std::vector<Caller> callers{{client,",
        "  request.clear_age_us();\n  std::vector<Caller> callers{{client,",
        "submit-during-takeover",
        in_fault_run=True,
    ),
    Bug(
        "a job that is compared only with the versions after its pin",
        "src/job/turn.cc",
        "last > looked_us ?",
        "last > 0 ?",
        "submit-during-takeover",
    ),
    Bug(
        "a state folder that is checked only at the start",
        "src/cluster/guarded_store.cc",
        "if (!expected || store_.Get(",
        "if (!expected || !state_url_.empty() || store_.Get(",
        "coordinator-loses-state",
        in_fault_run=True,
    ),
    Bug(
        "a state folder that only the election checks",
        "src/cluster/guarded_store.cc",
        "if (IsGuarded()) RunProof(",
        "if (state_url_.empty()) RunProof(",
        "coordinator-loses-state",
    ),
    Bug(
        "a refusal with no proof of the lead",
        "src/cluster/coordinator/leader.cc",
        "Require(options.alone || IsLatestEpoch(",
        "Require(epoch > 0 || IsLatestEpoch(",
        "coordinator-loses-keys",
    ),
    Bug(
        "an elevator that goes back to the stripe that it has just left",
        "src/cluster/worker/elevator.cc",
        "  last_turns_[stripe] = ++turns_;\n",
        "  last_turns_[stripe] = --turns_;\n",
        TEXT_JOB,
    ),
]


def configure(tree: Path) -> None:
    """The copy uses this environment as it is, and shares the compiler's cache."""
    os.environ["CCACHE_BASEDIR"] = str(tree.resolve())
    settings = ["BUILD_TYPE=Release", f"PREFIX_PATH={sys.prefix}", "C_COMPILER=clang", "CXX_COMPILER=clang++"]
    options = [f"-DCMAKE_{setting}" for setting in [*settings, "CXX_COMPILER_LAUNCHER=ccache"]]
    subprocess.run(["cmake", "-B", "build", "-G", "Ninja", *options], cwd=tree, check=True, stdout=sys.stderr)


def build(tree: Path, target: str) -> None:
    subprocess.run(["cmake", "--build", "build", "--target", target], cwd=tree, check=True, stdout=sys.stderr)


def simulate(tree: Path, seeds: int, hazard: str) -> Finding:
    build(tree, "simulate")
    if hazard == TEXT_JOB:
        command = ["build/bin/simulate", "scale", TEXT_JOB, "--workers", "8", "--only", "undisturbed"]
        result = subprocess.run(command, cwd=tree, check=False, capture_output=True, text=True)
        lines = (line for line in result.stdout.splitlines() if line.startswith("undisturbed"))
        return next(lines, result.stderr) if result.returncode != 0 else None
    command = ["build/bin/simulate", "search", str(seeds), "--failures", "1"]
    command += [hazard] if hazard == ENDINGS else ["--hazard", hazard] if hazard else []
    result = subprocess.run(command, cwd=tree, check=False, capture_output=True, text=True)
    return (result.stdout + result.stderr).splitlines()[0] if result.returncode != 0 else None


def run_faults(tree: Path, seeds: int, hazard: str) -> Finding:
    """Even seeds use a file system, which alone has mounts. Each seed submits jobs during a takeover."""
    build(tree, "nearjoin")
    folder = tree.resolve() / "build/faults"
    for seed in range(0, 2 * seeds, 2):
        shutil.rmtree(folder, ignore_errors=True)
        command = [sys.executable, "-m", "tests.faults", "run", "--first", str(seed), "--seeds", "1"]
        command += ["--dir", str(folder)]
        command += ["--hazard", hazard] if hazard not in ("", "submit-during-takeover") else []
        environment = os.environ | {"NEARJOIN_BIN": str(tree.resolve() / "build/bin/nearjoin")}
        result = subprocess.run(
            command, cwd=tree, env=environment, check=False, capture_output=True, text=True
        )
        if result.returncode != 0:
            return (result.stdout + result.stderr).splitlines()[0]
    return None


def is_caught(tree: Path, bug: Bug, search: Callable[[str], Finding]) -> bool:
    source = tree / bug.path
    original = source.read_text()
    source.write_text(original.replace(bug.right, bug.wrong))
    try:
        finding = search(bug.hazard)
    finally:
        source.write_text(original)
    print(f"{bug.name}: {finding or 'MISSED'}", flush=True)
    return finding is not None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault-run", action="store_true", help="in place of the simulator; needs root")
    parser.add_argument("--seeds", type=int, help="the most for each bug: 2,000, or 8 of the fault run")
    parser.add_argument("--tree", type=Path, default=ROOT / "build/planted", help="where the copy goes")
    parser.add_argument("--only", default="", help="just the bugs whose names match this pattern")
    options = parser.parse_args()
    for bug in BUGS:
        if (ROOT / bug.path).read_text().count(bug.right) != 1:
            sys.exit(f"{bug.path} has changed: find the new place for '{bug.name}'")

    tracked = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
    for name in tracked.split("\0")[:-1]:
        (options.tree / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(ROOT / name, options.tree / name)
    configure(options.tree)
    chosen = [bug for bug in BUGS if re.search(options.only, bug.name)]
    if options.fault_run:
        search = partial(run_faults, options.tree, options.seeds or 8)
        chosen = [bug for bug in chosen if bug.in_fault_run]
    else:
        search = partial(simulate, options.tree, options.seeds or 2000)
    if finding := search("") or (None if options.fault_run else search(ENDINGS) or search(TEXT_JOB)):
        sys.exit(f"with no bug planted: {finding}")
    missed = [bug for bug in chosen if not is_caught(options.tree, bug, search)]
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
