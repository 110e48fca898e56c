"""Tells from the manifests alone that equality deletes hit no row, as after a compaction."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from pyiceberg import types
from pyiceberg.transforms import VoidTransform

# All writers order these alike, and they have no NaN beside their bounds.
ORDERED_TYPES = (types.IntegerType, types.LongType, types.StringType)


def may_delete_rows(deletes: Iterable[Any], data: Iterable[Any], metadata: Any) -> bool:
    """Takes manifest entries. A delete hits only older files, in its partition if its spec has any."""
    specs = metadata.specs()
    kinds = {field.field_id: field.field_type for schema in metadata.schemas for field in schema.fields}

    def partition_of(file: Any) -> object:
        is_global = all(isinstance(part.transform, VoidTransform) for part in specs[file.spec_id].fields)
        return None if is_global else (file.spec_id, file.partition)

    by_partition = defaultdict(list)
    for delete in deletes:
        by_partition[partition_of(delete.data_file)].append(delete)
    return any(
        (entry.sequence_number or 0) < delete.sequence_number
        and not any(
            _are_apart(delete.data_file, entry.data_file, column, kinds.get(column))
            for column in delete.data_file.equality_ids or ()
        )
        for entry in (data if by_partition else ())
        for partition in {None, partition_of(entry.data_file)}
        for delete in by_partition.get(partition, ())
    )


def _are_apart(one: Any, other: Any, column: int, kind: Any) -> bool:
    """Whether two files share no value of a column. A null equals a null."""
    files = one, other
    if not isinstance(kind, ORDERED_TYPES) or all(
        (f.null_value_counts or {}).get(column) != 0 for f in files
    ):
        return False
    lows = [(file.lower_bounds or {}).get(column) for file in files]
    highs = [(file.upper_bounds or {}).get(column) for file in reversed(files)]
    return any(
        low is not None and high is not None and _value(high, kind) < _value(low, kind)
        for low, high in zip(lows, highs, strict=True)
    )


def _value(bound: bytes, kind: Any) -> Any:
    """An integer may have been widened since."""
    return bound if isinstance(kind, types.StringType) else int.from_bytes(bound, "little", signed=True)
