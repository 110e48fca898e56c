"""An Iceberg table as a job's output: what the program is told of it, and the commit of the job's offer."""

import base64
import copy
import json
import random
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from pyiceberg import exceptions
from pyiceberg.table import StagedTable, StaticTable, Table
from pyiceberg.table.snapshots import Snapshot

from nearjoin._errors import CancelledError, Error, InputError, UnavailableError, UsageError
from nearjoin._faults import is_passing
from nearjoin._iceberg.fitting import find_partition, name_of, require_result_table
from nearjoin._iceberg.folders import current_folder, earlier_folders, folder_at
from nearjoin._iceberg.namesakes import find_changed_input, find_earlier_run, has_noted
from nearjoin._iceberg.offers import Offers, Turn, last_turn, snapshot_of
from nearjoin._iceberg.places import metadata_of, place
from nearjoin._iceberg.replacing import Replacement
from nearjoin._iceberg.settings import encryption_of
from nearjoin._iceberg.syncing import sync
from nearjoin._iceberg.units import columns_with_units
from nearjoin._options import as_arguments
from nearjoin._output import NOTES, Expired, Output, Parts
from nearjoin._process import LOGGER, Report, if_interrupted
from nearjoin._storage import S3_SCHEME

PATIENCE_SECONDS = 60.0
LASTING_FAULTS = (
    exceptions.BadRequestError,
    exceptions.ForbiddenError,
    exceptions.NoSuchTableError,
    exceptions.UnauthorizedError,
    PermissionError,
)


class IcebergOutput:
    def __init__(self, table: Table, options: Mapping[str, Any]) -> None:
        if isinstance(table, StaticTable | StagedTable):
            raise UsageError(
                f"out is a {type(table).__name__}, which no catalog has", "load it from its catalog"
            )
        self._callers_table = table
        self._options = options
        # The folder, and the offers in it, from before this call ran its job.
        self._waiting: tuple[str, set[str]] | None = None
        self._has_read_back = False

    def arguments(self, inputs: Mapping[str, object]) -> dict[str, object]:
        """For the program. Refuses a table that the job could not be committed to."""
        for name, source in inputs.items():
            if (read := metadata_of(source)) and read.table_uuid == self._callers_table.metadata.table_uuid:
                raise UsageError(
                    f"{name_of(self._callers_table)} is both out and {name}",
                    "write the result somewhere else",
                )
        encryption, kms_key = encryption_of(self._callers_table)
        with self._catalog_errors():
            table = self._load()
            require_result_table(table, is_dedup="table" in inputs)
            words = as_arguments({"partition": self._options.get("partition")})
            partition = find_partition(table, [word.removeprefix("--partition=") for word in words])
            location = self._folder_with_records(table) or current_folder(table)
        try:
            folder = place(location)
        except InputError as error:  # Its hint is for an input.
            raise UsageError(error.message) from None
        with suppress(OSError):  # The job reports what is wrong with its folder.
            self._waiting = folder, Offers(table, location, partition.label if partition else "").runs()
        described = {
            "name": name_of(table),
            "columns": base64.b64encode(columns_with_units(table).serialize()).decode(),
            "last_field_id": table.metadata.last_column_id,
            "encryption": encryption,
            "kms_key": kms_key,
        }
        return {"out": folder, "out_table": json.dumps(described), "partition": partition and partition.label}

    def tidy(self, label: object) -> None:
        """After a job for that partition has failed. Whatever stays is left to the next commit."""
        with suppress(Error), self._catalog_errors():
            table = self._load()
            _tidy(Offers(table, current_folder(table), str(label or "")))

    @if_interrupted(
        "the job may have committed; to settle that, wait for it, or repeat the call with its job_id"
    )
    def commit(self, report: Report) -> tuple[Report, Output]:
        """Safe to repeat and to race. The report becomes `committed`, with its snapshot as its `version`."""
        patience = self._options.get("patience")
        deadline = time.monotonic() + (PATIENCE_SECONDS if patience is None else patience)
        pause = 0.05
        tries: list[Replacement] = []
        while True:
            try:
                with self._catalog_errors(report["job_id"]):
                    if committed := self._step(report, tries):
                        return committed
            except UnavailableError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(random.uniform(0, pause))
                pause = min(2 * pause, 5)

    def _step(self, report: Report, tries: list[Replacement]) -> tuple[Report, Output] | None:
        """Finds the job in the table, or tries once to put it there. No reply of the catalog is trusted."""
        table = self._load()
        if current_folder(table).rpartition("/")[2] != report["out"].rpartition("/")[2]:
            raise UsageError(f"job {report['job_id']} wrote to {report['out']}, and not to {name_of(table)}")
        label = "{key}={value}".format(**report["partition"]) if report["partition"] else ""
        offers = Offers(table, folder_at(table, report["out"]), label)
        tries[:] = [each for each in tries if not each.discard_if_lost(table)]
        if snapshot := snapshot_of(table, report["run_id"]):
            with suppress(FileNotFoundError, PermissionError):  # A server may keep its file to itself.
                sync(filter(None, [table.metadata_location]))
            self._callers_table.metadata = table.metadata
            self._callers_table.metadata_location = table.metadata_location
            _tidy(offers)
            report = report | {"state": "committed", "version": snapshot.snapshot_id}
            return report, _parts_of(table, snapshot, offers, report)
        turn, last = Turn(report["submitted_us"], report["run_id"]), last_turn(table, label)
        is_replaced = last and turn < last and _remembers(table, offers, turn.run)
        if has_noted(table, turn.run) or is_replaced or (last and last.run == turn.run):
            report = report | {"state": "committed", "version": None}
            return report, Expired(report)
        offer = offers.read(turn.run)
        if offer and not offer.is_withdrawn and (earlier := find_earlier_run(table, report["job_id"], offer)):
            offers.withdraw(offer)
            if url := find_changed_input(earlier, offer):
                raise UsageError(
                    f"job id '{report['job_id']}' has written {name_of(table)} before, "
                    f"and {url} has changed since",
                    "that job has committed; give each new one its own job_id",
                )
            offers.remember(turn)
            LOGGER.warning(
                "job %s has written %s before, so nothing is written", report["job_id"], name_of(table)
            )
            return self._step(report | {"run_id": earlier.run}, tries)
        if last and turn < last:
            _tidy(offers)
            raise CancelledError(
                f"job {report['job_id']} is not in {name_of(table)}: a later job has replaced its rows"
            )
        missing = offers.claim(offer) if offer else offers.location(turn.run)
        damaged = offers.find_damaged(offer) if offer and not missing and self._doubts(report) else None
        if offer and not missing and not damaged:
            self._has_read_back = True
            if last:
                offers.remember(last)
            tries.append(Replacement(table, offer, offers.folder, label))
            tries[-1].commit()
        # Otherwise a later job may just have committed, and deleted them.
        elif self._load().metadata_location == table.metadata_location:
            if damaged:
                raise InputError(
                    f"{damaged} is damaged, so the job cannot be committed", "run it again under a new id"
                )
            raise InputError(
                f"{missing} is missing, so the job cannot be committed",
                "run it again under a new id; the catalog and nearjoin must see one store, "
                "and orphan files must be kept for longer than a job waits for its commit",
            )
        return None

    def _doubts(self, report: Report) -> bool:
        """The program reads the parts back just before it offers them, but an offer may have waited."""
        is_fresh = (
            self._waiting and self._waiting[0] == report["out"] and report["run_id"] not in self._waiting[1]
        )
        return not is_fresh and not self._has_read_back

    def _folder_with_records(self, table: Table) -> str | None:
        """A job without a cluster stays in the folder in which it began."""
        job_id = self._options.get("job_id")
        for folder in earlier_folders(table) if job_id else ():
            with _unless_given_up():
                if Offers(table, folder, "").has_records_of(str(job_id)):
                    return folder
        return None

    def _load(self) -> Table:
        known = self._callers_table
        catalog = copy.copy(known.catalog)
        catalog.properties = {**catalog.properties, "snapshot-loading-mode": "all"}
        table: Table = catalog.load_table(known.name())
        table.catalog = known.catalog
        if table.metadata.table_uuid != known.metadata.table_uuid:
            raise InputError(f"{name_of(known)} has been dropped and made anew", "load it again")
        return table

    @contextmanager
    def _catalog_errors(self, job_id: str | None = None) -> Iterator[None]:
        try:
            yield
        except Error as error:
            error.job_id = job_id
            raise
        except Exception as error:  # Each catalog has those of its own client.
            kind = InputError if _is_lasting(error) else UnavailableError
            action = "commit to" if job_id else "load"
            hint = "the job may have committed; wait for it again, or repeat the call with its job_id"
            message = f"cannot {action} {name_of(self._callers_table)}: {type(error).__name__}: {error}"
            raise kind(message, hint if job_id else "", job_id) from error


