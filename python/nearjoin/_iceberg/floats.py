"""PyIceberg rounds a manifest's doubles to single precision, and compares a float's bounds with a double."""

import math
import struct
from collections.abc import Iterable, Iterator
from typing import Any

from pyiceberg import expressions as ex
from pyiceberg import manifest as manifests
from pyiceberg.avro.file import AvroFile
from pyiceberg.expressions.visitors import rewrite_not
from pyiceberg.types import DoubleType, FloatType


def filter_for_files(scan: Any) -> Any:
    """The scan's filter, with its tests of floats left to the program."""
    schema = scan.table_metadata.schema()

    def widened(test: Any) -> Any:
        if isinstance(test, ex.And | ex.Or):
            return type(test)(widened(test.left), widened(test.right))
        if isinstance(test, ex.AlwaysTrue | ex.AlwaysFalse):
            return test
        kind = schema.find_type(test.term.name, scan.case_sensitive)
        return ex.AlwaysTrue() if isinstance(kind, FloatType | DoubleType) else test

    return widened(rewrite_not(scan.row_filter))


def equate_nans(partition: Any) -> None:
    """Deletes are matched to their files by partition, and a NaN there equals only the very same object."""
    for position in range(len(partition)):
        if isinstance(partition[position], float) and math.isnan(partition[position]):
            partition[position] = math.nan


def restore_doubles(files: Iterable[Any], scan: Any, snapshots: Iterable[Any]) -> None:
    """Reads the partitions that have a double again, from the first of `snapshots` that list the files."""
    specs, schema = scan.table_metadata.specs(), scan.table_metadata.schemas
    doubles = {field.field_id for each in schema for field in each.fields if field.field_type == DoubleType()}
    inexact = {number for number, spec in specs.items() if any(f.source_id in doubles for f in spec.fields)}
    left = [file for file in files if file.spec_id in inexact]
    for snapshot in snapshots:
        if not left:
            return
        listed = (each for each in snapshot.manifests(scan.io) if each.partition_spec_id in inexact)
        exact = dict(pair for manifest in listed for pair in _partitions(manifest, scan.io))
        for file in (file for file in left if file.file_path in exact):
            for position, field in enumerate(specs[file.spec_id].fields):
                if field.source_id in doubles:
                    file.partition[position] = exact[file.file_path][position]
        left = [file for file in left if file.file_path not in exact]


def _partitions(manifest: Any, io: Any) -> Iterator[tuple[str, Any]]:
    with _ExactFile(
        io.new_input(manifest.manifest_path),
        manifests.MANIFEST_ENTRY_SCHEMAS[manifests.DEFAULT_READ_VERSION],
        read_types={-1: manifests.ManifestEntry, 2: manifests.DataFile},
    ) as entries:
        for entry in entries:
            if entry.status != manifests.ManifestEntryStatus.DELETED:
                yield entry.data_file.file_path, entry.data_file.partition


class _ExactFile(AvroFile[Any]):
    def _read_block(self) -> int:
        records = super()._read_block()
        block: Any = self.block
        block.block_decoder = _ExactDecoder(block.block_decoder)
        return records


class _ExactDecoder:
    def __init__(self, decoder: Any) -> None:
        self._decoder = decoder

    def __getattr__(self, name: str) -> Any:
        return getattr(self._decoder, name)

    def read_double(self) -> float:
        return float(struct.unpack("<d", self._decoder.read(8))[0])
