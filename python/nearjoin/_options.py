"""The keyword arguments. Each is the command's option of the same name; None leaves it at its default."""

import datetime
import os
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Literal, TypedDict
from uuid import UUID

import numpy as np

from nearjoin._errors import UsageError

Location = str | os.PathLike[str]
"""A path, or an s3:// URL."""

Locations = Location | Sequence[Location]

K = int | Literal["all"] | None
Columns = str | Sequence[str]
PartitionValue = str | bool | int | float | Decimal | UUID | datetime.date | np.datetime64 | None


class ClientOptions(TypedDict, total=False):
    credentials: Location | None
    patience: float | None


class _BaseOptions(ClientOptions, total=False):
    metric: Literal["cosine", "dot", "l2", "hamming"] | None
    lists: int | None
    seed: int | None
    allow_empty: bool | None

    id_column: str | None
    vector_column: str | None
    vector_type: Literal["bfloat16", "float16", "float32", "int8", "int16", "bits"] | None
    use_dims: int | None
    row_ids: bool | None
    invalid: Literal["fail", "skip"] | None
    base_id_column: str | None
    base_vector_column: str | None
    base_row_ids: bool | None
    base_version: int | None
    base_columns: Columns | None
    base_where: str | None

    job_id: str | None
    threads: int | None
    memory: int | str | None
    scratch: Location | None
    scratch_size: int | str | None
    min_workers: int | None
    deadline: str | datetime.time | datetime.datetime | datetime.timedelta | None
    priority: int | None


class IndexOptions(_BaseOptions, total=False):
    runs: int | None
    compact: bool | None
    deletion_vectors: bool | None


class _SearchOptions(_BaseOptions, total=False):
    query_columns: Columns | None
    query_where: str | None

    partition: str | Mapping[str, PartitionValue] | None

    where: str | None
    match_on: Columns | Mapping[str, str] | None
    differ_on: Columns | Mapping[str, str] | None
    min_score: float | None
    max_distance: float | None

    approx: bool | None
    recall: float | None
    nprobe: int | None

    stripes: int | None
    copies: int | None
    block_rows: int | None
    passes: int | None
    no_prune: bool | None
    stream: Literal["queries", "base"] | None
    force_scratch: bool | None
    stripe_by: Literal["chunks", "lists"] | None


class DedupOptions(_SearchOptions, total=False):
    prefer: Columns | None


class JoinOptions(_SearchOptions, total=False):
    query_id_column: str | None
    query_vector_column: str | None
    query_row_ids: bool | None
    query_version: int | None

    distinct_on: Columns | None
    exclude_self: bool | None
    keep_unmatched: bool | None

    calibrate_on: Literal["quarter", "all"] | None
    index: Location | None


SWITCHES = {name for name, kind in JoinOptions.__annotations__.items() if kind == bool | None}


def is_stored(table: object) -> bool:
    """Whether it is a path, or several."""
    places = table if isinstance(table, list | tuple) and table else [table]
    return all(isinstance(place, str | os.PathLike) for place in places)


def as_arguments(options: Mapping[str, object]) -> list[str]:
    """Joins each value to its option, so that a value which starts with a dash stays a value."""
    arguments = []
    for name, value in options.items():
        option = "--" + name.replace("_", "-")
        if isinstance(value, bool | np.bool_):
            arguments += [option] if value else []
        elif value is not None:
            arguments += (f"{option}={word}" for word in _words(name, value))
    return arguments


def as_k(k: K) -> list[str]:
    """The program must know whether the caller chose it."""
    return [] if k is None else ["-k", str(k)]


def _words(name: str, value: object) -> list[str]:
    if isinstance(value, datetime.timedelta):
        seconds = round(value.total_seconds())
        return [f"{seconds}s" if seconds > 0 else str(datetime.datetime.now(datetime.UTC) + value)]
    if isinstance(value, datetime.time) and value.tzinfo is not None and value.utcoffset() is None:
        # A zone's offset depends on the day, so a time alone prints without it.
        now = datetime.datetime.now(value.tzinfo)
        today = datetime.datetime.combine(now.date(), value)
        return [str(today if today > now else today + datetime.timedelta(days=1))]
    if isinstance(value, Mapping):
        if any(_is_missing(item) or "=" in str(key) for key, item in value.items()):
            raise UsageError(
                f"{name} cannot have None, NaN or NaT as a value, or '=' in a key: {dict(value)!r}"
            )
        return [
            f"{_word(key)}={_word(item) if isinstance(item, str) else item}" for key, item in value.items()
        ]
    items = value if isinstance(value, Iterable) and not isinstance(value, str | os.PathLike) else [value]
    words = list(map(_word, items))
    if items is value and name.endswith(("_columns", "_on")) and any("," in word for word in words):
        raise UsageError(f"{name} cannot name a column that has a comma in its name: {words!r}")
    if "" in words:
        raise UsageError(f"{name} is an empty string", "pass None to leave an option at its default")
    return words


def _is_missing(item: object) -> bool:
    return not isinstance(item, str | os.PathLike) and str(item).lower() in ("none", "nan", "nat", "<na>")


def _word(item: object) -> str:
    if isinstance(item, np.floating):
        return str(float(item))  # The few digits that tell a float32 stand for another double.
    if isinstance(item, str | os.PathLike):
        return str.__str__(os.fspath(item))  # A member of an enum of strings prints as its name.
    return str(item)
