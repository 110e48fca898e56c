"""Cleans up after a Python that was ended by a signal, and so ran no `finally`."""

import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO

# The pipe closes when Python ends. The pause lets the program, which stops at that moment, finish writing.
# Where sh is bash, TMOUT would end the read too.
WAIT_THEN_RUN = 'unset TMOUT; read -r nothing; sleep 1; exec "$@"'

_PIPES: set[IO[bytes] | socket.socket] = set()


def _close_pipes() -> None:
    """A forked child, such as a pool's worker, would keep them open after this process has ended."""
    while _PIPES:
        _PIPES.pop().close()


os.register_at_fork(after_in_child=_close_pipes)


@contextmanager
def kept_from_forks(pipe: IO[bytes] | socket.socket) -> Iterator[None]:
    _PIPES.add(pipe)
    try:
        yield
    finally:
        _PIPES.discard(pipe)


@contextmanager
def if_python_ends(*command: str) -> Iterator[int]:
    """Runs `command` if this process ends inside the block.

    Gives a descriptor. The command also waits for the end of each child that inherits it.
    """
    with subprocess.Popen(
        ["/bin/sh", "-c", WAIT_THEN_RUN, "nearjoin-guard", *command],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,  # Out of reach of a signal to Python's whole group.
    ) as guard:
        assert guard.stdin is not None
        try:
            with kept_from_forks(guard.stdin):
                yield guard.stdin.fileno()
        finally:
            guard.kill()
