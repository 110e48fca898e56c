"""Row numbers serve as ids, but name the same rows in two tables only if one is the start of the other."""

import glob
import math
import os
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from operator import ne
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.lib import format as npy
from pyarrow import fs

from nearjoin._copies import BATCH_ROWS, Copy, in_batches
from nearjoin._errors import Error
from nearjoin._options import Locations
from nearjoin._process import run
from nearjoin._storage import open_url, plain_url

Batch: TypeAlias = pa.RecordBatch | np.ndarray
NOT_READABLE = (OSError, ValueError, pa.ArrowException)  # The program names the cause, or reads it after all.
PREFIXES = {"queries": "query_", "base": "base_"}  # Of the options that apply to one table.
OPTIONS_OF_ONE = ("id_column", "vector_column", "row_ids", "version", "where", "scan", "listing")
OPTIONS_OF_BOTH = ("id_column", "vector_column", "row_ids", "invalid", "vector_type", "use_dims", "metric")
BINARY_TYPES = {kind.id for kind in (pa.binary(), pa.large_binary(), pa.binary_view(), pa.binary(1))}
ROOM_FOR_ANY_JOB = {"workers": 1000, "memory": "1T", "scratch_size": 0}


class Numbering(NamedTuple):
    by_position: bool | None  # None if this machine cannot open the table.
    version: int | None  # Of a Delta or Iceberg table.
    is_empty: bool = False


def find_numbering(
    table: Copy | Locations, prefix: str, options: Mapping[str, Any], environment: Callable[[], object]
) -> Numbering:
    """As the program finds it with the `options` of a join. Each table may have its own way to S3."""
    if isinstance(table, Copy):
        if table.by_position is not None:
            return Numbering(table.by_position, None, table.rows == 0)
        table = table.url
    alone = {side + key: options.get(prefix + key) for side in PREFIXES.values() for key in OPTIONS_OF_ONE}
    alone |= {key: options.get(key) for key in OPTIONS_OF_BOTH} | dict.fromkeys(PREFIXES, table)
    try:
        found = run(["explain"], {**alone, **ROOM_FOR_ANY_JOB, "environment": environment()})["base_table"]
    except Error:  # The job itself names the cause, unless its cluster reaches what this machine cannot.
        return Numbering(
            _paths(table)[0].endswith((".npy", ".fvecs")) or None, options.get(prefix + "version")
        )
    return Numbering(not found["has_ids"], found["version"], found["is_empty"])


def are_same_paths(one: Locations, other: Locations) -> bool:
    return _paths(one) == _paths(other)


def have_same_start(one: Copy | Locations, other: Copy | Locations, may_be_binary: bool) -> bool:
    """Whether the vectors of the shorter are known to be the first ones of the longer."""
    if not (isinstance(one, Copy) or isinstance(other, Copy) or any(map(ne, _paths(one), _paths(other)))):
        return True
    try:
        rows = min(sum(map(len, _read(table))) for table in (one, other))
        first, second = (_checksums(_read(table), rows, may_be_binary) for table in (one, other))
    except NOT_READABLE:
        return False
    return rows == 0 or (bool(first) and first == second)


def _paths(table: Locations) -> list[str]:
    places = [table] if isinstance(table, str | os.PathLike) else table
    return [path if "://" in path else _real_path(path) for path in map(plain_url, places)]


def _real_path(path: str) -> str:
    real = os.path.realpath(path)
    matches_folders = (
        path.endswith("/") and set("*?") & set(os.path.basename(real)) and not os.path.isdir(real)
    )
    return f"{real}/*" if matches_folders else real


def _matches(path: str) -> list[str]:
    """As in the program, the name of a folder is no pattern."""
    root = path
    while not os.path.isdir(root):
        root = os.path.dirname(root)
    return glob.glob(glob.escape(root) + path.removeprefix(root), recursive=True)


