"""Reaches the job's storage from this process: its output, and a temporary folder that both can use."""

import hashlib
import os
import re
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

import pyarrow as pa
from pyarrow import fs

from nearjoin._errors import Error, InputError, UnavailableError
from nearjoin._lifetime import if_python_ends
from nearjoin._options import Location
from nearjoin._process import LOGGER, run

S3_SCHEME = "s3://"
# Curl's codes 60 and 77 are about certificates.
PASSING_FAULT = re.compile(
    r"AWS Error (NETWORK_CONNECTION(?!.*curlCode: (60|77),)|INTERNAL_FAILURE|REQUEST_TIMEOUT"
    r"|SERVICE_UNAVAILABLE|SLOW_DOWN|THROTTLING|UNKNOWN \(HTTP status (408|429|5))"
)


def open_url(url: str) -> tuple[fs.FileSystem, str]:
    """The file system and the path in it. S3 is found through the same settings as in the program."""
    if not url.startswith(S3_SCHEME):
        return fs.LocalFileSystem(), url
    path = url.removeprefix(S3_SCHEME)
    return fs.S3FileSystem(**s3_settings(bucket=path.partition("/")[0])), path


def s3_settings(bucket: str = "") -> dict[str, str | None]:
    """Those that Arrow does not look up, as it does the keys and the usual region."""
    found = run(["s3-settings"], {"bucket": bucket or None})
    server = urlsplit(found["endpoint"] or "https://s3.amazonaws.com")
    uses_proxy = found["uses_proxy"] and not proxy_bypass(server.netloc)
    return {
        "endpoint_override": found["endpoint"] or None,
        "tls_ca_file_path": found["ca_bundle"] or None,
        "region": found["region"] or None,
        "proxy_options": getproxies().get(server.scheme) if uses_proxy else None,
    }


def store_error(action: str, error: OSError, job_id: str | None = None) -> Error:
    """Arrow gives one type to all that can go wrong in a store."""
    kind = UnavailableError if PASSING_FAULT.search(str(error)) else InputError
    return kind(f"Python cannot {action}: {error}", job_id=job_id)


@dataclass(frozen=True)
class HandOverFolder:
    filesystem: fs.FileSystem
    folder: str
    scheme: str = ""

    def url(self, name: str) -> str:
        return f"{self.scheme}{self.folder}/{name}"

    @contextmanager
    def create(self, name: str) -> Iterator[pa.NativeFile]:
        try:
            with self.filesystem.open_output_stream(f"{self.folder}/{name}") as sink:
                yield sink
        except OSError as error:
            if not self.scheme or "AWS Error" not in str(error):
                raise
            raise store_error(f"write {self.url(name)}", error) from error

    def digest(self) -> str:
        """Of the files that it holds, in the order of their names."""
        digest = hashlib.sha256()
        try:
            for path in sorted(
                file.path for file in self.filesystem.get_file_info(fs.FileSelector(self.folder))
            ):
                with self.filesystem.open_input_stream(path) as source:
                    while block := source.read(16 << 20):
                        digest.update(block)
        except OSError as error:
            raise store_error(f"read {self.url('')}", error) from error
        return digest.hexdigest()


def can_be_scratch(hand_over: HandOverFolder, size: int | str | None) -> bool:
    """S3 cannot. A folder in memory is the quickest for handing over, but has no room unless given a size."""
    if hand_over.scheme:
        return False
    kind = subprocess.check_output(["stat", "-f", "-c", "%T", hand_over.folder], text=True).strip()
    return size is not None or kind not in ("tmpfs", "ramfs")


@contextmanager
def temporary_folder(parent: Location | None) -> Iterator[HandOverFolder]:
    """Below `parent`, or else in the system's place for temporary files."""
    if not (isinstance(parent, str) and parent.startswith(S3_SCHEME)):
        with (
            tempfile.TemporaryDirectory(prefix="nearjoin-", dir=parent) as folder,
            if_python_ends("rm", "-rf", "--", os.path.abspath(folder)),
        ):
            if parent is not None:  # A cluster may run as another user: let in whoever `parent` lets in.
                os.chmod(folder, os.stat(parent).st_mode)
            yield HandOverFolder(fs.LocalFileSystem(), os.path.abspath(folder))
        return
    bucket, folder = open_url(f"{parent.rstrip('/')}/nearjoin-{uuid.uuid4().hex}")
    try:
        yield HandOverFolder(bucket, folder, S3_SCHEME)
    finally:
        try:
            with suppress(FileNotFoundError):
                bucket.delete_dir(folder)
        except OSError as error:  # It must not hide how the job ended.
            LOGGER.warning("cannot remove %s%s: %s", S3_SCHEME, folder, error)
