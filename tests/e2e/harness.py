"""Runs the nearjoin program, and local clusters of it, as a user would."""

import ctypes
import json
import os
import signal
import socket
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

import psutil

E2E = Path(__file__).resolve().parent
REPOSITORY = E2E.parents[1]
BINARY = Path(os.environ.get("NEARJOIN_BIN", REPOSITORY / "build/bin/nearjoin")).resolve()
TIMEOUT_SECONDS = 300

USAGE, INPUT, UNAVAILABLE, CANCELLED, SUPERSEDED, WRONG_RESULT, INTERRUPTED = 2, 3, 4, 5, 6, 7, 130


def wait_until(condition, seconds=60):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still false after {seconds} s"
        time.sleep(0.02)
    return value


def adopt_orphans():
    """From now on, this process learns how the nodes of `cluster up` end."""
    set_child_subreaper = 36
    ctypes.CDLL(None).prctl(set_child_subreaper, 1, 0, 0, 0)


def fetch(url, token, data=None):
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return response.read().decode()


def peak_mib(pid):
    """The most that a process has had resident, or 0 once it has ended."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


def run_measured(nearjoin, *arguments):
    """Returns the report, and the peak resident memory in MiB."""
    process = nearjoin.start(*arguments, "--json", "--quiet")
    peak = 0
    # A child's own rusage would count the pages of this process, from before its exec.
    while process.poll() is None:
        peak = max(peak, peak_mib(process.pid))
        time.sleep(0.005)
    stdout, stderr = process.communicate()
    assert process.returncode == 0, stderr
    return json.loads(stdout), peak


@dataclass
class Nearjoin:
    """Arguments may be paths or numbers. `env` adds to the environment, for one call or for all."""

    env: dict = field(default_factory=dict)
    started: list = field(default_factory=list)

    def start(self, *arguments, env=None, launcher=(), program=None, **options):
        """Starts the program without waiting. It is killed by `close` at the latest."""
        process = subprocess.Popen(
            [*launcher, program or BINARY, *map(str, arguments)],
            env=os.environ | self.env | (env or {}),
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True} | options,
        )
        self.started.append(process)
        return process

    def run(self, *arguments, code=0, **options):
        """Runs to the end, and checks the exit code unless `code` is None."""
        process = self.start(*arguments, **options)
        stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
        assert code in (None, process.returncode), f"exit code {process.returncode}\n{stderr}"
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def close(self):
        for process in self.started:
            with process:
                process.kill()


class Cluster:
    """A running `cluster up`. A node is an entry of cluster.json: role, pid and command."""

    def __init__(self, nearjoin, folder, workers, *options, env=None):
        self.nearjoin, self.folder, self.env = nearjoin, folder, env
        self.file = folder / "cluster.json"
        self.started = nearjoin.json(
            "cluster", "up", "--workers", workers, "--dir", folder, *options, env=env
        )
        self.page_token = (folder / "credentials/page.token").read_text().strip()
        description = json.loads(self.file.read_text())
        self.address, self.nodes = description["address"], description["nodes"]
        # These know their start times, so a stranger that inherits a dead node's id is never signalled.
        self._processes = {id(node): psutil.Process(node["pid"]) for node in self.nodes}
        self.coordinators = [node for node in self.nodes if node["role"] == "coordinator"]
        self.workers = [node for node in self.nodes if node["role"] == "worker"]
        self._worker_command = self.workers[0]["command"] if self.workers else None
        self._held_ports = ExitStack()

    def status(self):
        return self.nearjoin.json("status", "--cluster", self.file)

    def leader(self):
        page = self.status()["page_url"].split("/")[2]
        return next(node for node in self.coordinators if page in node["command"])

    def is_running(self, node):
        process = self._processes[id(node)]
        try:
            return process.is_running() and (
                process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
            )
        except psutil.NoSuchProcess:
            return False

    def exit_status(self, node):
        """Its exit code, or minus its signal. None while it runs, or if it is no child of this process."""
        with suppress(ChildProcessError):
            if end := os.waitid(os.P_PID, node["pid"], os.WEXITED | os.WNOHANG | os.WNOWAIT):
                return end.si_status if end.si_code == os.CLD_EXITED else -end.si_status
        return None

    def start_up_log(self, node):
        """What a restarted node has said before it opened its own log."""
        command = node["command"]
        return self.folder / f"start-{Path(command[command.index('--dir') + 1]).name}.log"

    def signal(self, node, number):
        self._processes[id(node)].send_signal(number)

    def kill(self, node):
        self.signal(node, signal.SIGKILL)
        wait_until(lambda: not self.is_running(node))
        self._hold_ports(node)

    def _hold_ports(self, node):
        """Another test's cluster could take them before the node is back. Callers are still refused."""
        for option, address in pairwise(node["command"]):
            if option in ("--listen", "--page"):
                host, _, port = address.rpartition(":")
                holder = self._held_ports.enter_context(socket.socket())
                holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                with suppress(OSError):  # The node may have a network of its own.
                    holder.bind((host, int(port)))

    def pause(self, node):
        self.signal(node, signal.SIGSTOP)

    def resume(self, node):
        self.signal(node, signal.SIGCONT)

    def restart(self, node):
        """Starts a killed node again, by its recorded command and with any defect that it was given."""
        how = {"launcher": node.get("launcher", ()), "program": node.get("program")}
        env = (self.env or {}) | node.get("env", {})
        with self.start_up_log(node).open("a") as log:
            node["pid"] = self.nearjoin.start(
                *node["command"][1:], env=env, stdout=log, stderr=log, **how
            ).pid
        self._processes[id(node)] = psutil.Process(node["pid"])

    def add_worker(self, memory=None):
        """Starts one more like the first, on any free port. Nearjoin.close ends it, and `down` does not."""
        command = list(self._worker_command)
        command[command.index("--dir") + 1] = str(self.folder / f"worker-{len(self.workers)}")
        command[command.index("--listen") + 1] = "127.0.0.1:0"
        if memory:
            command[command.index("--memory") + 1] = memory
        node = {"role": "worker", "command": command}
        self.restart(node)
        self.workers.append(node)
        self.nodes.append(node)
        return node

    def logs(self):
        logs = sorted([*self.folder.glob("*/node.log"), *self.folder.glob("start-*.log")])
        statuses = [(node["role"], self.exit_status(node)) for node in self.nodes]
        return "".join(f"== {log}\n{log.read_text()}" for log in logs) + f"== exit statuses: {statuses}\n"

    def down(self):
        with self._held_ports:
            self.nearjoin.run("cluster", "down", "--dir", self.folder)
