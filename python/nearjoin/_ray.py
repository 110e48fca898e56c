"""Borrows workers from Ray."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Unpack

from nearjoin._borrowed import BorrowOptions, borrow
from nearjoin._checks import checked
from nearjoin._errors import UsageError
from nearjoin_engine.keeper import Ticket, keep, share


@checked
@contextmanager
def ray_cluster(
    workers: int, *, threads: int = 1, memory: int | None = None, **options: Unpack[BorrowOptions]
) -> Iterator[Path]:
    """Runs `workers` workers as tasks of Ray, and gives what to pass as `cluster`.

    Args:
        threads: The CPUs to ask of Ray for each worker.
        memory: The bytes to ask for each. By default, its CPUs' share of a node's memory.
    """
    import ray

    def require_ray() -> None:
        if not ray.is_initialized():  # Ray would start a cluster of its own, and leave it running.
            raise UsageError("this process is not connected to Ray", "call ray.init() first")

    require_ray()
    if threads < 1:
        raise UsageError(f"threads must be at least 1, not {threads}")
    if memory is None:
        nodes = [node["Resources"] for node in ray.nodes() if node["Alive"]]
        shares = [node["memory"] // node["CPU"] * threads for node in nodes if node.get("CPU", 0) >= threads]
        if not shares:
            raise UsageError(
                f"no node of Ray has {threads} CPUs",
                "pass fewer `threads`, or `memory` if Ray will add such nodes",
            )
        memory = int(min(shares))
    task = ray.remote(num_cpus=threads, memory=memory, max_retries=0, scheduling_strategy="SPREAD")(keep)
    size = share(threads, memory)
    launched: dict[Ticket, Any] = {}

    def launch(ticket: Ticket) -> str:
        require_ray()
        launched[ticket] = task.remote(ticket, size)
        try:
            return str(ray.get(launched[ticket]))
        finally:
            del launched[ticket]

    def cancel() -> None:
        for reference in list(launched.values()):
            ray.cancel(reference, force=True)

    with borrow(ray.util.get_node_ip_address(), workers, launch, cancel, options) as cluster:
        yield cluster
