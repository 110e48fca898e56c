"""Borrows workers from Spark."""

import math
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Protocol, Unpack, runtime_checkable

from nearjoin._borrowed import BorrowOptions, borrow
from nearjoin._checks import checked
from nearjoin_engine.keeper import Ticket, keep, share
from nearjoin_engine.spark import cores_of_executor


@runtime_checkable
class SparkSession(Protocol):
    @property
    def sparkContext(self) -> Any: ...


@checked
@contextmanager
def spark_cluster(
    spark: SparkSession, workers: int, *, memory: int | None = None, **options: Unpack[BorrowOptions]
) -> Iterator[Path]:
    """Runs `workers` workers as tasks of a SparkSession, and gives what to pass as `cluster`.

    Args:
        memory: The bytes that each task may use. By default, its share of spark.executor.memoryOverhead
            if that is set, and else of spark.executor.memory.
    """
    context = spark.sparkContext
    setting = context.getConf().get
    threads = math.ceil(float(setting("spark.task.cpus", "1")))
    executor_cores = int(setting("spark.executor.cores", "0"))
    size = setting("spark.executor.memoryOverhead") or setting("spark.executor.memory", "1g")
    executor_bytes = context._jvm.org.apache.spark.network.util.JavaUtils.byteStringAsMb(size) << 20
    group = f"nearjoin-{uuid.uuid4().hex}"

    def launch(ticket: Ticket) -> str:
        def task(_: object) -> list[str]:
            slots = (executor_cores or cores_of_executor() or workers * threads) // threads
            return [keep(ticket, share(threads, memory or executor_bytes / min(workers, max(slots, 1))))]

        # A job for each worker, since Spark ends all tasks of a job once one has failed a few times.
        context.setJobGroup(group, "nearjoin worker", interruptOnCancel=True)
        return str(context.parallelize([], 1).mapPartitions(task).collect()[0])

    host = setting("spark.driver.host")
    with borrow(host, workers, launch, lambda: context.cancelJobGroup(group), options) as cluster:
        yield cluster
