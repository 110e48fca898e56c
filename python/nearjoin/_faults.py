"""Tells the passing faults among the errors of Python's own S3 clients. The program has the list."""

import re
from collections.abc import Mapping
from typing import Any

from nearjoin._process import run

# Arrow gives either a name for the code, or the status and any code that it has no name for.
ARROWS_ERROR = re.compile(
    r"AWS Error (?P<name>[A-Z_]+)(?: \(HTTP status (?P<status>-?\d+)\))? during \w+ operation: "
    r"(?:Unable to parse ExceptionName: (?P<code>\S+) Message: )?(?P<message>[^\0]{0,1000})"
)


def is_passing(error: BaseException) -> bool | None:
    """None if neither it nor its causes came from S3."""
    if fault := _from_arrow(str(error)) or _from_botocore(getattr(error, "response", None)):
        return bool(run(["s3-fault"], {key: value or None for key, value in fault.items()})["is_passing"])
    return is_passing(error.__cause__) if error.__cause__ else None


def _from_arrow(text: str) -> dict[str, object] | None:
    if not (found := ARROWS_ERROR.search(text)):
        return None
    fault = found.groupdict()
    if (name := fault.pop("name")) not in ("UNKNOWN", "NETWORK_CONNECTION"):
        fault |= {"status": 400, "code": name.title().replace("_", "")}
    return fault


def _from_botocore(response: Any) -> dict[str, object] | None:
    if not isinstance(response, Mapping) or "Error" not in response:
        return None
    code = response["Error"].get("Code") or ""
    return {
        "status": response.get("ResponseMetadata", {}).get("HTTPStatusCode"),
        "code": None if code.isdigit() else code,  # It puts the status in the place of a missing code.
        "message": response["Error"].get("Message"),
    }
