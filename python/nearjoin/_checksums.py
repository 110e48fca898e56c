"""The checksums of docs/formats.md that pyarrow does not know. Each check raises ValueError on damage."""

import struct
import zlib

import pyarrow as pa

FOOTER_SEAL = struct.Struct("<8sII")
TRAILER = struct.Struct("<I4s")
RECORD_OPENING = b'{"nearjoinCrc32":"'
ENTRY_OPENING = b'{"commitInfo":' + RECORD_OPENING


def check_footer(file: pa.NativeFile) -> None:
    end = file.size() - TRAILER.size
    if end < 0:
        return
    length, _ = TRAILER.unpack(file.read_at(TRAILER.size, end))
    if (count := FOOTER_SEAL.size + length) > end:
        return
    sealed = file.read_at(count, end - count)
    *start, crc = FOOTER_SEAL.unpack_from(sealed)
    if start == [b"NJSEAL01", length] and crc != zlib.crc32(sealed[FOOTER_SEAL.size :]):
        raise ValueError("a footer does not match its checksum")


def check_entry(entry: bytes) -> None:
    _check_json(entry, ENTRY_OPENING, "a log entry")


def check_record(record: bytes) -> None:
    _check_json(record, RECORD_OPENING, "the record")


def _check_json(text: bytes, opening: bytes, name: str) -> None:
    crc, _, rest = text.removeprefix(opening).partition(b'",')
    if text.startswith(opening) and crc != b"%08x" % zlib.crc32(rest):
        raise ValueError(f"{name} does not match its checksum")
