"""Times nearjoin and its peers as whole processes on the same cores, and checks their answers."""

import argparse
import os
from collections.abc import Callable
from pathlib import Path

from bench.harness import Harness
from bench.peers.engine import APPROXIMATE
from bench.peers.tuning import RECALLS
from bench.results import Table
from bench.suites import (
    approx,
    batches,
    conditions,
    dedup,
    exact,
    grid,
    lists,
    many,
    options,
    passes,
    scaling,
    versions,
)


def make_data(harness: Harness) -> Table:
    table = Table(["set", "queries x base x dims"])
    for data in harness.named_sets():
        table.add(data.folder.name, data.size())
    return table


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--binary", type=Path, default="build/bin/nearjoin")
    common.add_argument("--release", type=Path, help="an earlier program, which most suites also time")
    common.add_argument("--data", type=Path, default="data/bench", help="where data sets are made and reused")
    common.add_argument("--cores", type=int, help="use the first N of the allowed cores (default: all)")
    common.add_argument("--repeats", type=int, default=3)
    common.add_argument("--only", nargs="+", default=[], metavar="NAME", help="these sets, cells or variants")
    common.add_argument("--avx2", action="store_true", help="hold nearjoin and Faiss to AVX2")

    parser = argparse.ArgumentParser(prog="python -m bench", description=__doc__)
    suites = parser.add_subparsers(required=True)

    def add(
        name: str, about: str | None, run: Callable[[Harness, argparse.Namespace], Table]
    ) -> argparse.ArgumentParser:
        suite = suites.add_parser(name, help=about, description=about, parents=[common])
        suite.set_defaults(run=run)
        return suite

    suite = add("exact", exact.__doc__, lambda harness, args: exact.run(harness, args.faiss_every))
    suite.add_argument(
        "--faiss-every",
        type=int,
        default=1,
        metavar="N",
        help="estimate Faiss from every N-th query, scaling only its search time",
    )
    add("grid", grid.__doc__, lambda harness, _: grid.run(harness))
    add("many", many.__doc__, lambda harness, _: many.run(harness))
    add("scaling", scaling.__doc__, lambda harness, _: scaling.run(harness))
    suite = add("passes", passes.__doc__, lambda harness, args: passes.run(harness, args.cgroup))
    suite.add_argument("--cgroup", type=Path, help="run the limited joins in this cgroup's folder")
    suite = add(
        "approx",
        approx.__doc__,
        lambda harness, args: approx.run(harness, args.modes, args.recalls, args.peers),
    )
    suite.add_argument("--modes", nargs="+", choices=approx.MODES, default=list(approx.MODES))
    suite.add_argument("--recalls", nargs="+", type=float, choices=RECALLS, default=[0.95])
    suite.add_argument(
        "--peers", type=int, default=2, metavar="N", help="race the N that tuning found quickest"
    )
    add("batches", batches.__doc__, lambda harness, _: batches.run(harness))
    add("dedup", dedup.__doc__, lambda harness, _: dedup.run(harness))
    add("lists", lists.__doc__, lambda harness, _: lists.run(harness))
    suite = add("options", options.__doc__, lambda harness, args: options.run(harness, args.sizes))
    suite.add_argument("--sizes", nargs="+", choices=options.SIZES, default=["small", "medium"])
    suite = add(
        "conditions",
        conditions.__doc__,
        lambda harness, args: conditions.run(harness, args.dims, args.methods),
    )
    suite.add_argument("--dims", type=int, default=64)
    suite.add_argument("--methods", nargs="+", choices=["exact", "approx"], default=["exact", "approx"])
    suite = add("versions", versions.__doc__, lambda harness, args: versions.run(harness, args.earlier))
    suite.add_argument("--earlier", nargs="+", type=Path, required=True, metavar="PROGRAM")
    suite = add(
        "tune", "Tune the approximate peers again.", lambda harness, args: approx.tune(harness, args.engines)
    )
    suite.add_argument("--engines", nargs="+", choices=APPROXIMATE, default=APPROXIMATE)
    add("data", "Only make the named data sets.", lambda harness, _: make_data(harness))
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    allowed = sorted(os.sched_getaffinity(0))
    if args.cores is not None and not 0 < args.cores <= len(allowed):
        raise SystemExit(f"--cores must be from 1 to {len(allowed)}")
    data = args.data.resolve()
    data.mkdir(parents=True, exist_ok=True)
    settings = Harness(
        args.binary.resolve(),
        data,
        data,
        allowed[: args.cores],
        args.repeats,
        args.only,
        args.avx2,
        args.release and args.release.resolve(),
    )
    with settings.own_scratch() as harness:
        table = args.run(harness, args)
    print(f"\n{table}\n{harness.conditions()}")


if __name__ == "__main__":
    main()
