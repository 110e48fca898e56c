"""What a seed may draw besides kills, pauses and partitions: a bad node, or a mishap of the store."""

import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from tests.e2e import defects
from tests.e2e.harness import Cluster, wait_until
from tests.faults import storage
from tests.faults.clients import Client, Site
from tests.faults.record import STATE_READ_ONLY, STATE_WRITABLE, BadWorker, Fault, WholeFleet, is_one_file

Node = dict[str, Any]

BAD_SCRATCH = ["scratch-full", "scratch-damaged", "scratch-slow", "scratch-gone"]
BAD_WORKERS = [
    "output-unmounted",
    "input-unmounted",
    "state-unmounted",
    "output-read-only",
    "wrong-keys",
    "wrong-serve",
    "crash-loop",
    "too-small",
    "failing-allocations",
    "other-build",
    *BAD_SCRATCH,
]
PASSING_DEFECTS = ["crash-loop", "failing-allocations", "scratch-slow"]
"""Jobs as short as these may all end before such a worker is found out."""
BAD_STANDBYS = ["standby-state-unmounted", "standby-output-unmounted"]
NEED_OWN_MOUNTS = ["state-read-only", "scratch-full"]
MISHAPS = ["state-read-only", "working-file-deleted", "working-file-damaged"]
LOST_MOUNTS = ["coordinator-loses-state", "coordinator-loses-shares"]
HAZARDS = [
    *BAD_WORKERS,
    *BAD_STANDBYS,
    *MISHAPS,
    *LOST_MOUNTS,
    "graceful-stop",
    "slow-writer-clock",
    "slow-store",
    "records-lost",
    "killed-clean",
    "submit-during-restart",
]
SLOW_STORE = {"MINIO_API_REQUESTS_MAX": "6"}
"""MinIO then answers "slow down" to any more requests at once."""

OTHER_PROGRAM = os.environ.get("NEARJOIN_OTHER_BIN")
DAY_SECONDS = 86_400


def option(node: Node, name: str) -> str:
    command: list[str] = node["command"]
    return command[command.index(name) + 1]


def is_possible(hazard: str, on_s3: bool) -> bool:
    if hazard.endswith(("unmounted", "read-only")) or hazard in LOST_MOUNTS:
        return defects.CAN_MOUNT and not on_s3
    if hazard in ("wrong-keys", "slow-store"):
        return on_s3
    return {
        "slow-writer-clock": not on_s3,
        "other-build": bool(OTHER_PROGRAM),
        "scratch-full": defects.CAN_MOUNT,
    }.get(hazard, True)


def draw(seed: int, on_s3: bool) -> str:
    """One seed in three has none."""
    rng = random.Random(f"{seed} hazard")
    hazard = rng.choice([hazard for hazard in HAZARDS if is_possible(hazard, on_s3)])
    return hazard if rng.random() < 2 / 3 else ""


