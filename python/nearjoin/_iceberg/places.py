"""Where the program finds what an Iceberg table names."""

import os
import re
from collections.abc import Collection, Iterable, Mapping
from typing import Any, Protocol

from nearjoin._errors import InputError, UsageError
from nearjoin._options import is_stored
from nearjoin._process import run
from nearjoin._storage import S3_SCHEME
from nearjoin._streams import is_instance

# Iceberg does not escape its locations, so a % in one is part of the name.
LOCAL = re.compile(r"(?:file://|file:(?!//))?(/.*)", re.DOTALL)
ON_S3 = re.compile(r"s3[an]?://(.*)", re.DOTALL)
COPY_HINT = "pass the scan's to_arrow_batch_reader(), which copies its rows through Python"
# PyIceberg's properties have these names after "s3." or "client.".
S3_VARIABLES = {
    "endpoint": "AWS_ENDPOINT_URL_S3",
    "region": "AWS_REGION",
    "profile-name": "AWS_PROFILE",
    "access-key-id": "AWS_ACCESS_KEY_ID",
    "secret-access-key": "AWS_SECRET_ACCESS_KEY",
    "session-token": "AWS_SESSION_TOKEN",
}
# The program prefers each of these variables to the usual one, which the caller's settings can void.
OVERRULING = {"NEARJOIN_CATALOG_ENDPOINT": "AWS_ENDPOINT_URL_S3", "AWS_DEFAULT_PROFILE": "AWS_PROFILE"}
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


def s3_environment(tables: Iterable[Any], with_files_on_s3: Collection[Any] = ()) -> dict[str, str]:
    """The variables by which the program reaches S3 as the catalogs of these tables do.

    `tables` are all that a job reads and writes. The program has one set of settings, so it keeps its own if
    the catalogs differ, or one of the tables is a plain s3:// URL.
    """
    wanted = []
    for table in tables:
        if is_read_in_place(table):
            metadata = metadata_of(table)
            folders = metadata.location, metadata.properties.get("write.data.path", "")
            if any(map(ON_S3.match, folders)) or any(table is each for each in with_files_on_s3):
                wanted.append(_variables(table.io.properties))
        elif is_stored(table):
            paths = table if isinstance(table, list | tuple) else [table]
            wanted += [{} for path in paths if ON_S3.match(os.fspath(path))]
    if all(variables == wanted[0] for variables in wanted):
        return wanted[0] if wanted else {}
    for endpoint in filter(None, (variables.get(S3_VARIABLES["endpoint"]) for variables in wanted)):
        if not run(["s3-settings"], {})["endpoint"]:
            raise UsageError(
                f"an Iceberg table is at {endpoint}, but the job's other tables have other settings for S3",
                "set AWS_ENDPOINT_URL, and keys that reach them all",
            )
    return {}


def _variables(properties: Mapping[str, str]) -> dict[str, str]:
    found = {
        variable: value
        for key, variable in S3_VARIABLES.items()
        if (value := properties.get(f"s3.{key}") or properties.get(f"client.{key}"))
    }
    found |= {first: found[second] for first, second in OVERRULING.items() if second in found}
    # A token of other keys would spoil these.
    return {"AWS_SESSION_TOKEN": ""} | found if "AWS_ACCESS_KEY_ID" in found else found
