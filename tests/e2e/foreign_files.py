"""Files, and names of files, as other tools write them."""

import struct
import uuid
import zlib


def z85(data):
    digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    words = struct.iter_unpack(">I", data + bytes(-len(data) % 4))
    return "".join(digits[word // 85**place % 85] for (word,) in words for place in range(4, -1, -1))


def deletion_vector(base, storage, deleted):
    """Built from the protocol, as deltalake writes none. The rows must fit one array container."""
    header = struct.pack("<IQI", 1681511377, 1, 0) + struct.pack("<IIHHI", 12346, 1, 0, len(deleted) - 1, 16)
    bitmap = header + struct.pack(f"<{len(deleted)}H", *deleted)
    descriptor = {"storageType": storage, "sizeInBytes": len(bitmap), "cardinality": len(deleted)}
    if storage == "i":
        return descriptor | {"pathOrInlineDv": z85(bitmap)}
    name = uuid.UUID(int=zlib.crc32(bitmap))
    path = base / f"deletion_vector_{name}.bin"
    path.write_bytes(b"\1" + struct.pack(">I", len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap)))
    return descriptor | {"pathOrInlineDv": z85(name.bytes) if storage == "u" else path.as_uri(), "offset": 1}


def part(number):
    """As Spark names it."""
    return f"part-{number:05}-6f1e2a34-0b5c-4d6e-8f70-91a2b3c4d5e6-c000.snappy.parquet"