def _is_lasting(error: Exception) -> bool:
    passes = is_passing(error)
    return isinstance(error, LASTING_FAULTS) if passes is None else not passes


def _remembers(table: Table, own: Offers, run: str) -> bool:
    """The job that replaced it may have had another folder."""
    for folder in {current_folder(table), *earlier_folders(table)} - {own.folder}:
        with _unless_given_up():
            if Offers(table, folder, own.label).remembers(run):
                return True
    return own.remembers(run)


@contextmanager
def _unless_given_up() -> Iterator[None]:
    """A place that has been given up must not stop jobs."""
    try:
        yield
    except OSError as error:
        if not _is_lasting(error):
            raise


def _tidy(offers: Offers) -> None:
    try:
        offers.sweep()
    except (OSError, InputError) as error:  # It must not hide how the job ended.
        LOGGER.warning("cannot delete what earlier jobs left in %s: %s", offers.folder, error)


def _parts_of(table: Table, snapshot: Snapshot, offers: Offers, report: Report) -> Parts:
    def paths() -> list[str]:
        added = (
            manifest
            for manifest in snapshot.manifests(table.io)
            if manifest.added_snapshot_id == snapshot.snapshot_id and manifest.has_added_files()
        )
        return [
            place(entry.data_file.file_path).removeprefix(S3_SCHEME)
            for each in added
            for entry in each.fetch_manifest_entry(table.io)
        ]

    summary: Any = snapshot.summary
    return Parts(
        report,
        offers.files,
        paths,
        table.schema().as_arrow(),
        {name: json.loads(summary[name]) for name in NOTES},
    )
