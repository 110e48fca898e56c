"""One try at the snapshot that replaces a table's rows, or a partition's, by those of an offer.

PyIceberg's own overwrite will not do: after a conflict it may commit again, with no look at the turns.
"""

# mypy knows the fields of PyIceberg's models only by their names in JSON.
# mypy: disable-error-code="call-arg, arg-type"

import json
import uuid
from contextlib import suppress
from typing import Any

from pyiceberg.conversions import to_bytes
from pyiceberg.expressions import AlwaysTrue, EqualTo
from pyiceberg.expressions.visitors import manifest_evaluator
from pyiceberg.io import OutputFile
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
    ManifestWriter,
    write_manifest,
    write_manifest_list,
)
from pyiceberg.table import Table, update
from pyiceberg.table.refs import MAIN_BRANCH, SnapshotRefType
from pyiceberg.table.snapshots import (
    Operation,
    Snapshot,
    SnapshotSummaryCollector,
    Summary,
    ancestors_of,
    update_snapshot_summaries,
)
from pyiceberg.typedef import Record

from nearjoin._errors import InputError
from nearjoin._iceberg.fitting import find_partition, live_manifests, require_result_table, schema_with
from nearjoin._iceberg.folders import noting_folder
from nearjoin._iceberg.namesakes import noting_runs
from nearjoin._iceberg.offers import RUN_NOTE, Offer, turn_property
from nearjoin._iceberg.syncing import sync, sync_metadata_of
from nearjoin._iceberg.units import changed_units
from nearjoin._wording import reword


