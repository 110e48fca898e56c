"""Hands tables in memory to the program, as files that it reads at the speed of a copy."""

import itertools
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Protocol

import numpy as np
import pyarrow as pa

from nearjoin._errors import InputError
from nearjoin._options import Location
from nearjoin._storage import Scratch

BATCH_ROWS = 8192  # The program reads batches in parallel.


class ArrowStream(Protocol):
    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


class ArrayLike(Protocol):
    def __array__(self) -> Any: ...


TableLike = Location | ArrowStream | ArrayLike | Sequence[Sequence[float]]
"""A path, glob or URL; an Arrow, pandas, polars or DuckDB table; or a matrix with one vector in each row."""


def hand_over(table: TableLike, name: str, scratch: Scratch) -> str:
    """Returns where the program finds `table`."""
    if isinstance(table, str | os.PathLike):
        return os.fspath(table)
    if not (
        isinstance(table, list | tuple) or hasattr(table, "__arrow_c_stream__") or hasattr(table, "__array__")
    ):
        raise TypeError(f"{name} must be a path, a matrix or a table in memory, not {type(table).__name__}")
    try:
        converted = _convert(table)
        if not isinstance(converted, np.ndarray):
            return _write_arrow(converted, f"{name}.arrow", scratch)
    except (ValueError, TypeError, pa.ArrowException) as error:
        raise InputError(f"{name} cannot be read: {'; '.join(map(str, error.args))}") from error
    if converted.ndim != 2 or converted.dtype.hasobject:
        raise InputError(
            f"{name} has shape {converted.shape} and type {converted.dtype}, not one vector in each row",
            "use numpy.stack for an array of arrays, and reshape(1, -1) for a single vector",
        )
    return _write_matrix(converted, f"{name}.npy", scratch)


def _convert(table: Any) -> Iterable[pa.Table] | np.ndarray:
    """Gives a matrix, or a table in one or more pieces."""
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(table, pandas.Series):
        table = table.to_frame("vector")
    if pandas is not None and isinstance(table, pandas.DataFrame):
        return _convert_frame(table)
    if hasattr(table, "__arrow_c_stream__"):
        rows = pa.chunked_array(table)
        has_columns = pa.types.is_struct(rows.type)
        return [pa.Table.from_struct_array(rows) if has_columns else pa.table({"vector": rows})]
    matrix = np.asarray(table)
    return np.ascontiguousarray(matrix, matrix.dtype.newbyteorder("="))


def _convert_frame(frame: Any) -> Iterable[pa.Table] | np.ndarray:
    # A named index is a column to its user; an unnamed one is only what a filter left behind.
    if named := [level for level in frame.index.names if level is not None and level not in frame.columns]:
        frame = frame.reset_index(named)
    elif all(dtype.kind == "f" for dtype in frame.dtypes):  # One column for each dim.
        return np.ascontiguousarray(frame)
    slicers = {str(name): _slicer(column) for name, column in frame.items()}
    pieces = (slice(first, first + BATCH_ROWS) for first in range(0, max(len(frame), 1), BATCH_ROWS))
    return (pa.table({name: cut(rows) for name, cut in slicers.items()}) for rows in pieces)


def _slicer(column: Any) -> Callable[[slice], pa.Array | pa.ChunkedArray]:
    """Gives a pandas column's rows in Arrow's form."""
    if column.dtype == object and set(map(type, cells := column.to_numpy())) == {np.ndarray}:
        dtype, *other_dtypes = {cell.dtype for cell in cells}
        if dtype.kind == "f" and not other_dtypes:
            # With the type given, and a piece at a time, Arrow neither inspects nor holds all the vectors.
            return lambda rows: pa.array(cells[rows], pa.list_(pa.from_numpy_dtype(dtype)))
    whole = pa.Table.from_pandas(column.to_frame(), preserve_index=False).column(0).combine_chunks()
    return lambda rows: whole[rows]


def _write_arrow(pieces: Iterable[pa.Table], file: str, scratch: Scratch) -> str:
    first = next(others := iter(pieces))
    options = pa.ipc.IpcWriteOptions(unify_dictionaries=True)
    with scratch.create(file) as sink, pa.ipc.new_file(sink, first.schema, options=options) as writer:
        for piece in itertools.chain([first], others):
            writer.write_table(piece, max_chunksize=BATCH_ROWS)
    return scratch.url(file)


def _write_matrix(matrix: np.ndarray, file: str, scratch: Scratch) -> str:
    with scratch.create(file) as sink:
        np.lib.format.write_array_header_1_0(sink, np.lib.format.header_data_from_array_1_0(matrix))
        sink.write(matrix.reshape(-1).view(np.uint8))
    return scratch.url(file)
