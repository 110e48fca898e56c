"""Seeded faults on the processes of a local cluster."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tests.e2e.harness import Cluster
from tests.e2e.minio import Minio
from tests.faults import network
from tests.faults.clients import Site
from tests.faults.hazards import LOST_MOUNTS, MISHAPS, Hazards, Node, option
from tests.faults.record import KILL_STORE, PAUSE_STORE, STORE_RETURNS, Crash, Fault

Harm = Generator[None]
"""Does the harm, yields, and undoes it."""

GAP_SECONDS = (0.0, 1.2)
# Nodes give a worker up after about 2 s of silence and a leader after 3, so faults end on both sides of that.
HARM_SECONDS = (0.05, 4.5)
MAX_ADDED_WORKERS = 2


def folder_of(node: Node) -> Path:
    return Path(option(node, "--dir"))


class Nemesis:
    def __init__(
        self, cluster: Cluster, minio: Minio | None, site: Site, seed: int, partitions: bool, hazard: str
    ) -> None:
        self._cluster, self._minio, self._recorder = cluster, minio, site.recorder
        self._rng = random.Random(f"{seed} faults")
        self._harmed: set[Path] = set()
        self._hazard, self._hazards = hazard, Hazards(cluster, site, random.Random(f"{seed} hazards"))
        self._timing = random.Random(seed)
        self._activity = ""
        self._store_is_down = False
        self._added = self._restarts = 0
        self._node_faults: list[Callable[[Node], Harm]] = [self._kill, self._kill, self._pause]
        self._node_faults += [self._cut_off] * partitions
        self._node_faults += [self._stop_gracefully] * 3 * (hazard == "graceful-stop")

    @contextmanager
    def bad_nodes(self) -> Iterator[None]:
        """They count as lost, so they suffer no other fault, and may end by themselves."""
        with self._hazards.bad_nodes(self._hazard) as nodes:
            self._harmed.update(map(folder_of, nodes))
            yield

    def run(self, until: float) -> None:
        """Faults come in bursts, and overlap within one. All are undone by the end."""
        rng = self._rng
        while time.time() < until:
            steps: list[tuple[float, Harm]] = []
            at = 0.0
            for _ in range(rng.choice([1, 1, 2, 3])):
                harm = self._draw()
                steps += [(at, harm), (at + rng.uniform(*HARM_SECONDS) * rng.choice([0.15, 1]), harm)]
                at += rng.uniform(*GAP_SECONDS)
            self._aim(until)
            start = time.time()
            for at, harm in sorted(steps, key=lambda step: step[0]):
                time.sleep(max(0, start + at - time.time()))
                next(harm, None)
                self._activity = ""

    def _aim(self, until: float) -> None:
        """Waits for a job to be at work, since a cluster that is still recovering has little to lose."""
        while time.time() < until:
            words = ["status", "--cluster", self._cluster.file, "--patience", 1]
            for job in self._cluster.nearjoin.json(*words, code=None).get("jobs", []):
                is_spared = job["activity"] != "scoring" and self._timing.random() < 0.5
                if job["state"] == "running" and not is_spared:
                    self._activity = job["activity"].partition(":")[0]
                    return
            time.sleep(0.03)

    def lose_for_good(self) -> None:
        """A quarter of the workers and a coordinator, less those that are bad. Jobs must end all the same."""
        cluster, rng = self._cluster, self._rng

        def victims(nodes: list[Node], count: int) -> list[Node]:
            sound = self._unharmed(nodes)
            return rng.sample(sound, count - (len(nodes) - len(sound)))

        self._aim(time.time() + 1)
        for node in victims(cluster.workers, len(cluster.workers) // 4) + victims(cluster.coordinators, 1):
            pause = rng.random() < 0.5
            self._note(f"{'pause' if pause else 'kill'} {node['role']} for good", node)
            self._harmed.add(folder_of(node))
            self._signal(node, signal.SIGSTOP if pause else signal.SIGKILL)

    def restart_cluster(self) -> None:
        for _ in self._kill_all(self._cluster.nodes):
            pass

    def _draw(self) -> Harm:
        rng, cluster = self._rng, self._cluster
        chance = rng.random()
        if self._hazard in MISHAPS and not self._store_is_down and rng.random() < 0.4:
            self._store_is_down = True
            yield from self._hazards.mishap(self._hazard)
            self._store_is_down = False
        elif self._hazard in LOST_MOUNTS and rng.random() < 0.5:
            if nodes := self._unharmed(cluster.coordinators):
                yield from self._lose_mounts(rng.choice(nodes))
        elif chance < 0.08:
            self._note("restart cluster")
            yield from self._kill_all(self._unharmed(cluster.nodes))
        elif chance < 0.16 and self._added < MAX_ADDED_WORKERS:
            self._add_worker()
        elif chance < 0.3 and self._minio and not self._store_is_down:
            yield from self._stop_store(self._minio)
        elif chance > 0.92:
            # Jobs that start meanwhile are planned for the rest, and then see their fleet double.
            self._note("kill half of the workers")
            workers = self._unharmed(cluster.workers)
            yield from self._kill_all(rng.sample(workers, len(workers) // 2))
        elif nodes := self._unharmed(cluster.coordinators if rng.random() < 0.4 else cluster.workers):
            yield from rng.choice(self._node_faults)(rng.choice(nodes))

    def _unharmed(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if folder_of(node) not in self._harmed]

    def _note(self, name: str, node: Node | None = None) -> None:
        self._recorder.add(Fault(name, folder_of(node).name if node else "", time.time(), self._activity))

    def _signal(self, node: Node, number: signal.Signals) -> bool:
        if self._cluster.is_running(node):
            self._cluster.signal(node, number)
            return True
        logs = self._cluster.start_up_log(node), folder_of(node) / "node.log"
        tails = "".join(log.read_text(errors="replace")[-4000:] for log in logs if log.is_file())
        self._recorder.add(Crash(folder_of(node).name, tails, self._cluster.exit_status(node)))
        return False

    def _kill(self, node: Node) -> Harm:
        self._note(f"kill {node['role']}", node)
        yield from self._kill_all([node])

    def _stop_gracefully(self, node: Node) -> Harm:
        """If it has not ended by the time that it is due back, it is killed."""
        self._note(f"stop {node['role']} gracefully", node)
        self._harmed.add(folder_of(node))
        self._signal(node, signal.SIGTERM)
        yield
        for _ in self._kill_all([node]):
            pass

    def _kill_all(self, nodes: list[Node]) -> Harm:
        for node in nodes:
            if folder_of(node) in self._harmed:
                # It was lost for good, is bad, or was asked to stop, so it may have ended already.
                with suppress(psutil.NoSuchProcess):
                    self._cluster.kill(node)
            elif self._signal(node, signal.SIGSTOP):
                self._cluster.kill(node)
            self._harmed.add(folder_of(node))
        yield
        for node in nodes:
            self._tamper_with(folder_of(node))
            self._start(node)
            self._harmed.remove(folder_of(node))

    def _start(self, node: Node) -> None:
        self._cluster.env = {"NEARJOIN_SIMD": self._rng.choice(["", "portable"])}
        self._cluster.restart(node)

    def _tamper_with(self, folder: Path) -> None:
        """Each life's folder is set aside, for its log."""
        self._restarts += 1
        folder.mkdir(exist_ok=True)
        folder.rename(f"{folder}.{self._restarts:03}")
        lives = sorted(folder.parent.glob(f"{folder.name}.*"))
        state = self._rng.choice(["intact", "old", "empty", "damaged"])
        if state != "empty":
            shutil.copytree(lives[0 if state == "old" else -1], folder)
        if state == "damaged":
            for file in filter(Path.is_file, folder.rglob("*")):
                file.write_bytes(self._rng.randbytes(100))
        self._recorder.add(Fault(f"return with {state} folder", folder.name, time.time()))

    def _pause(self, node: Node) -> Harm:
        self._note(f"pause {node['role']}", node)
        self._harmed.add(folder_of(node))
        self._signal(node, signal.SIGSTOP)
        yield
        self._signal(node, signal.SIGCONT)
        self._harmed.remove(folder_of(node))

    def _cut_off(self, node: Node) -> Harm:
        self._note(f"cut off {node['role']}", node)
        self._harmed.add(folder_of(node))
        with network.cut(node["pid"], outgoing_too=self._rng.random() < 0.5):
            yield
        self._harmed.remove(folder_of(node))

    def _lose_mounts(self, node: Node) -> Harm:
        self._note(self._hazard.replace("-", " "), node)
        self._harmed.add(folder_of(node))
        yield from self._hazards.lose_mounts(node, self._hazard)
        self._harmed.remove(folder_of(node))

    def _add_worker(self) -> None:
        self._added += 1
        node = self._cluster.add_worker()
        self._note("add worker", node)

    def _stop_store(self, minio: Minio) -> Harm:
        self._store_is_down = True
        if self._rng.random() < 0.5:
            self._note(KILL_STORE)
            minio.stop()
            yield
            minio.start()
        else:
            self._note(PAUSE_STORE)
            minio.pause()
            yield
            minio.resume()
        self._note(STORE_RETURNS)
        self._store_is_down = False