class Replacement:
    def __init__(self, table: Table, offer: Offer, folder: str, label: str) -> None:
        require_result_table(table, is_dedup="rank" not in offer.columns.names)
        self._table = table
        self._offer = offer
        self._folder = folder
        self._partition = find_partition(table, [label] if label else [])
        self._new_schema = schema_with(table, offer.columns)
        self._schema = table.schema() if self._new_schema is None else self._new_schema
        self._properties = changed_units(table, offer) | {turn_property(label): str(offer.turn)}
        self._properties |= noting_folder(table, folder) | noting_runs(table, offer)
        self._parent = table.current_snapshot()
        self._parent_id = self._parent.snapshot_id if self._parent else None
        self._id = table.metadata.new_snapshot_id()
        self._sequence_number = table.metadata.next_sequence_number()
        self._written: list[str] = []

    def commit(self) -> None:
        """It lands only on the very snapshot, and so the turn, that the table was loaded with."""
        table, metadata = self._table, self._table.metadata
        updates: list[Any] = []
        if self._new_schema is not None:
            updates += [
                update.AddSchemaUpdate(schema=self._schema),
                update.SetCurrentSchemaUpdate(schema_id=-1),
            ]
        branch = metadata.refs.get(MAIN_BRANCH)
        retention = branch.model_dump(exclude={"snapshot_id", "snapshot_ref_type"}) if branch else {}
        updates += [
            update.AddSnapshotUpdate(snapshot=self._write_snapshot()),
            update.SetSnapshotRefUpdate(
                ref_name=MAIN_BRANCH, type=SnapshotRefType.BRANCH, snapshot_id=self._id, **retention
            ),
            update.SetPropertiesUpdate(updates=self._properties),
        ]
        requirements = (
            update.AssertTableUUID(uuid=metadata.table_uuid),
            update.AssertRefSnapshotId(ref=MAIN_BRANCH, snapshot_id=self._parent_id),
            update.AssertCurrentSchemaId(current_schema_id=metadata.current_schema_id),
            update.AssertLastAssignedFieldId(last_assigned_field_id=metadata.last_column_id),
            update.AssertDefaultSpecId(default_spec_id=metadata.default_spec_id),
        )
        sync_metadata_of(table.catalog)
        table.catalog.commit_table(table, requirements, tuple(updates))

    def discard_if_lost(self, now: Table) -> bool:
        """Deletes its manifests if it never can land: a new column or another snapshot has come first."""
        is_absent = now.metadata.next_sequence_number() == self._sequence_number
        has_new_column = now.metadata.last_column_id > self._table.metadata.last_column_id
        is_lost = (is_absent and has_new_column) or any(
            (each.parent_snapshot_id, each.sequence_number) == (self._parent_id, self._sequence_number)
            and each.snapshot_id != self._id
            for each in ancestors_of(now.current_snapshot(), now.metadata)
        )
        for location in self._written if is_lost else ():
            with suppress(OSError):
                now.io.delete(location)
        return is_lost

    def _write_snapshot(self) -> Snapshot:
        untouched, replaced, neighbours = self._divide_files()
        if replaced and (refusal := self._offer.record.get("refusal_to_replace")):
            raise InputError(*(reword(refusal[text], {}, {}) for text in ("message", "hint")))
        added = [
            ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, data_file=self._data_file(part))
            for part in self._offer.parts
        ]
        groups = [
            (ManifestWriter.add, added),
            (ManifestWriter.delete, replaced),
            (ManifestWriter.existing, neighbours),
        ]
        manifests = []
        for write, entries in groups:
            if entries:
                with write_manifest(
                    2,
                    self._table.spec(),
                    self._schema,
                    self._new_file(f"{uuid.uuid4()}-m0"),
                    self._id,
                    "deflate",
                ) as writer:
                    for entry in entries:
                        write(writer, entry)
                manifests.append(writer.to_manifest_file())
        listing = self._new_file(f"snap-{self._id}-0-{uuid.uuid4()}")
        with write_manifest_list(
            2, listing, self._id, self._parent_id, self._sequence_number, "deflate"
        ) as lister:
            lister.add_manifests(manifests + untouched)
        sync(self._written)
        return Snapshot(
            snapshot_id=self._id,
            parent_snapshot_id=self._parent_id,
            sequence_number=self._sequence_number,
            manifest_list=listing.location,
            summary=self._summary(added, replaced),
            schema_id=self._schema.schema_id,
        )

    def _divide_files(self) -> tuple[list[ManifestFile], list[ManifestEntry], list[ManifestEntry]]:
        """The manifests that stay, the files that go, and the files that share a manifest with those."""
        own = self._partition
        rows = EqualTo(term=self._table.spec().fields[0].name, value=own.value) if own else AlwaysTrue()
        may_have_rows = manifest_evaluator(self._table.spec(), self._schema, rows)
        untouched, replaced, neighbours = [], [], []
        for manifest in live_manifests(self._table):
            is_read = manifest.content == ManifestContent.DATA and may_have_rows(manifest)
            entries = manifest.fetch_manifest_entry(self._table.io) if is_read else []
            if going := [each for each in entries if not own or each.data_file.partition[0] == own.value]:
                replaced += going
                neighbours += [each for each in entries if own and each.data_file.partition[0] != own.value]
            else:
                untouched.append(manifest)
        return untouched, replaced, neighbours

    def _data_file(self, part: dict[str, Any]) -> DataFile:
        rows, own = part.get("rows", 0), self._partition
        statistics: dict[str, Any] = {}
        if own:  # By these, PyIceberg drops a partition without reading it.
            bound = to_bytes(own.column.field_type, own.value)
            known = {
                "value_counts": rows,
                "null_value_counts": 0,
                "lower_bounds": bound,
                "upper_bounds": bound,
            }
            statistics = {name: {own.column.field_id: value} for name, value in known.items()}
        return DataFile.from_args(
            content=DataFileContent.DATA,
            file_path=f"{self._folder}/{part['path']}",
            file_format=FileFormat.PARQUET,
            partition=Record(own.value) if own else Record(),
            record_count=rows,
            file_size_in_bytes=part["size"],
            **statistics,
        )

    def _summary(self, added: list[ManifestEntry], replaced: list[ManifestEntry]) -> Summary:
        counts, spec = SnapshotSummaryCollector(), self._table.spec()
        for entry in added:
            counts.add_file(entry.data_file, self._schema, spec)
        for entry in replaced:
            counts.remove_file(entry.data_file, self._schema, spec)
        record = self._offer.record
        # Every reader of the table loads every summary.
        report = {name: value for name, value in record["status"]["report"].items() if name != "timeline"}
        notes = record["notes"] | {RUN_NOTE: self._offer.turn.run, "nearjoinReport": json.dumps(report)}
        summary = Summary(Operation.OVERWRITE if replaced else Operation.APPEND, **counts.build(), **notes)
        return update_snapshot_summaries(summary, self._parent.summary if self._parent else None)

    def _new_file(self, stem: str) -> OutputFile:
        """Some catalogs' buckets take only the usual names."""
        location = self._table.location_provider().new_metadata_location(f"{stem}.avro")
        self._written.append(location)
        return self._table.io.new_output(location)
