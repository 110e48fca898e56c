"""Calls in several threads may share a DuckDB connection, which has only one stream at a time."""

import os
import threading
from contextlib import AbstractContextManager, nullcontext
from typing import Any

from nearjoin._streams import is_instance

_LOCKS: dict[int, AbstractContextManager[Any]] = {}  # By process, since a fork may copy one that is held.


def turn_to_read(table: Any) -> AbstractContextManager[Any]:
    may_use_duckdb = is_instance(table, "duckdb", "DuckDBPyRelation") or (
        is_instance(table, "polars", "LazyFrame") and "PYTHON SCAN" in table.explain(optimized=False)
    )
    # A thread that Python has not started may run a function of the very query that has the turn.
    if not may_use_duckdb or isinstance(threading.current_thread(), threading._DummyThread):
        return nullcontext()
    return _LOCKS.setdefault(os.getpid(), threading.RLock())
