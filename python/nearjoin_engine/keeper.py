"""Runs one node of a borrowed cluster, inside a task of its scheduler."""

import json
import os
import socket
import ssl
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from nearjoin_engine import describe_end, program

# Runs a command, and kills it when the socket that is its standard output closes.
# Where sh is bash, TMOUT would end the read too.
WHILE_CONNECTED = '(unset TMOUT; read -r nothing <&1; kill -9 0) 2> /dev/null & exec "$@" > /dev/null'
SECONDS_TO_CONNECT = 30
# The line breaks once the caller's machine has been silent for two minutes.
KEEPALIVE = {socket.TCP_KEEPIDLE: 60, socket.TCP_KEEPINTVL: 10, socket.TCP_KEEPCNT: 6}
KEPT_LINES = 5


@dataclass(frozen=True)
class Ticket:
    """All that the scheduler sees. The caller exchanges it, once, for the keys and the node's arguments."""

    address: tuple[str, int]
    certificate: bytes = field(repr=False)
    token: bytes = field(repr=False)


def share(cores: int, memory_bytes: float) -> list[str]:
    """The arguments of a worker that was given so much. It leaves a fifth spare, as on a whole machine."""
    return [f"--threads={cores}", f"--memory={int(memory_bytes * 0.8)}"]


def keep(ticket: Ticket, arguments: list[str], log: Callable[[str], object] | None = None) -> str:
    """Runs the node for as long as its line to the caller stays open. Returns how it ended."""
    with _call(ticket) as line:
        with line.makefile() as reader:
            if not (answer := reader.readline()):
                return "its task was lost"  # This is the scheduler's own retry.
        order = json.loads(answer)
        # The address that reaches the caller is the one at which the other nodes can reach this one.
        listen = f"--listen={line.getsockname()[0]}:{order['port']}"
        if scratch := order["scratch"]:
            arguments = [*arguments, f"--scratch={next(filter(os.path.isdir, scratch), scratch[-1])}"]
        command = [str(program()), *order["arguments"], *arguments, listen, "--credentials=/dev/stdin"]
        with subprocess.Popen(
            ["/bin/sh", "-c", WHILE_CONNECTED, "nearjoin-guard", *command],
            stdin=subprocess.PIPE,
            stdout=line.fileno(),
            stderr=subprocess.PIPE,
            errors="replace",
            env=os.environ | {"NEARJOIN_PARENT": str(os.getpid())},  # It stops if the task is killed.
            start_new_session=True,
        ) as node:
            assert node.stdin is not None
            with suppress(BrokenPipeError), node.stdin:
                node.stdin.write(order["keys"])
            last_lines: deque[str] = deque(maxlen=KEPT_LINES)
            for text in node.stderr or ():
                last_lines.append(text)
                (log or sys.stderr.write)(text)
    return describe_end(node.returncode, "".join(last_lines))


@contextmanager
def _call(ticket: Ticket) -> Iterator[ssl.SSLSocket]:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE  # The ticket has the very certificate.
    with tls.wrap_socket(socket.create_connection(ticket.address, SECONDS_TO_CONNECT)) as line:
        if line.getpeercert(binary_form=True) != ticket.certificate:
            raise ConnectionError(f"another program than the cluster's caller listens at {ticket.address}")
        line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in KEEPALIVE.items():
            line.setsockopt(socket.IPPROTO_TCP, option, value)
        line.sendall(ticket.token)
        line.settimeout(None)
        yield line
