"""Iceberg holds a duration as a bare number, so a property of the table has the units of each such column."""

import pyarrow as pa
from pyiceberg.table import Table

from nearjoin._iceberg.fitting import changed_columns_error
from nearjoin._iceberg.offers import Offer

UNITS = "nearjoin.units"  # Also the key in a column's metadata, to and from the program.


def _property_of(column: pa.Field) -> str:
    return f"{UNITS}.{int(column.metadata[b'PARQUET:field_id'])}"


def columns_with_units(table: Table) -> pa.Schema:
    return pa.schema(
        column.with_metadata(column.metadata | {UNITS: units}) if units else column
        for column in table.schema().as_arrow()
        for units in [table.properties.get(_property_of(column))]
    )


def changed_units(table: Table, offer: Offer) -> dict[str, str]:
    """The properties to set with this offer. All partitions keep to the units of the first."""
    changed = {}
    for column in offer.columns if offer.parts else ():
        own = column.metadata.get(UNITS.encode(), b"").decode()
        noted = table.properties.get(_property_of(column), "")
        if own != noted and (not noted or table.spec().is_unpartitioned()):
            changed[_property_of(column)] = own
        elif own not in ("", noted):
            raise changed_columns_error(table, [column.name])
    return changed
