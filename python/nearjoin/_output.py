"""Reads back the rows that one job stored, when they are first asked for, and never another job's."""

import json
import re
import tempfile
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from pyarrow import fs

from nearjoin._checksums import check_entry, check_footer
from nearjoin._errors import Error, InputError
from nearjoin._process import Report
from nearjoin._storage import S3_SCHEME, open_url, store_error

KEPT_FILE_BYTES = 16 << 20
MISREAD_SIGNS = re.compile(r"[%\\\x00-\x1f\x7f]")  # No spelling makes deltalake keep these in a path.
LOG_FILE = re.compile(r"\d{20}\.(json|checkpoint\.[\w.-]+)")
SIDECARS = "_sidecars"  # The folder with the parts of V2 checkpoints.

Notes = Mapping[str, Any]
"""What a job records with its result, by the names in docs/formats.md."""
NOTES = ("nearjoinOptions", "nearjoinInputs")
JOIN_COLUMNS = ("query_id", "rank", "base_id", "score")
DEDUP_COLUMNS = ("id", "keep", "duplicate_of", "score")


def fixed_columns(report: Report) -> tuple[str, ...]:
    return JOIN_COLUMNS if report.get("dropped_rows") is None else DEDUP_COLUMNS


class Output:
    """A single file keeps no versions, so a small one is kept at once."""

    def __init__(self, report: Report) -> None:
        self._report = report
        self._content: bytes | None = None
        if report["version"] is None:
            # The job did commit. Only a read of its rows may fail.
            with suppress(OSError, Error), self._open() as file:
                self._content = file.read() if file.size() <= KEPT_FILE_BYTES else None

    def read(self) -> tuple[pa.Table, Notes]:
        try:
            return self._read_file() if self._report["version"] is None else self._read_version()
        except FileNotFoundError as error:
            raise self._gone() from error
        except OSError as error:
            raise store_error(f"read {self._report['out']}", error, self._report.get("job_id")) from error
        except InputError:
            raise
        except (ValueError, NotImplementedError) as error:
            message = f"{self._report['out']} is damaged: {error}"
            raise InputError(message, "run the job again", self._report.get("job_id")) from error

    def _read_file(self) -> tuple[pa.Table, Notes]:
        with self._open() as source:
            check_footer(source)
            notes = self._own_notes(source)
            rows = pq.ParquetFile(source, page_checksum_verification=True).read().replace_schema_metadata()
        if self._report["out"].startswith(S3_SCHEME):  # An open object is not held, as a file is.
            with self._open() as source:
                self._own_notes(source)
        return rows, notes

    def _own_notes(self, source: pa.NativeFile) -> Notes:
        try:
            stored = pq.read_metadata(source).metadata or {}
        except pa.ArrowInvalid as error:
            raise self._gone() from error
        latest_job = stored.get(b"nearjoinJobs", b"").decode(errors="replace").partition(" ")[0]
        self._require_own(latest_job.partition(":")[2])
        return {name: json.loads(stored[name.encode()]) for name in NOTES}

    def _read_version(self) -> tuple[pa.Table, Notes]:
        import deltalake  # Slow to import, and a job with no `out` does not need it.

        out = self._report["out"]
        self._own_entry()
        with _local_log(out, self._report["version"]) as url:
            try:
                schema = pa.schema(deltalake.DeltaTable(url, self._report["version"]).schema().to_arrow())
            except deltalake.exceptions.DeltaError as error:  # Earlier entries have been cleaned away.
                raise self._gone() from error
        notes, parts = self._own_entry()  # The table may have been made anew meanwhile.
        # The entry names all the job's rows, so features that the table has been given do not matter.
        own = self._report["partition"]
        partition = pc.field(own["key"]) == own["value"] if own else None
        filesystem, path = open_url(out)
        return _read_parts(filesystem, [f"{path}/{part}" for part in parts], schema, partition), notes

    def _own_entry(self) -> tuple[Notes, list[str]]:
        filesystem, path = open_url(self._report["out"])
        with filesystem.open_input_stream(f"{path}/_delta_log/{self._report['version']:020}.json") as entry:
            check_entry(text := entry.read())
        actions = [json.loads(line) for line in text.splitlines() if line]
        notes: Notes = next((action["commitInfo"] for action in actions if "commitInfo" in action), {})
        self._require_own(notes.get("nearjoinJobId", ""))
        # It may also add copies of other partitions' files. Those have a tag, or else change no data.
        adds = (action["add"] for action in actions if "add" in action)
        own = (add for add in adds if add["dataChange"] and "nearjoinCopy" not in add.get("tags", {}))
        return notes, [unquote(add["path"]) for add in own]

    def _require_own(self, run: str) -> None:
        if own := self._report.get("run_id"):
            is_own = run == own
        else:  # The record of an earlier release has only the job's id, with which that of its run begins.
            is_own = self._report["job_id"] in (run, run.rpartition("-")[0])
        if not is_own:
            raise self._gone()

    @contextmanager
    def _open(self) -> Iterator[pa.NativeFile]:
        if self._content is not None:
            yield pa.BufferReader(self._content)
            return
        filesystem, path = open_url(self._report["out"])
        with filesystem.open_input_file(path) as file:
            yield file

    def _gone(self) -> InputError:
        return InputError(
            f"{self._report['out']} has been replaced or removed since this job wrote it",
            "call to_arrow() before the next job, or make `out` a Delta table, which keeps versions"
            if self._report["version"] is None
            else "call to_arrow() before the table is removed or cleaned",
            self._report.get("job_id"),
        )


