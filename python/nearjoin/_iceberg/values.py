"""Iceberg's values and filters, as the text that the program takes."""

import math
import sys
from collections.abc import Callable, Collection
from enum import IntEnum
from typing import Any
from uuid import UUID

import numpy as np
from pyiceberg import expressions as ex
from pyiceberg import types

from nearjoin._errors import UsageError
from nearjoin._iceberg.places import COPY_HINT

TIME_UNITS: dict[type, Any] = {
    types.DateType: "D",
    types.TimeType: "us",
    types.TimestampType: "us",
    types.TimestamptzType: "us",
    types.TimestampNanoType: "ns",
    types.TimestamptzNanoType: "ns",
}
TESTS: dict[type, str] = {
    ex.BoundIsNull: "{0} IS NULL",
    ex.BoundNotNull: "{0} IS NOT NULL",
    ex.BoundIsNaN: "{0} != {0}",
    ex.BoundNotNaN: "{0} = {0}",
    ex.BoundEqualTo: "{0} = {1}",
    ex.BoundNotEqualTo: "{0} != {1}",
    ex.BoundLessThan: "{0} < {1}",
    ex.BoundLessThanOrEqual: "{0} <= {1}",
    ex.BoundGreaterThan: "{0} > {1}",
    ex.BoundGreaterThanOrEqual: "{0} >= {1}",
    # Unlike SQL, a scan is sure that a null is not in a list.
    ex.BoundIn: "({0} IS NOT NULL AND {0} IN ({1}))",
    ex.BoundNotIn: "({0} IS NULL OR {0} NOT IN ({1}))",
}
SURE_OF_NULL = (ex.BoundIsNull, ex.BoundNotNull, ex.BoundIn, ex.BoundNotIn)
TRUE_OF_NULL = (ex.BoundIsNull, ex.BoundNotIn, ex.BoundNotEqualTo, ex.BoundNotNaN, ex.BoundNotStartsWith)


def as_text(value: Any, kind: Any) -> str:
    """As a partition's value. A catalog that plans scans itself gives times and bytes as text already."""
    if isinstance(kind, types.BinaryType):
        return "".join(
            f"\\u{byte:04x}" for byte in (bytes.fromhex(value) if isinstance(value, str) else value)
        )
    if isinstance(value, str | UUID):
        return str(value)
    if isinstance(value, bytes):
        return value.hex()
    if unit := TIME_UNITS.get(type(kind)):
        text = str(np.datetime64(value, unit)) if isinstance(value, int) else str(value.isoformat())
        return text.rpartition("T")[2] if isinstance(kind, types.TimeType) else text
    return str(value).lower()


def as_condition(test: Any, name_of: Callable[[Any], str]) -> str:
    """Of a bound expression. `name_of` gives the name under which the program knows a field."""
    if isinstance(test, ex.AlwaysTrue | ex.AlwaysFalse):
        return "TRUE" if isinstance(test, ex.AlwaysTrue) else "FALSE"
    if isinstance(test, ex.Not):
        return f"NOT ({as_condition(test.child, name_of)})"
    if isinstance(test, ex.Or):
        return f"{as_condition(test.left, name_of)} OR {as_condition(test.right, name_of)}"
    if isinstance(test, ex.And):
        parts = ((as_condition(part, name_of), part) for part in (test.left, test.right))
        return " AND ".join(f"({text})" if isinstance(part, ex.Or) else text for text, part in parts)
    field = test.term.ref().field
    column = _quoted(name_of(field), '"')
    if isinstance(test, ex.BoundStartsWith | ex.BoundNotStartsWith):
        return "NOT " * isinstance(test, ex.BoundNotStartsWith) + _starts_with(
            column, test.literal.value, field
        )
    literals = [test.literal] if hasattr(test, "literal") else getattr(test, "literals", ())
    # An index serves only the very text of its filter, so a set is sorted.
    return TESTS[type(test)].format(
        column, ", ".join(sorted(_literal(each.value, field) for each in literals))
    )


class _Truth(IntEnum):
    """Of a filter on a file that lacks some columns. AND and OR keep the higher of the two in the middle."""

    FALSE = 0
    AS_IN_SQL = 1
    OTHER = 2
    TRUE = 3


def differs_without(test: Any, absent: Collection[int]) -> bool:
    """For a column that a file lacks, a scan is sure that the null is unequal to any value. SQL is not."""
    return _truth(test, absent, is_negated=False) == _Truth.OTHER


def _truth(test: Any, absent: Collection[int], is_negated: bool) -> _Truth:
    if isinstance(test, ex.Not):
        return _truth(test.child, absent, not is_negated)
    if isinstance(test, ex.And | ex.Or):
        both = {_truth(part, absent, is_negated) for part in (test.left, test.right)}
        is_and = isinstance(test, ex.And) != is_negated
        decisive, neutral = (_Truth.FALSE, _Truth.TRUE) if is_and else (_Truth.TRUE, _Truth.FALSE)
        return decisive if decisive in both else max(both - {neutral}, default=neutral)
    if not hasattr(test, "term") or test.term.ref().field.field_id not in absent:
        return _Truth.AS_IN_SQL
    if isinstance(test, TRUE_OF_NULL) == is_negated:
        return _Truth.FALSE
    return _Truth.TRUE if isinstance(test, SURE_OF_NULL) else _Truth.OTHER


def _starts_with(column: str, prefix: Any, field: Any) -> str:
    if not isinstance(prefix, str):
        raise _refusal(field, "a prefix of bytes")
    bounds = [f"{column} >= {_literal(prefix, field)}"]
    if stem := prefix.rstrip(chr(sys.maxunicode)):
        following = "\ue000" if stem[-1] == "\ud7ff" else chr(ord(stem[-1]) + 1)  # UTF-8 has no surrogates.
        bounds.append(f"{column} < {_literal(stem[:-1] + following, field)}")
    return f"({' AND '.join(bounds)})"


def _literal(value: Any, field: Any) -> str:
    kind = field.field_type
    if isinstance(value, float) and not math.isfinite(value):
        raise _refusal(field, str(value))
    if isinstance(kind, types.BinaryType):
        if not (value.isascii() and value.decode().isprintable()):
            raise _refusal(field, "bytes that are not text")
        return _quoted(value.decode(), "'")
    is_quoted = isinstance(value, str | bytes | UUID) or type(kind) in TIME_UNITS
    return _quoted(as_text(value, kind), "'") if is_quoted else as_text(value, kind)


def _quoted(text: str, quote: str) -> str:
    return quote + text.replace(quote, 2 * quote) + quote


def _refusal(field: Any, value: str) -> UsageError:
    return UsageError(f"a scan's filter cannot compare the column {field.name!r} with {value}", COPY_HINT)
