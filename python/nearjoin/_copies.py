"""Writes a table to the hand-over folder, in a form that the program reads at the speed of a copy."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from nearjoin._storage import HandOverFolder

BATCH_ROWS = 8192  # The program reads batches in parallel.


@dataclass(frozen=True)
class Copy:
    url: str
    rows: int
    by_position: bool | None  # Whether it has only vectors. None if only the program can tell.
    matrix: np.ndarray | None = None


def write_copy(table: Iterator[pa.Table] | np.ndarray, name: str, folder: HandOverFolder) -> Copy:
    if isinstance(table, np.ndarray):
        return _write_matrix(table, f"{name}.npy", folder)
    return _write_pieces(table, f"{name}.arrow", folder)


def _write_matrix(matrix: np.ndarray, file: str, folder: HandOverFolder) -> Copy:
    # A file cannot name the bfloat16 of ml_dtypes, and float32 holds it exactly.
    dtype = np.dtype(np.float32) if matrix.dtype.name == "bfloat16" else matrix.dtype.newbyteorder("=")
    with folder.create(file) as sink:
        header = {"descr": dtype.str, "fortran_order": False, "shape": matrix.shape}
        np.lib.format.write_array_header_1_0(sink, header)
        for batch in in_batches(matrix):
            sink.write(np.ascontiguousarray(batch, dtype).reshape(-1).view(np.uint8))
    return Copy(folder.url(file), len(matrix), by_position=True, matrix=matrix)


def in_batches(matrix: np.ndarray) -> Iterator[np.ndarray]:
    return (matrix[start : start + BATCH_ROWS] for start in range(0, len(matrix), BATCH_ROWS))


def with_mark_of_order(field: pa.Field, has_order: bool) -> pa.Field:
    """A copy has only the values of ordered categories, so the program must refuse to order by them."""
    return field.with_metadata({**(field.metadata or {}), b"nearjoinOrdered": b""}) if has_order else field


def without_rows(schema: pa.Schema, has_order: Callable[[pa.DictionaryType], bool]) -> pa.Table:
    """Marks the dictionaries that have an order, also among the fields of structs."""

    def marked(field: pa.Field) -> pa.Field:
        if pa.types.is_struct(field.type):
            return field.with_type(pa.struct(list(map(marked, field.type))))
        return with_mark_of_order(field, pa.types.is_dictionary(field.type) and has_order(field.type))

    return pa.Table.from_batches([], pa.schema(map(marked, schema), schema.metadata))


def _write_pieces(pieces: Iterator[pa.Table], file: str, folder: HandOverFolder) -> Copy:
    first = next(pieces)
    schema = _without_shared_buffers(without_rows(first.schema, lambda kind: kind.ordered)).schema
    rows = 0
    with folder.create(file) as sink, pa.ipc.new_file(sink, schema) as writer:
        for piece in itertools.chain([first], pieces):
            for start in range(0, len(piece), BATCH_ROWS):
                writer.write_table(_without_shared_buffers(piece.slice(start, BATCH_ROWS)))
            rows += len(piece)
    is_one_struct = len(schema) == 1 and pa.types.is_struct(schema[0].type)
    return Copy(folder.url(file), rows, by_position=None if is_one_struct else len(schema) == 1)


def _without_shared_buffers(piece: pa.Table) -> pa.Table:
    """An Arrow file takes one dictionary for all its batches, and repeats the text of views in each."""
    for decode in (False, True):  # In two steps, since Arrow cannot decode a dictionary of views.
        for place, field in enumerate(piece.schema):
            if (kind := _plain(field.type, decode)) != field.type:
                chunks = [_cast(chunk, kind) for chunk in piece.column(place).chunks]
                piece = piece.set_column(place, field.with_type(kind), pa.chunked_array(chunks, kind))
    return piece


def _cast(values: pa.Array, kind: pa.DataType) -> pa.Array:
    """A level at a time, since Arrow's cast of a nested type cuts its children of the null type short."""
    if values.type == kind:
        return values
    if not pa.types.is_nested(values.type):
        return values.cast(kind)
    values = pa.concat_arrays([values])  # So that its children hold only its own rows.
    parts = map(values.field, range(kind.num_fields)) if pa.types.is_struct(kind) else [values.values]
    children = [_cast(part, kind.field(place).type) for place, part in enumerate(parts)]
    return pa.Array.from_buffers(kind, len(values), values.buffers()[: kind.num_buffers], children=children)


def _plain(kind: pa.DataType, decode: bool) -> pa.DataType:
    if pa.types.is_dictionary(kind):
        values = _plain(kind.value_type, decode)
        return values if decode else pa.dictionary(kind.index_type, values)
    wide = {pa.string_view().id: pa.large_string(), pa.binary_view().id: pa.large_binary()}
    return wide.get(kind.id, with_children(kind, lambda child: _plain(child, decode)))


def with_children(kind: pa.DataType, change: Callable[[pa.DataType], pa.DataType]) -> pa.DataType:
    children = [kind.field(i).with_type(change(kind.field(i).type)) for i in range(kind.num_fields)]
    if pa.types.is_struct(kind):
        return pa.struct(children)
    if pa.types.is_fixed_size_list(kind):
        return pa.list_(children[0], kind.list_size)
    if pa.types.is_map(kind):
        return pa.map_(*children[0].type, keys_sorted=kind.keys_sorted)
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return (pa.list_ if pa.types.is_list(kind) else pa.large_list)(children[0])
    return kind
