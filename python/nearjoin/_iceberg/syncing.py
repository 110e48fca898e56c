"""Makes what PyIceberg wrote to a file system survive a power loss."""

import errno
import os
from collections.abc import Iterable
from pathlib import Path

from pyiceberg.io.pyarrow import PyArrowFileIO


def sync(locations: Iterable[str]) -> None:
    """The files, and the folders above them, any of which may be new."""
    parsed = map(PyArrowFileIO.parse_location, locations)
    files = [Path(path).resolve() for scheme, _, path in parsed if scheme == "file"]
    for file in files:
        _sync(file)
    for folder in {up for file in files for up in file.parents if up.stat().st_dev == file.stat().st_dev}:
        try:
            _sync(folder)
        except OSError as error:
            # This user has not made it, or its file system cannot sync folders.
            if not isinstance(error, PermissionError) and error.errno != errno.EINVAL:
                raise


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
