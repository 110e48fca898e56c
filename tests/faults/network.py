"""Partitions, inside a network namespace of this process's own. Making one needs root."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import psutil

LOCAL_PRIORITY = 1 << 23
"""Above any process id."""


def _ip(*words: object) -> None:
    subprocess.run(["ip", *map(str, words)], check=True)


def isolate() -> None:
    """Moves this thread, and all that it starts later, to a network that has only loopback."""
    os.unshare(os.CLONE_NEWNET)
    _ip("link", "set", "lo", "up")
    # Local routes come first by default, ahead of any rule that would cut them.
    _ip("rule", "add", "priority", LOCAL_PRIORITY, "lookup", "local")
    _ip("rule", "del", "priority", 0)


@contextmanager
def cut(pid: int, outgoing_too: bool) -> Iterator[None]:
    """Nobody reaches the process. With `outgoing_too`, the connections that it has opened go silent too."""
    sockets = psutil.Process(pid).net_connections("tcp")
    ports = {s.laddr.port for s in sockets if s.laddr and (outgoing_too or s.status == psutil.CONN_LISTEN)}
    # Two processes may use one outgoing port, and a rule can be added only once.
    rules = [("priority", pid, side, port, "blackhole") for port in ports for side in ("sport", "dport")]
    for rule in rules:
        _ip("rule", "add", *rule)
    yield
    for rule in rules:
        _ip("rule", "del", *rule)
