"""Jobs that return once they have committed."""

import os
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Unpack

from nearjoin._errors import Error
from nearjoin._inputs import TableLike, hand_over
from nearjoin._options import IndexOptions, JoinOptions, Location, refuse_unknown
from nearjoin._process import Report, run
from nearjoin._result import Result, read_output
from nearjoin._storage import Scratch, temporary_folder


@dataclass(frozen=True)
class Index:
    """An index in the store. Pass it as `join(..., index=...)`."""

    out: str
    report: Report = field(repr=False)

    def __fspath__(self) -> str:
        return self.out


def join(
    queries: TableLike,
    base: TableLike,
    k: int = 20,
    *,
    out: Location | None = None,
    cluster: Location | None = None,
    scratch: Location | None = None,
    progress: bool = True,
    **options: Unpack[JoinOptions],
) -> Result:
    """Finds the `k` nearest rows of `base` for every row of `queries`.

    Args:
        queries, base: A path, glob or s3:// URL; an Arrow, pandas or polars table; or a matrix,
            whose ids are its row numbers.
        out: A Delta table to write or, without `cluster`, a file ending in .parquet.
            By default the result is only returned.
        cluster: A cluster's address or its cluster.json. By default the job runs on this machine.
        scratch: The folder or s3:// prefix in which tables in memory, and a result with no `out`, are
            handed over. A cluster must serve it. The default is the system's temporary folder.
        progress: Print the progress of long jobs on standard error.
        **options: The options of `nearjoin join`, such as `metric="l2"` or `match_on=["country"]`.

    Raises:
        nearjoin.Error: Or one of its subclasses, which tell bad usage, bad input and "try again" apart.
    """
    refuse_unknown(options, JoinOptions)
    with temporary_folder(scratch) as folder:
        target = out if out is not None else folder.url("result.parquet" if cluster is None else "result")
        settings = {"out": target, "cluster": cluster, **options}
        report = _run_on(
            ["join", "-k", str(k)], {"queries": queries, "base": base}, settings, folder, progress
        )
        if out is None:
            return Result(report | {"out": None, "version": None}, read_output(report))
    # A single file keeps no versions, so it is read before another job can replace it.
    return Result(report, read_output(report) if report["version"] is None else None)


def index(
    base: Location,
    out: Location,
    *,
    cluster: Location | None = None,
    progress: bool = True,
    **options: Unpack[IndexOptions],
) -> Index:
    """Builds an index of `base` at `out`, or refreshes the one that is there.

    An index belongs to one stored snapshot, so `base` cannot be a table in memory. For those,
    `join(..., approx=True)` builds what it needs by itself.
    """
    refuse_unknown(options, IndexOptions)
    report = run(["index"], {"base": os.fspath(base), "out": out, "cluster": cluster, **options}, progress)
    return Index(report["out"], report)


def _run_on(
    command: list[str],
    tables: Mapping[str, TableLike],
    options: Mapping[str, object],
    folder: Scratch,
    progress: bool,
) -> Report:
    urls: dict[int, str] = {}  # By identity: a self-join's table is written once, and a stream is read once.
    for name, table in tables.items():
        if id(table) not in urls:
            urls[id(table)] = hand_over(table, name, folder)
    try:
        return run(
            command, {name: urls[id(table)] for name, table in tables.items()} | dict(options), progress
        )
    except Error as error:
        if options["cluster"] is not None and folder.url("") in error.message:
            error.add_note(
                "If the cluster cannot reach that temporary folder, pass `scratch`: a place that it serves."
            )
        raise
