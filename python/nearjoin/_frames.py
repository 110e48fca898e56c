"""Reads pandas' frames and series, whose labels mean something to their user."""

import re
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import lru_cache, partial
from operator import getitem
from typing import Any

import numpy as np
import pyarrow as pa

from nearjoin._bare_rows import element_types, is_numbered, is_pandas, refuse_changed_types
from nearjoin._cells import slicer
from nearjoin._copies import BATCH_ROWS, with_mark_of_order
from nearjoin._errors import InputError

NAME_OF_AN_ID = re.compile(r"(?i:(.*[ _.-])?(id|key|index))|.*[a-z](Id|ID)|Unnamed: 0")
NUMBER = re.compile(r"[-+]?[\d.]+")
CONVERSION_ERRORS = (ValueError, TypeError, OverflowError, pa.ArrowException)


def is_wide(table: Any) -> bool:
    """Whether it is a frame with one column for each dim."""
    return is_pandas(table) and table.ndim == 2 and {dtype.kind for dtype in table.dtypes} == {"f"}


def align_dims(queries: Any, base: Any) -> Any:
    """Gives the queries with their dims in the base's order, if both name theirs."""
    if not (is_wide(queries) and is_wide(base)) or queries.columns.equals(base.columns):
        return queries
    # A trip through CSV or Parquet turns numbers into text.
    query_names, base_names = (frame.columns.map(str) for frame in (queries, base))
    if set(query_names) == set(base_names) and query_names.is_unique and base_names.is_unique:
        return queries.iloc[:, query_names.get_indexer(base_names)]
    # 0, 1, 2, ... are pandas' way to give no names, unless the other frame has numbers for names too.
    for numbered, named in ((queries.columns, base_names), (base.columns, query_names)):
        if is_numbered(numbered) and (len(numbered) != len(named) or not any(map(NUMBER.fullmatch, named))):
            return queries
    raise InputError(
        "the columns of queries and base have other names, so the order of the dims is unknown: "
        f"{list(query_names.symmetric_difference(base_names, sort=False)[:8])} are not in both",
        "give both the same names, or pass queries.to_numpy() to match the dims by position",
    )


def read_frame(
    frame: Any, name: str, id_column: str, row_ids: bool, options: str
) -> Iterator[pa.Table] | np.ndarray:
    """Gives a matrix, or a table in pieces. A named index is a column, as it is to its user."""
    wide = is_wide(frame)
    if frame.ndim == 1:
        frame = frame.to_frame("vector")
    has_own_labels = not any(level is not None for level in frame.index.names) and not is_numbered(
        frame.index
    )
    may_lack_ids = wide or (frame.shape[1] == 1 and "." not in id_column)  # They may be a field.
    if has_own_labels and not row_ids and may_lack_ids:
        raise InputError(
            f"{name} has an index with no name, so its ids could be those labels or its row numbers",
            f'pass {name}.rename_axis("{id_column}") for the labels, or row_ids=True for the numbers',
        )
    if not wide:
        return _pieces(_with_index(frame), options)
    _refuse_ids_among_dims(frame, name, id_column)
    dense = (getattr(dtype, "subtype", dtype) for dtype in set(frame.dtypes))
    widest = np.result_type(*(getattr(dtype, "numpy_dtype", dtype) for dtype in dense))
    matrix = np.ascontiguousarray(frame.to_numpy(widest))
    labels = _with_index(frame.iloc[:, :0])
    if labels.shape[1] == 0:
        return matrix
    vectors = pa.FixedSizeListArray.from_arrays(matrix.reshape(-1), matrix.shape[1])
    return (
        piece.append_column("vector", vectors.slice(number * BATCH_ROWS, len(piece)))
        for number, piece in enumerate(_pieces(labels, options))
    )


def require_bare_vectors(frame: Any, schema: pa.Schema, vector_column: str, vector_type: str | None) -> None:
    """`schema` is that of the frame's copy. Without `vector_column`, any column may hold the vectors."""
    columns = {str(name): cells for name, cells in frame.items()} if frame.ndim == 2 else {"vector": frame}
    # Arrow's own columns are not converted.
    objects = {name: cells for name, cells in columns.items() if not hasattr(cells.dtype, "pyarrow_dtype")}
    fields, wanted = list(schema), vector_column.lower()
    for field in fields:
        if pa.types.is_struct(field.type) and wanted.startswith(field.name.lower() + "."):
            for inner, flat in zip(field.type, field.flatten(), strict=True):
                cells = [
                    cell.get(inner.name) for cell in objects.get(field.name, ()) if isinstance(cell, dict)
                ]
                objects.setdefault(flat.name, cells)
                fields.append(flat)
    named = [field for field in fields if field.name.lower() == wanted]
    lists = [(field, _element_of(field.type)) for field in named or fields if _is_list(field.type)]
    floats = [each for each in lists if pa.types.is_floating(each[1])]
    for field, element in floats or [each for each in lists if pa.types.is_integer(each[1])]:
        # A bare float in place of a vector is pandas' NaN, which has become a null.
        rows = [row for row in objects.get(field.name, ()) if not isinstance(row, float | np.floating)]
        refuse_changed_types(rows, element_types(rows), np.dtype(element.to_pandas_dtype()), vector_type)


