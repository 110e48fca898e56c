"""Reaches the job's storage from this process: its output, and a temporary folder that both can use."""

import errno
import hashlib
import io
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies, proxy_bypass

import pyarrow as pa
from pyarrow import fs

import nearjoin_engine
from nearjoin._errors import Error, InputError, UnavailableError, UsageError
from nearjoin._faults import is_passing
from nearjoin._lifetime import if_python_ends
from nearjoin._options import Location
from nearjoin._process import LOGGER, Report, run

S3_SCHEME = "s3://"
OTHER_S3_SCHEMES = re.compile(r"^s3[an]://")
FILE_SCHEME = re.compile(r"^file:(//(localhost)?)?(?=/)", re.IGNORECASE)
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
HAND_OVER_SUFFIX = ".nearjoin-hand-over"  # No late write of a node makes such a folder anew.
REMOVE = ("rm", "-rf", "--")

_REPORTED: set[str] = set()


def plain_url(place: Location) -> str:
    """A path, or an s3:// URL."""
    url = OTHER_S3_SCHEMES.sub(S3_SCHEME, os.fsdecode(place))
    return unquote(FILE_SCHEME.sub("", url)) if FILE_SCHEME.match(url) else url


def open_url(url: str) -> tuple[fs.FileSystem, str]:
    """The file system and the path in it. S3 is found through the same settings as in the program."""
    if not url.startswith(S3_SCHEME):
        return fs.LocalFileSystem(), url
    path = url.removeprefix(S3_SCHEME)
    return fs.S3FileSystem(**s3_settings(bucket=path.partition("/")[0])), path


def s3_settings(bucket: str = "", environment: Mapping[str, str] | None = None) -> dict[str, str | None]:
    """Arrow looks up only the usual region and the machine's role. `environment` has further variables."""
    source, sink = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)  # It keeps the keys off the disk.
    with open(source, "rb") as pipe, open(sink, "wb"):
        question = {"bucket": bucket or None, "keys_pipe": f"/dev/fd/{sink}"}
        found = run(["s3-settings"], {**question, "environment": environment or {}}, inherited=[sink])
        keys = json.loads(pipe.read() or "{}")
    server = urlsplit(found["endpoint"] or "https://s3.amazonaws.com")
    uses_proxy = found["uses_proxy"] and not proxy_bypass(server.netloc)
    return {
        **keys,
        "endpoint_override": found["endpoint"] or None,
        "tls_ca_file_path": found["ca_bundle"] or None,
        "region": found["region"] or None,
        "proxy_options": getproxies().get(server.scheme) if uses_proxy else None,
    }


def store_error(action: str, error: OSError, job_id: str | None = None) -> Error:
    """Arrow gives one type to all that can go wrong in a store."""
    kind = UnavailableError if error.errno in NO_ROOM or is_passing(error) else InputError
    return kind(f"Python cannot {action}: {error}", job_id=job_id)


@dataclass(frozen=True)
class HandOverFolder:
    folder: str
    removal: Sequence[str]  # The command.
    scheme: str = ""

    def url(self, name: str) -> str:
        return f"{self.scheme}{self.folder}/{name}"

    @contextmanager
    def create(self, name: str) -> Iterator[pa.NativeFile]:
        path = f"{self.folder}/{name}"
        with _upload(self, name) if self.scheme else fs.LocalFileSystem().open_output_stream(path) as sink:
            yield sink

    def guard_writer(self) -> AbstractContextManager[int]:
        """Gives a descriptor for the program. If that outlives Python, the folder goes again at its end."""
        return if_python_ends(*self.removal)

    def digest(self) -> str:
        """Of the files that it holds, in the order of their names."""
        digest = hashlib.sha256()
        filesystem, folder = open_url(self.scheme + self.folder)
        try:
            for path in sorted(file.path for file in filesystem.get_file_info(fs.FileSelector(folder))):
                with filesystem.open_input_stream(path) as source:
                    while block := source.read(16 << 20):
                        digest.update(block)
        except OSError as error:
            raise store_error(f"read {self.url('')}", error) from error
        return digest.hexdigest()


class _Sender(io.RawIOBase):
    """It has no buffer, which a fork would send again."""

    def __init__(self, line: socket.socket) -> None:
        self._line = line

    def writable(self) -> bool:
        return True

    def write(self, content: Any) -> int:
        self._line.sendall(content)
        return len(content)


