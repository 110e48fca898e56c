"""Hands the caller's tables to the program, as files that it reads at the speed of a copy."""

import zlib
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from nearjoin._errors import Error, InputError, UsageError
from nearjoin._frames import BATCH_ROWS, align_dims, in_pieces, is_pandas, read_frame
from nearjoin._options import Locations, is_stored
from nearjoin._storage import Scratch
from nearjoin._streams import delta_location, is_instance, open_stream, without_shared_buffers


class ArrowStream(Protocol):
    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


class ArrayLike(Protocol):
    def __array__(self) -> Any: ...


class HasSchema(Protocol):
    """A lazy frame, an Arrow dataset, or a Delta, Iceberg or Lance table."""

    @property
    def schema(self) -> Any: ...


class Scan(Protocol):
    def to_arrow_batch_reader(self) -> Any: ...


TableLike = Locations | ArrowStream | HasSchema | Scan | ArrayLike | Sequence[Sequence[float]]
"""Paths, globs or URLs; another library's table; or a matrix with one vector in each row."""

PREFIXES = {"queries": "query_", "base": "base_"}  # Of the options that apply to one table.


@dataclass(frozen=True)
class Copy:
    """A table of the caller's, in the scratch folder."""

    file: str
    rows: int
    has_only_vectors: bool
    matrix: np.ndarray | None = None


def hand_over(arguments: Mapping[str, Any], scratch: Scratch) -> dict[str, Any]:
    """Gives a join's arguments with a place that the program can read for each of its tables."""
    arguments = {**arguments, "queries": align_dims(arguments["queries"], arguments["base"])}
    for name in PREFIXES:
        arguments |= _locate_delta_table(arguments, name)
    copies: dict[str, Copy] = {}
    for name in PREFIXES:
        if name == "base" and copies and _is_self_join(arguments):
            copies[name] = copies["queries"]  # A stream can be read only once.
        elif not is_stored(arguments[name]):
            with _reading(name):
                copies[name] = _write(_read(arguments[name], name, *_id_rule(arguments, name)), name, scratch)
    if arguments.get("exclude_self"):
        _refuse_unrelated_row_numbers(copies, arguments, scratch)
    if (pairs := arguments.get("exclude")) is not None and not is_stored(pairs):
        with _reading("exclude"):
            pieces = in_pieces(pairs) if is_pandas(pairs) else open_stream(pairs)
            if pieces is None:
                raise InputError(
                    f"exclude must be a table of query_id and base_id, not {type(pairs).__name__}"
                )
            copies["exclude"] = _write(pieces, "exclude", scratch)
    return arguments | {name: scratch.url(copy.file) for name, copy in copies.items()}


def locate_stored(arguments: Mapping[str, Any]) -> dict[str, Any]:
    """The same for an index, or a job that outlives the call, which no temporary copy can serve."""
    located = dict(arguments)
    for name in PREFIXES.keys() & arguments.keys():
        located |= _locate_delta_table(arguments, name)
    for name in ("queries", "base", "exclude"):
        if located.get(name) is not None and not is_stored(located[name]):
            raise TypeError(f"{name} must be a stored table here, not {type(located[name]).__name__}")
    return located


def _locate_delta_table(arguments: Mapping[str, Any], name: str) -> dict[str, object]:
    """The program reads a Delta table in place, unless it takes the caller's own settings to reach it."""
    table, version = arguments[name], PREFIXES[name] + "version"
    if not is_instance(table, "deltalake", "DeltaTable"):
        return {}
    if arguments.get(version) not in (None, table.version()):
        raise UsageError(f"{name} is at version {table.version()}, but {version} is {arguments[version]}")
    place = delta_location(table)
    return {version: None} if place is None else {name: place, version: table.version()}


def _id_rule(arguments: Mapping[str, Any], name: str) -> tuple[str, bool]:
    """The id column, and whether row numbers take its place."""
    id_column, row_ids = (
        arguments.get(PREFIXES[name] + key) or arguments.get(key) for key in ("id_column", "row_ids")
    )
    return id_column or "id", bool(row_ids)


def _is_self_join(arguments: Mapping[str, Any]) -> bool:
    is_read_alike = _id_rule(arguments, "queries") == _id_rule(arguments, "base")
    return arguments["queries"] is arguments["base"] and (is_read_alike or not is_pandas(arguments["base"]))


@contextmanager
def _reading(name: str) -> Iterator[None]:
    try:
        yield
    except (ValueError, TypeError, pa.ArrowException) as error:
        if isinstance(error, Error | _NotATableError):
            raise
        raise InputError(f"{name} cannot be read: {'; '.join(map(str, error.args))}") from error


class _NotATableError(TypeError):
    pass


