"""What finished jobs have left beside an Iceberg table, and which of them the table has taken.

The program stores one offer for each job. The table has, as a property, the turn of the last one committed.

A table may be registered twice, and then neither registration knows the other's snapshots. So each leaves
marks on an offer. One that commits it and one that drops it each write their own before they look.
"""

import base64
import hashlib
import json
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Snapshot

from nearjoin._checksums import check_record
from nearjoin._errors import InputError
from nearjoin._iceberg.places import lacks_snapshots
from nearjoin._iceberg.settings import with_keys_of_profile
from nearjoin._iceberg.syncing import sync

FORMAT_VERSIONS = (1, 2, 3, 4)
RUN_NOTE = "nearjoinJobId"
PIECE_BYTES, PARTS_READ_AT_ONCE = 8 << 20, 8
COMMITTED, DROPPED = "committed", "dropped"  # Any other mark is the claim of a registration.


class Turn(NamedTuple):
    number: int
    run: str

    def __str__(self) -> str:
        return f"{self.number}:{self.run}"


class Offer(NamedTuple):
    turn: Turn
    record: dict[str, Any]  # The IcebergProposal of src/job/iceberg_proposal.proto.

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


def _registration(table: Table) -> str:
    """Two that are taken for one still see what the other has committed."""
    settings = table.catalog.properties
    server = str(settings.get("uri")).rpartition("@")[2].partition("?")[0]  # With no password.
    names = [table.catalog.name, server, settings.get("warehouse"), *table.name()]
    return hashlib.sha256(repr(names).encode()).hexdigest()[:16]


def _has_sound_pages(part: pa.Buffer) -> bool:
    """An earlier release's offer has no checksums, but its files have their own."""
    try:
        for _ in pq.ParquetFile(pa.BufferReader(part), page_checksum_verification=True).iter_batches():
            pass
    except (OSError, ValueError):
        return False
    return True


class Offers:
    """Those for one partition, or for the whole table. They are read as the table's readers would."""

    def __init__(self, table: Table, folder: str, label: str) -> None:
        self._table = table
        self.folder = folder
        self.label = label
        io = PyArrowFileIO(with_keys_of_profile(table.io.properties, folder))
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
        if (version := record.get("format_version")) not in FORMAT_VERSIONS:
            raise InputError(
                f"{self.location(run)} has format version {version}", "use the nearjoin that wrote it"
            )
        return Offer(Turn(int(record.get("turn", 0)), run), record)

    def runs(self) -> set[str]:
        return {path.rpartition("/")[2].removesuffix(".json") for path in self._sizes(self._offers)}

    def has_records_of(self, job_id: str) -> bool:
        """Of a job without a cluster."""
        return bool(self._sizes(f"_nearjoin/jobs/{job_id}"))

    def claim(self, offer: Offer) -> str | None:
        """Keeps other registrations from deleting its parts. Gives one that is gone, or about to go."""
        is_dropped = DROPPED in self._mark(offer, _registration(self._table))
        sizes = {} if is_dropped else self._sizes(f"data/{offer.turn.run}")
        missing = (part["path"] for part in offer.parts if sizes.get(part["path"]) != part["size"])
        return next((f"{self.folder}/{path}" for path in missing), None)

    def find_damaged(self, offer: Offer) -> str | None:
        """Reads all its parts back."""
        with ThreadPoolExecutor(PARTS_READ_AT_ONCE) as pool:
            verdicts = zip(offer.parts, pool.map(self._is_sound, offer.parts), strict=True)
            return next(
                (f"{self.folder}/{part['path']}" for part, is_sound in verdicts if not is_sound), None
            )

    def _is_sound(self, part: dict[str, Any]) -> bool:
        try:
            file = self.files.open_input_file(f"{self._root}/{part['path']}")
        except FileNotFoundError:
            return False
        with file:
            if "crc32" not in part:
                return _has_sound_pages(file.read_buffer())
            crc = 0
            while piece := file.read(PIECE_BYTES):
                crc = zlib.crc32(piece, crc)
            return bool(crc == part["crc32"])

    def withdraw(self, offer: Offer) -> None:
        """Of a run that is not in the table, and must never be. A later job's sweep deletes its parts."""
        self._drop(offer)

    def remember(self, last: Turn) -> None:
        """Before another job takes its place in the property, after which only its snapshot would tell."""
        self._touch(self._memory_of(last.run))

    def remembers(self, run: str) -> bool:
        return bool(self.files.get_file_info(f"{self._root}/{self._memory_of(run)}").is_file)

    def _memory_of(self, run: str) -> str:
        return f"_commits/{run}.{_registration(self._table)}"

    def sweep(self) -> None:
        """Of jobs that can no longer commit, deletes the files that no snapshot has, and the old offers."""
        if lacks_snapshots(self._table.metadata):
            return
        last = last_turn(self._table, self.label)
        for run in sorted(self.runs()):
            offer = self.read(run)
            if not offer or not (offer.is_withdrawn or (last and offer.turn <= last)):
                continue
            if snapshot_of(self._table, offer.turn.run):
                self._mark(offer, COMMITTED)
            # If this is off, tables that this one does not know may share its files.
            if self._table.properties.get("gc.enabled", "true").lower() == "true":
                self._delete_unused(offer)
            # The next job takes its turn from the last offer, and an unclosed job may still write parts.
            if last and offer.turn < last and not self._sizes(f"_data/{offer.turn.run}"):
                self._delete(f"{self._offers}/{run}.json")
                self._delete_folder(f"_marks/{offer.turn.run}")

    def _marks(self, offer: Offer) -> set[str]:
        return {path.rpartition("/")[2] for path in self._sizes(f"_marks/{offer.turn.run}")}

    def _mark(self, offer: Offer, name: str) -> set[str]:
        """Gives all the marks that it has afterwards."""
        if name not in self._marks(offer):
            self._touch(f"_marks/{offer.turn.run}/{name}")
        return self._marks(offer)

    def _touch(self, path: str) -> None:
        location = f"{self.folder}/{path}"
        self._table.io.new_output(location).create(overwrite=True).close()
        sync([location])

    def _drop(self, offer: Offer) -> bool:
        """Keeps all registrations from committing it. False if one may already have."""
        harmless = {DROPPED, _registration(self._table)}
        is_free = self._marks(offer) <= harmless and self._mark(offer, DROPPED) <= harmless
        return is_free and self.read(offer.turn.run) is not None  # Its marks go just after it.

    def _delete_unused(self, offer: Offer) -> None:
        files = self._sizes(folder := f"data/{offer.turn.run}").keys()
        if not files:
            return
        committed = offer.parts if snapshot_of(self._table, offer.turn.run) or not self._drop(offer) else []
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
            self._delete_folder(folder)
        else:
            for path in unused:
                self._delete(path)

    def _delete(self, path: str) -> None:
        with suppress(FileNotFoundError):
            self.files.delete_file(f"{self._root}/{path}")

    def _delete_folder(self, folder: str) -> None:
        with suppress(FileNotFoundError):
            self.files.delete_dir(f"{self._root}/{folder}")

    def _sizes(self, folder: str) -> dict[str, int]:
        found = self.files.get_file_info(
            fs.FileSelector(f"{self._root}/{folder}", allow_not_found=True, recursive=True)
        )
        return {file.path.removeprefix(self._root + "/"): file.size for file in found if file.is_file}