@contextmanager
def _upload(folder: HandOverFolder, name: str) -> Iterator[pa.NativeFile]:
    """Through the program, which asks for any encryption. A socket can be ended while a fork holds it."""
    url = folder.url(name)
    source, sink = socket.socketpair()

    def put() -> None:
        try:
            with folder.guard_writer() as held:
                run(["s3-put"], {"url": url}, stdin=source.fileno(), inherited=[held])
        except Error as error:
            raise type(error)(f"Python cannot write {url}: {error.message}") from error
        finally:
            source.shutdown(socket.SHUT_RDWR)

    with source, sink, ThreadPoolExecutor(1) as thread:
        for end in (source, sink):
            end.setblocking(True)  # Whatever the caller's default timeout is.
        stored = thread.submit(put)
        try:
            yield pa.PythonFile(_Sender(sink), "w")
        except BrokenPipeError:
            stored.result()  # It has the cause.
            raise
        finally:
            sink.shutdown(socket.SHUT_RDWR)
    stored.result()


def can_be_scratch(hand_over: HandOverFolder, size: int | str | None) -> bool:
    """S3 cannot. A folder in memory is the quickest for handing over, but has no room unless given a size."""
    if hand_over.scheme:
        return False
    kind = subprocess.check_output(["stat", "-f", "-c", "%T", hand_over.folder], text=True).strip()
    return size is not None or kind not in ("tmpfs", "ramfs")


def keep_after_the_cluster(report: Report) -> None:
    """A folder that a report names stays when the temporary one around it goes."""
    if url := report.get("skipped_list"):
        _REPORTED.add(url if url.startswith(S3_SCHEME) else os.path.realpath(url))


def _reported_in(folder: str) -> list[str]:
    return [url for url in _REPORTED.copy() if f"{url}/".startswith(f"{folder}/")]


@contextmanager
def private_folder(prefix: str, parent: str | None, guard: Sequence[str], suffix: str = "") -> Iterator[str]:
    """If Python ends, the command `guard` gets the folder as its last argument."""
    try:
        folder = os.path.abspath(tempfile.mkdtemp(suffix, prefix, parent))
    except OSError as error:
        kind = UnavailableError if error.errno in NO_ROOM else UsageError
        raise kind(f"{parent or 'TMPDIR'} is not a folder that can be written: {error.strerror}") from error
    with if_python_ends(*guard, folder), _removed_after(folder, lambda: _remove(os.path.realpath(folder))):
        yield folder


def _remove(path: str) -> None:
    if os.path.islink(path) or not os.path.isdir(path):
        os.unlink(path)
    elif not _reported_in(path):
        shutil.rmtree(path, ignore_errors=True)  # A cluster may be deleting its own files there.
        if os.path.exists(path):
            shutil.rmtree(path)
    elif path not in _REPORTED:
        for name in os.listdir(path):
            _remove(f"{path}/{name}")


@contextmanager
def _removed_after(url: str, remove: Callable[[], object]) -> Iterator[None]:
    """It takes a second Ctrl-C to stop the removal."""

    def attempt() -> None:
        try:
            with suppress(FileNotFoundError):
                remove()
        except (OSError, Error) as error:  # It must not hide how the job ended.
            LOGGER.warning("cannot remove %s: %s", url, error)

    try:
        yield
    finally:
        try:
            attempt()
        except (KeyboardInterrupt, SystemExit):
            attempt()
            raise


@contextmanager
def temporary_folder(
    parent: Location | None, *, for_cluster: bool = False, prefix: str = "nearjoin-", suffix: str = ""
) -> Iterator[HandOverFolder]:
    """Below `parent`, or else in the system's place for temporary files."""
    place = None if parent is None else plain_url(parent)
    if place is None or not place.startswith(S3_SCHEME):
        with private_folder(prefix, place, REMOVE, suffix) as folder:
            if for_cluster and place is not None:  # It may run as another user of the parent's group.
                with suppress(OSError):
                    os.chown(folder, -1, os.stat(place).st_gid)
                    os.chmod(folder, os.stat(place).st_mode & 0o2070 | 0o700)
            yield HandOverFolder(folder, [*REMOVE, folder])
        return
    url = f"{place.rstrip('/')}/{prefix}{uuid.uuid4().hex}"
    s3_settings()  # It refuses any that are in doubt, before there is something to remove.
    removal = [str(nearjoin_engine.program()), "s3-remove", f"--url={url}"]
    with (
        if_python_ends(*removal),
        _removed_after(url, lambda: run(["s3-remove"], {"url": url, "spare": _reported_in(url)})),
    ):
        yield HandOverFolder(url.removeprefix(S3_SCHEME), removal, S3_SCHEME)
