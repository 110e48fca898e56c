"""Finds, for each of the caller's tables, a place where the program can read it."""

import itertools
import re
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
import pyarrow as pa

from nearjoin._bare_rows import is_pandas, read_matrix
from nearjoin._copies import Copy, write_copy
from nearjoin._errors import Error, InputError, UsageError
from nearjoin._frames import (
    CONVERSION_ERRORS,
    align_dims,
    in_pieces,
    read_frame,
    require_bare_vectors,
)
from nearjoin._iceberg.places import is_read_in_place, is_table
from nearjoin._iceberg.settings import encryption_variables, s3_environment
from nearjoin._options import Locations, as_arguments, is_stored
from nearjoin._row_numbers import PREFIXES, find_numbering, have_same_start
from nearjoin._spent import refusing_spent
from nearjoin._storage import HandOverFolder, store_error
from nearjoin._streams import delta_location, is_instance, is_query, open_stream, select_from_delta
from nearjoin._turns import turn_to_read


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

TABLES = ("queries", "base", "table", "exclude")
OWN_PREFIXES = PREFIXES | {"table": "base_"}  # A deduplication's table takes the base's options.

PAIR_COLUMNS = ("query_id", "base_id")
QUOTED_OR_BRACKET = re.compile(r"""'[^']*'|"[^"]*"|`[^`]*`|([()])""")


class HandedOver(NamedTuple):
    arguments: dict[str, Any]  # With a place that the program can read for each table.
    copies: dict[str, str]  # The name of the argument that each file stands in for.
    share_rows: bool  # The two tables are known to have the same rows under the same row numbers.
    row_counts: dict[str, int]  # Of the tables that were copied.


def hand_over(arguments: Mapping[str, Any], folder: HandOverFolder) -> HandedOver:
    arguments = dict(arguments)
    if is_join := "queries" in arguments:
        arguments["queries"] = align_dims(arguments["queries"], arguments["base"])
    given, (arguments, on_s3) = arguments, _locate(arguments)
    if isinstance(arguments.get("exclude"), list | tuple) and is_stored(arguments["exclude"]):
        raise UsageError("exclude is one table, not a list of paths", "pass their folder, or a glob")
    names = [
        *(PREFIXES if is_join else ["table"]),
        *(["exclude"] if arguments.get("exclude") is not None else []),
    ]
    copies: dict[str, Copy] = {}
    # Running a query ends the open stream of its DuckDB connection, as if that had no more rows.
    for name in sorted(names, key=lambda name: is_query(arguments[name])):
        if name == "base" and "queries" in copies and _is_self_join(arguments):
            copies[name] = copies["queries"]  # A stream can be read only once.
        elif not is_stored(arguments[name]):
            with _reading(name), turn_to_read(arguments[name]):
                copies[name] = _copy(arguments, name, folder)
    share_rows = not is_join or _require_shared_ids(
        arguments, {name: copies[name] for name in PREFIXES if name in copies}, given, on_s3
    )
    urls = {name: copy.url for name, copy in copies.items()}
    row_counts = {name: copy.rows for name, copy in copies.items()}
    arguments |= _reach_s3(given | urls, on_s3)
    return HandedOver(arguments | urls, {url: name for name, url in urls.items()}, share_rows, row_counts)


def locate_stored(arguments: Mapping[str, Any]) -> dict[str, Any]:
    """The same for an index, or a job that outlives the call, which no temporary copy can serve."""
    located, on_s3 = _locate(arguments)
    for name in TABLES:
        if located.get(name) is not None and not is_stored(located[name]):
            raise TypeError(f"{name} must be a stored table here, not {type(located[name]).__name__}")
    _require_shared_ids(located, {}, arguments, on_s3)
    return located | _reach_s3(arguments, on_s3)


def _locate(arguments: Mapping[str, Any]) -> tuple[dict[str, Any], list[Any]]:
    """Names the tables that the program reads in place. Also gives the Iceberg tables with files on S3."""
    located, on_s3 = dict(arguments) | _read_filters(arguments), []
    # Another thread may move a table to a later snapshot, so each is asked once, however many names it has.
    tables = {id(table): table for name in TABLES if (table := arguments.get(name)) is not None}
    for key, table in tables.items():
        names = [name for name in TABLES if id(arguments.get(name)) == key]
        if is_instance(table, "deltalake", "DeltaTable"):
            located |= _locate_delta_table(table, names, arguments)
        elif is_read_in_place(table):
            scan = table.scan() if is_table(table) else table
            for name in names:
                options, has_files_on_s3 = _plan_iceberg_scan(located | {name: scan}, name)
                located |= options
                if has_files_on_s3:
                    on_s3.append(table)
    return located, on_s3


def _reach_s3(arguments: Mapping[str, Any], on_s3: list[Any]) -> dict[str, object]:
    """A cluster's nodes have their own settings."""
    tables = [arguments.get(name) for name in (*TABLES, "out", "index")]
    if arguments.get("cluster") is not None:
        return {}
    return {"environment": s3_environment(tables, on_s3) | encryption_variables(arguments.get("out"))}


