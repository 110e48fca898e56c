"""Iceberg tables in a SQL catalog, and the kinds of deletes that PyIceberg cannot write."""

import json
import struct
import uuid
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import manifest
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.typedef import Record
from pyroaring import BitMap64

POSITIONS, EQUALITY = 1, 2
ADDED, DELETED = 1, 2


def new_table(folder, schema, name="items", properties=None, **settings):
    settings = {"uri": f"sqlite:///{folder}/catalog.db", "warehouse": f"file://{folder}"} | settings
    catalog = SqlCatalog("test", **settings)
    catalog.create_namespace_if_not_exists("shop")
    return catalog.create_table(f"shop.{name}", schema, properties=properties or {})


def on_minio(minio):
    """The settings of a catalog whose tables are in a new bucket."""
    return {
        "warehouse": minio.new_bucket(),
        "s3.endpoint": minio.endpoint,
        "s3.region": minio.env["AWS_REGION"],
        "s3.access-key-id": minio.access_key,
        "s3.secret-access-key": minio.secret_key,
    }


def data_files(table):
    """The oldest first."""
    return [task.file.file_path for task in table.scan().plan_files()][::-1]


def write(table, suffix, content):
    path = f"{table.location()}/data/{uuid.uuid4()}.{suffix}"
    with table.io.new_output(path).create() as sink:
        sink.write(content)
    return {"file_path": path, "file_format": suffix.upper(), "file_size_in_bytes": len(content)}


def position_deletes(table, pairs):
    """Writes a file of these paths and positions, and gives its entry."""
    rows = pa.table(list(zip(*pairs, strict=True)), ["file_path", "pos"])
    pq.write_table(rows, sink := pa.BufferOutputStream(), row_group_size=50_000, max_rows_per_page=70)
    return write(table, "parquet", sink.getvalue()) | {"record_count": len(rows)}


def deletion_vectors(table, positions_of_file):
    """Writes one Puffin file, and gives an entry for each of its vectors."""
    content, blobs, entries = b"PFA1", [], []
    for path, positions in positions_of_file.items():
        vector = bytes.fromhex("d1d33964") + BitMap64(positions).serialize()
        blob = struct.pack(">I", len(vector)) + vector + struct.pack(">I", zlib.crc32(vector))
        blobs.append(
            {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1}
            | {"offset": len(content), "length": len(blob), "properties": {"referenced-data-file": path}}
        )
        entries.append(
            {"content_offset": len(content), "content_size_in_bytes": len(blob)}
            | {"referenced_data_file": path, "record_count": len(positions)}
        )
        content += blob
    footer = json.dumps({"blobs": blobs}).encode()
    file = write(table, "puffin", content + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1")
    return [file | entry for entry in entries]


def commit(table, entries, version=2):
    """Gives the table after a snapshot that adds a manifest of these entries."""
    parent, number = table.current_snapshot(), table.metadata.last_sequence_number + 1
    files = [table.io.new_output(f"{table.location()}/metadata/{uuid.uuid4()}.avro") for _ in range(2)]
    file_type = manifest.data_file_with_partition(table.spec().partition_type(table.schema()), version)
    schema = manifest.manifest_entry_schema_with_data_file(version, file_type)
    with AvroOutputFile(files[0], schema, "manifest_entry") as sink:
        for entry in entries:
            file = manifest.DataFile.from_args(
                version, **{"content": POSITIONS, "partition": Record()} | entry
            )
            sink.write_block([Record(entry.get("status", ADDED), number, entry.get("sequence"), None, file)])
    counts = [
        f"{state}_{unit}_count" for state in ("added", "existing", "deleted") for unit in ("files", "rows")
    ]
    added = manifest.ManifestFile.from_args(
        manifest_path=files[0].location,
        manifest_length=len(files[0]),
        partition_spec_id=table.spec().spec_id,
        content=min(entries[0].get("content", POSITIONS), 1),
        **dict.fromkeys(["sequence_number", "min_sequence_number", "added_snapshot_id"], number),
        **dict.fromkeys(counts, 1),
    )
    with manifest.write_manifest_list(2, files[1], number, parent.snapshot_id, number, "null") as sink:
        sink.add_manifests([added, *parent.manifests(table.io)])
    with table.io.new_input(table.metadata_location).open() as source:
        metadata = json.loads(source.read())
    snapshot = {"snapshot-id": number, "sequence-number": number, "manifest-list": files[1].location}
    metadata["snapshots"].append(
        metadata["snapshots"][-1] | snapshot | {"parent-snapshot-id": parent.snapshot_id}
    )
    metadata["refs"]["main"]["snapshot-id"] = number
    metadata |= {"format-version": version, "current-snapshot-id": number, "last-sequence-number": number}
    location = write(table, "metadata.json", json.dumps(metadata).encode())["file_path"]
    table.catalog.drop_table(table.name())
    return table.catalog.register_table(table.name(), location)
