"""Where the program finds what an Iceberg table names."""

import re
from typing import Any, Protocol

from nearjoin._errors import InputError
from nearjoin._storage import S3_SCHEME
from nearjoin._streams import is_instance

# Iceberg does not escape its locations, so a % in one is part of the name.
LOCAL = re.compile(r"(?:file://|file:(?!//))?(/.*)", re.DOTALL)
ON_S3 = re.compile(r"s3[an]?://(.*)", re.DOTALL)
COPY_HINT = "pass the scan's to_arrow_batch_reader(), which copies its rows through Python"
FOLDER_SUFFIX = ".nearjoin-iceberg"  # By this the program knows the folder in which it writes for a table.


class IcebergTable(Protocol):
    """A PyIceberg table."""

    def current_snapshot(self) -> Any: ...


def is_table(table: object) -> bool:
    return is_instance(table, "pyiceberg.table", "Table")


def is_read_in_place(table: Any) -> bool:
    """Only PyIceberg knows which rows a scan with a limit has."""
    return is_table(table) or (is_instance(table, "pyiceberg.table", "BaseScan") and table.limit is None)


def metadata_of(table: Any) -> Any:
    """Of a table or a scan, and None for anything else."""
    if is_instance(table, "pyiceberg.table", "BaseScan"):
        return table.table_metadata
    return table.metadata if is_table(table) else None


def lacks_snapshots(metadata: Any) -> bool:
    """A catalog may give only those that a branch or a tag names. Expired ones leave the log too."""
    loaded = {snapshot.snapshot_id for snapshot in metadata.snapshots}
    return any(entry.snapshot_id not in loaded for entry in metadata.snapshot_log)


def place(location: str) -> str:
    """An absolute path, or an s3:// URL."""
    if local := LOCAL.fullmatch(location):
        return local[1]
    if on_s3 := ON_S3.fullmatch(location):
        return S3_SCHEME + on_s3[1]
    raise InputError(f"the Iceberg location {location} is neither on S3 nor an absolute path", COPY_HINT)
