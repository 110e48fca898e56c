"""Vector tables and join results as Parquet, read and written with all cores."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Ids = NDArray[np.int64]

ROWS_PER_FILE = 250_000
ROWS_PER_GROUP = 50_000


@dataclass(frozen=True)
class Vectors:
    ids: Ids
    values: Floats


def core_count() -> int:
    return len(os.sched_getaffinity(0))


def parquet_files(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.parquet"))


def shape_of(folder: Path) -> tuple[int, int]:
    """Rows and dims."""
    files = parquet_files(folder)
    groups = [pq.read_metadata(file) for file in files]
    first = next(pq.ParquetFile(files[0]).iter_batches(batch_size=1, columns=["vector"]))
    return sum(group.num_rows for group in groups), len(first["vector"][0])


def to_unit_length(values: Floats) -> Floats:
    """In place. Zero rows stay zero."""
    lengths = np.sqrt(np.einsum("ij,ij->i", values, values))
    values /= np.where(lengths > 0, lengths, 1)[:, None]
    return values


def read_vectors(folder: Path, normalise: bool = False) -> Vectors:
    """Decodes row groups in parallel, straight into one matrix."""
    pieces = []
    rows = 0
    for file in parquet_files(folder):
        metadata = pq.read_metadata(file)
        for group in range(metadata.num_row_groups):
            pieces.append((file, group, rows))
            rows += metadata.row_group(group).num_rows
    dims = shape_of(folder)[1]
    ids, values = np.empty(rows, np.int64), np.empty((rows, dims), np.float32)

    def decode(file: Path, group: int, row: int) -> None:
        for batch in pq.ParquetFile(file, memory_map=True).iter_batches(
            batch_size=max(1, 2**19 // dims), row_groups=[group], columns=["id", "vector"], use_threads=False
        ):
            end = row + len(batch)
            ids[row:end] = batch["id"].to_numpy()
            values[row:end] = batch["vector"].flatten().to_numpy().reshape(-1, dims)
            if normalise:
                to_unit_length(values[row:end])
            row = end

    with ThreadPoolExecutor(core_count()) as pool:
        list(pool.map(lambda piece: decode(*piece), pieces))
    return Vectors(ids, values)


def as_table(vectors: Vectors) -> pa.Table:
    column = pa.FixedSizeListArray.from_arrays(vectors.values.ravel(), vectors.values.shape[1])
    return pa.table({"id": vectors.ids, "vector": column})


def write_table(folder: Path, table: pa.Table) -> None:
    """Writes files with pyarrow's defaults, as a user's export would."""
    folder.mkdir(parents=True)

    def write(first: int) -> None:
        path = folder / f"part-{first // ROWS_PER_FILE:05}.parquet"
        pq.write_table(table.slice(first, ROWS_PER_FILE), path, row_group_size=ROWS_PER_GROUP)

    with ThreadPoolExecutor(core_count()) as pool:
        list(pool.map(write, range(0, len(table), ROWS_PER_FILE)))


def write_result(folder: Path, query_ids: Ids, base_ids: Ids, scores: Floats) -> None:
    """Writes (queries x k) matrices in nearjoin's columns: one plain, uncompressed file for each core."""
    folder.mkdir(parents=True)
    k = base_ids.shape[1]
    step = -(-len(query_ids) // core_count())

    def write(first: int) -> None:
        rows = slice(first, first + step)
        columns = {
            "query_id": np.repeat(query_ids[rows], k),
            "rank": np.tile(np.arange(1, k + 1, dtype=np.int32), len(query_ids[rows])),
            "base_id": base_ids[rows].ravel(),
            "score": scores[rows].ravel().astype(np.float64),
        }
        path = folder / f"part-{first:012}.parquet"
        pq.write_table(pa.table(columns), path, compression="none", use_dictionary=False)

    with ThreadPoolExecutor(core_count()) as pool:
        list(pool.map(write, range(0, len(query_ids), step)))
