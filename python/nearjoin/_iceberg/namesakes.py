"""An Iceberg table knows each id that has written it, wherever that job's records are.

Snapshots expire, so each run of a job with an id also gets a property, which stays.
"""

import hashlib
import json
from typing import Any, NamedTuple

from pyiceberg.table import Table

from nearjoin._iceberg.offers import RUN_NOTE, Offer

INPUTS, OPTIONS = "nearjoinInputs", "nearjoinOptions"
RUN_PROPERTY = "nearjoin.run."


class EarlierRun(NamedTuple):
    run: str
    fingerprints: dict[str, str]  # Of its inputs.


def noting_runs(table: Table, offer: Offer) -> dict[str, str]:
    """The properties for its commit."""
    return _unnoted(table) | _noting(table, offer.turn.run, offer.record["notes"])


def has_noted(table: Table, run: str) -> bool:
    return RUN_PROPERTY + run in table.properties


def find_earlier_run(table: Table, job_id: str, offer: Offer) -> EarlierRun | None:
    """One with this id and the offer's options."""
    digest = _digest(table, offer.record["notes"])
    for name, value in (table.properties | _unnoted(table)).items():
        if name.rpartition("-")[0] == RUN_PROPERTY + job_id:
            noted = json.loads(value)
            if noted.pop("options") == digest:
                return EarlierRun(name.removeprefix(RUN_PROPERTY), noted)
    return None


def find_changed_input(earlier: EarlierRun, offer: Offer) -> str | None:
    now = json.loads(offer.record["notes"][INPUTS])
    # Each call copies its tables in memory anew, and the options have the digest of their rows.
    copies = json.loads(offer.record["notes"][OPTIONS]).get("copies_folder")
    for name, fingerprint in earlier.fingerprints.items():
        has_changed = name in now and now[name]["fingerprint"] != fingerprint
        if has_changed and not (copies and now[name]["url"].startswith(f"{copies}/")):
            return str(now[name]["url"])
    return None


def _unnoted(table: Table) -> dict[str, str]:
    """The properties that an earlier release has not set for its snapshots."""
    properties: dict[str, str] = {}
    for snapshot in table.snapshots():
        summary: Any = snapshot.summary
        if summary and summary[RUN_NOTE] and summary[OPTIONS] and not has_noted(table, summary[RUN_NOTE]):
            properties |= _noting(table, summary[RUN_NOTE], summary)
    return properties


def _noting(table: Table, run: str, notes: Any) -> dict[str, str]:
    if "-" not in run:  # That of a job with an id is `<id>-<nonce>`.
        return {}
    inputs = json.loads(notes[INPUTS])
    value = {name: inputs[name]["fingerprint"] for name in ("queries", "base", "exclude") if name in inputs}
    return {RUN_PROPERTY + run: json.dumps({"options": _digest(table, notes)} | value, separators=(",", ":"))}


def _digest(table: Table, notes: Any) -> str:
    """Of the options, without what may differ in a retry, as `Essence` in src/job/admission.cc has it."""
    options = {"tuning": {}} | json.loads(notes[OPTIONS]) | {"k_is_default": None}
    options["out"] = str(table.metadata.table_uuid)  # A table may have been made with another's properties.
    copies = options.pop("copies_folder", None)
    queries, base = options.get("queries", {}), options.get("base", {})
    for holder, name in (queries, "url"), (base, "url"), (options, "exclude"):
        if holder.get("id_column") == "id":
            del holder["id_column"]
        if copies and holder.get(name, "").startswith(f"{copies}/"):
            holder[name] = holder[name].replace(copies, "copy:", 1)
    return hashlib.sha256(json.dumps(options, sort_keys=True).encode()).hexdigest()[:16]
