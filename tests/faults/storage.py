"""Files and Delta tables at a path or an s3:// URL, through libraries that share no code with nearjoin."""

import functools
import hashlib
import multiprocessing
import os
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, TableNotFoundError

from tests.e2e.oracle import live_rows
from tests.faults.record import NO_JOB, History, Read, digest_of_partitions, is_one_file

Row = tuple[Any, ...]
Result = TypeVar("Result")
MAX_READERS = 8
PARTITION_KEY = "day"
S3_SETTINGS = ("AWS_ENDPOINT_URL", "AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")


def delta_options(url: str) -> dict[str, str]:
    if not url.startswith("s3://"):
        return {}
    return {name: os.environ[name] for name in S3_SETTINGS} | {"AWS_ALLOW_HTTP": "true"}


@functools.cache
def _s3() -> pyarrow.fs.FileSystem:
    endpoint, region, key, secret = (os.environ[name] for name in S3_SETTINGS)
    return pyarrow.fs.S3FileSystem(
        endpoint_override=endpoint, region=region, access_key=key, secret_key=secret
    )


def _files(url: str) -> pyarrow.fs.FileSystem:
    return _s3() if url.startswith("s3://") else pyarrow.fs.LocalFileSystem()


def files_below(folder: str) -> list[str]:
    scheme = "s3://" * folder.startswith("s3://")
    selector = pyarrow.fs.FileSelector(folder.removeprefix(scheme), allow_not_found=True, recursive=True)
    return sorted(scheme + file.path for file in _files(folder).get_file_info(selector) if file.is_file)


def exists(url: str) -> bool:
    return bool(_files(url).get_file_info(url.removeprefix("s3://")).is_file)


def get(url: str) -> bytes:
    with _files(url).open_input_stream(url.removeprefix("s3://")) as stream:
        return bytes(stream.read())


def delete(url: str) -> None:
    _files(url).delete_file(url.removeprefix("s3://"))


def put(url: str, content: bytes) -> None:
    """On a file system this writes in place, as `cp` does."""
    if not url.startswith("s3://"):
        os.makedirs(os.path.dirname(url), exist_ok=True)
    with _files(url).open_output_stream(url.removeprefix("s3://")) as stream:
        stream.write(content)


def once_reachable(action: Callable[[], Result], seconds: float) -> Result:
    """Repeats what the run itself must do to the store, while that is down."""
    deadline = time.time() + seconds
    while True:
        try:
            return action()
        except (OSError, DeltaError):
            if time.time() > deadline:
                raise
            time.sleep(0.2)


def open_table(url: str, version: int | None = None) -> DeltaTable:
    return DeltaTable(url, version=version, storage_options=delta_options(url))


def allow_deletion_vectors(url: str) -> None:
    """Adds one version, even if it is repeated because the store's answer was lost."""
    table, name = open_table(url), "delta.enableDeletionVectors"
    if table.metadata().configuration.get(name) != "true":
        table.alter.set_table_properties({name: "true"})


def rows_of(delta: DeltaTable) -> pa.Table:
    """A refreshed index may have deletion vectors."""
    is_index = "nearjoin.companions" in delta.metadata().configuration
    return live_rows(delta) if is_index else delta.to_pyarrow_table()


def sorted_rows(table: pa.Table) -> list[Row]:
    keys = ["query_id", "rank"] if "rank" in table.column_names else ["source_row"]
    keys = ["id"] if "keep" in table.column_names else keys
    ordered = table.sort_by([(key, "ascending") for key in keys])
    return list(zip(*(column.to_pylist() for column in ordered.columns), strict=True))


def digest(table: pa.Table) -> str:
    if PARTITION_KEY in table.column_names:
        days = set(table[PARTITION_KEY].to_pylist())
        parts = {day: table.filter(pc.field(PARTITION_KEY) == day) for day in days}
        return digest_of_partitions(
            {day: digest(part.drop_columns(PARTITION_KEY)) for day, part in parts.items()}
        )
    # The repr of a float tells all its bits.
    return hashlib.sha256(repr((table.column_names, sorted_rows(table))).encode()).hexdigest()[:24]


@functools.cache
def _readers() -> ProcessPoolExecutor:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__, "pyarrow.dataset"])
    return ProcessPoolExecutor(MAX_READERS, context)


def read(url: str, version: int | None = None) -> Read:
    """In another process, because deltalake can hold the GIL while it waits for a paused store."""
    return _readers().submit(_read, url, version).result()


def _read_file(url: str) -> pa.Table | None:
    """On S3, pyarrow asks for the size and then for that many bytes, which may be of the next file."""
    path = url.removeprefix("s3://")
    while True:
        try:
            content = _files(url).open_input_file(path).read()
        except FileNotFoundError:
            return None
        if path == url or len(content) == _files(url).get_file_info(path).size:
            return pq.read_table(pa.BufferReader(content))


def _read(url: str, version: int | None) -> Read:
    """Whatever goes wrong is part of the result, for the checker to judge."""
    result = Read(url, latest=version is None, start=time.time())
    try:
        if is_one_file(url):
            table = _read_file(url)
        else:
            delta = open_table(url, version)
            result.version = delta.version()
            table = rows_of(delta)
        if table is not None:
            result.rows, result.digest = table.num_rows, digest(table)
    except TableNotFoundError:
        pass
    except Exception as error:
        result.error = f"{type(error).__name__}: {error}"
    result.end = time.time()
    return result


def history_of(url: str) -> History:
    def job_of(run: str) -> str:
        """The log names a job by its id and a random suffix."""
        return run.rpartition("-")[0]

    try:
        commits = sorted(open_table(url).history(), key=lambda commit: commit["version"])
    except TableNotFoundError:
        commits = []
    jobs = [
        NO_JOB
        if commit["operation"] in ("WITHDRAW", "SET TBLPROPERTIES")
        else job_of(commit["nearjoinJobId"])
        for commit in commits
    ]
    withdrawals = (commit for commit in commits if commit["operation"] == "WITHDRAW")
    return History(url, jobs, [job_of(commit["operationParameters"]["job"]) for commit in withdrawals])
