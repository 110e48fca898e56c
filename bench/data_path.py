"""Prints what a join on local workers of one thread costs for each byte of its input.

It needs only Python's own library, so that it can time any build.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


def core_seconds(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the join.")
    parser.add_argument("program")
    parser.add_argument("tables", type=Path, help="a folder from `nearjoin generate`")
    parser.add_argument("--memory", default="3G", help="of each worker")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--out", type=Path, help="keep the result here")
    parser.add_argument("--json", action="store_true", help="print only the wall and CPU time, as JSON")
    args, options = parser.parse_known_args()

    def run(*words: object) -> Any:
        return json.loads(subprocess.check_output([args.program, *map(str, words), "--json", "-q"]))

    with tempfile.TemporaryDirectory() as name:
        folder, out = Path(name, "cluster"), args.out or Path(name, "out")
        fleet = ["--workers", args.workers, "--threads", 1, "--memory", args.memory]
        run("cluster", "up", "--dir", folder, *fleet)
        try:
            pids = [node["pid"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]]
            tables = ["--queries", args.tables / "queries", "--base", args.tables / "base"]
            start, before = time.perf_counter(), sum(map(core_seconds, pids))
            report = run("join", *tables, "--out", out, "--cluster", folder / "cluster.json", *options)
            seconds, used = time.perf_counter() - start, sum(map(core_seconds, pids)) - before
        finally:
            run("cluster", "down", "--dir", folder)
        if args.json:
            print(json.dumps({"seconds": seconds, "call_cpu_seconds": used}))
            return
        size = sum(file.stat().st_size for file in args.tables.glob("*/*.parquet"))
        print(
            f"{report['seconds']:.1f} s, {used:.1f} core-s, {used / size * 1e9:.2f} core-ns a byte,",
            f"shipped {report['bytes_shipped'] / size:.3f}, digest {run('digest', out)['digest'][:8]}",
        )


if __name__ == "__main__":
    main()
