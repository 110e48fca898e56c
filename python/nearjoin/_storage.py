"""Reaches the job's storage from this process: its output, and a temporary folder that both can use."""

import os
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import pyarrow as pa
from pyarrow import fs

from nearjoin._lifetime import if_python_ends
from nearjoin._options import Location

S3_SCHEME = "s3://"


def open_url(url: str) -> tuple[fs.FileSystem, str]:
    """The file system and the path in it. S3 is found through the same variables as in the program."""
    if not url.startswith(S3_SCHEME):
        return fs.LocalFileSystem(), url
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
    bucket = fs.S3FileSystem(endpoint_override=endpoint, tls_ca_file_path=os.environ.get("AWS_CA_BUNDLE"))
    return bucket, url.removeprefix(S3_SCHEME)


@dataclass(frozen=True)
class Scratch:
    filesystem: fs.FileSystem
    folder: str
    scheme: str = ""

    def url(self, name: str) -> str:
        return f"{self.scheme}{self.folder}/{name}"

    def create(self, name: str) -> pa.NativeFile:
        return self.filesystem.open_output_stream(f"{self.folder}/{name}")


def can_be_scratch(hand_over: Scratch, size: int | str | None) -> bool:
    """S3 cannot. A folder in memory is the quickest for handing over, but has no room unless given a size."""
    if hand_over.scheme:
        return False
    kind = subprocess.check_output(["stat", "-f", "-c", "%T", hand_over.folder], text=True).strip()
    return size is not None or kind not in ("tmpfs", "ramfs")


@contextmanager
def temporary_folder(parent: Location | None) -> Iterator[Scratch]:
    """Below `parent`, or else in the system's place for temporary files."""
    if not (isinstance(parent, str) and parent.startswith(S3_SCHEME)):
        with (
            tempfile.TemporaryDirectory(prefix="nearjoin-", dir=parent) as folder,
            if_python_ends("rm", "-rf", "--", os.path.abspath(folder)),
        ):
            if parent is not None:  # A cluster may run as another user: let in whoever `parent` lets in.
                os.chmod(folder, os.stat(parent).st_mode)
            yield Scratch(fs.LocalFileSystem(), os.path.abspath(folder))
        return
    bucket, folder = open_url(f"{parent.rstrip('/')}/nearjoin-{uuid.uuid4().hex}")
    try:
        yield Scratch(bucket, folder, S3_SCHEME)
    finally:
        with suppress(FileNotFoundError):
            bucket.delete_dir(folder)
