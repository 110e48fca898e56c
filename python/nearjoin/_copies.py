"""Writes a table to the scratch folder, in a form that the program reads at the speed of a copy."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from nearjoin._storage import Scratch

BATCH_ROWS = 8192  # The program reads batches in parallel.


@dataclass(frozen=True)
class Copy:
    file: str
    rows: int
    has_only_vectors: bool
    matrix: np.ndarray | None = None


def write_copy(table: Iterator[pa.Table] | np.ndarray, name: str, scratch: Scratch) -> Copy:
    if isinstance(table, np.ndarray):
        return _write_matrix(table, f"{name}.npy", scratch)
    return _write_pieces(table, f"{name}.arrow", scratch)


def have_same_start(one: Copy, other: Copy, scratch: Scratch) -> bool:
    """Whether the vectors of the shorter are the first ones of the longer."""
    rows = min(one.rows, other.rows)
    return rows == 0 or _checksums(one, rows, scratch) == _checksums(other, rows, scratch)


def _write_matrix(matrix: np.ndarray, file: str, scratch: Scratch) -> Copy:
    dtype = matrix.dtype.newbyteorder("=")
    with scratch.create(file) as sink:
        header = {"descr": dtype.str, "fortran_order": False, "shape": matrix.shape}
        np.lib.format.write_array_header_1_0(sink, header)
        for batch in _batches(matrix):
            sink.write(np.ascontiguousarray(batch, dtype).reshape(-1).view(np.uint8))
    return Copy(file, len(matrix), has_only_vectors=True, matrix=matrix)


def _batches(matrix: np.ndarray) -> Iterator[np.ndarray]:
    return (matrix[start : start + BATCH_ROWS] for start in range(0, len(matrix), BATCH_ROWS))


def _write_pieces(pieces: Iterator[pa.Table], file: str, scratch: Scratch) -> Copy:
    first = next(pieces)
    schema = _without_shared_buffers(first.slice(0, 0)).schema
    rows = 0
    with scratch.create(file) as sink, pa.ipc.new_file(sink, schema) as writer:
        for piece in itertools.chain([first], pieces):
            for start in range(0, len(piece), BATCH_ROWS):
                writer.write_table(_without_shared_buffers(piece.slice(start, BATCH_ROWS)))
            rows += len(piece)
    return Copy(file, rows, has_only_vectors=len(schema) == 1)


def _without_shared_buffers(piece: pa.Table) -> pa.Table:
    """An Arrow file takes one dictionary for all its batches, and repeats the text of views in each."""
    for decode in (False, True):  # In two steps, since Arrow cannot decode a dictionary of views.
        schema = pa.schema(field.with_type(_plain(field.type, decode)) for field in piece.schema)
        piece = piece if schema == piece.schema else piece.cast(schema)
    return piece


def _plain(kind: pa.DataType, decode: bool) -> pa.DataType:
    if pa.types.is_dictionary(kind):
        values = _plain(kind.value_type, decode)
        return values if decode else pa.dictionary(kind.index_type, values)
    children = [kind.field(i).with_type(_plain(kind.field(i).type, decode)) for i in range(kind.num_fields)]
    if pa.types.is_struct(kind):
        return pa.struct(children)
    if pa.types.is_fixed_size_list(kind):
        return pa.list_(children[0], kind.list_size)
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return (pa.list_ if pa.types.is_list(kind) else pa.large_list)(children[0])
    return {pa.string_view().id: pa.large_string(), pa.binary_view().id: pa.large_binary()}.get(kind.id, kind)


def _checksums(copy: Copy, rows: int, scratch: Scratch) -> dict[int, int]:
    """One for each column of vectors, over its first `rows` rows."""
    checksums: dict[int, int] = defaultdict(int)
    for columns in _vectors(copy, rows, scratch):
        for place, values in enumerate(columns):
            checksums[place] = zlib.crc32(np.ascontiguousarray(values, np.float64).data, checksums[place])
    return checksums


def _vectors(copy: Copy, rows: int, scratch: Scratch) -> Iterator[list[np.ndarray]]:
    if copy.matrix is not None:
        yield from ([batch] for batch in _batches(copy.matrix[:rows]))
        return
    with scratch.open(copy.file) as source:
        reader = pa.ipc.open_file(source)
        for number in range(reader.num_record_batches):
            batch = reader.get_batch(number).slice(0, rows)
            lists = [column for column in batch.columns if hasattr(column.type, "value_field")]
            values = [pc.list_flatten(column, recursive=True) for column in lists]
            yield [flat.to_numpy(zero_copy_only=False) for flat in values if pa.types.is_primitive(flat.type)]
            if (rows := rows - len(batch)) == 0:
                return