def _files(path: str) -> list[str]:
    """The files of a plain table, in the order in which the program numbers their rows."""
    files = []
    for url in [path] if "://" in path or os.path.exists(path) else _matches(path):
        filesystem, inner = open_url(url)
        if filesystem.get_file_info(inner).is_file:
            files.append(url)
            continue
        for file in filesystem.get_file_info(fs.FileSelector(inner, recursive=True)):
            below = file.path.removeprefix(inner)
            if "/_delta_log/" in below:
                raise ValueError("only the log tells a Delta table's rows")
            if file.is_file and "/_" not in below and "/." not in below:
                files.append(url + below)
    if not files:
        raise FileNotFoundError(path)
    return sorted(set(files))


def _read(table: Copy | Locations) -> Iterator[Batch]:
    if isinstance(table, Copy):
        yield from _read_file(table.url) if table.matrix is None else in_batches(table.matrix)
        return
    for path in _paths(table):
        for file in _files(path):
            yield from _read_file(file)


def _read_file(url: str) -> Iterator[Batch]:
    filesystem, path = open_url(url)
    with filesystem.open_input_file(path) as source:
        magic = source.read(4)
        if url.endswith(".fvecs"):
            width = 1 + int.from_bytes(magic, "little")
            shape = (source.size() // (4 * width), width)
            yield from (rows[:, 1:] for rows in _read_matrix(source, 0, shape, False, np.dtype("<f4")))
        elif magic == b"\x93NUM":
            source.seek(0)
            is_first_version = npy.read_magic(source) == (1, 0)
            header = (npy.read_array_header_1_0 if is_first_version else npy.read_array_header_2_0)(source)
            yield from _read_matrix(source, source.tell(), *header)
        elif magic == b"PAR1":
            yield from pq.ParquetFile(source, buffer_size=1 << 20, pre_buffer=False).iter_batches(BATCH_ROWS)
        else:
            source.seek(8 if magic == b"ARRO" else 0)  # A file holds a stream.
            yield from pa.ipc.open_stream(source)


def _read_matrix(
    source: pa.NativeFile, start: int, shape: tuple[int, ...], is_by_column: bool, kind: np.dtype[Any]
) -> Iterator[np.ndarray]:
    def values(first: int, count: int) -> np.ndarray:
        return np.frombuffer(source.read_at(count * kind.itemsize, start + first * kind.itemsize), kind)

    rows, width = shape[0], math.prod(shape[1:])
    for first in range(0, rows, BATCH_ROWS):
        count = min(BATCH_ROWS, rows - first)
        if is_by_column:
            yield np.stack([values(dim * rows + first, count) for dim in range(width)], axis=1)
        else:
            yield values(first * width, count * width).reshape(count, width)


def _checksums(batches: Iterator[Batch], rows: int, may_be_binary: bool) -> dict[int, int]:
    """One for each column of vectors, over its first `rows` rows."""
    checksums: dict[int, int] = defaultdict(int)
    for batch in batches:
        if rows <= 0:
            break
        for place, values in enumerate(_vectors(batch[:rows], may_be_binary)):
            checksums[place] = zlib.crc32(np.ascontiguousarray(values, np.float64).data, checksums[place])
        rows -= len(batch)
    return checksums


def _flat(columns: list[pa.Array]) -> Iterator[pa.Array]:
    for column in (getattr(each, "storage", each) for each in columns):
        yield from _flat(column.flatten()) if pa.types.is_struct(column.type) else [column]


def _vectors(batch: Batch, may_be_binary: bool) -> list[np.ndarray]:
    if isinstance(batch, np.ndarray):
        return [batch]
    columns = list(_flat(batch.columns))
    values = [pc.list_flatten(each, recursive=True) for each in columns if hasattr(each.type, "value_field")]
    for column in columns if may_be_binary else ():
        plain = column.dictionary_decode() if pa.types.is_dictionary(column.type) else column
        if plain.type.id in BINARY_TYPES:
            values.append(pa.array(np.frombuffer(b"".join(filter(None, plain.to_pylist())), np.uint8)))
    return [flat.to_numpy(zero_copy_only=False) for flat in values if pa.types.is_primitive(flat.type)]
