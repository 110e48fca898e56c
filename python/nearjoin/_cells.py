"""Gives Arrow the Python objects of a pandas column, in forms that it does not change."""

import datetime
import sys
from collections.abc import Callable, Iterable, Iterator, ValuesView
from functools import partial
from operator import getitem
from typing import Any

import numpy as np
import pyarrow as pa

SEQUENCES = (list, tuple, set, frozenset, ValuesView)
PLAIN_TYPES = {int, float, str, bytes, bool, type(None), np.float32, np.float64, np.int8, np.uint8}


def unmasked(values: Any, missing: Any = np.nan) -> Any:
    """A masked value in a matrix or its rows is a missing one, whatever lies under the mask."""
    if isinstance(values, list | tuple) and not set(map(type, values)) <= PLAIN_TYPES:
        return [unmasked(each, missing) for each in values]
    if not isinstance(values, np.ma.MaskedArray):
        return values
    if values is np.ma.masked:
        return missing
    return np.where(values.mask, missing, values.data) if np.ma.is_masked(values) else values.data


def slicer(column: Any) -> Callable[[slice], pa.Array | pa.ChunkedArray]:
    """Gives a pandas column's rows in Arrow's form."""
    if isinstance(column.dtype, sys.modules["pandas"].SparseDtype):
        return _sparse_slicer(column)
    if column.dtype == "category":
        return _category_slicer(column)
    if column.dtype != object:
        return partial(getitem, _whole(column))
    cells = column.to_numpy()
    if vectors := _vector_slicer(cells):
        return vectors
    forms = set(_numpy_forms(cells))
    if any(misleads for misleads, _ in forms):
        return slicer(_replaced(column, lambda values: [] if _is_untyped(values) else _without_mask(values)))
    whole = _whole(column)
    dtypes = {dtype for _, dtype in forms}
    # Arrow cuts half floats and long doubles to integers if it meets one integer among them.
    if has_integers(whole.type) and any(dtype.type in (np.float16, np.longdouble) for dtype in dtypes):
        return slicer(_replaced(column, _widened))
    _refuse_cut_times(column.name, cells, whole.type)
    return partial(getitem, whole)


def _whole(column: Any) -> pa.ChunkedArray:
    return pa.Table.from_pandas(column.to_frame(), preserve_index=False).column(0)


def _category_slicer(column: Any) -> Callable[[slice], pa.Array | pa.ChunkedArray]:
    # Those that no row has may be of other types. Where there is no value, they alone tell the type.
    used = column.cat.remove_unused_categories().cat if column.notna().any() else column.cat
    return _coded_slicer(column, used.categories, used.codes.to_numpy())


def _sparse_slicer(column: Any) -> Callable[[slice], pa.Array | pa.ChunkedArray]:
    """A missing fill value has no form in the type of the others."""
    sparse = column.array
    values, codes = sparse.sp_values, np.full(len(sparse), -1)
    if len(values) < len(sparse) and not sys.modules["pandas"].isna(sparse.fill_value):
        codes[:] = len(values)
        values = np.append(values, type(column)([sparse.fill_value], dtype=values.dtype).to_numpy())
    codes[sparse.sp_index.to_int_index().indices] = np.arange(sparse.npoints)
    return _coded_slicer(column, values, codes)


def _coded_slicer(
    column: Any, values: Any, codes: np.ndarray
) -> Callable[[slice], pa.Array | pa.ChunkedArray]:
    """A negative code stands for a missing value."""
    known = slicer(type(column)(values, dtype=values.dtype, name=column.name))(slice(None))
    return lambda rows: known.take(pa.array(codes[rows], mask=codes[rows] < 0))


def _vector_slicer(cells: np.ndarray) -> Callable[[slice], pa.Array] | None:
    """With the type given, and a piece at a time, Arrow neither inspects nor holds all the vectors."""
    if set(map(type, cells)) != {np.ndarray}:
        return None
    (dtype, axes), *others = {(cell.dtype, cell.ndim) for cell in cells}
    if dtype.kind != "f" or others:
        return None
    vector = pa.list_(pa.from_numpy_dtype(dtype))
    if axes == 1:
        return lambda rows: pa.array(cells[rows], vector)
    if all(cell.shape[:-1] == (1,) for cell in cells):  # As a model returns a batch of one.
        return lambda rows: pa.array([cell[0] for cell in cells[rows]], vector)
    return None


