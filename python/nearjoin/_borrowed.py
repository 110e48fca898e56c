"""A cluster whose workers are tasks of another scheduler, and whose coordinator runs beside the caller."""

import ipaddress
import os
import socket
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Event, Thread
from typing import TypedDict

from nearjoin._errors import UnavailableError, UsageError
from nearjoin._lines import Lines
from nearjoin._options import Location, Locations, as_arguments
from nearjoin._process import BORROWED, LOGGER, run
from nearjoin._storage import temporary_folder
from nearjoin_engine.keeper import Ticket, keep

Launch = Callable[[Ticket], str]
"""Has `keep` called with the ticket on some machine, and returns its result."""

DEFAULT_TIMEOUT = 600
TRIES_TO_START = 3
SECONDS_BETWEEN_STARTS = 1
SECONDS_TO_STOP = 30


class BorrowOptions(TypedDict, total=False):
    serve: Locations | None
    state: Location | None
    scratch: Location | None
    scratch_size: int | str | None
    timeout: float | None


class Post(Thread):
    """Keeps one node running: launches another whenever the last has ended."""

    def __init__(
        self,
        lines: Lines,
        closing: Event,
        launch: Launch,
        role: str,
        options: Mapping[str, object],
        port: int = 0,
        scratch: Sequence[str] = (),
    ) -> None:
        super().__init__(daemon=True)
        self._ticket = partial(lines.ticket, [role, *as_arguments(options)], port, scratch)
        self._closing = closing
        self._launch = launch
        self.role = role
        self.losses = 0
        self.last_loss = ""

    def run(self) -> None:
        next_start = 0.0
        while not self._closing.wait(next_start - time.monotonic()):
            next_start = time.monotonic() + SECONDS_BETWEEN_STARTS
            if self.losses:
                LOGGER.warning("replacing a %s: %s", self.role, self.last_loss)
            try:
                with self._ticket() as ticket:
                    self.last_loss = self._launch(ticket)
            except Exception as error:  # Each scheduler has its own errors for a lost task.
                self.last_loss = str(error)
            self.losses += 1


@contextmanager
def borrow(
    host: str, workers: int, launch: Launch, cancel: Callable[[], object], options: BorrowOptions
) -> Iterator[Path]:
    """`host` is where the workers reach this machine. `cancel` withdraws every launch that is under way."""
    if workers < 1:
        raise UsageError(f"workers must be at least 1, not {workers}")
    served = _absolute(options.get("serve") or [])
    with ExitStack() as stack:
        host, port = stack.enter_context(_reserved_port(host))
        if not served and not ipaddress.ip_address(host).is_loopback:
            raise UsageError(
                f"a cluster that listens on {host} needs `serve`",
                'name each folder or bucket that its jobs may read and write, as in serve="s3://vectors"',
            )
        state = options.get("state")
        if state is None:
            # Hidden, since the folder that is served may be a table.
            folder = temporary_folder(served[0] if served else None, for_cluster=True, prefix=".nearjoin-")
            state = stack.enter_context(folder).url("state")
        (state,) = _absolute(state)
        address = f"{host}:{port}"
        private = Path(stack.enter_context(temporary_folder(None)).folder)
        run(["credentials"], {"out": private, "address": address})
        lines, closing = Lines(host, private / "node.json"), Event()
        posts: list[Post] = []
        stack.callback(_await_ends, posts, cancel)
        stack.callback(lines.close)
        stack.callback(closing.set)

        here = partial(keep, arguments=[], log=lambda text: LOGGER.debug("%s", text.rstrip()))
        of_coordinator = {"serve": served, "state": state, "expect_workers": workers, "page": f"{host}:0"}
        of_worker = {"serve": served, "cluster": address, "scratch_size": options.get("scratch_size")}
        # A relative path may be meant for the task's folder, or for the caller's.
        place = options.get("scratch")
        scratch = [] if place is None else [os.fspath(place), *_absolute(place)]
        posts.append(Post(lines, closing, here, "coordinator", of_coordinator, port))
        posts += (Post(lines, closing, launch, "worker", of_worker, scratch=scratch) for _ in range(workers))
        for post in posts:
            post.start()
        cluster, timeout = private / "client.json", options.get("timeout")
        _await_workers(cluster, workers, posts, DEFAULT_TIMEOUT if timeout is None else timeout)
        BORROWED.add(str(cluster))
        stack.callback(BORROWED.remove, str(cluster))
        yield cluster


def _absolute(places: Locations) -> list[str]:
    """A task starts in another folder than the caller's."""
    texts = [os.fspath(place) for place in ([places] if isinstance(places, str | os.PathLike) else places)]
    return [
        text if "://" in text or text.startswith("file:/") or not text else str(Path(text).absolute())
        for text in texts
    ]


@contextmanager
def _reserved_port(host: str) -> Iterator[tuple[str, int]]:
    """The system gives it to nobody else, while one coordinator after another may listen on it."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((host, 0))
        yield holder.getsockname()


def _await_workers(cluster: Path, workers: int, posts: list[Post], timeout: float) -> None:
    deadline, up = time.monotonic() + timeout, 0
    while True:
        with suppress(UnavailableError):
            status = run(["status"], {"cluster": cluster, "patience": 2})
            up = sum(worker["alive"] for worker in status["workers"])
        if up >= workers:
            return
        for post in posts:
            if post.losses >= TRIES_TO_START:
                raise UnavailableError(f"a {post.role} cannot start: {post.last_loss}")
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"only {up} of {workers} workers were up after {timeout:g} s",
                "ask for no more than the scheduler has room for, or pass a longer `timeout`",
            )
        time.sleep(0.1)


def _await_ends(posts: list[Post], cancel: Callable[[], object]) -> None:
    """A task that has begun ends with its line. One that waits for a machine must be withdrawn."""
    deadline = time.monotonic() + SECONDS_TO_STOP
    for post in posts:
        while post.is_alive() and time.monotonic() < deadline:
            post.join(1)
            if post.is_alive():
                cancel()
