"""Reads back the rows that one job stored, when they are first asked for."""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import fs

from nearjoin._errors import InputError
from nearjoin._process import Report
from nearjoin._storage import open_url

KEPT_FILE_BYTES = 16 << 20


class Output:
    """A single file keeps no versions. So a small one is kept at once, and a large one checked later."""

    def __init__(self, report: Report) -> None:
        self._report = report
        self._content: bytes | None = None
        if report["version"] is None:
            self._stamp = self._take_stamp()
            with self._open() as file:
                self._content = file.read() if file.size() <= KEPT_FILE_BYTES else None

    def read(self) -> pa.Table:
        if self._report["version"] is not None:
            return self._read_version()
        if self._content is not None:
            return pq.ParquetFile(pa.BufferReader(self._content)).read()
        self._refuse_another_file()
        with self._open() as file:
            rows = pq.ParquetFile(file).read()
        self._refuse_another_file()
        return rows

    def _read_version(self) -> pa.Table:
        import deltalake  # Slow to import, and a local job with no `out` does not need it.

        out, version = self._report["out"], self._report["version"]
        table = deltalake.DeltaTable(out, version, storage_options={"allow_http": "true"})
        # deltalake's own file system is written in Python. Arrow's threads may still use it while Python
        # exits, which aborts the process.
        filesystem, path = open_url(out)
        rows = table.to_pyarrow_dataset(filesystem=fs.SubTreeFileSystem(path, filesystem))
        own = self._report["partition"]  # The table's other partitions are other jobs' rows.
        return rows.to_table(filter=pc.field(own["key"]) == own["value"] if own else None)

    def _open(self) -> pa.NativeFile:
        filesystem, path = open_url(self._report["out"])
        return filesystem.open_input_file(path)

    def _take_stamp(self) -> tuple[object, ...]:
        filesystem, path = open_url(self._report["out"])
        if not (facts := filesystem.get_file_info(path)).is_file:
            return ()
        with self._open() as file:
            return facts.size, facts.mtime_ns, file.metadata().get("ETag")

    def _refuse_another_file(self) -> None:
        if self._take_stamp() != self._stamp:
            raise InputError(
                f"{self._report['out']} has been replaced or removed since this job wrote it",
                "call to_arrow() before the next job, or make `out` a Delta table, which keeps versions",
                self._report.get("job_id"),
            )