class Parts(Output):
    """The files that a job added to an Iceberg table. `schema` serves if there are none."""

    def __init__(
        self,
        report: Report,
        filesystem: fs.FileSystem,
        paths: Callable[[], list[str]],
        schema: pa.Schema,
        notes: Notes,
    ) -> None:
        super().__init__(report)
        self._filesystem = filesystem
        self._paths = paths
        self._schema = schema
        self._notes = notes

    def _read_version(self) -> tuple[pa.Table, Notes]:
        paths = self._paths()
        rows = _read_parts(self._filesystem, paths) if paths else self._schema.empty_table()
        for place, name in enumerate(fixed_columns(self._report)):
            if name not in rows.schema.names:  # The ids of an empty input have no type yet.
                rows = rows.add_column(place, name, pa.nulls(len(rows)))
        return rows, self._notes


class Expired(Output):
    """A job whose snapshot of an Iceberg table is gone."""

    def __init__(self, report: Report) -> None:
        self._report = report

    def read(self) -> tuple[pa.Table, Notes]:
        job_id = self._report["job_id"]
        raise InputError(
            f"job {job_id} was committed, but its snapshot has expired", "scan the table", job_id
        )


def _read_parts(
    filesystem: fs.FileSystem,
    paths: list[str],
    schema: pa.Schema | None = None,
    partition: pc.Expression | None = None,
) -> pa.Table:
    def check_part(path: str) -> None:
        with filesystem.open_input_file(path) as file:
            check_footer(file)

    with ThreadPoolExecutor() as threads:
        list(threads.map(check_part, paths))
    checking = ds.ParquetFragmentScanOptions(page_checksum_verification=True)
    parquet = ds.ParquetFileFormat(default_fragment_scan_options=checking)
    return ds.FileSystemDataset.from_paths(
        paths,
        parquet.inspect(paths[0], filesystem) if schema is None else schema,
        parquet,
        filesystem,
        partitions=None if partition is None else [partition] * len(paths),
    ).to_table()


@contextmanager
def _local_log(out: str, version: int) -> Iterator[str]:
    """Where deltalake finds the log. It reads the AWS settings its own way, so from S3 it gets a copy."""
    if not (out.startswith(S3_SCHEME) or MISREAD_SIGNS.search(out)):
        yield Path(out).as_uri()
        return
    filesystem, path = open_url(out)
    names = [file.base_name for file in filesystem.get_file_info(fs.FileSelector(f"{path}/_delta_log"))]
    versions = {
        name: int(name[:20]) for name in names if LOG_FILE.fullmatch(name) and int(name[:20]) <= version
    }
    start = max((at for name, at in versions.items() if name.endswith(".checkpoint.parquet")), default=0)
    parent = "/tmp" if MISREAD_SIGNS.search(tempfile.gettempdir()) else None
    with tempfile.TemporaryDirectory(prefix="nearjoin-", dir=parent) as folder:
        Path(folder, "_delta_log", SIDECARS).mkdir(parents=True)

        def copy(name: str) -> None:
            with filesystem.open_input_stream(f"{path}/_delta_log/{name}") as file:
                Path(folder, "_delta_log", name).write_bytes(file.read())

        for name in (name for name, at in versions.items() if at >= start):
            copy(name)
        if SIDECARS in names:
            for sidecar in filesystem.get_file_info(fs.FileSelector(f"{path}/_delta_log/{SIDECARS}")):
                with suppress(FileNotFoundError):  # An older checkpoint's may go at any time.
                    copy(f"{SIDECARS}/{sidecar.base_name}")
        yield Path(folder).as_uri()
