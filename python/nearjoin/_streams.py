"""Reads other libraries' tables a piece at a time, so that one larger than memory can be handed over."""

import os
import re
import sys
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from importlib import import_module
from itertools import chain
from queue import SimpleQueue
from threading import Thread
from types import SimpleNamespace
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq

from nearjoin._copies import BATCH_ROWS, with_children, without_rows
from nearjoin._frames import may_be_read

READ_BUFFER_BYTES = 1 << 20
BATCH_BYTES = 8 << 20
QUERY_BATCH_ROWS = 1024  # Only running a query tells how wide its rows are, and it may not run twice.
DUCKDB_WIDE_INTEGER = re.compile(r"\bU?HUGEINT(?=$|[\[,)])")
DUCKDB_ZONED_TIME = re.compile(r"\bTIME WITH TIME ZONE(?=$|[\[,)])")
DUCKDB_ENDLESS_INTEGER = re.compile(r"\b(BIGNUM|VARINT)(?=$|[\[,)])")
DUCKDB_BITS = re.compile(r"\bBIT(?=$|[\[,)])")
DUCKDB_WITH_WHOLE_STREAMS = 2  # From this version on, it refuses a query beside an open stream.
DUCKDB_FOR_POLARS = "duckdb.polars_io"
LANCE_SAMPLE_ROWS = 16  # They tell how wide the rows are.
LANCE_BATCHES_HELD = 8  # Or more, whatever its settings say.
# Searches fetch their rows late anyway, a fast one needs its index, and deleted rows cannot be fetched.
LANCE_OWN_WAYS = {"nearest", "full_text_search", "minhash_search", "fast_search", "include_deleted_rows"}
LANCE_LEGACY_FORMAT = "0.1"  # Its pages are small, and it cannot filter by row id.
POLARS_READ_AHEAD = "POLARS_ROW_GROUP_PREFETCH_SIZE"


def is_instance(table: object, module: str, kind: str) -> bool:
    """Imports nothing: whoever has such a table has imported its module."""
    return isinstance(table, getattr(sys.modules.get(module), kind, ()))


def is_spark(table: object) -> bool:
    return is_instance(table, "pyspark.sql", "DataFrame")


def is_query(table: object) -> bool:
    """Whether reading it runs something. A lazy frame may stand for a relation."""
    return is_instance(table, "duckdb", "DuckDBPyRelation") or is_instance(table, "polars", "LazyFrame")


def delta_location(table: Any) -> str | None:
    """Where the program finds a Delta table, or None if it takes the caller's own settings to reach it."""
    url: str = table.table_uri
    if url.startswith("file://"):
        return unquote(url.removeprefix("file://"))
    return unquote(url) if url.startswith("s3://") and not table._storage_options else None


def select_from_delta(table: Any, columns: Collection[str]) -> Any:
    """Unlike an Arrow dataset, a query honours deletion vectors, but it gives the rows in any order."""
    from deltalake import QueryBuilder

    found = [f'"{field.name}"' for field in table.schema().fields if field.name.lower() in columns]
    chosen = (
        ", ".join(found) if found and len(found) == len(columns) else "*"
    )  # The program names what is missing.
    query = QueryBuilder().register("rows_", table)
    # On several threads, deltalake 1.5 can apply a deletion vector to the wrong rows of its file.
    query.execute("SET datafusion.execution.target_partitions = 1").read_all()
    return query.execute(f"SELECT {chosen} FROM rows_")


def _without_statistics(dataset: Any, partition_columns: Collection[str]) -> Any:
    """deltalake gives Arrow the log's counts as facts. One of the nulls within lists then blanks a column."""
    from pyarrow.dataset import FileSystemDataset, field, get_partition_keys, scalar

    def with_partition_only(fragment: Any) -> Any:
        facts = scalar(True)
        for name, value in get_partition_keys(fragment.partition_expression).items():
            if name in partition_columns:
                typed = pa.scalar(value, dataset.schema.field(name).type)
                facts &= field(name).is_null() if value is None else field(name) == typed
        return dataset.format.make_fragment(fragment.path, dataset.filesystem, facts)

    fragments = list(map(with_partition_only, dataset.get_fragments()))
    return FileSystemDataset(fragments, dataset.schema, dataset.format, dataset.filesystem)