def _plan_iceberg_scan(arguments: Mapping[str, Any], name: str) -> tuple[dict[str, object], bool]:
    from nearjoin._iceberg.reading import plan_scan

    prefix = OWN_PREFIXES.get(name, f"{name}_")
    with _reading(name):
        scan = plan_scan(arguments[name], name, arguments.get(prefix + "version"))
    located = {"version": None, "scan": scan.choice, "listing": scan.listing}
    if scan.condition is not None:
        has_ids = arguments.get(prefix + "id_column") or arguments.get("id_column") or scan.columns > 1
        if name in OWN_PREFIXES and (not has_ids or _id_rule(arguments, name)[1]):
            raise UsageError(
                f"the row numbers of {name} could be those of its scan or of its whole table",
                f"for the table's, pass the scan's filter as {prefix}where",
            )
        own = arguments.get(prefix + "where")
        if own is not None and _closes_unopened_bracket(own):
            raise UsageError(f"{prefix}where closes a bracket that it has not opened")
        located["where"] = scan.condition if own is None else f"({scan.condition}) AND ({own})"
    for option, column in scan.unselected.items() if name in OWN_PREFIXES else ():
        if not (arguments.get(option) or arguments.get(prefix + option)):
            raise UsageError(
                f"the scan of {name} does not select {column!r}, but filters by it",
                f"name the column that you mean as {prefix}{option}",
            )
    options = {prefix + option: value for option, value in located.items()}
    return {name: scan.place, **options}, scan.has_files_on_s3


def _closes_unopened_bracket(condition: str) -> bool:
    steps = (1 if bracket == "(" else -1 for bracket in QUOTED_OR_BRACKET.findall(condition) if bracket)
    return -1 in itertools.accumulate(steps)


def _locate_delta_table(table: Any, names: list[str], arguments: Mapping[str, Any]) -> dict[str, object]:
    """The program reads a Delta table in place, unless it takes the caller's own settings to reach it."""
    place, version = delta_location(table), table.version()
    located: dict[str, object] = {}
    for name in OWN_PREFIXES.keys() & names:
        option = OWN_PREFIXES[name] + "version"
        if arguments.get(option) not in (None, version):
            raise UsageError(f"{name} is at version {version}, but {option} is {arguments[option]}")
        located |= {option: None} if place is None else {name: place, option: version}
    return located


def _read_filters(arguments: Mapping[str, Any]) -> dict[str, str]:
    """Only the text of a condition in a file tells which columns the job reads."""
    texts = {}
    for option, where in arguments.items():
        if option.endswith("where") and isinstance(where, str) and where.startswith("@"):
            with suppress(OSError, ValueError):  # The program names the cause.
                texts[option] = Path(where[1:]).read_bytes().decode("utf-8-sig").strip() or where
    return texts


def _id_rule(arguments: Mapping[str, Any], name: str) -> tuple[str, bool]:
    """The id column, and whether row numbers take its place."""
    own_column = arguments.get(OWN_PREFIXES[name] + "id_column")
    row_ids = arguments.get(OWN_PREFIXES[name] + "row_ids") or (arguments.get("row_ids") and not own_column)
    return own_column or arguments.get("id_column") or "id", bool(row_ids)


def _column_options(arguments: Mapping[str, Any]) -> str:
    """Text that has the name of every column which the job is told to read."""
    naming = {
        key: value
        for key, value in arguments.items()
        if key.endswith(("column", "columns", "where", "_on", "prefer"))
    }
    return " ".join(["id vector", *(word.partition("=")[2] for word in as_arguments(naming))])


def _is_self_join(arguments: Mapping[str, Any]) -> bool:
    is_read_alike = _id_rule(arguments, "queries") == _id_rule(arguments, "base")
    return arguments["queries"] is arguments["base"] and (is_read_alike or not is_pandas(arguments["base"]))


@contextmanager
def _reading(name: str) -> Iterator[None]:
    try:
        yield
    except (*CONVERSION_ERRORS, *_query_errors()) as error:
        if isinstance(error, Error | _NotATableError):
            raise
        raise InputError(f"{name} cannot be read: {'; '.join(map(str, error.args))}") from error
    except OSError as error:
        raise store_error(f"hand over {name}", error) from error
    except RuntimeError as error:
        if isinstance(error.__cause__, KeyboardInterrupt):  # DuckDB wraps it.
            raise KeyboardInterrupt from error
        raise


def _query_errors() -> list[type[Exception]]:
    bases = {"polars.exceptions": "PolarsError", "duckdb": "Error", "deltalake.exceptions": "DeltaError"}
    return [getattr(sys.modules[module], base) for module, base in bases.items() if module in sys.modules]


class _NotATableError(TypeError):
    pass


