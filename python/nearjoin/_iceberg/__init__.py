"""Iceberg tables in place: PyIceberg plans and commits, and the program reads and writes the rows."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from nearjoin._iceberg.places import is_table

if TYPE_CHECKING:
    from nearjoin._iceberg.writing import IcebergOutput


def as_output(out: Any, options: Mapping[str, Any]) -> "IcebergOutput | None":
    if not is_table(out):
        return None
    from nearjoin._iceberg.writing import IcebergOutput  # It needs PyIceberg, which is optional.

    return IcebergOutput(out, options)
