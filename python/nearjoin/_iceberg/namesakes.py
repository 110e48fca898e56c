"""An Iceberg table knows the id of each job whose snapshot it has, wherever that job's records are."""

import json
from typing import Any

from pyiceberg.table import Table

from nearjoin._iceberg.offers import RUN_NOTE, Offer

INPUTS, OPTIONS, DIGEST = "nearjoinInputs", "nearjoinOptions", "nearjoinOptionsDigest"


def find_earlier_run(table: Table, job_id: str, offer: Offer) -> Any:
    """The summary of a snapshot with this id and the offer's options, or None."""
    for snapshot in reversed(table.snapshots()):
        summary: Any = snapshot.summary
        is_namesake = summary and (summary[RUN_NOTE] or "").rpartition("-")[0] == job_id
        if is_namesake and _has_options(summary, offer.record["notes"]):
            return summary
    return None


def find_changed_input(summary: Any, offer: Offer) -> str | None:
    then, now = json.loads(summary[INPUTS]), json.loads(offer.record["notes"][INPUTS])
    # Each call copies its tables in memory anew, and the options have the digest of their rows.
    copies = json.loads(offer.record["notes"][OPTIONS]).get("copies_folder")
    for name in ("queries", "base", "exclude"):
        has_changed = name in then and name in now and then[name]["fingerprint"] != now[name]["fingerprint"]
        if has_changed and not (copies and now[name]["url"].startswith(f"{copies}/")):
            return str(now[name]["url"])
    return None


def _has_options(summary: Any, notes: dict[str, str]) -> bool:
    if summary[DIGEST] and DIGEST in notes:
        return bool(summary[DIGEST] == notes[DIGEST])
    then, now = (json.loads(text) | {"out": None} for text in (summary[OPTIONS], notes[OPTIONS]))
    return bool(then == now)  # An earlier release noted no digest.