def _copy(arguments: Mapping[str, Any], name: str, folder: HandOverFolder) -> Copy:
    rows = _read_pairs(arguments[name]) if name == "exclude" else _read(arguments, name)
    if not isinstance(rows, np.ndarray):
        may_be_empty = name != "exclude" and bool(arguments.get("allow_empty"))
        rows = refusing_spent(arguments[name], name, rows, may_be_empty)
    return write_copy(rows, name, folder)


def _read(arguments: Mapping[str, Any], name: str) -> Iterator[pa.Table] | np.ndarray:
    """Gives a matrix, or a table in one or more pieces."""
    table = arguments[name]
    if is_pandas(table):
        return _read_pandas(arguments, name)
    if (
        pieces := open_stream(table, _column_options(arguments), bool(arguments.get("vector_type")))
    ) is not None:
        return pieces
    if not (isinstance(table, list | tuple) or hasattr(table, "__array__")):
        advice = _advice(table, name)
        raise _NotATableError(
            f"{name} must be a path, a matrix or a table, not {type(table).__name__}; {advice}"
        )
    rows = read_matrix(table, name, arguments.get("vector_type"))
    return rows if isinstance(rows, np.ndarray) else iter([pa.table({"vector": rows})])


def _read_pandas(arguments: Mapping[str, Any], name: str) -> Iterator[pa.Table] | np.ndarray:
    rows = read_frame(arguments[name], name, *_id_rule(arguments, name), _column_options(arguments))
    if isinstance(rows, np.ndarray):
        return rows
    first = next(rows)
    # One copy may serve both sides.
    sides = [prefix for side, prefix in OWN_PREFIXES.items() if arguments.get(side) is arguments[name]]
    for column in {arguments.get(side + "vector_column") or arguments.get("vector_column") for side in sides}:
        require_bare_vectors(arguments[name], first.schema, column or "vector", arguments.get("vector_type"))
    return itertools.chain([first], rows)


def _read_pairs(pairs: Any) -> Iterator[pa.Table]:
    if is_instance(pairs, "deltalake", "DeltaTable"):
        pairs = select_from_delta(pairs, PAIR_COLUMNS)
    pieces = (
        in_pieces(pairs, PAIR_COLUMNS) if is_pandas(pairs) else open_stream(pairs, " ".join(PAIR_COLUMNS))
    )
    if pieces is None:
        raise InputError(
            f"exclude must be a table of query_id and base_id, not {type(pairs).__name__}",
            'pass pandas.DataFrame(exclude, columns=["query_id", "base_id"])',
        )
    return pieces


def _advice(table: object, name: str) -> str:
    if hasattr(table, "toarray"):
        return f"pass {name}.toarray()"
    if isinstance(table, Mapping):
        return f"pass pandas.DataFrame({name})"
    if isinstance(table, Iterator):
        return f"for Arrow batches, pass pyarrow.RecordBatchReader.from_batches(schema, {name})"
    return "write it as Parquet first"


def _require_shared_ids(
    arguments: dict[str, Any], copies: Mapping[str, Copy], given: Mapping[str, Any], on_s3: list[Any]
) -> bool:
    """Refuses exclude_self on row numbers of unrelated tables. True if they are known to be related."""
    is_read_alike = _id_rule(arguments, "queries") == _id_rule(arguments, "base")
    if is_read_alike and "queries" in copies and copies["queries"] is copies.get("base"):
        return True
    if not arguments.get("exclude_self"):
        return False
    has_same_files = arguments.get("query_listing") == arguments.get("base_listing")
    tables = {name: copies.get(name) or arguments[name] for name in PREFIXES}
    is_one_version = has_same_files and arguments.get("query_version") == arguments.get("base_version")
    if is_one_version and is_read_alike and not copies and tables["queries"] == tables["base"]:
        return True
    found = {
        name: find_numbering(
            table, OWN_PREFIXES[name], arguments, partial(s3_environment, [given[name]], on_s3)
        )
        for name, table in tables.items()
    }
    if any(each.is_empty for each in found.values()):
        return False
    numbered = [name for name in tables if _id_rule(arguments, name)[1] or found[name].by_position]
    is_one_version = has_same_files and found["queries"].version == found["base"].version
    may_be_binary = arguments.get("vector_type") is not None
    if numbered and not (
        len(numbered) == 2
        and is_one_version
        and have_same_start(tables["queries"], tables["base"], may_be_binary)
    ):
        raise UsageError(
            f"exclude_self compares ids, but those of {numbered[0]} are its row numbers, "
            "which may name other rows in the other table",
            'give both tables ids: with rows = pandas.DataFrame(matrix).rename_axis("id"), '
            "join rows.iloc[100:200] with rows",
        )
    for name, prefix in PREFIXES.items():
        # A job that names the column is refused where it would go by row numbers.
        if found[name].by_position is None and not numbered:
            arguments[prefix + "id_column"] = _id_rule(arguments, name)[0]
    return bool(numbered)
