"""Makes what PyIceberg wrote to a file system survive a power loss."""

import errno
import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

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


def sync_metadata_of(catalog: Any) -> None:
    """A catalog with no server writes a table's metadata itself, and has no hook before it points to that."""
    if hasattr(catalog, "_write_metadata") and "_write_metadata" not in vars(catalog):
        catalog._write_metadata = partial(_write_and_sync, catalog._write_metadata)


def _write_and_sync(write: Callable[..., None], metadata: Any, io: Any, metadata_path: str) -> None:
    write(metadata, io, metadata_path)
    sync([metadata_path])


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
