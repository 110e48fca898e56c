"""Hands tables in memory to the program, as files that it reads at the speed of a copy."""

import os
import sys
from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np
import pyarrow as pa

from nearjoin._errors import InputError
from nearjoin._options import Location
from nearjoin._storage import Scratch

BATCH_ROWS = 32_768  # The program reads batches in parallel.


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
    except (ValueError, TypeError, pa.ArrowException) as error:
        raise InputError(f"{name} cannot be read: {'; '.join(map(str, error.args))}") from error
    if isinstance(converted, pa.Table):
        return _write_arrow(converted, f"{name}.arrow", scratch)
    if converted.ndim != 2 or converted.dtype.hasobject:
        raise InputError(
            f"{name} has shape {converted.shape} and type {converted.dtype}, not one vector in each row",
            "use numpy.stack for an array of arrays, and reshape(1, -1) for a single vector",
        )
    return _write_matrix(converted, f"{name}.npy", scratch)


def _convert(table: Any) -> pa.Table | np.ndarray:
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(table, pandas.Series):
        table = table.to_frame("vector")
    if pandas is not None and isinstance(table, pandas.DataFrame):
        return _convert_frame(table)
    if hasattr(table, "__arrow_c_stream__"):
        rows = pa.chunked_array(table)
        return (
            pa.Table.from_struct_array(rows) if pa.types.is_struct(rows.type) else pa.table({"vector": rows})
        )
    matrix = np.asarray(table)
    return np.ascontiguousarray(matrix, matrix.dtype.newbyteorder("="))


def _convert_frame(frame: Any) -> pa.Table | np.ndarray:
    # A named index is a column to its user; an unnamed one is only what a filter left behind.
    if named := [level for level in frame.index.names if level is not None and level not in frame.columns]:
        frame = frame.reset_index(named)
    elif all(dtype.kind == "f" for dtype in frame.dtypes):  # One column for each dim.
        return np.ascontiguousarray(frame)
    return pa.Table.from_pandas(frame, preserve_index=False)


def _write_arrow(table: pa.Table, file: str, scratch: Scratch) -> str:
    options = pa.ipc.IpcWriteOptions(unify_dictionaries=True)
    with scratch.create(file) as sink, pa.ipc.new_file(sink, table.schema, options=options) as writer:
        writer.write_table(table, max_chunksize=BATCH_ROWS)
    return scratch.url(file)


def _write_matrix(matrix: np.ndarray, file: str, scratch: Scratch) -> str:
    with scratch.create(file) as sink:
        np.lib.format.write_array_header_1_0(sink, np.lib.format.header_data_from_array_1_0(matrix))
        sink.write(matrix.reshape(-1).view(np.uint8))
    return scratch.url(file)
