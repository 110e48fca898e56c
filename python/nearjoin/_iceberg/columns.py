"""A scan's columns, as an Arrow schema whose notes tell the program how to find each in a file."""

import json
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import pyarrow as pa
from pyiceberg import types
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import index_by_id

Names = Mapping[int, list[str]]


def declare(fields: Iterable[Any], name_mapping: Any) -> pa.Schema:
    names = None if name_mapping is None else _names_by_id(name_mapping)
    return pa.schema(_field(field, names) for field in fields)


def _names_by_id(siblings: Iterable[Any]) -> dict[int, list[str]]:
    names: dict[int, list[str]] = {}
    taken: set[str] = set()  # A name means the first field that has it.
    for mapped in siblings:
        names |= {mapped.field_id: sorted(set(mapped.names) - taken)} | _names_by_id(mapped.fields)
        taken.update(mapped.names)
    return names


def paths(fields: Iterable[Any]) -> Iterator[tuple[int, str]]:
    """The id and the dotted name of each, and of the fields of its structs."""
    for field in fields:
        yield field.field_id, field.name
        if isinstance(field.field_type, types.StructType):
            yield from ((number, f"{field.name}.{name}") for number, name in paths(field.field_type.fields))


def _field(field: Any, names: Names | None, is_nested: bool = False) -> pa.Field:
    """It has no comment, and may be null, so that changing those leaves an index fresh."""
    notes = {"PARQUET:field_id": str(field.field_id)}
    if names is not None:
        notes["nearjoin.names"] = json.dumps(names.get(field.field_id, []))
    kind = field.field_type
    if (is_nested or not kind.is_primitive) and any(
        part.initial_default is not None for part in (field, *index_by_id(kind).values())
    ):
        notes["nearjoin.unreadable"] = "a default value within a struct, list or map"
    return pa.field(field.name, _type(kind, names), metadata=notes)


def _type(kind: Any, names: Names | None) -> pa.DataType:
    if isinstance(kind, types.StructType):
        return pa.struct([_field(field, names, is_nested=True) for field in kind.fields])
    if isinstance(kind, types.ListType):
        return pa.large_list(_type(kind.element_type, names))
    if isinstance(kind, types.MapType):
        return pa.map_(_type(kind.key_type, names), _type(kind.value_type, names))
    return schema_to_pyarrow(kind)
