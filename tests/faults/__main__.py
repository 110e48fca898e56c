"""Runs clients and readers while nodes fail, and gives a verdict on each promise."""

import argparse
import os
import shutil
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from tests.e2e.harness import REPOSITORY, Nearjoin
from tests.faults import load
from tests.faults.hazards import HAZARDS
from tests.faults.record import RECORD_NAME, Record, Recorder
from tests.faults.summary import Summary


def run(args: argparse.Namespace) -> bool:
    """Run seeds side by side, each on a local cluster of its own, and check them."""

    def record_seed(seed: int) -> tuple[int, Path, int]:
        folder = args.dir.resolve() / f"seed-{seed}"
        folder.mkdir()
        words = [str(seed), "--dir", str(folder), *["--partitions"] * args.partitions]
        words += ["--hazard", args.hazard] if args.hazard else []
        process = subprocess.run([sys.executable, "-m", "tests.faults", "seed", *words], cwd=REPOSITORY)
        return seed, folder, process.returncode

    args.dir.mkdir(parents=True)
    summary, failed = Summary(), []
    with ThreadPoolExecutor(args.parallel) as pool:
        for seed, folder, exit_code in pool.map(record_seed, range(args.first, args.first + args.seeds)):
            if summary.add(f"seed {seed}", Record.load(folder / RECORD_NAME)) and exit_code == 0:
                (folder / RECORD_NAME).rename(folder.with_suffix(".jsonl"))
                shutil.rmtree(folder)
            else:
                failed.append(seed)
                print(f"seed {seed} FAILED; its record, logs and store are in {folder}", flush=True)
    print(f"{summary}\n\n{args.seeds - len(failed)} of {args.seeds} seeds passed. Failed: {failed or 'none'}")
    return not failed


def seed(args: argparse.Namespace) -> bool:
    """Record one seed on a local cluster, without checking it."""
    # Only this command needs MinIO's client library.
    from tests.faults.local_run import run_seed

    args.dir.mkdir(parents=True, exist_ok=True)
    run_seed(args.seed, args.dir.resolve(), args.partitions, args.hazard)
    return True


def attach(args: argparse.Namespace) -> bool:
    """Load a cluster that someone else runs and harms, and check the record."""
    root = f"{args.root.rstrip('/')}/seed{args.seed}-{uuid.uuid4().hex[:8]}"
    with closing(Nearjoin()) as nearjoin:
        site = load.prepare(
            nearjoin, Recorder(args.record), args.seed, args.cluster, root, args.state, args.scale
        )
        with load.running_load(site, args.seed):
            print(f"The load began at {time.time():.0f}, under {root}. Faults may start.", flush=True)
            time.sleep(args.seconds)
        load.audit(site)
    return check(argparse.Namespace(records=[args.record]))


def check(args: argparse.Namespace) -> bool:
    """Give the verdict on records made earlier."""
    summary = Summary()
    passed = [summary.add(str(path), Record.load(path)) for path in args.records]
    print(summary)
    return all(passed)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    choices = parser.add_subparsers(required=True)
    commands = {}
    for action in (run, seed, attach, check):
        commands[action] = choices.add_parser(
            action.__name__, help=action.__doc__, description=action.__doc__
        )
        commands[action].set_defaults(action=action)

    for local in (commands[run], commands[seed]):
        local.add_argument("--dir", type=Path, required=True, help="a new folder, for records and logs")
        local.add_argument("--partitions", action="store_true", help="also cut nodes off; needs root and ip")
        local.add_argument("--hazard", choices=HAZARDS, help="give it to every seed that can have it")
    commands[run].add_argument("--seeds", type=int, default=200)
    commands[run].add_argument("--first", type=int, default=0, help="the first seed")
    commands[run].add_argument("--parallel", type=int, default=len(os.sched_getaffinity(0)))
    commands[seed].add_argument("seed", type=int)

    add = commands[attach].add_argument
    add("--cluster", required=True, help="as for nearjoin: client.json or cluster.json")
    add("--root", required=True, help="an absolute path or s3:// URL that the cluster serves")
    add("--state", required=True, help="the coordinators' --state, for clean")
    add("--record", type=Path, required=True, help="the file to write")
    add("--seconds", type=float, default=60, help="how long clients start new jobs")
    add("--seed", type=int, default=0)
    add("--scale", type=int, default=1, help="this many times the queries and the base rows")
    commands[check].add_argument("records", type=Path, nargs="+")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    sys.exit(0 if arguments.action(arguments) else 1)
