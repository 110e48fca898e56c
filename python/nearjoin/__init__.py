"""For every query row, the k most similar base rows, on this machine or on a cluster."""

from nearjoin._cluster import cancel, local_cluster, submit, wait
from nearjoin._errors import CancelledError, Error, InputError, UnavailableError, UsageError
from nearjoin._inputs import TableLike
from nearjoin._jobs import Index, dedup, index, join
from nearjoin._options import DedupOptions, IndexOptions, JoinOptions
from nearjoin._ray import ray_cluster
from nearjoin._result import Neighbours, Result
from nearjoin._spark import spark_cluster

__all__ = [
    "CancelledError",
    "DedupOptions",
    "Error",
    "Index",
    "IndexOptions",
    "InputError",
    "JoinOptions",
    "Neighbours",
    "Result",
    "TableLike",
    "UnavailableError",
    "UsageError",
    "cancel",
    "dedup",
    "index",
    "join",
    "local_cluster",
    "ray_cluster",
    "spark_cluster",
    "submit",
    "wait",
]
