"""The folders in which jobs write for an Iceberg table. It gets another one when its data path changes."""

import json

from pyiceberg.table import Table

from nearjoin._iceberg.places import FOLDER_SUFFIX, LOCAL, ON_S3, place

FOLDERS_PROPERTY = "nearjoin.folders"


def current_folder(table: Table) -> str:
    return _folder_in(table.location_provider().data_path, table)


def earlier_folders(table: Table) -> list[str]:
    """Those that a commit has noted, and the default one."""
    known = {*_noted(table), _folder_in(f"{table.location().rstrip('/')}/data", table)}
    return sorted(each for each in known - {current_folder(table)} if LOCAL.match(each) or ON_S3.match(each))


def folder_at(table: Table, out: str) -> str:
    """The one that the program calls `out`."""
    return next((each for each in earlier_folders(table) if place(each) == out), current_folder(table))


def noting_folder(table: Table, folder: str) -> dict[str, str]:
    """The properties for a commit from that folder."""
    return {FOLDERS_PROPERTY: json.dumps(sorted({*_noted(table), folder}))}


def _noted(table: Table) -> list[str]:
    """A table may have been made with another's properties."""
    noted = json.loads(table.properties.get(FOLDERS_PROPERTY, "[]"))
    return [folder for folder in noted if folder.endswith(_folder_in("", table))]


def _folder_in(data_path: str, table: Table) -> str:
    """Tables may share a location, as after a rename."""
    return f"{data_path}/{table.metadata.table_uuid}{FOLDER_SUFFIX}"
