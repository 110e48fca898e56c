"""Reads other libraries' tables a piece at a time, so that one larger than memory can be handed over."""

import sys
from collections.abc import Iterable, Iterator
from typing import Any
from urllib.parse import unquote

import pyarrow as pa

from nearjoin._frames import BATCH_ROWS

READ_BUFFER_BYTES = 16 << 20


def is_instance(table: object, module: str, kind: str) -> bool:
    """Imports nothing: whoever has such a table has imported its module."""
    return isinstance(table, getattr(sys.modules.get(module), kind, ()))


def delta_location(table: Any) -> str | None:
    """Where the program finds a Delta table, or None if it takes the caller's own settings to reach it."""
    url: str = table.table_uri
    if url.startswith("file://"):
        return unquote(url.removeprefix("file://"))
    return unquote(url) if url.startswith("s3://") and not table._storage_options else None


def open_stream(table: Any) -> Iterator[pa.Table] | None:
    """Gives at least one piece, or None if `table` is not of a kind that streams."""
    if is_instance(table, "polars", "LazyFrame"):
        table = table.collect_batches(chunk_size=BATCH_ROWS)
    elif is_instance(table, "deltalake", "DeltaTable"):
        table = table.to_pyarrow_dataset()
    elif is_instance(table, "pyiceberg.table", "Table"):
        table = table.scan()
    elif is_instance(table, "lancedb.table", "LanceTable"):
        table = table.to_lance()

    if is_instance(table, "lance", "LanceDataset"):  # It is an Arrow dataset too, with other settings.
        table = table.scanner(
            batch_size=BATCH_ROWS, batch_readahead=1, fragment_readahead=1, io_buffer_size=READ_BUFFER_BYTES
        )
    elif is_instance(table, "pyarrow.dataset", "Dataset"):
        return _in_pieces(table.schema, _scan_dataset(table))
    elif is_instance(table, "pyiceberg.table", "DataScan"):
        return _in_pieces(table.projection().as_arrow(), _scan_iceberg(table))

    if is_instance(table, "pyarrow.dataset", "Scanner"):
        table = table.to_reader()
    if not hasattr(table, "__arrow_c_stream__"):
        return None
    try:
        reader = pa.RecordBatchReader.from_stream(table)
    except pa.ArrowInvalid:  # It is one column, and no table.
        vectors = pa.table({"vector": pa.chunked_array(table)})
        return _in_pieces(vectors.schema, vectors.to_batches())
    return _in_pieces(reader.schema, reader)


def _in_pieces(schema: pa.Schema, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    yield pa.Table.from_batches([], schema)
    for batch in batches:
        yield pa.Table.from_batches([batch if batch.schema == schema else batch.cast(schema)])


def _scan_dataset(dataset: Any) -> Iterable[pa.RecordBatch]:
    """By default Arrow reads ahead of its consumer, until it holds the whole table."""
    from pyarrow.dataset import ParquetFileFormat, ParquetFragmentScanOptions

    options = None
    if isinstance(getattr(dataset, "format", None), ParquetFileFormat):
        options = ParquetFragmentScanOptions(
            pre_buffer=False, use_buffered_stream=True, buffer_size=READ_BUFFER_BYTES
        )
    batches: Iterable[pa.RecordBatch] = dataset.to_batches(
        batch_size=BATCH_ROWS,
        batch_readahead=0,
        fragment_readahead=0,
        use_threads=False,
        fragment_scan_options=options,
    )
    return batches


def _scan_iceberg(scan: Any) -> Iterator[pa.RecordBatch]:
    """A file at a time, since PyIceberg's own reader loads them all at once."""
    from pyiceberg.io.pyarrow import ArrowScan

    if scan.limit is not None:
        yield from scan.to_arrow_batch_reader()
        return
    reader = ArrowScan(scan.table_metadata, scan.io, scan.projection(), scan.row_filter, scan.case_sensitive)
    for file in scan.plan_files():
        yield from reader.to_record_batches([file])


def without_shared_buffers(piece: pa.Table) -> pa.Table:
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