def _read(table: Any, name: str, id_column: str, row_ids: bool) -> Iterator[pa.Table] | np.ndarray:
    """Gives a matrix, or a table in one or more pieces."""
    if is_pandas(table):
        return read_frame(table, name, id_column, row_ids)
    if (pieces := open_stream(table)) is not None:
        return pieces
    if not (isinstance(table, list | tuple) or hasattr(table, "__array__")):
        advice = f"; pass {name}.toarray()" if hasattr(table, "toarray") else ""
        raise _NotATableError(
            f"{name} must be a path, a matrix or a table, not {type(table).__name__}{advice}"
        )
    # A masked value is a missing one, whatever lies under the mask.
    matrix = np.asarray(np.where(table.mask, np.nan, table.data) if np.ma.is_masked(table) else table)
    if matrix.ndim != 2 or matrix.dtype.hasobject:
        raise InputError(
            f"{name} has shape {matrix.shape} and type {matrix.dtype}, not one vector in each row",
            "use numpy.stack for an array of arrays, and reshape(1, -1) for a single vector",
        )
    return matrix


def _write(table: Iterator[pa.Table] | np.ndarray, name: str, scratch: Scratch) -> Copy:
    return (_write_matrix if isinstance(table, np.ndarray) else _write_pieces)(table, name, scratch)


def _write_pieces(pieces: Any, name: str, scratch: Scratch) -> Copy:
    first = without_shared_buffers(next(pieces))
    rows = len(first)
    with scratch.create(file := f"{name}.arrow") as sink, pa.ipc.new_file(sink, first.schema) as writer:
        writer.write_table(first, max_chunksize=BATCH_ROWS)
        for piece in pieces:
            for start in range(0, len(piece), BATCH_ROWS):
                writer.write_table(without_shared_buffers(piece.slice(start, BATCH_ROWS)))
            rows += len(piece)
    return Copy(file, rows, has_only_vectors=first.num_columns == 1)


def _write_matrix(matrix: Any, name: str, scratch: Scratch) -> Copy:
    dtype = matrix.dtype.newbyteorder("=")
    header = {"descr": np.lib.format.dtype_to_descr(dtype), "fortran_order": False, "shape": matrix.shape}
    with scratch.create(file := f"{name}.npy") as sink:
        np.lib.format.write_array_header_1_0(sink, header)
        for start in range(0, len(matrix), BATCH_ROWS):
            sink.write(
                np.ascontiguousarray(matrix[start : start + BATCH_ROWS], dtype).reshape(-1).view(np.uint8)
            )
    return Copy(file, len(matrix), has_only_vectors=True, matrix=matrix)


def _refuse_unrelated_row_numbers(
    copies: Mapping[str, Copy], arguments: Mapping[str, Any], scratch: Scratch
) -> None:
    """Row numbers name the same rows in two tables only if one table is the start of the other."""
    numbered = [
        name for name, copy in copies.items() if copy.has_only_vectors or _id_rule(arguments, name)[1]
    ]
    if not numbered:
        return
    if len(numbered) == 2:
        queries, base = copies.values()
        rows = min(queries.rows, base.rows)
        if queries is base or _checksums(queries, rows, scratch) == _checksums(base, rows, scratch):
            return
    raise UsageError(
        f"exclude_self compares ids, but those of {numbered[0]} are its row numbers, "
        "which may name other rows in the other table",
        'give both tables ids: for a slice of a matrix X, take rows = pandas.DataFrame(X).rename_axis("id"), '
        "and join rows.iloc[100:200] with rows",
    )


def _checksums(copy: Copy, rows: int, scratch: Scratch) -> dict[int, int]:
    """One for each column of vectors, over its first `rows` rows."""
    checksums: dict[int, int] = defaultdict(int)
    for columns in _vectors(copy, rows, scratch):
        for place, values in enumerate(columns):
            checksums[place] = zlib.crc32(np.ascontiguousarray(values, np.float64).data, checksums[place])
    return checksums


def _vectors(copy: Copy, rows: int, scratch: Scratch) -> Iterator[list[np.ndarray]]:
    if copy.matrix is not None:
        yield from (
            [copy.matrix[start : min(start + BATCH_ROWS, rows)]] for start in range(0, rows, BATCH_ROWS)
        )
        return
    with scratch.open(copy.file) as source:
        reader = pa.ipc.open_file(source)
        for number in range(reader.num_record_batches):
            batch = reader.get_batch(number).slice(0, rows)
            lists = [
                pc.list_flatten(c, recursive=True) for c in batch.columns if hasattr(c.type, "value_field")
            ]
            yield [
                values.to_numpy(zero_copy_only=False)
                for values in lists
                if pa.types.is_primitive(values.type)
            ]
            if (rows := rows - len(batch)) == 0:
                return
