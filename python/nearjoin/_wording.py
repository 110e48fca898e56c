"""Rewords the program's messages, which speak of files and options, for a caller in Python."""

import os
import re
from collections.abc import Mapping

from nearjoin._options import SWITCHES, JoinOptions

KEYWORDS = {
    "queries",
    "base",
    "table",
    "prefer",
    "out",
    "cluster",
    "k",
    "workers",
    *JoinOptions.__optional_keys__,
}
PHRASES = {
    **{f"see `nearjoin {job} --help`": f"see help(nearjoin.{job})" for job in ("join", "dedup", "index")},
    "run the same command again": "make the same call again",
    "run the command again": "make the call again",
    "--invalid skip": 'invalid="skip"',
}
QUOTED = r""""[^"]*"|(?<!\w)'[^']*'|`[^`]*`"""  # Names and values from the data, and commands for a shell.
COMMAND = r"(?<=: )nearjoin \w+ --.*"
OPTION = r"(?<![^\s(])(?:--[a-z][a-z-]*|-k)(?![\w/-])"


def reword(
    text: str, arguments: Mapping[str, object], copies: Mapping[str, str], keeps_out: bool = True
) -> str:
    """`copies` has the caller's name for each file that stands in for a table."""
    if not keeps_out:
        text = re.sub(", all listed in .*", "; pass `out` to keep a list of all", text)
    own = [os.fspath(value) for value in arguments.values() if isinstance(value, str | os.PathLike)]
    kept = {value: value for value in own if " -" in value}
    known = {**kept, **PHRASES, **copies}
    known |= {f"the {table} in {file}": f"the {table}" for file in copies for table in ("queries", "base")}

    def replace(match: re.Match[str]) -> str:
        found = match[0]
        if found.strip("'") in known:
            return known[found.strip("'")]
        keyword = found.lstrip("-").replace("-", "_")
        if not found.startswith("-") or keyword not in KEYWORDS:
            return found
        return f"{keyword}=True" if keyword in SWITCHES else keyword

    literals = map(re.escape, sorted(known, key=len, reverse=True))
    return re.sub("|".join([*literals, COMMAND, QUOTED, OPTION]), replace, text)
