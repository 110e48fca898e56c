"""The recipes for backup and restore, as docs/operations.md has them."""

import os
import re
import subprocess

from harness import REPOSITORY

MANUAL = (REPOSITORY / "docs/operations.md").read_text().partition("## Backup")[2]
BACK_UP, RESTORE_TABLE, RESTORE_STATE = re.findall(r"```sh no-run\n(.*?)```", MANUAL, re.DOTALL)
(RESTORE_MARK,) = re.findall(r"creating the empty object `(.+?)`", MANUAL)


def shell(commands, table="nights", **variables):
    command = ["bash", "-euo", "pipefail", "-c", commands.replace("nights", table)]
    subprocess.run(command, check=True, env=os.environ | variables)


class Step:
    """A cell of the table for S3."""

    def __init__(self, text):
        taken, _, left = text.partition(" but ")
        self._taken = "" if "Everything" in taken else tuple(re.findall("`(.+?)`", taken))
        self._left = tuple(re.findall("`(.+?)`", left))

    def copies(self, path):
        return path.startswith(self._taken) and not path.startswith(self._left)


BACK_UP_ON_S3, RESTORE_ON_S3 = (
    [Step(cell) for cell in column if cell.strip()]
    for column in zip(*re.findall(r"^\| \d \|(.*)\|(.*)\|$", MANUAL, re.MULTILINE), strict=True)
)
