"""Plans the scan of an Iceberg table, and describes it to the program, which reads the files in place."""

import base64
import json
from collections.abc import Collection, Mapping, Sequence
from operator import methodcaller
from typing import Any, NamedTuple

import pyarrow.parquet as pq
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.expressions.visitors import bind, extract_field_ids
from pyiceberg.io.pyarrow import pyarrow_to_schema
from pyiceberg.table import DataScan
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import BinaryType, FixedType
from pyiceberg.utils.concurrent import ExecutorFactory

from nearjoin._errors import UsageError
from nearjoin._iceberg.columns import declare, paths
from nearjoin._iceberg.files import PlannedFile, plan_files
from nearjoin._iceberg.places import COPY_HINT, ON_S3, place
from nearjoin._iceberg.values import as_condition, as_text, differs_without

NO_SNAPSHOT = -1
BY_FIELD_ID = 2  # The program's number for this way of finding columns.
CHOICES = ("snapshot_id", "from_snapshot_id", "from_snapshot_inclusive", "to_snapshot_id")


class PlannedScan(NamedTuple):
    place: str
    choice: str  # What the caller chose besides the filter. It tells jobs apart.
    listing: str  # The program's StoredListing, as JSON.
    condition: str | None
    columns: int  # Those that it selects.
    unselected: dict[str, str]  # By option, a column of the filter alone that its default could pick.
    has_files_on_s3: bool


def plan_scan(scan: Any, name: str, snapshot_id: int | None) -> PlannedScan:
    """`name` is the caller's for it."""
    if snapshot_id is not None:
        if not isinstance(scan, DataScan) or scan.snapshot_id not in (None, snapshot_id):
            raise UsageError(f"the scan of {name} has its own snapshots, so it takes no version")
        scan = scan.update(snapshot_id=int(snapshot_id))
    selected = scan.projection().fields
    fields = {field.field_id: field for field in selected}
    condition = _translate_filter(scan, fields)
    choice = [f"{key}={value}" for key in CHOICES if (value := getattr(scan, key, None))]
    listing = _listing(scan, fields, files := plan_files(scan, name))
    _refuse_unsure_nulls(scan, files)
    return PlannedScan(
        place(scan.table_metadata.location),
        " ".join([*choice, *sorted(scan.selected_fields)]),
        json.dumps(listing),
        condition,
        columns=len(selected),
        unselected=_unselected_defaults(selected, list(fields.values())[len(selected) :]),
        has_files_on_s3=any(ON_S3.match(file.data.file_path) for file in files),
    )


def _unselected_defaults(selected: Sequence[Any], others: Sequence[Any]) -> dict[str, str]:
    names = {field.name for field in selected}
    has_lists = not all(field.field_type.is_primitive for field in selected)
    found = {}
    for field in others:
        name, kind = field.name.lower(), field.field_type
        may_be_packed = isinstance(kind, BinaryType | FixedType) and not has_lists
        if name == "id" and "id" not in names:
            found["id_column"] = field.name
        elif (name == "vector" or may_be_packed or not kind.is_primitive) and "vector" not in names:
            found["vector_column"] = field.name
    return found


def _translate_filter(scan: Any, fields: dict[int, Any]) -> str | None:
    """Adds the columns that it needs. A filter has the table's latest names, whatever the snapshot's are."""
    latest = scan.table_metadata.schema()

    def name_of(field: Any) -> str:
        column = next(each for each in latest.fields if field.field_id in dict(paths([each])))
        if any(other.name == column.name for other in fields.values()):
            column = column.model_copy(update={"name": f"{column.name} ({column.field_id})"})
        fields.setdefault(column.field_id, column)
        names = dict(paths(fields.values()))
        name = names.get(field.field_id, "")
        if field not in latest.fields and [each.lower() for each in names.values()].count(name.lower()) != 1:
            raise UsageError(
                f"a scan's filter names the field {latest.find_column_name(field.field_id)!r}, "
                "which the scan leaves out of its struct, or which has a namesake",
                COPY_HINT,
            )
        return name

    test = bind(latest, scan.row_filter, scan.case_sensitive)
    return None if test == AlwaysTrue() else as_condition(test, name_of)


