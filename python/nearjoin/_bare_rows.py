"""Takes Python's objects for vectors only if they are known to be bare numbers, and keeps their type."""

import array
import sys
from collections.abc import Collection, Mapping, Sized
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa

from nearjoin._cells import PLAIN_TYPES, unmasked
from nearjoin._errors import InputError

BARE_SEQUENCES = (list, tuple, range)  # Exactly these, since a subclass may name its items.
BUFFERS = (array.array, bytearray, memoryview)
NUMBERS = {kind: np.dtype(kind) for kind in PLAIN_TYPES - {str, bytes, type(None)}}
# Where frames, series and labelled arrays keep the names of their columns and rows.
LABELS = ("columns", "column_names", "colnames", "schema", "indexes", "index")


def is_pandas(table: object) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(table, pandas.DataFrame | pandas.Series)


def is_numbered(labels: Any) -> bool:
    return bool(labels.equals(sys.modules["pandas"].RangeIndex(len(labels))))


class LabelsError(ValueError):
    """As a vector, a row with labels would have its id scored as a dim, or its dims in another order."""

    def __init__(self, found: object) -> None:
        super().__init__(
            f"a {type(found).__name__} may have labelled columns or rows",
            "give each vector as a list or an array",
        )
        self.kind = type(found).__name__


def element_types(values: Any) -> set[np.dtype[Any]]:
    """Of a number, a vector or a matrix. What is none of those is left for its conversion to refuse."""
    if type(values) in BARE_SEQUENCES:
        kinds = set(map(type, values))
        if kinds == {np.ndarray} and np.dtype(object) not in (some := {row.dtype: row for row in values}):
            values = some.values()  # One of each type stands for all.
        if not kinds <= PLAIN_TYPES:
            return set(chain.from_iterable(map(element_types, values)))
        return {NUMBERS[kind] for kind in kinds & NUMBERS.keys() if not (kind is int and float in kinds)}
    if values is np.ma.masked or isinstance(values, str | bytes | pa.Scalar):
        return set()
    if not isinstance(values, np.ndarray | np.generic):
        if not (isinstance(values, Sized) or hasattr(values, "__array__")):
            return {NUMBERS[type(values)]} if type(values) in NUMBERS else set()
        if not (isinstance(values, BUFFERS) or hasattr(values, "__array__")) or _has_labels(values):
            raise LabelsError(values)
        values = np.asarray(values)
    if values.dtype.names:
        raise LabelsError(values)
    return element_types(list(values.flat)) if values.dtype.hasobject else {values.dtype.newbyteorder("=")}


def _has_labels(values: Any) -> bool:
    if is_pandas(values):
        return not all(map(is_numbered, values.axes))
    # Only a mapping is asked for its length, which a lazy index would compute.
    return any(
        bool(found) if isinstance(found, Mapping) else found is not None and not callable(found)
        for found in (getattr(values, attribute, None) for attribute in LABELS)
    )


def refuse_changed_types(
    rows: Collection[Any], types: set[np.dtype[Any]], common: np.dtype[Any], vector_type: str | None
) -> None:
    """For rows of these `types` that have become `common`. Zeros mean the same in every type."""

    def may_be_packed(kind: np.dtype[Any]) -> bool:
        return kind.kind in "iu" and (
            vector_type in ("bfloat16", "bits") or (vector_type is None and kind.itemsize == 2)
        )

    changed = {kind for kind in types - {common} if may_be_packed(kind) or may_be_packed(common)}
    if changed and any(element_types(row) & changed and np.asarray(unmasked(row, 0)).any() for row in rows):
        others = "floats" if common.kind == "f" else "other integers"
        raise ValueError(
            f"it has rows of integers beside rows of {others}, so a vector_type could apply or not",
            "give all rows one type, as numpy.ma.masked_all(dims, dtype) does for a missing one",
        )


def _with_types(table: Any) -> tuple[Any, set[np.dtype[Any]]]:
    if isinstance(table, list | tuple):
        return table, element_types(list(table))
    if _has_labels(table):
        raise LabelsError(table)
    if str(getattr(table, "dtype", None)) == "torch.bfloat16":  # NumPy has no such type.
        table = table.float()
    matrix = np.asanyarray(table)
    return matrix, {matrix.dtype.newbyteorder("=")}


def read_matrix(table: Any, name: str, vector_type: str | None) -> np.ndarray | pa.Array:
    """Gives Arrow's rows if integers are masked, since those have no NaN."""
    if isinstance(table, list | tuple) and any(isinstance(row, bytes) for row in table):
        raise InputError(f"{name} is a list of bytes", f"pass pyarrow.array({name}), with a vector_type")
    try:
        table, types = _with_types(table)
    except LabelsError as error:
        raise InputError(
            f"{name} has labelled columns or rows, which nearjoin cannot read from a {error.kind}",
            f"pass it as a pandas frame or an Arrow table, or numpy.asarray({name}) if every column is a dim",
        ) from None
    matrix = np.asarray(unmasked(table))
    if matrix.ndim == 3 and matrix.shape[1] == 1:  # Each row has kept its batch axis.
        matrix = matrix[:, 0]
    if matrix.ndim != 2 or matrix.dtype.hasobject:
        raise InputError(
            f"{name} has shape {matrix.shape} and type {matrix.dtype}, not one vector in each row",
            "use numpy.stack for an array of arrays, and reshape(1, -1) for a single vector",
        )
    has_masked_integers = matrix.dtype.kind == "f" and {kind.kind for kind in types} in (
        {"i"},
        {"u"},
        {*"iu"},
    )
    values = np.asarray(unmasked(table, False)) if has_masked_integers else matrix
    refuse_changed_types(table, types, values.dtype.newbyteorder("="), vector_type)
    if values.dtype.kind == matrix.dtype.kind:
        return matrix
    flat = values.reshape(-1).astype(values.dtype.newbyteorder("="), copy=False)
    return pa.FixedSizeListArray.from_arrays(
        pa.array(flat, mask=np.isnan(matrix).reshape(-1)), matrix.shape[1]
    )
