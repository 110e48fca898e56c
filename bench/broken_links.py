"""What workers with broken links cost a job. Each worker has a network namespace, so this needs root."""

import argparse
import os
import random
import shlex
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from bench.results import Table
from tests.e2e.harness import BINARY, Nearjoin, wait_until

ROUTER = "192.0.2.254"
LISTENING_SECONDS = 2.5
"""Of a new coordinator, before it starts a job."""


def host(worker: int) -> str:
    return f"192.0.2.{worker + 1}"


def ip(lines: list[str], *prefix: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def start(stack: ExitStack, *words: object, stdout: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
    process = stack.enter_context(
        subprocess.Popen(list(map(str, words)), stdout=stdout, stderr=subprocess.DEVNULL)
    )
    stack.callback(process.kill)
    return process


def new_machine(stack: ExitStack, worker: int) -> list[str]:
    """Returns the words that run a command there."""
    holder = start(stack, "unshare", "-n", "sh", "-c", "echo && exec sleep inf", stdout=subprocess.PIPE)
    assert holder.stdout and holder.stdout.readline()
    link, enter = f"w{worker}", ["nsenter", "--net", "--target", str(holder.pid)]
    ip([f"link add {link} up type veth peer eth netns {holder.pid}"])
    ip(
        [
            "link set lo up",
            "link set eth up",
            f"address add {host(worker)} peer {ROUTER} dev eth",
            f"route add default via {ROUTER}",
        ],
        *enter,
    )
    ip([f"address add {ROUTER} peer {host(worker)} dev {link}"])
    return enter


def run(
    args: argparse.Namespace, nearjoin: Nearjoin, data: Path, bad: list[int], dice: random.Random
) -> dict[str, Any]:
    """On a new cluster, whose router is this process's new namespace."""
    os.unshare(os.CLONE_NEWNET)
    ip(["link set lo up"])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    links = {(one, other) for one in bad for other in dice.sample(range(args.workers), args.links)}
    links |= {(other, one) for one, other in links}
    ip([f"rule add priority 1 from {host(one)} to {host(other)} blackhole" for one, other in links])
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        machines = [new_machine(stack, worker) for worker in range(args.workers)]
        nearjoin.run("credentials", "--out", folder / "keys", "--address", f"{ROUTER}:7700")
        keys, cluster = folder / "keys/node.json", ["--cluster", folder / "keys/client.json"]
        serve = ["--serve", tempfile.gettempdir()]
        state = ["--credentials", keys, "--state", folder / "state", "--page", "127.0.0.1:0"]
        start(stack, BINARY, "coordinator", *state, *serve, "--listen", f"{ROUTER}:7700")
        size = ["--threads", 1, "--memory", "1G", "--scratch-size", 0]
        for worker, enter in enumerate(machines):
            place = ["--cluster", keys, "--listen", f"{host(worker)}:7710"]
            start(stack, *enter, BINARY, "worker", *place, *size, *serve)
        wait_until(lambda: len(nearjoin.json("status", *cluster).get("workers", [])) == args.workers)
        time.sleep(LISTENING_SECONDS)
        job = ["--queries", data / "queries", "--base", data / "base", "--out", folder / "out"]
        report: dict[str, Any] = nearjoin.json("join", *job, *cluster, *shlex.split(args.join), "--quiet")
        report["digest"] = nearjoin.json("digest", folder / "out")["digest"]
        return report


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.broken_links", description=__doc__)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--bad", type=int, default=3, help="workers, drawn anew for each repeat")
    parser.add_argument("--links", type=int, default=32, help="that are broken at each of them")
    parser.add_argument("--sizes", default="--query-rows 50k --base-rows 1M")
    parser.add_argument("--join", default="--approx --stripe-by lists --stripes 64 --copies 1")
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    table = Table(["bad workers", "undisturbed", "delay", "bad ones that sat out", "sound ones"])
    with closing(Nearjoin()) as nearjoin, tempfile.TemporaryDirectory() as folder:
        data = Path(folder) / "data"
        nearjoin.run("generate", "--out", data, *shlex.split(args.sizes))
        for dice in map(random.Random, range(args.repeats)):
            bad = dice.sample(range(args.workers), args.bad)
            calm, rough = (run(args, nearjoin, data, each, dice) for each in ([], bad))
            assert calm["digest"] == rough["digest"]
            out = {entry["worker"].partition(":")[0] for entry in rough["sat_out"]}
            guilty = len(out & set(map(host, bad)))
            table.add(
                bad,
                f"{calm['seconds']:.1f}",
                f"{rough['seconds'] - calm['seconds']:.1f}",
                guilty,
                len(out) - guilty,
            )
    print(table)


if __name__ == "__main__":
    main()