def _refuse_unsure_nulls(scan: Any, files: Sequence[PlannedFile]) -> None:
    """The program cannot tell a file's own nulls from those of a column that it lacks, as a scan does."""
    metadata = scan.table_metadata
    test = bind(metadata.schema(), scan.row_filter, scan.case_sensitive)
    # Files that were added by their names may lack any column.
    may_be_absent = {
        number
        for number in extract_field_ids(test)
        if metadata.schema().find_field(number).initial_default is None
        and (
            metadata.name_mapping()
            or not all(map(methodcaller("find_column_name", number), metadata.schemas))
        )
    }

    def is_unsure(absent: Collection[int]) -> bool:
        return any(differs_without(test, some) for some in [absent, *([number] for number in absent)])

    def absent_from(file: PlannedFile) -> frozenset[int]:
        absent = may_be_absent - {*(file.data.column_sizes or ()), *(file.data.value_counts or ())}
        if is_unsure(absent):  # A manifest need not count any column.
            with scan.io.new_input(file.data.file_path).open() as stream:
                absent -= set(
                    pyarrow_to_schema(pq.read_schema(stream), metadata.name_mapping(), True).field_ids
                )
        return frozenset(absent)

    for absent in ExecutorFactory.get_or_create().map(absent_from, files) if is_unsure(may_be_absent) else ():
        if is_unsure(absent):
            names = ", ".join(sorted(map(metadata.schema().find_column_name, absent)))
            raise UsageError(
                f"a scan's filter passes nulls in {names} only in the files that lack the column",
                "say which you mean, with OR ... IS NULL or with AND ... IS NOT NULL",
            )


def _listing(scan: Any, fields: Mapping[int, Any], files: Sequence[PlannedFile]) -> dict[str, object]:
    metadata = scan.table_metadata
    specs = metadata.specs()
    # For each partitioning, where its tuples have the columns that they hold unchanged.
    identities = {
        number: {
            part.source_id: position
            for position, part in enumerate(specs[number].fields)
            if isinstance(part.transform, IdentityTransform) and part.source_id in fields
        }
        for number in {file.data.spec_id for file in files}
    }
    defaults = {
        number: field.initial_default
        for number, field in fields.items()
        if field.initial_default is not None and field.field_type.is_primitive
    }
    delete_files: dict[Any, int] = {}

    def describe(file: PlannedFile) -> dict[str, object]:
        own = {number: file.data.partition[at] for number, at in identities[file.data.spec_id].items()}
        described = _object(file.data)
        described["partition_values"] = [
            _value(fields[number], value) for number, value in (defaults | own).items()
        ]
        if file.vector:
            _, puffin, offset, size, rows = file.vector
            blob = {"puffin": place(puffin), "offset": offset, "size": size, "rows": rows}
            described["deletion_vector"] = json.dumps(blob)
        if file.position_deletes:
            numbers = [delete_files.setdefault(each, len(delete_files)) for each in file.position_deletes]
            described |= {"delete_files": numbers, "name_in_deletes": file.data.file_path}
        return described

    # These are never read from the files.
    partitions = [
        field
        for number, field in fields.items()
        if files and all(number in each for each in identities.values())
    ]
    snapshot_id = scan.snapshot_id if isinstance(scan, DataScan) else scan.to_snapshot_id
    return {
        "table_format": "ICEBERG",
        "table_version": str(snapshot_id or metadata.current_snapshot_id or NO_SNAPSHOT),
        "table_schema": _bytes(declare(fields.values(), metadata.name_mapping()).serialize()),
        "column_mapping": BY_FIELD_ID,
        "partition_columns": _bytes(declare(partitions, None).serialize()),
        "files": list(map(describe, files)),
        "delete_files": list(map(_object, delete_files)),
    }


def _object(file: Any) -> dict[str, object]:
    return {"url": _bytes(place(file.file_path).encode()), "size": file.file_size_in_bytes}


def _value(field: Any, value: object) -> dict[str, str | None]:
    text = None if value is None else _bytes(as_text(value, field.field_type).encode())
    return {"column": _bytes(field.name.encode()), "value": text}


def _bytes(content: bytes) -> str:
    return base64.b64encode(content).decode()
