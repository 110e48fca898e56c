"""Which Iceberg tables can take a result, and how their columns and partitions change with one."""

from collections.abc import Iterable, Sequence
from datetime import date
from typing import NamedTuple

import pyarrow as pa
from pyiceberg.io.pyarrow import pyarrow_to_schema
from pyiceberg.manifest import ManifestContent, ManifestFile
from pyiceberg.schema import Schema, index_by_id, index_name_by_id
from pyiceberg.table import Table
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import DateType, IntegerType, LongType, NestedField, StringType
from pyiceberg.utils.datetime import date_to_days

from nearjoin._errors import InputError, UsageError
from nearjoin._iceberg.offers import turn_property
from nearjoin._output import DEDUP_COLUMNS, JOIN_COLUMNS


class Partition(NamedTuple):
    column: NestedField
    value: str | int  # As manifests have it.
    label: str  # KEY=VALUE, in the value's one spelling.


def name_of(table: Table) -> str:
    return f"the Iceberg table {'.'.join(table.name())}"


def live_manifests(table: Table) -> list[ManifestFile]:
    snapshot = table.current_snapshot()
    manifests = snapshot.manifests(table.io) if snapshot else []
    return [each for each in manifests if each.has_added_files() or each.has_existing_files()]


def require_result_table(table: Table, is_dedup: bool) -> None:
    name, spec = name_of(table), table.spec()
    if table.format_version != 2:
        raise UsageError(f"{name} has format version {table.format_version}, and nearjoin writes only 2")
    if "encryption.key-id" in table.properties:
        raise UsageError(f"{name} is encrypted, and nearjoin writes plain files")
    keys = {field.source_id for field in spec.fields}
    is_blank = all(column.field_id in keys for column in table.schema().fields)
    columns = {column.name.lower() for column in table.schema().fields}
    was_written = any(key.startswith(turn_property("")) for key in table.properties)
    wanted = DEDUP_COLUMNS if is_dedup else JOIN_COLUMNS
    if not (is_blank or was_written) and (lacking := [c for c in wanted if c not in columns]):
        raise UsageError(
            f"{name} is no table of results: it lacks {', '.join(lacking)}",
            "a job replaces its output's rows, so pass a table with these columns, or with none",
        )
    for manifest in live_manifests(table):
        if manifest.content == ManifestContent.DATA and manifest.partition_spec_id != spec.spec_id:
            raise UsageError(f"{name} has files of an earlier partition spec", "rewrite or delete them first")


def find_partition(table: Table, labels: Sequence[str]) -> Partition | None:
    """The one that the caller's KEY=VALUE names."""
    name, fields = name_of(table), table.spec().fields
    if not fields:
        if labels:
            raise UsageError(
                f"{name} has no partitions", "give it an identity partition, or pass no partition"
            )
        return None
    column = table.schema().find_field(fields[0].source_id)
    kind = column.field_type
    if (
        len(fields) > 1
        or not isinstance(fields[0].transform, IdentityTransform)
        or not isinstance(kind, StringType | DateType | IntegerType | LongType)
        or column not in table.schema().fields
    ):
        found = (f"{field.transform}({table.schema().find_column_name(field.source_id)})" for field in fields)
        raise UsageError(
            f"{name} is partitioned by {', '.join(found)}, which nearjoin cannot write",
            "partition it by the identity of one column: a string, date, int or long",
        )
    if [label.partition("=")[0] for label in labels] != [column.name]:
        raise UsageError(
            f"{name} is partitioned by {column.name}", f"pass partition={{{column.name!r}: ...}}"
        )
    text = labels[0].partition("=")[2]
    try:
        if isinstance(kind, StringType):
            return Partition(column, text, labels[0])
        if isinstance(kind, DateType):
            return Partition(column, date_to_days(day := date.fromisoformat(text)), f"{column.name}={day}")
        if kind.min <= (number := int(text)) <= kind.max:
            return Partition(column, number, f"{column.name}={number}")
    except ValueError:
        pass
    raise UsageError(f"{name} is partitioned by the {kind} {column.name}, which cannot be {text!r}")


def schema_with(table: Table, columns: pa.Schema) -> Schema | None:
    """The table's next schema, if these columns need one. They have the ids that the job gave its files."""
    stored, own = table.schema(), pyarrow_to_schema(columns)
    names = {column.name.lower() for column in stored.fields}
    new = [
        c for c in own.fields if c.field_id > table.metadata.last_column_id and c.name.lower() not in names
    ]
    schema = Schema(
        *stored.fields,
        *new,
        schema_id=max(table.schemas()) + 1,
        identifier_field_ids=stored.identifier_field_ids,
    )
    misfits = {name for _, name, *_ in _fields(own) - _fields(schema)}
    misfits |= {c.name for c in stored.fields if c.required and c.field_id not in own.field_ids}
    if misfits:
        raise changed_columns_error(table, misfits)
    return schema if new else None


def changed_columns_error(table: Table, misfits: Iterable[str]) -> InputError:
    return InputError(
        f"the columns of {name_of(table)} changed while the job ran, "
        f"and its files no longer fit: {', '.join(sorted(misfits))}",
        "run the job again, under a new id",
    )


def _fields(schema: Schema) -> set[tuple[int, str, bool, str]]:
    names = index_name_by_id(schema)
    return {
        (id_, names[id_].lower(), field.required, str(kind if kind.is_primitive else type(kind)))
        for id_, field in index_by_id(schema).items()
        for kind in [field.field_type]
    }
