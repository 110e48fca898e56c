"""The data files of a scan, each with what deletes rows from it. Only manifests are read."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from pyiceberg import manifest as manifests
from pyiceberg.avro.file import AvroFile
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestContent, ManifestEntryStatus
from pyiceberg.table import DataScan, ManifestGroupPlanner
from pyiceberg.table.snapshots import ancestors_of
from pyiceberg.utils.concurrent import ExecutorFactory

from nearjoin._errors import InputError
from nearjoin._iceberg.equality import may_delete_rows
from nearjoin._iceberg.floats import equate_nans, filter_for_files, restore_doubles
from nearjoin._iceberg.places import COPY_HINT, lacks_snapshots
from nearjoin._storage import store_error

FIRST_WITH_VECTORS = 3  # Of the table format's versions.
REWRITE_HINT = "compact the table first, as Spark's rewrite_data_files does with a delete-file-threshold of 1"


class DeletionVector(NamedTuple):
    sequence_number: int
    puffin: str
    offset: int
    size: int
    rows: int


class PlannedFile(NamedTuple):
    data: Any
    position_deletes: list[Any]
    vector: DeletionVector | None


def plan_files(scan: Any, name: str) -> list[PlannedFile]:
    """In the scan's own order. `name` is the caller's for the table."""
    if "encryption.key-id" in scan.table_metadata.properties:
        raise _encrypted(name)
    metadata, is_incremental = scan.table_metadata, not isinstance(scan, DataScan)
    if is_incremental and lacks_snapshots(metadata):
        raise InputError(
            f"{name} was loaded without all its snapshots, which an incremental scan needs",
            'load it with the catalog\'s snapshot-loading-mode set to "all"',
        )
    last = (scan.to_snapshot_id if is_incremental else scan.snapshot_id) or metadata.current_snapshot_id
    scan = scan.update(row_filter=filter_for_files(scan))
    if not is_incremental:
        if last is None:
            return []
        scan = scan.update(snapshot_id=last)  # A catalog that plans scans would take its latest.
    try:
        tasks, vectors = _plan(scan)
        if is_incremental:  # PyIceberg takes its manifests from a set.
            tasks.sort(key=lambda task: task.file.file_path)
        restore_doubles(
            (task.file for task in tasks), scan, ancestors_of(metadata.snapshot_by_id(last), metadata)
        )
    except OSError as error:
        raise store_error(f"read the manifests of {name}", error) from error
    except (ValueError, NotImplementedError) as error:
        if "equality deletes" not in str(error):
            raise
        raise InputError(f"{name} has equality deletes, which nearjoin cannot read", REWRITE_HINT) from error
    files = []
    for task in tasks:
        # A vector includes all earlier deletes of its file.
        vector = vectors.get(task.file.file_path)
        deletes = [] if vector else sorted(task.delete_files, key=lambda file: file.file_path)
        files.append(PlannedFile(task.file, deletes, vector))
    for file in {each for planned in files for each in (planned.data, *planned.position_deletes)}:
        if file.key_metadata:
            raise _encrypted(name)
        if file.file_format != FileFormat.PARQUET:
            kind = FileFormat(file.file_format).name
            raise InputError(
                f"{name} has the {kind} file {file.file_path}, and nearjoin reads only Parquet", COPY_HINT
            )
    return files


def _encrypted(name: str) -> InputError:
    return InputError(f"{name} is an encrypted Iceberg table, which nearjoin cannot read")


class _Planner(ManifestGroupPlanner):
    def plan_manifest_entries(self, manifests: Iterable[Any]) -> Iterator[list[Any]]:
        for entries in super().plan_manifest_entries(manifests):
            for entry in entries:
                equate_nans(entry.data_file.partition)
            yield entries

    def _build_metrics_evaluator(self) -> Callable[[Any], bool]:
        """A delete file's statistics are not those of the rows that it deletes."""
        may_match = super()._build_metrics_evaluator()
        return lambda file: file.content != DataFileContent.DATA or may_match(file)


def _plan(scan: Any) -> tuple[list[Any], dict[str, DeletionVector]]:
    """PyIceberg gives a data file every Puffin file of its partition, so vectors are matched here."""
    may_have_vectors = isinstance(scan, DataScan) and scan.table_metadata.format_version >= FIRST_WITH_VECTORS
    snapshot = scan.snapshot() if may_have_vectors else None
    listed = snapshot.manifests(scan.io) if snapshot else []
    found = ExecutorFactory.get_or_create().map(
        lambda manifest: dict(_read_vectors(manifest, scan.io)),
        [manifest for manifest in listed if manifest.content == ManifestContent.DELETES],
    )
    vectors = {path: vector for some in found for path, vector in some.items()}
    if not isinstance(scan, DataScan) or (not vectors and scan._should_use_server_side_planning()):
        return list(scan.plan_files()), {}

    entries = defaultdict(list)

    def is_left_to_pyiceberg(entry: Any) -> bool:
        entries[entry.data_file.content].append(entry)
        if entry.data_file.content == DataFileContent.EQUALITY_DELETES:
            return False
        vector = vectors.get(entry.data_file.file_path)
        if vector and vector.sequence_number < entry.sequence_number:  # The file has been added again.
            del vectors[entry.data_file.file_path]
        return bool(entry.data_file.file_format != FileFormat.PUFFIN)

    snapshot = scan.snapshot()
    listed = listed or (snapshot.manifests(scan.io) if snapshot else [])
    planner = _Planner(scan.table_metadata, scan.io, scan.row_filter, scan.case_sensitive, scan.options)
    tasks = list(planner.plan_files(listed, is_left_to_pyiceberg))
    deletes, data = entries[DataFileContent.EQUALITY_DELETES], entries[DataFileContent.DATA]
    if may_delete_rows(deletes, data, scan.table_metadata):
        raise NotImplementedError("equality deletes")  # As PyIceberg says of a catalog's own plan.
    return tasks, vectors


def _read_vectors(manifest: Any, io: Any) -> Iterator[tuple[str, DeletionVector]]:
    """PyIceberg reads manifests in the form of version 2, which has no room for a vector's place."""
    names = [field.name for field in manifests.DATA_FILE_TYPE[FIRST_WITH_VECTORS].fields]
    with AvroFile[Any](
        io.new_input(manifest.manifest_path),
        manifests.MANIFEST_ENTRY_SCHEMAS[FIRST_WITH_VECTORS],
        read_types={-1: manifests.ManifestEntry},
    ) as entries:
        for entry in entries:
            file = {name: entry.data_file[place] for place, name in enumerate(names)}
            if (
                entry.status == ManifestEntryStatus.DELETED
                or FileFormat(file["file_format"]) != FileFormat.PUFFIN
            ):
                continue
            number = manifest.sequence_number if entry.sequence_number is None else entry.sequence_number
            blob = (
                file[name]
                for name in ("file_path", "content_offset", "content_size_in_bytes", "record_count")
            )
            yield file["referenced_data_file"], DeletionVector(number, *blob)