def isolate_mounts() -> None:
    """What this process mounts from now on is seen only by itself, and by all that it starts later."""
    os.unshare(os.CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def clean_after_a_slow_writer(site: Site) -> None:
    """The log gets the times that a coordinator whose clock is two days behind would have left.

    It comes after the load, since `clean` spares the files of a table on which a job is running.
    """
    site.recorder.add(Fault("slow writer clock", "", time.time()))
    for entry in Path(site.shared_out).glob("_delta_log/*.json"):
        os.utime(entry, (time.time() - 2 * DAY_SECONDS,) * 2)
    site.clean(site.shared_out, retention="1d")


def lose_records(cluster: Cluster, site: Site, seed: int) -> None:
    """Jobs in a table's log lose their outcome and ending, and some are queued again.

    Each is then cancelled, as an operator would cancel a job that seems to hang.
    """
    rng = random.Random(f"{seed} records")
    outs = {job.out for job, _ in site.jobs if not is_one_file(job.out)}
    published = {job_id for out in outs for job_id in storage.history_of(out).jobs}
    jobs = [job for job, _ in site.jobs if job.on_cluster and job.id in published]
    for node in cluster.coordinators:
        cluster.kill(node)
    for job in jobs:
        site.recorder.add(Fault("lose records", job.id, time.time()))
        for name in ("outcome.json", "ending.json"):
            storage.delete(f"{site.state}/jobs/{job.id}/{name}")
        for file in storage.files_below(f"{site.state}/jobs/{job.id}"):
            if f"/{job.id}/copy-" in file:
                storage.delete(file)
        if rng.random() < 0.5:
            storage.put(f"{site.state}/queue/{job.id}", b"")
    for node in cluster.coordinators:
        cluster.restart(node)
    for job in jobs:
        site.insist(job.id, ["cancel", job.id, *site.cluster_words])
    wait_until(lambda: not storage.files_below(f"{site.state}/queue"))


def submit_during_restart(cluster: Cluster, site: Site, seed: int) -> None:
    """It comes after the load, when all nodes are sound, so that the plan has just one right size."""

    def all_are_up() -> bool:
        workers = cluster.nearjoin.json("status", *site.cluster_words)["workers"]
        return len([worker for worker in workers if worker["alive"]]) == len(cluster.workers)

    wait_until(all_are_up)
    site.recorder.add(Fault("restart coordinators before a submit", "", time.time()))
    for node in cluster.coordinators:
        cluster.kill(node)
    for node in cluster.coordinators:
        cluster.restart(node)
    job = Client(site, "early", random.Random(seed)).join_once()
    site.recorder.add(WholeFleet(job.id, len(cluster.workers)))


@dataclass
class Hazards:
    cluster: Cluster
    site: Site
    rng: random.Random

    @contextmanager
    def bad_nodes(self, hazard: str) -> Iterator[list[Node]]:
        """A quarter of the workers, or one coordinator. After the block, a restart mends them."""
        cluster, nodes = self.cluster, []
        if hazard in BAD_WORKERS:
            nodes = self.rng.sample(cluster.workers, len(cluster.workers) // 4)
        elif hazard in BAD_STANDBYS:
            nodes = [self.rng.choice(cluster.coordinators)]
        elif hazard in LOST_MOUNTS:
            for node in cluster.coordinators:
                defects.restart_with(cluster, node, launcher=defects.OWN_MOUNTS)
        with ExitStack() as stack:
            for node in nodes:
                stack.callback(node.update, command=node["command"], env={}, launcher=[], program=None)
                self._note(f"bad {node['role']}: {hazard}")
                spoil = self._spoil_scratch if hazard in BAD_SCRATCH else self._spoil
                spoil(node, hazard.removeprefix("standby-"), stack)
                if hazard in BAD_WORKERS and hazard not in PASSING_DEFECTS:
                    self.site.recorder.add(BadWorker(option(node, "--listen")))
            yield nodes

    def _spoil(self, node: Node, hazard: str, stack: ExitStack) -> None:
        cluster, root = self.cluster, self.site.root
        spoilers: dict[str, Callable[[], object]] = {
            "output-unmounted": lambda: defects.unmount(cluster, node, f"{root}/out"),
            "input-unmounted": lambda: defects.unmount(cluster, node, f"{root}/in"),
            "state-unmounted": lambda: defects.unmount(cluster, node, self.site.state),
            "output-read-only": lambda: defects.mount_read_only(cluster, node, f"{root}/out"),
            "wrong-keys": lambda: defects.give_wrong_keys(cluster, node),
            "wrong-serve": lambda: defects.set_option(
                cluster, node, "--serve", str(cluster.folder / "credentials")
            ),
            "crash-loop": lambda: stack.enter_context(defects.crash_loop(cluster, node)),
            "too-small": lambda: defects.set_option(cluster, node, "--memory", "64M"),
            "failing-allocations": lambda: defects.starve(node),
            "other-build": lambda: defects.restart_with(cluster, node, program=OTHER_PROGRAM),
        }
        spoilers[hazard]()

    def _spoil_scratch(self, node: Node, hazard: str, stack: ExitStack) -> None:
        cluster = self.cluster
        folder = cluster.folder / f"scratch-{node['pid']}"
        folder.mkdir()
        defects.set_option(cluster, node, "--scratch", str(folder))
        if hazard == "scratch-slow":
            defects.slow_scratch(cluster, node, folder, seconds=self.rng.choice([1, 600]))
        elif hazard == "scratch-damaged":
            stack.enter_context(defects.damaging_scratch(node, folder))
        else:
            # A worker checks the folder when it starts, which it has done by the time that it listens.
            wait_until(lambda: psutil.Process(node["pid"]).net_connections())
            stack.enter_context(defects.full_disk(folder)) if hazard == "scratch-full" else folder.rmdir()

    def mishap(self, hazard: str) -> Iterator[None]:
        """Does the harm, yields, and undoes it. The store must be up."""
        if hazard == "state-read-only":
            self._note(STATE_READ_ONLY)
            with defects.read_only_meanwhile([os.getpid()], self.site.state):
                yield
            self._note(STATE_WRITABLE)
        else:
            self._spoil_working_file(deletes=hazard == "working-file-deleted")

    def lose_mounts(self, node: Node, hazard: str) -> Iterator[None]:
        """Takes them from a running coordinator, yields, and gives them back."""
        folder = self.site.state if hazard == "coordinator-loses-state" else str(Path(self.site.state).parent)
        # It has its own mounts by the time that it listens.
        wait_until(lambda: psutil.Process(node["pid"]).net_connections())
        with defects.unmounted_meanwhile(node["pid"], folder):
            yield

    def _note(self, name: str, target: str = "") -> None:
        self.site.recorder.add(Fault(name, target, time.time()))

    def _spoil_working_file(self, deletes: bool) -> None:
        # Its job may end and take the file away at any moment.
        with suppress(FileNotFoundError):
            jobs = f"{self.site.state}/jobs"
            files = [file for file in storage.files_below(jobs) if "/scratch/" in file.removeprefix(jobs)]
            for file in self.rng.sample(files, min(3, len(files))):
                self._note(f"{'delete' if deletes else 'damage'} working file", file)
                if deletes:
                    storage.delete(file)
                else:
                    storage.put(file, self.rng.randbytes(100))
