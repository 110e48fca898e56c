"""Holds the `nearjoin` program and its libraries.

A package of its own, so that the command and a borrowed worker start without importing Arrow.
"""

import os
import sys
from pathlib import Path
from typing import NoReturn


def program() -> Path:
    """The wheel's own program, unless NEARJOIN_BIN names another."""
    return Path(os.environ.get("NEARJOIN_BIN") or Path(__file__).parent / "bin" / "nearjoin")


def describe_end(status: int, last_lines: str) -> str:
    ending = f"signal {-status}" if status < 0 else f"exit code {status}"
    return f"the nearjoin program ended with {ending}\n{last_lines}".rstrip()


def main() -> NoReturn:
    """The `nearjoin` command."""
    os.execv(program(), [str(program()), *sys.argv[1:]])
