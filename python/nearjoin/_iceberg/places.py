"""Where the program finds what an Iceberg table names."""

import re

from nearjoin._errors import InputError
from nearjoin._storage import S3_SCHEME
from nearjoin._streams import is_instance

# Iceberg does not escape its locations, so a % in one is part of the name.
LOCAL = re.compile(r"(?:file:(?://)?)?(/.*)", re.DOTALL)
ON_S3 = re.compile(r"s3[an]?://(.*)", re.DOTALL)


def is_table(table: object) -> bool:
    return is_instance(table, "pyiceberg.table", "Table")


def place(location: str) -> str:
    """An absolute path, or an s3:// URL."""
    if local := LOCAL.fullmatch(location):
        return local[1]
    if on_s3 := ON_S3.fullmatch(location):
        return S3_SCHEME + on_s3[1]
    raise InputError(f"the Iceberg location {location} is neither on S3 nor an absolute path")
