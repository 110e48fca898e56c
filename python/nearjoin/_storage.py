"""Reaches the job's storage from this process: its output, and a temporary folder that both can use."""

import os
import re
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa
from pyarrow import fs

from nearjoin._errors import Error, InputError, UnavailableError
from nearjoin._lifetime import if_python_ends
from nearjoin._options import Location
from nearjoin._process import LOGGER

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
    return fs.S3FileSystem(**s3_settings()), url.removeprefix(S3_SCHEME)


def _read_config(file: Path) -> dict[str, dict[str, str]]:
    """As the program's SDK reads it. Unlike configparser, that ignores indentation and minds the case."""
    sections: dict[str, dict[str, str]] = {}
    title = service = ""
    with suppress(OSError):
        for line in file.read_text("utf-8-sig", "surrogateescape").splitlines():
            if heading := re.match(r"\s*\[([^]]*)]", line):
                title, service = " ".join(heading[1].split()), ""
            elif setting := re.fullmatch(r"\s*(\w+)\s*=\s*(.*?)(?:\s+[#;].*|\s*)", line):
                key, value = setting.groups()
                if title.startswith("services ") and not value:
                    service = f"{key}."
                sections.setdefault(title, {})[service + key] = value
    return sections


def s3_settings() -> dict[str, str | None]:
    """Those that Arrow does not look up, as it does the keys and the region."""
    variable = os.environ.get
    sections = _read_config(Path(variable("AWS_CONFIG_FILE") or os.path.expanduser("~/.aws/config")))
    name = variable("AWS_DEFAULT_PROFILE") or variable("AWS_PROFILE") or "default"
    profile = {
        **sections.get("default" if name == "default" else "", {}),
        **sections.get(f"profile {name}", {}),
    }
    endpoints = [
        variable("AWS_ENDPOINT_URL_S3"),
        variable("AWS_ENDPOINT_URL"),
        sections.get(f"services {profile.get('services')}", {}).get("s3.endpoint_url"),
        profile.get("endpoint_url"),
    ]
    switches = (
        variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"),
        profile.get("ignore_configured_endpoint_urls"),
    )
    are_ignored = any(str(switch).lower() == "true" for switch in switches)
    return {
        "endpoint_override": None if are_ignored else next(filter(None, endpoints), None),
        "tls_ca_file_path": variable("AWS_CA_BUNDLE") or profile.get("ca_bundle"),
    }


def store_error(action: str, error: OSError, job_id: str | None = None) -> Error:
    """Arrow gives one type to all that can go wrong in a store."""
    kind = UnavailableError if PASSING_FAULT.search(str(error)) else InputError
    return kind(f"Python cannot {action}: {error}", job_id=job_id)


@dataclass(frozen=True)
class Scratch:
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
        try:
            with suppress(FileNotFoundError):
                bucket.delete_dir(folder)
        except OSError as error:  # It must not hide how the job ended.
            LOGGER.warning("cannot remove %s%s: %s", S3_SCHEME, folder, error)