def _is_numpy(cell: Any) -> bool:
    """Whether it is a scalar or an array that has no Python objects within it."""
    return isinstance(cell, np.ndarray | np.generic) and cell.dtype != object


def _is_untyped(values: Any) -> bool:
    """NumPy makes floats of an empty list, and Arrow would then make floats of the whole column."""
    return bool(values.shape == (0,) and values.dtype.kind == "f")


def _numpy_forms(cell: Any) -> Iterator[tuple[bool, np.dtype]]:
    """Whether each NumPy value, at any depth, would mislead Arrow, and its type. It may miss numbers."""
    if _is_numpy(cell) or isinstance(cell, np.ma.MaskedArray):
        yield isinstance(cell, np.ma.MaskedArray) or _is_untyped(cell), cell.dtype
    elif isinstance(cell, dict):
        yield from _numpy_forms(cell.values())
    elif isinstance(cell, (*SEQUENCES, np.ndarray)) and not set(map(type, cell)) <= PLAIN_TYPES:
        for item in cell:
            yield from _numpy_forms(item)


def _replaced(column: Any, replace: Callable[[Any], Any]) -> Any:
    """Applies `replace` to NumPy's values, at any depth."""

    def visit(cell: Any) -> Any:
        if _is_numpy(cell) or isinstance(cell, np.ma.MaskedArray):
            return replace(cell)
        if isinstance(cell, dict):
            return {key: visit(value) for key, value in cell.items()}
        return list(map(visit, cell)) if isinstance(cell, (*SEQUENCES, np.ndarray)) else cell

    cells = np.fromiter(map(visit, column), object, len(column))
    return type(column)(cells, dtype=object, name=column.name)


def _without_mask(values: Any) -> Any:
    if not isinstance(values, np.ma.MaskedArray):
        return values
    if values.ndim == 0:
        return None if values.mask else values.data[()]
    if values.dtype.kind == "f" or not np.ma.is_masked(values):
        return unmasked(values)
    return list(map(_without_mask, values))  # Beside NaN, an integer would be rounded.


def _widened(values: Any) -> Any:
    if values.dtype.type is np.longdouble:
        raise ValueError("Arrow has no type for numpy.longdouble; cast it to float64")
    return values.tolist() if values.dtype.type is np.float16 else values


def has_integers(kind: pa.DataType) -> bool:
    return pa.types.is_integer(kind) or any(has_integers(kind.field(i).type) for i in range(kind.num_fields))


def _refuse_cut_times(name: object, cells: Iterable[Any], kind: pa.DataType) -> None:
    """Arrow takes a column's type from its first object, and cuts the others to fit it."""
    if pa.types.is_list(kind):
        items = (item for cell in cells if isinstance(cell, Iterable) for item in cell)
        _refuse_cut_times(name, items, kind.value_type)
    elif pa.types.is_struct(kind):
        cells = [cell for cell in cells if isinstance(cell, dict)]
        for field in kind:
            _refuse_cut_times(
                name, [cell.get(field.name, cell.get(field.name.encode())) for cell in cells], field.type
            )
    for cell in cells if pa.types.is_temporal(kind) else ():
        if cell is sys.modules["pandas"].NA or cell != cell:  # NaN and NaT are missing values too.
            continue
        if (
            (isinstance(cell, datetime.datetime) and pa.types.is_date(kind))
            or (isinstance(cell, int | float | np.number) and not isinstance(cell, np.timedelta64))
            or (isinstance(cell, datetime.datetime) and (cell.tzinfo is None) != (kind.tz is None))
            or (
                isinstance(cell, np.timedelta64)
                and np.datetime_data(cell.dtype) != (getattr(kind, "unit", ""), 1)
            )
            or (isinstance(cell, datetime.time) and cell.tzinfo is not None)
            or (getattr(cell, "nanosecond", 0) or getattr(cell, "nanoseconds", 0))
            * (getattr(kind, "unit", "") != "ns")
        ):
            raise ValueError(
                f"column {name!r} becomes {kind}, which cannot hold {cell!r}; use pandas.to_datetime"
            )