def _open_delta(table: Any) -> Any:
    from deltalake.exceptions import DeltaProtocolError

    try:
        return _without_statistics(table.to_pyarrow_dataset(), table.metadata().partition_columns)
    except DeltaProtocolError as error:
        if table.metadata().configuration.get("delta.columnMapping.mode", "none") != "none":
            raise ValueError(
                "it maps its columns, so pass its path, with the keys in the environment"
            ) from error
        return select_from_delta(table, ())


def open_stream(table: Any, options: str, is_packed: bool = False) -> Iterator[pa.Table] | None:
    """Gives at least one piece, or None if `table` is not of a kind that streams.

    A column that Arrow cannot hold is left empty, unless the job may read it, as `options` tell.
    If `is_packed`, a binary column may hold the vectors.
    """
    if is_instance(table, "polars", "LazyFrame"):
        _refuse_duckdb_sources(table)
        return _scan_polars(_with_arrow_types(table, options))
    if isinstance(table, Iterator) and type(table).__module__.startswith("polars."):
        raise ValueError(
            "collect_batches() ends early, with no error, if polars panics", "pass the lazy frame"
        )
    if is_instance(table, "polars", "DataFrame"):
        table = _with_arrow_types(table, options)
    elif is_instance(table, "polars", "Series"):
        table = _with_arrow_types(table.to_frame("vector"), "vector").to_series()
    elif is_instance(table, "deltalake", "DeltaTable"):
        table = _open_delta(table)
    elif isinstance(table, pa.Array):
        table = pa.chunked_array([table])
    elif hasattr(type(table), "to_arrow_batch_reader"):
        table = table.to_arrow_batch_reader()

    if is_instance(table, "lance", "LanceDataset"):  # It is an Arrow dataset too, with other settings.
        return _scan_lance(table)
    if is_instance(table, "pyarrow.dataset", "Dataset"):
        return _in_pieces(table.schema, _scan_dataset(table))

    if is_instance(table, "duckdb", "DuckDBPyRelation"):
        return _scan_duckdb(table, options, is_packed)

    if is_instance(table, "pyarrow.dataset", "Scanner"):
        table = table.to_reader()
    if isinstance(table, pa.RecordBatchReader):
        return _in_pieces(table.schema, _own_batches(table))
    if not hasattr(table, "__arrow_c_stream__"):
        return None
    if is_spark(table):
        return _scan_spark(table)
    try:
        reader = pa.RecordBatchReader.from_stream(table)
    except pa.ArrowInvalid:  # It is one column, and no table.
        vectors = pa.table({"vector": pa.chunked_array(table)})
        return _in_pieces(vectors.schema, vectors.to_batches())
    except OSError as error:
        raise ValueError(*error.args) from error
    return _in_pieces(reader.schema, reader)


def _scan_spark(frame: Any) -> Iterator[pa.Table]:
    """Its batches tell their types. Its stream may declare others, which Arrow's C interface would trust."""
    batches = _own_batches(import_module("pyspark.sql.interchange")._get_arrow_array_partition_stream(frame))
    if (first := next(batches, None)) is not None:
        schema = pa.schema(_in_utc(pa.struct(first.schema)))
        return _in_pieces(schema, (_relabelled(batch, schema) for batch in chain([first], batches)))
    to_schema = import_module("pyspark.sql.pandas.types").to_arrow_schema
    return _in_pieces(to_schema(frame.schema, timezone="UTC"), ())


def _in_utc(kind: pa.DataType) -> pa.DataType:
    """Spark's times are instants, which its batches label with the session's zone."""
    if pa.types.is_timestamp(kind) and kind.tz:
        return pa.timestamp(kind.unit, "UTC")
    return with_children(kind, _in_utc)


