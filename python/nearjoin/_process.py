"""Runs the `nearjoin` program, relays its progress, and turns its failures into exceptions."""

import json
import logging
import os
import signal
import subprocess
import sys
import tempfile
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import nearjoin_engine
from nearjoin._errors import ERROR_OF_KIND, Error
from nearjoin._lifetime import if_python_ends
from nearjoin._options import as_arguments
from nearjoin._wording import reword

Report = dict[str, Any]
"""What the command prints with --json."""

LOGGER = logging.getLogger("nearjoin")
KEPT_LINES = 10
NOTE_OF_EXIT = {
    0: "it was too late to stop the job",
    4: "the cluster or the store could not be reached, so the job was not cancelled, and may still commit",
}
"""Of a program that was told to stop its job."""
NOTE_OF_OFFER = "the job was not cancelled, but is committed only if you wait for it, or repeat its job_id"
LONGEST_TEXT = 30_000  # In characters, which take up to four bytes.
BORROWED: set[str] = set()
"""The clusters that end with this process. A client that outlived one would keep trying to cancel its job."""


def run(
    command: list[str],
    options: Mapping[str, object],
    progress: bool = False,
    copies: Mapping[str, str] | None = None,
    stdin: int = subprocess.DEVNULL,
    inherited: Iterable[int] = (),
    keeps_out: bool = True,
) -> Report:
    """`copies` has the caller's name for each file that stands in for a table.

    The option `environment` has further variables for the program. `inherited` are descriptors for it.
    """
    options = dict(options)
    variables: Any = options.pop("environment", {})
    in_python = partial(reword, arguments=options, copies=copies or {}, keeps_out=keeps_out)
    environment = os.environ | variables
    environment["NEARJOIN_PARENT"] = str(os.getpid())  # The program stops if this one ends.
    with tempfile.TemporaryFile() as output, _long_texts_in_files(options) as (passed, files):
        argv = [str(nearjoin_engine.program()), *command, *as_arguments(passed), "--json"]
        process = subprocess.Popen(
            argv,
            stdin=stdin,
            stdout=output,
            stderr=subprocess.PIPE,
            errors="replace",
            env=environment,
            pass_fds=[*files, *inherited],
        )
        with process, ExitStack() as guards:
            try:
                if str(options.get("cluster")) in BORROWED:
                    guards.enter_context(if_python_ends("/bin/sh", "-c", f"kill -9 {process.pid}"))
                last_lines = _relay(map(in_python, process.stderr or ()), progress)
            except BaseException as interruption:
                _stop(process)
                if command[0] in ("join", "dedup", "index") and (
                    note := NOTE_OF_EXIT.get(process.returncode)
                ):
                    _tell(interruption, NOTE_OF_OFFER if "out_table" in options else note)
                raise
        output.seek(0)
        text = output.read()
    if process.returncode < 0 or not text:
        raise _crash(process.returncode, last_lines)
    report: Report = json.loads(text)
    if error := report.get("error"):
        raise ERROR_OF_KIND.get(error["kind"], Error)(
            in_python(error["message"]), in_python(error["hint"]), report.get("job_id")
        )
    if report.get("read_16_bit_integers"):  # The command has this in its summary.
        LOGGER.warning(
            '16-bit integers were read as numbers; if they hold bfloat16, pass vector_type="bfloat16"'
        )
    return report


@contextmanager
def if_interrupted(note: str) -> Iterator[None]:
    """For steps in which Ctrl-C no longer cancels the job."""
    try:
        yield
    except (KeyboardInterrupt, SystemExit) as interruption:
        if not hasattr(interruption, "__notes__"):
            _tell(interruption, note)
        raise


def _tell(interruption: BaseException, note: str) -> None:
    interruption.add_note(note)
    LOGGER.warning(note)


@contextmanager
def _long_texts_in_files(options: Mapping[str, object]) -> Iterator[tuple[dict[str, object], list[int]]]:
    """The system bounds one argument. Gives the options, and the open files that they name."""
    passed, files = dict(options), []
    with ExitStack() as stack:
        for name, text in options.items():
            if name.endswith(("where", "listing")) and isinstance(text, str) and len(text) > LONGEST_TEXT:
                file = stack.enter_context(tempfile.TemporaryFile())
                file.write(text.encode())
                file.flush()
                files.append(file.fileno())
                passed[name] = f"@/dev/fd/{file.fileno()}"
        yield passed, files


def _relay(lines: Iterable[str], progress: bool) -> str:
    """Goes through `sys.stderr` and `logging`, which a notebook shows. Returns the last few lines."""
    last_lines: deque[str] = deque(maxlen=KEPT_LINES)
    for line in lines:
        last_lines.append(line)
        label, _, text = line.rstrip().partition(": ")
        if label == "warning":
            LOGGER.warning("%s", text)
        elif progress and label not in ("error", "hint"):
            print(f"nearjoin: {line}", end="", file=sys.stderr, flush=True)
    return "".join(last_lines).rstrip()


def _stop(process: subprocess.Popen[str]) -> None:
    """Has the program cancel its job, and waits until it has. A second Ctrl-C ends the wait."""
    try:
        process.terminate()  # A terminal has signalled it too, but only the first signal counts.
        process.wait()
    finally:
        process.kill()
        process.wait()


def _crash(status: int, last_lines: str) -> Error:
    killed = status == -signal.SIGKILL
    hint = "if the system killed it for want of memory, pass a lower `memory`" if killed else ""
    return Error(nearjoin_engine.describe_end(status, last_lines), hint)
