"""Cleans up after a Python that was ended by a signal, and so ran no `finally`."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

# The pipe closes when Python ends. The pause lets the program, which stops at that moment, finish writing.
WAIT_THEN_RUN = 'read -r nothing; sleep 1; exec "$@"'


@contextmanager
def if_python_ends(*command: str) -> Iterator[None]:
    """Runs `command` if this process ends inside the block."""
    with subprocess.Popen(
        ["/bin/sh", "-c", WAIT_THEN_RUN, "nearjoin-guard", *command],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,  # Out of reach of a signal to Python's whole group.
    ) as guard:
        try:
            yield
        finally:
            guard.kill()