def _element_of(kind: pa.DataType) -> pa.DataType:
    return _element_of(kind.value_type) if _is_list(kind) else kind


def _is_list(kind: pa.DataType) -> bool:
    return hasattr(kind, "value_type") and not pa.types.is_dictionary(kind)


def in_pieces(frame: Any, only: Collection[str]) -> Iterator[pa.Table]:
    """A frame that lacks one of `only` keeps all its columns, for the error to name."""
    frame = _with_index(frame)
    return _pieces(frame[list(only)] if set(only) <= set(frame.columns) else frame, " ".join(only))


def _pieces(frame: Any, options: str) -> Iterator[pa.Table]:
    """A column that Arrow cannot hold is left empty, unless the job may read it."""
    names = [str(name) for name in frame.columns]
    slicers = [_lenient_slicer(column, str(name), names, options) for name, column in frame.items()]
    have_order = [bool(getattr(dtype, "ordered", False)) for dtype in frame.dtypes]
    for first in range(0, max(len(frame), 1), BATCH_ROWS):
        piece = pa.table([cut(slice(first, first + BATCH_ROWS)) for cut in slicers], names=names)
        yield pa.table(piece.columns, pa.schema(map(with_mark_of_order, piece.schema, have_order)))


def _lenient_slicer(column: Any, name: str, names: Collection[str], options: str) -> Callable[[slice], Any]:
    try:
        return slicer(column)
    except CONVERSION_ERRORS:
        if not may_be_read(name, names, column, options):
            return partial(getitem, pa.nulls(len(column)))
        if column.dtype != object:
            raise
    named = np.fromiter((_with_named_keys(cell, name, options) for cell in column), object, len(column))
    return slicer(type(column)(named, dtype=object, name=column.name))


def _with_named_keys(cell: object, name: object, options: str) -> object:
    """Of a dict that the options name only by its fields, the other fields are left empty."""
    if not (isinstance(cell, dict) and isinstance(name, str)) or _is_named(name, options, as_a_whole=True):
        return cell
    unread = {key for key in cell if isinstance(key, str) and not _is_named(key, options)}
    return {
        key: None if key in unread else _with_named_keys(value, key, options) for key, value in cell.items()
    }


@lru_cache(maxsize=1024)
def _is_named(name: str, options: str, as_a_whole: bool = False) -> bool:
    # A filter doubles the quotes within a name.
    pattern = re.sub('["`]', r"\g<0>{1,2}", re.escape(name)) + r'(?!["`]?\.)' * as_a_whole
    return bool(re.search(rf"(?<!\w){pattern}(?!\w)", options, re.IGNORECASE))


def may_be_read(name: str, names: Collection[str], cells: Iterable[object], options: str) -> bool:
    """Whether the job's `options` name this one of a table's columns, or it could be that of the vectors."""
    return _is_named(name, options) or ("vector" not in names and any(map(_is_vector, cells)))


def _is_vector(cell: object) -> bool:
    if isinstance(cell, np.ndarray):
        return np.issubdtype(cell.dtype, np.floating)
    return isinstance(cell, list | tuple) and any(isinstance(value, float | np.floating) for value in cell)


def _with_index(frame: Any) -> Any:
    named = [level for level in frame.index.names if level is not None and level not in frame.columns]
    return frame.reset_index(named) if named else frame


def _refuse_ids_among_dims(frame: Any, name: str, id_column: str) -> None:
    """pandas turns a column of integers into floats as soon as one is missing, or a matrix takes them in."""
    for place, label in enumerate(frame.columns):
        if str(label).lower() == id_column.lower() or (
            NAME_OF_AN_ID.fullmatch(str(label)) and (frame.iloc[:, place].dropna() % 1 == 0).all()
        ):
            raise InputError(
                f"column {label!r} of {name} holds floats, so it could be the ids or a dim",
                f'for ids, pass {name}.astype({{{label!r}: "int64"}}).set_index({label!r}); '
                "for a dim, rename it",
            )
