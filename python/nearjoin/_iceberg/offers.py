"""What finished jobs have left beside an Iceberg table, and which of them the table has taken.

The program stores one offer for each job. The table has, as a property, the turn of the last one committed.
"""

import base64
import json
from contextlib import suppress
from typing import Any, NamedTuple

import pyarrow as pa
from pyarrow import fs
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Snapshot

from nearjoin._checksums import check_record
from nearjoin._errors import InputError
from nearjoin._iceberg.places import lacks_snapshots

FORMAT_VERSION = 1
RUN_NOTE = "nearjoinJobId"


class Turn(NamedTuple):
    number: int
    run: str

    def __str__(self) -> str:
        return f"{self.number}:{self.run}"


class Offer(NamedTuple):
    turn: Turn
    record: dict[str, Any]  # The ResultOffer of src/job/offer.proto.

    @property
    def is_withdrawn(self) -> bool:
        return "status" not in self.record

    @property
    def parts(self) -> list[dict[str, Any]]:
        return list(self.record.get("parts", ()))

    @property
    def columns(self) -> pa.Schema:
        """Those of the null type are in no file."""
        schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(self.record["columns"])))
        return pa.schema(column for column in schema if not pa.types.is_null(column.type))


def turn_property(label: str) -> str:
    """`label` is a partition's KEY=VALUE, or empty."""
    return f"nearjoin.turn.{label}" if label else "nearjoin.turn"


def last_turn(table: Table, label: str) -> Turn | None:
    number, _, run = table.properties.get(turn_property(label), "").partition(":")
    return Turn(int(number), run) if run else None


def snapshot_of(table: Table, run: str) -> Snapshot | None:
    return next((each for each in table.snapshots() if each.summary and each.summary[RUN_NOTE] == run), None)


class Offers:
    """Those for one partition, or for the whole table. They are read as the table's readers would."""

    def __init__(self, table: Table, folder: str, label: str) -> None:
        self._table = table
        self.folder = folder
        self.label = label
        io = PyArrowFileIO(table.io.properties)
        scheme, host, self._root = io.parse_location(folder)
        self.files = io.fs_by_scheme(scheme, host)
        self._offers = f"_offers/{label}" if label else "_offers"

    def location(self, run: str) -> str:
        return f"{self._root}/{self._offers}/{run}.json"

    def read(self, run: str) -> Offer | None:
        try:
            with self.files.open_input_stream(self.location(run)) as file:
                check_record(text := file.read())
            record = json.loads(text)
        except FileNotFoundError:
            return None
        except ValueError as error:
            raise InputError(f"{self.location(run)} is damaged: {error}", "delete it") from error
        if (version := record.get("format_version")) != FORMAT_VERSION:
            raise InputError(
                f"{self.location(run)} has format version {version}", "use the nearjoin that wrote it"
            )
        return Offer(Turn(int(record.get("turn", 0)), run), record)

    def missing_part(self, offer: Offer) -> str | None:
        sizes = self._sizes(f"data/{offer.turn.run}")
        missing = (part["path"] for part in offer.parts if sizes.get(part["path"]) != part["size"])
        return next((f"{self.folder}/{path}" for path in missing), None)

    def sweep(self) -> None:
        """Of jobs that can no longer commit, deletes the files that no snapshot has, and the old offers."""
        if lacks_snapshots(self._table.metadata):
            return
        last = last_turn(self._table, self.label)
        for path in self._sizes(self._offers):
            offer = self.read(path.rpartition("/")[2].removesuffix(".json"))
            if not offer or not (offer.is_withdrawn or (last and offer.turn <= last)):
                continue
            # If this is off, tables that this one does not know may share its files.
            if self._table.properties.get("gc.enabled", "true").lower() == "true":
                self._delete_unused(offer)
            # The next job takes its turn from the last offer, and an unclosed job may still write parts.
            if last and offer.turn < last and not self._sizes(f"_data/{offer.turn.run}"):
                self._delete(path)

    def _delete_unused(self, offer: Offer) -> None:
        files = self._sizes(folder := f"data/{offer.turn.run}").keys()
        committed = offer.parts if snapshot_of(self._table, offer.turn.run) else []
        unused = files - {part["path"] for part in committed}
        if not unused:
            return
        # Files outlive the snapshot that added them.
        io = self._table.io
        snapshots = self._table.snapshots()
        by_others = {
            s.snapshot_id
            for s in snapshots
            if s.summary and s.summary[RUN_NOTE] not in (None, offer.turn.run)
        }
        for manifest in {manifest for snapshot in snapshots for manifest in snapshot.manifests(io)}:
            if manifest.added_snapshot_id not in by_others or manifest.has_existing_files():
                paths = (entry.data_file.file_path for entry in manifest.fetch_manifest_entry(io))
                unused -= {path[path.rfind(folder + "/") :] for path in paths}
        if unused == files:
            with suppress(FileNotFoundError):
                self.files.delete_dir(f"{self._root}/{folder}")
        else:
            for path in unused:
                self._delete(path)

    def _delete(self, path: str) -> None:
        with suppress(FileNotFoundError):
            self.files.delete_file(f"{self._root}/{path}")

    def _sizes(self, folder: str) -> dict[str, int]:
        found = self.files.get_file_info(
            fs.FileSelector(f"{self._root}/{folder}", allow_not_found=True, recursive=True)
        )
        return {file.path.removeprefix(self._root + "/"): file.size for file in found if file.is_file}
