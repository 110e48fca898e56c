"""Jobs that return once they have committed."""

import re
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any, Unpack

from nearjoin._checks import checked
from nearjoin._errors import Error, UsageError
from nearjoin._iceberg import as_output
from nearjoin._iceberg.places import IcebergTable
from nearjoin._inputs import HasSchema, Scan, TableLike, hand_over, locate_stored
from nearjoin._options import DedupOptions, IndexOptions, JoinOptions, K, Location, Locations, as_k
from nearjoin._output import Output
from nearjoin._process import NOTE_OF_EXIT, NOTE_OF_OFFER, Report, if_interrupted, run
from nearjoin._result import Inputs, Result
from nearjoin._storage import HAND_OVER_SUFFIX, can_be_scratch, keep_after_the_cluster, temporary_folder


@dataclass(frozen=True)
class Index:
    """An index in the store. Pass it as `join(..., index=...)`."""

    out: str
    report: Report = field(repr=False)

    def __fspath__(self) -> str:
        return self.out


@checked
def join(
    queries: TableLike,
    base: TableLike,
    k: K = None,
    *,
    out: Location | IcebergTable | None = None,
    exclude: TableLike | None = None,
    cluster: Location | None = None,
    progress: bool = True,
    **options: Unpack[JoinOptions],
) -> Result:
    """Finds the `k` nearest rows of `base` for every row of `queries`.

    Args:
        queries, base: A path, glob or s3:// URL, or a list of them; a table of Arrow, pandas, polars,
            DuckDB, Delta, Iceberg or Lance; or a matrix, whose ids are its row numbers.
        k: By default 20. Under a threshold, the default fails the job if a query has more matches,
            and "all" gives every match.
        out: The path of a Delta table or of a file ending in .parquet, or a PyIceberg table. By default
            the result is only returned.
        exclude: A table, in any such form, of the `query_id` and `base_id` of pairs to leave out.
        cluster: A cluster's address or its cluster.json. By default the job runs on this machine.
        progress: Print the progress of long jobs on standard error.
        **options: The options of `nearjoin join`, such as `metric="l2"` or `match_on=["country"]`.
            Tables in memory, and a result with no `out`, are also handed over in `scratch`. For that
            it may be an s3:// prefix, and a cluster must serve it. Its workers keep their own scratch.

    Raises:
        nearjoin.Error: Or one of its subclasses, which tell bad usage, bad input and "try again" apart.
    """
    tables = {"queries": queries, "base": base, "exclude": exclude}
    return _search(["join", *as_k(k)], tables, out, cluster, progress, dict(options))


@checked
def dedup(
    table: TableLike,
    *,
    out: Location | IcebergTable | None = None,
    cluster: Location | None = None,
    progress: bool = True,
    **options: Unpack[DedupOptions],
) -> Result:
    """Gives each row's `id`, whether to `keep` it, and if not its `duplicate_of` and `score`.

    A row is dropped if it meets `min_score` or `max_distance` with any row before it. Rows are in the order
    of `prefer`, such as `"quality DESC, day"`, and then of their ids. `where` is a filter on the table. The
    other arguments are as in `join`.
    """
    own: dict[str, Any] = dict(options)
    if isinstance(own.get("prefer"), set | frozenset):
        raise TypeError("prefer is an order, so it must be a list and not a set")
    filters = [own.pop(name, None) for name in ("where", "base_where", "query_where")]
    if len(given := [each for each in filters if each is not None]) > 1:
        raise UsageError("where, base_where and query_where are one filter here", "pass only one of them")
    own["base_where"] = given[0] if given else None
    return _search(["dedup"], {"table": table}, out, cluster, progress, own)


def _search(
    command: list[str],
    tables: dict[str, Any],
    out: Location | IcebergTable | None,
    cluster: Location | None,
    progress: bool,
    options: dict[str, Any],
) -> Result:
    scratch = options.pop("scratch", None)
    iceberg = as_output(out, options)
    for_iceberg = iceberg.arguments(tables) if iceberg else {}
    with (
        ExitStack() as after_the_job,
        temporary_folder(scratch, for_cluster=cluster is not None, suffix=HAND_OVER_SUFFIX) as folder,
    ):
        if cluster is None and scratch is not None and can_be_scratch(folder, options.get("scratch_size")):
            options["scratch"] = scratch
        target = out if out is not None else folder.url("result.parquet")
        arguments, copies, share_rows, row_counts = hand_over(
            {**tables, "out": target, "cluster": cluster, **options}, folder
        )
        arguments |= for_iceberg
        if copies and options.get("job_id") is not None:  # A retry has the same rows in another folder.
            arguments |= {"copies_folder": folder.url(""), "copies_digest": folder.digest()}
        try:
            with folder.guard_writer() as held:
                report = run(
                    command, arguments, progress, copies, inherited=[held], keeps_out=out is not None
                )
        except Error as error:
            if iceberg and error.job_id:
                iceberg.tidy(for_iceberg["partition"])
            stand_ins = [folder.url(""), *copies.values()]
            is_unreachable = re.search("serve|exist|found|denied|No such", error.message)
            if cluster is not None and is_unreachable and any(name in error.message for name in stand_ins):
                error.add_note(
                    "Tables in memory go through a folder: pass a `scratch` that the cluster serves, "
                    "and whose group has the cluster's user."
                )
            if "was used before" in error.message and (copies or out is None):
                error.add_note("A retry also needs an `out`, and the same rows in its tables in memory.")
            raise
        after_the_job.enter_context(if_interrupted(NOTE_OF_OFFER if iceberg else NOTE_OF_EXIT[0]))
        inputs = Inputs(share_rows, row_counts)
        if out is None:
            unstored = dict.fromkeys(["out", "version", "skipped_list"])
            return Result(report | unstored, Output(report).read(), inputs)
        if not iceberg:
            return Result(report, inputs=inputs)
        committed = iceberg.commit(report)
        after_the_job.enter_context(if_interrupted(NOTE_OF_EXIT[0]))
        return Result(*committed, inputs)


@checked
def index(
    base: Locations | HasSchema | Scan,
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
    report = run(
        ["index"], locate_stored({"base": base, "out": out, "cluster": cluster, **options}), progress
    )
    keep_after_the_cluster(report)
    return Index(report["out"], report)
