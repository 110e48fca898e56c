"""Jobs that outlive the call, and a cluster to try them on."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Unpack

from nearjoin._options import ClientOptions, JoinOptions, Location, refuse_unknown
from nearjoin._process import run
from nearjoin._result import Result


def submit(
    queries: Location,
    base: Location,
    k: int = 20,
    *,
    out: Location,
    cluster: Location,
    **options: Unpack[JoinOptions],
) -> str:
    """Starts a join of stored tables, and returns its job id once the cluster has accepted it."""
    refuse_unknown(options, JoinOptions)
    places = {"queries": os.fspath(queries), "base": os.fspath(base), "out": out, "cluster": cluster}
    return str(run(["join", "-k", str(k), "--detach"], {**places, **options})["job_id"])


def wait(
    job_id: str, cluster: Location, *, progress: bool = True, **options: Unpack[ClientOptions]
) -> Result:
    """Follows a join until it ends. Ctrl-C ends the wait, not the job."""
    refuse_unknown(options, ClientOptions)
    return Result(run(["wait"], {"job_id": job_id, "cluster": cluster, **options}, progress))


def cancel(job_id: str, cluster: Location, **options: Unpack[ClientOptions]) -> None:
    """Raises `UsageError` if it is too late."""
    refuse_unknown(options, ClientOptions)
    run(["cancel"], {"job_id": job_id, "cluster": cluster, **options})


@contextmanager
def local_cluster(
    workers: int, *, threads: int | None = None, memory: int | str | None = None
) -> Iterator[Path]:
    """Runs a coordinator and `workers` processes on this machine, and gives what to pass as `cluster`."""
    with tempfile.TemporaryDirectory(prefix="nearjoin-cluster-") as folder:
        started = run(
            ["cluster", "up"], {"dir": folder, "workers": workers, "threads": threads, "memory": memory}
        )
        try:
            yield Path(started["cluster_file"])
        finally:
            run(["cluster", "down"], {"dir": folder})
