"""Work that the workers' machines share. Each part leaves a receipt in the store, so a missing one shows."""

import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal

from bench.fleet.jobs import join_options
from bench.fleet.machine import Machine, ticks
from bench.fleet.nights import changes
from bench.read_once import StoreError, read_share

Work = Literal["generate", "change", "result", "base", "read"]
THREADS = 2  # So that one core has work while requests are under way.
ATTEMPTS = 3


def _receipts(machine: Machine, work: Work, job: str) -> str:
    return f"{machine.bucket}/receipts/{work}-{job}/"


def _verify(machine: Machine, job: str, step: str, *options: object) -> Any:
    steps = ["--findings", f"{machine.lake}/findings/{job}", "--step", step, "--parts", machine.workers]
    return machine.nearjoin("verify", *join_options(machine, job), *steps, *options)


def _do(machine: Machine, work: Work, job: str, number: int, turn: int) -> Any:
    store = machine.store(turn)
    share = ["--part", number, "--threads", THREADS]
    if work == "generate":
        return machine.nearjoin(
            "generate", "--out", f"{machine.lake}/data", *machine.sizes, "--parts", machine.workers, *share
        )
    if work == "change":
        for options, replaced in changes(machine, job)[number :: machine.workers]:
            if "error" in (outcome := machine.nearjoin("generate", *options, "--threads", THREADS)):
                return outcome
            if replaced:
                store.delete(replaced)
        return {}
    if work == "read":
        plan = json.loads(store.get(f"/{machine.bucket}/tenth"))
        return read_share(plan["objects"], number, machine.workers, plan["start_at"])
    return _verify(machine, job, work, *share)


def part(machine: Machine, work: Work, number: int, job: str = "") -> None:
    """Does one part in the foreground, through other servers if it fails."""
    start = time.time()
    for turn in range(ATTEMPTS):
        try:
            outcome = _do(machine, work, job, number, turn)
            print(round(time.time()), work, job, number, json.dumps(outcome), flush=True)
            if "error" not in outcome:
                receipt = json.dumps({"seconds": time.time() - start} | outcome)
                return machine.store(turn).put(f"/{_receipts(machine, work, job)}{number}", receipt.encode())
        except StoreError as fault:
            print(fault, flush=True)
    raise SystemExit(1)


def begin(machine: Machine, work: Work, job: str = "") -> None:
    """Starts this machine's part in the background. It kills the worker first, for its memory."""
    _begin(machine, work, job, machine.index)


def _begin(machine: Machine, work: Work, job: str, number: int) -> None:
    machine.processes.kill("server")
    machine.processes.start_step("part", "part", "--work", work, "--number", number, "--job", job)


def redo(machine: Machine, work: Work, missing: list[int], job: str = "", seed: int = 0) -> None:
    """Run it on all workers' machines: for each missing part, the seed picks one whose own is not missing."""
    sound = [index for index in range(machine.workers) if index not in missing]
    random.Random(seed).shuffle(sound)
    for number, taker in zip(missing, sound, strict=False):
        if taker == machine.index:
            _begin(machine, work, job, number)
            print("takes", number)


def finish(machine: Machine, work: Work, job: str = "", seconds: float = 540, grace: float = 45) -> None:
    """Waits for all parts, but no longer than the grace once 97% are done. Names those that are missing."""
    store = machine.store()
    for waited in ticks(seconds, gap=max(0.2, machine.workers / 200)):
        paths = [path for path, _ in store.objects(f"s3://{_receipts(machine, work, job)}")]
        if len(paths) >= int(0.97 * machine.workers):
            seconds = min(seconds, waited + grace)
        if len(paths) == machine.workers or waited >= seconds:
            break
    if paths:
        with ThreadPoolExecutor(16) as pool:
            receipts = [json.loads(text) for text in pool.map(store.get, paths)]
        times = [receipt["seconds"] for receipt in receipts]
        size = sum(receipt.get("bytes", 0) for receipt in receipts)
        late = sum(receipt.get("late", 0) > 0 for receipt in receipts)
        print(f"{len(paths)} parts: median {statistics.median(times):.1f} s, longest {max(times):.1f} s")
        if size:
            print(f"They read {size / 1e9:.3f} GB, and {late} began late")
        machine.keep(f"receipts-{work}-{job}", dict(zip(paths, receipts, strict=True)))
    if missing := set(range(machine.workers)) - {int(path.rpartition("/")[2]) for path in paths}:
        raise SystemExit("--missing " + " ".join(map(str, sorted(missing))))


def sample(machine: Machine, job: str, queries: int = 1000) -> None:
    """The first step of verify. The work `result` follows it."""
    machine.store()
    machine.keep(f"{job}-sample", _verify(machine, job, "sample", "--sample", queries, "--threads", 16))


def gather(machine: Machine, job: str) -> None:
    """Prints the result's digest. The work `base` may follow it."""
    machine.store()
    print(json.dumps(machine.keep(f"{job}-digest", _verify(machine, job, "gather", "--threads", 16))))


def verdict(machine: Machine, job: str) -> None:
    """Combines the parts of verify."""
    machine.store()
    print(
        json.dumps(
            machine.keep(f"{job}-verdict", machine.nearjoin("combine", f"{machine.lake}/findings/{job}"))
        )
    )


def tenth(machine: Machine, seconds: float = 60) -> None:
    """Picks every tenth input file for the work `read`, whose parts all start so many seconds from now."""
    store = machine.store()
    objects = store.objects(f"{machine.lake}/data/")
    store.put(
        f"/{machine.bucket}/tenth",
        json.dumps({"objects": objects[::10], "start_at": time.time() + seconds}).encode(),
    )
    print(f"The inputs have {len(objects)} files of {sum(size for _, size in objects) / 1e9:.3f} GB")