def _relabelled(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    """A cast or a view would refuse the nulls that Spark puts below a null struct."""
    if _in_utc(pa.struct(batch.schema)) != pa.struct(schema):
        return batch
    capsules = schema.__arrow_c_schema__(), batch.__arrow_c_array__()[1]
    return pa.record_batch(SimpleNamespace(__arrow_c_array__=lambda _requested: capsules))


def _own_batches(reader: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """Arrow's C stream would turn a generator's Ctrl-C into an error too."""
    try:
        yield from reader
    except Exception as error:
        raise ValueError(str(error)) from error


def _in_pieces(schema: pa.Schema, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    yield pa.Table.from_batches([], schema)
    try:
        for batch in batches:
            yield pa.Table.from_batches([batch if batch.schema == schema else batch.cast(schema)])
    except OSError as error:  # Arrow gives this type to a damaged page, and to each error of a stream.
        raise ValueError(*error.args) from error


def _rows_in_a_batch(size: int, rows: int) -> int:
    """Given the bytes of some rows."""
    return max(1, min(BATCH_ROWS, BATCH_BYTES * rows // max(size, 1)))


def _read_groups(file: pq.ParquetFile, groups: Iterable[int], columns: list[str]) -> Iterator[pa.RecordBatch]:
    # Arrow cannot give one batch the nested dictionaries of two row groups.
    for number in groups:
        group = file.metadata.row_group(number)
        values = sum(group.column(leaf).num_values for leaf in range(group.num_columns))
        size = max(group.total_byte_size, 4 * values)  # A dictionary hides the size of numbers.
        yield from file.iter_batches(_rows_in_a_batch(size, group.num_rows), [number], columns)


def _scan_lance(dataset: Any) -> Iterator[pa.Table]:
    """In one scan, since two may not agree on the order of the rows, or on which they find."""
    late = _fetching_late(dataset)
    sample = dataset.to_table(limit=LANCE_SAMPLE_ROWS, **late)
    rows = _rows_in_a_batch(LANCE_BATCHES_HELD * sample.nbytes, len(sample))
    reader = dataset.scanner(
        batch_size=min(rows, QUERY_BATCH_ROWS),
        batch_readahead=1,
        fragment_readahead=1,
        io_buffer_size=2 * BATCH_BYTES,
        **late,
    ).to_reader()
    return _in_pieces(reader.schema, reader)


def _fetching_late(dataset: Any) -> dict[str, object]:
    """Lance holds whole pages, which may be whole files, unless it picks the rows before it fetches."""
    options = dataset._default_scan_options or {}
    own = {name for name, value in options.items() if value is not None and value is not False}
    if own & LANCE_OWN_WAYS or dataset.data_storage_version == LANCE_LEGACY_FORMAT:
        return {}
    # It does that only for a filter that no index answers.
    picking = {"use_scalar_index": False} if "filter" in own else {"filter": "_rowid IS NOT NULL"}
    return {"late_materialization": True, **picking}


def _scan_dataset(dataset: Any) -> Iterator[pa.RecordBatch]:
    """By default Arrow reads ahead of its consumer, until it holds the whole table."""
    from pyarrow.dataset import ParquetFileFormat, ParquetFragmentScanOptions, UnionDataset

    if isinstance(dataset, UnionDataset):  # Its parts have its schema, but not its filter.
        wanted = dataset._scan_options.get("filter")
        for part in dataset.children:
            yield from _scan_dataset(part if wanted is None else part.filter(wanted))
        return
    options = None
    if isinstance(getattr(dataset, "format", None), ParquetFileFormat):
        own = dataset.format.default_fragment_scan_options
        options = ParquetFragmentScanOptions(
            pre_buffer=False,
            use_buffered_stream=True,
            buffer_size=READ_BUFFER_BYTES,
            page_checksum_verification=True,
            thrift_string_size_limit=own.thrift_string_size_limit,
            thrift_container_size_limit=own.thrift_container_size_limit,
            arrow_extensions_enabled=own.arrow_extensions_enabled,
            decryption_config=own.parquet_decryption_config,
            decryption_properties=own.decryption_properties,
        )
    slowly = {
        "batch_size": BATCH_ROWS,
        "batch_readahead": 0,
        "fragment_readahead": 0,
        "use_threads": False,
        "fragment_scan_options": options,
    }
    try:
        is_plain = options is not None and not (own.parquet_decryption_config or own.decryption_properties)
        fragments = list(dataset.get_fragments()) if is_plain else None
    except ValueError:  # It has a filter.
        fragments = None
    if fragments is None:
        yield from dataset.to_batches(**slowly)
    for fragment in fragments or ():
        with fragment.open() as source:
            batches = _read_fragment(fragment, source, dataset.schema)
            yield from batches or fragment.to_batches(schema=dataset.schema, **slowly)


def _read_fragment(fragment: Any, source: Any, schema: pa.Schema) -> Iterator[pa.RecordBatch] | None:
    """A dataset decodes a whole row group at once, and a file does not. None if a column needs converting."""
    from pyarrow.dataset import get_partition_keys

    file = pq.ParquetFile(
        source, buffer_size=READ_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
    )
    stored, keys = file.schema_arrow, get_partition_keys(fragment.partition_expression)
    read = [field.name for field in schema if field in stored and field.name not in keys]
    if len(set(stored.names)) < len(stored) or not set(schema.names) <= {*read, *keys}:
        return None
    values = {
        field.name: pa.scalar(keys[field.name], field.type) for field in schema if field.name not in read
    }
    return (
        pa.record_batch(
            [batch[name] if name in read else pa.repeat(values[name], len(batch)) for name in schema.names],
            schema,
        )
        for batch in _read_groups(file, (group.id for group in fragment.row_groups), read)
    )


def _with_arrow_types(frame: Any, options: str) -> Any:
    """Arrow has no integers of 128 bits, and would get the addresses of Python's objects."""
    polars = sys.modules["polars"]
    schema = frame.collect_schema()
    changed = []
    for name, kind in schema.items():
        if kind == polars.Object:
            cells = (
                frame.lazy().select(polars.nth(schema.names().index(name))).head(BATCH_ROWS).collect()[:, 0]
            )
            if may_be_read(name, schema.names(), cells, options):
                raise ValueError(
                    f"column {name!r} holds Python objects; turn them into strings, bytes or lists"
                )
        elif (held := _without_wide_integers(kind)) == kind:
            continue
        elif may_be_read(name, schema.names(), (), options):
            # Those that a decimal cannot hold are refused, and never nulled.
            changed.append(polars.nth(schema.names().index(name)).cast(held))
            continue
        changed.append(polars.lit(None).alias(name))
    return frame.with_columns(changed)


def _without_wide_integers(kind: Any) -> Any:
    polars = sys.modules["polars"]
    if isinstance(kind, polars.Struct):
        return polars.Struct({field.name: _without_wide_integers(field.dtype) for field in kind.fields})
    if isinstance(kind, polars.Array):
        return polars.Array(_without_wide_integers(kind.inner), kind.size)
    if isinstance(kind, polars.List):
        return polars.List(_without_wide_integers(kind.inner))
    return polars.Decimal(38, 0) if str(kind) in ("Int128", "UInt128") else kind


def _scan_duckdb(relation: Any, options: str, is_packed: bool) -> Iterator[pa.Table]:
    """DuckDB's export drops the zones of times, pads bits, and changes large integers of 128 bits or more."""
    casts = []
    for name, kind in zip(relation.columns, map(str, relation.types), strict=True):
        is_named = may_be_read(name, relation.columns, (), options)
        may_be_vectors = kind == "BIT" and "vector" not in relation.columns and is_packed
        if DUCKDB_BITS.search(kind) and (is_named or may_be_vectors):
            raise ValueError(f"column {name!r} has the type BIT; cast it to BLOB or VARCHAR")
        if not is_named:
            continue
        if DUCKDB_ZONED_TIME.search(kind):
            raise ValueError(f"column {name!r} holds times of day with a zone; cast them to TIME or VARCHAR")
        if DUCKDB_ENDLESS_INTEGER.search(kind):
            raise ValueError(f"column {name!r} holds integers of any size; cast them to VARCHAR")
        if (held := DUCKDB_WIDE_INTEGER.sub("DECIMAL(38, 0)", kind)) != kind:
            column = '"' + name.replace('"', '""') + '"'
            casts.append(f"CAST({column} AS {held}) AS {column}")
    # A relation of its own, since the caller's would go on after any rows that it has fetched.
    relation = relation.project(f"* REPLACE ({', '.join(casts)})" if casts else "*")
    pieces = _run_to_marked_end(relation) if _duckdb_cuts_streams() else _run_relation(relation)
    yield without_rows(next(pieces).schema, has_order=lambda _: True)  # Its dictionaries are enums.
    yield from pieces


def _duckdb_cuts_streams() -> bool:
    return int(sys.modules["duckdb"].__version__.partition(".")[0]) < DUCKDB_WITH_WHOLE_STREAMS


def _refuse_duckdb_sources(frame: Any) -> None:
    """No row marks the end of such a source, and polars itself may run the query that cuts it short."""
    if DUCKDB_FOR_POLARS not in sys.modules or not _duckdb_cuts_streams():
        return
    if "PYTHON SCAN" in frame.explain(optimized=False) and DUCKDB_FOR_POLARS in _modules_of_sources(frame):
        raise ValueError(
            "it reads a lazy frame of DuckDB 1, which any other query of its connection cuts short",
            "pass the relation itself, or make the frame with .pl() and without lazy=True",
        )


def _modules_of_sources(frame: Any) -> Iterator[str | None]:
    """The text of a plan has one name for all sources in Python. polars wraps the function of each."""
    plan = frame._ldf.visit()
    nodes = [plan.get_node()]
    while nodes:
        plan.set_node(nodes.pop())
        nodes += (inputs := plan.get_inputs())
        with suppress(NotImplementedError):  # It cannot show some kinds of files.
            if not inputs and type(source := plan.view_current_node()).__name__ == "PythonScan":
                for cell in getattr(source.options[0], "__closure__", None) or ():
                    yield getattr(cell.cell_contents, "__module__", None)


def _run_relation(relation: Any) -> Iterator[pa.Table]:
    if hasattr(relation, "to_arrow_reader"):
        relation = relation.to_arrow_reader(QUERY_BATCH_ROWS)  # Its own batches have a million rows.
    reader = pa.RecordBatchReader.from_stream(relation)
    return _in_pieces(reader.schema, reader)


def _run_to_marked_end(relation: Any) -> Iterator[pa.Table]:
    """Any other query of its connection ends the stream without an error, so an added row must come last."""
    width = len(relation.columns)
    last = relation.limit(0).aggregate("count(*)").project("NULL, " * width + "true")
    # The window keeps that row last, whatever the connection's settings.
    marked = (
        relation.project("*, false AS nearjoin_end")
        .union(last)
        .project("* REPLACE (nearjoin_end AND row_number() OVER () > 0 AS nearjoin_end)")
    )
    has_ended = False
    for piece in _run_relation(marked):
        has_ended = len(piece) > 0 and piece[width][-1].as_py()
        yield piece.remove_column(width).rename_columns(relation.columns).slice(0, len(piece) - has_ended)
    if not has_ended:
        raise ValueError("another query of its connection has ended it", "give each thread its own cursor()")


def _sink_polars(frame: Any) -> Iterator[pa.RecordBatch]:
    """A sink raises a panic, where polars' own stream would end as if it had no more rows."""
    pieces: SimpleQueue[Any] = SimpleQueue()
    stops: SimpleQueue[bool] = SimpleQueue()

    def offer(piece: Any) -> bool:
        pieces.put(piece)
        if stop := stops.get():
            stops.put(stop)
        return stop

    def run_query() -> None:
        try:
            frame.sink_batches(offer, chunk_size=QUERY_BATCH_ROWS, engine="streaming")
            pieces.put(None)
        except BaseException as error:
            pieces.put(error)

    Thread(target=run_query, daemon=True).start()
    try:
        while (piece := pieces.get()) is not None:
            if isinstance(piece, BaseException):
                raise piece
            stops.put(False)
            yield from pa.RecordBatchReader.from_stream(piece)
    finally:
        stops.put(True)


def _scan_polars(frame: Any) -> Iterator[pa.Table]:
    """Only a variable stops polars from decoding two row groups of Parquet for each core at once."""
    own_setting = os.environ.get(POLARS_READ_AHEAD)
    os.environ[POLARS_READ_AHEAD] = own_setting or "1"
    try:
        empty = sys.modules["polars"].DataFrame(schema=frame.collect_schema())
        yield from _in_pieces(pa.RecordBatchReader.from_stream(empty).schema, _sink_polars(frame))
    except sys.modules["polars"].exceptions.PanicException as error:
        raise ValueError(*error.args) from error
    finally:
        if own_setting is None:
            os.environ.pop(POLARS_READ_AHEAD, None)
