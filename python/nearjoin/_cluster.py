"""Jobs that outlive the call, and a cluster to try them on."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Unpack

import nearjoin_engine
from nearjoin._checks import checked
from nearjoin._errors import UsageError
from nearjoin._iceberg import as_output
from nearjoin._iceberg.places import FOLDER_SUFFIX, IcebergTable
from nearjoin._inputs import HasSchema, Scan, locate_stored
from nearjoin._options import ClientOptions, JoinOptions, K, Location, Locations, as_k
from nearjoin._process import run
from nearjoin._result import Result
from nearjoin._storage import private_folder


@checked
def submit(
    queries: Locations | HasSchema | Scan,
    base: Locations | HasSchema | Scan,
    k: K = None,
    *,
    out: Location | IcebergTable,
    cluster: Location,
    exclude: Location | HasSchema | Scan | None = None,
    **options: Unpack[JoinOptions],
) -> str:
    """Starts a join of stored tables, and returns its job id once the cluster has accepted it.

    An Iceberg table gets the result only in `wait`.
    """
    tables = {"queries": queries, "base": base, "exclude": exclude}
    for_iceberg = iceberg.arguments(tables) if (iceberg := as_output(out, options)) else {}
    arguments = locate_stored({**tables, "out": out, "cluster": cluster, **options}) | for_iceberg
    return str(run(["join", *as_k(k), "--detach"], arguments)["job_id"])


@checked
def wait(
    job_id: str,
    cluster: Location,
    *,
    out: IcebergTable | None = None,
    progress: bool = True,
    **options: Unpack[ClientOptions],
) -> Result:
    """Follows a join until it ends. Ctrl-C ends the wait, not the job.

    A job for an Iceberg table needs that as `out`, and is committed to it once, however often it is awaited.
    """
    report = run(["wait"], {"job_id": job_id, "cluster": cluster, **options}, progress)
    if iceberg := as_output(out, options):
        return Result(*iceberg.commit(report))
    if report["out"].endswith(FOLDER_SUFFIX):
        raise UsageError(
            f"job {job_id} is for an Iceberg table", "pass that as `out`, to commit the job", job_id
        )
    return Result(report)


@checked
def cancel(job_id: str, cluster: Location, **options: Unpack[ClientOptions]) -> None:
    """Raises `UsageError` if it is too late."""
    run(["cancel"], {"job_id": job_id, "cluster": cluster, **options})


@checked
@contextmanager
def local_cluster(
    workers: int,
    *,
    threads: int | None = None,
    memory: int | str | None = None,
    scratch: Location | None = None,
    scratch_size: int | str | None = None,
    cache: Location | None = None,
    cache_size: int | str | None = None,
) -> Iterator[Path]:
    """Runs a coordinator and `workers` processes on this machine, and gives what to pass as `cluster`."""
    stop_and_remove = '"$0" cluster down --dir "$1"; rm -rf -- "$1"'
    guard = ["/bin/sh", "-c", stop_and_remove, str(nearjoin_engine.program())]
    with private_folder("nearjoin-cluster-", None, guard) as folder:
        machine = {"threads": threads, "memory": memory, "scratch": scratch, "scratch_size": scratch_size}
        machine |= {"cache": cache, "cache_size": cache_size}
        started = run(["cluster", "up"], {"dir": folder, "workers": workers, **machine})
        try:
            yield Path(started["cluster_file"])
        finally:
            run(["cluster", "down"], {"dir": folder})
