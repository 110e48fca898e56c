"""Reads back the rows that one job stored, when they are first asked for, and never another job's."""

import json
import re
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import fs

from nearjoin._errors import InputError
from nearjoin._process import Report
from nearjoin._storage import S3_SCHEME, open_url

KEPT_FILE_BYTES = 16 << 20

Notes = Mapping[str, Any]
"""What a job records with its result, by the names in docs/formats.md."""
NOTES = ("nearjoinOptions", "nearjoinInputs")


class Output:
    """A single file keeps no versions, so a small one is kept at once."""

    def __init__(self, report: Report) -> None:
        self._report = report
        self._content: bytes | None = None
        if report["version"] is None:
            try:
                with self._open() as file:
                    self._content = file.read() if file.size() <= KEPT_FILE_BYTES else None
            except FileNotFoundError:
                pass  # The job did commit. Only a read of its rows fails.

    def read(self) -> tuple[pa.Table, Notes]:
        try:
            return self._read_file() if self._report["version"] is None else self._read_version()
        except FileNotFoundError as error:
            raise self._gone() from error

    def _read_file(self) -> tuple[pa.Table, Notes]:
        with self._open() as source:
            notes = self._own_notes(source)
            rows = pq.ParquetFile(source).read().replace_schema_metadata()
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
        self._own_commit()
        with _log_url(out) as url:
            table = deltalake.DeltaTable(url, self._report["version"], storage_options={"allow_http": "true"})
            notes = self._own_commit()  # The table may have been made anew meanwhile.
            # deltalake's own file system is written in Python. Arrow's threads may still use it while Python
            # exits, which aborts the process.
            filesystem, path = open_url(out)
            rows = table.to_pyarrow_dataset(filesystem=fs.SubTreeFileSystem(path, filesystem))
        own = self._report["partition"]  # The table's other partitions are other jobs' rows.
        return rows.to_table(filter=pc.field(own["key"]) == own["value"] if own else None), notes

    def _own_commit(self) -> Notes:
        filesystem, path = open_url(self._report["out"])
        with filesystem.open_input_stream(f"{path}/_delta_log/{self._report['version']:020}.json") as entry:
            actions = map(json.loads, filter(None, entry.read().splitlines()))
        notes: Notes = next((action["commitInfo"] for action in actions if "commitInfo" in action), {})
        self._require_own(notes.get("nearjoinJobId", ""))
        return notes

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


@contextmanager
def _log_url(out: str) -> Iterator[str]:
    """Where deltalake finds the table's log. No spelling makes it keep some signs, so it then gets a copy."""
    if not re.search(r"[%\\\x00-\x1f\x7f]", out):
        yield (
            S3_SCHEME + quote(out.removeprefix(S3_SCHEME))
            if out.startswith(S3_SCHEME)
            else Path(out).as_uri()
        )
        return
    filesystem, path = open_url(out)
    with tempfile.TemporaryDirectory(prefix="nearjoin-") as folder:
        (log := Path(folder, "_delta_log")).mkdir()
        fs.copy_files(f"{path}/_delta_log", str(log), filesystem, fs.LocalFileSystem())
        yield folder
