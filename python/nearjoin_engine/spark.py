"""What a Spark task can learn of its executor."""

import os
from contextlib import suppress
from pathlib import Path


def cores_of_executor() -> int | None:
    """Unless they were set, only its command line has them. None in local mode."""
    process = os.getppid()
    with suppress(OSError, ValueError):
        while process:
            words = Path(f"/proc/{process}/cmdline").read_bytes().split(b"\0")
            if any(word.endswith(b"ExecutorBackend") for word in words):
                return int(words[words.index(b"--cores") + 1])
            process = int(Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return None
