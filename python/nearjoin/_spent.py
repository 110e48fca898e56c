"""A stream gives its rows only once, and what is left of it looks like a whole table."""

from collections.abc import Iterator, Sized
from contextlib import suppress
from typing import Any
from weakref import WeakValueDictionary

import pyarrow as pa

from nearjoin._errors import InputError
from nearjoin._streams import is_instance, is_spark

# By identity, since many tables have no hash.
_TAKEN_FROM: WeakValueDictionary[int, Any] = WeakValueDictionary()
_READ_WHOLE: WeakValueDictionary[int, Any] = WeakValueDictionary()


def refusing_spent(
    table: Any, name: str, pieces: Iterator[pa.Table], may_be_empty: bool
) -> Iterator[pa.Table]:
    """Gives the `pieces` of `table`, unless they are known or likely to be only a rest."""
    read_before = InputError(f"the stream of {name} has been read before", "make it anew, or pass a table")
    was_taken_from, has_rows = id(table) in _TAKEN_FROM, False
    if was_taken_from and (_is_reader(table) or (id(table) not in _READ_WHOLE and _may_hide_reader(table))):
        raise read_before
    for piece in pieces:
        if len(piece):
            has_rows = True
            _note(table, _TAKEN_FROM)
        yield piece
    if has_rows:
        _note(table, _READ_WHOLE)
    elif was_taken_from and (_may_be_spent(table) or _may_hide_reader(table)):
        raise read_before
    elif not may_be_empty and _may_be_spent(table):
        raise InputError(
            f"the stream of {name} gave no rows: it is empty, has been read, or was closed by a later query",
            "give each DuckDB stream its own cursor(); if it may be empty, pass a table or a relation",
        )


def _note(table: Any, tables: WeakValueDictionary[int, Any]) -> None:
    with suppress(TypeError):  # It allows no weak reference.
        tables[id(table)] = table


def _is_reader(table: Any) -> bool:
    return isinstance(table, Iterator | pa.RecordBatchReader)


def _may_hide_reader(table: Any) -> bool:
    """DuckDB's plan has one name for Arrow's tables and its readers."""
    return is_instance(table, "duckdb", "DuckDBPyRelation") and "ARROW_SCAN" in table.explain()


def _may_be_spent(table: Any) -> bool:
    """Of a table that has just given no rows: whether it may give its rows only once."""
    if is_instance(table, "pyarrow.dataset", "Scanner"):
        try:
            table.to_table()
        except pa.ArrowInvalid:
            return True
    return hasattr(type(table), "__arrow_c_stream__") and not (isinstance(table, Sized) or is_spark(table))
