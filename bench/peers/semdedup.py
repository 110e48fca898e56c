"""SemDeDup, Parquet to Parquet: Faiss's k-means, and then every pair within each cluster."""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faiss
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from bench.peers.engine import TRAINING_ROWS_PER_LIST
from bench.tables import Floats, Ids, core_count, read_vectors

BLOCK_ROWS = 512
ITERATIONS = 10


def cluster(values: Floats, clusters: int) -> Ids:
    kmeans = faiss.Kmeans(
        values.shape[1],
        clusters,
        niter=ITERATIONS,
        spherical=True,
        max_points_per_centroid=TRAINING_ROWS_PER_LIST,
    )
    kmeans.train(values)
    with threadpool_limits(1), ThreadPoolExecutor(core_count()) as pool:
        blocks = (values[first : first + BLOCK_ROWS] for first in range(0, len(values), BLOCK_ROWS))
        return np.concatenate(
            list(pool.map(lambda block: (block @ kmeans.centroids.T).argmax(axis=1), blocks))
        )


def dedup(table: Path, out: Path, min_score: float, clusters: int) -> None:
    rows = read_vectors(table, normalise=True)
    labels = cluster(rows.values, clusters)
    order = np.lexsort((rows.ids, labels))
    best, scores = np.zeros(len(order), np.int64), np.zeros(len(order), np.float32)
    not_earlier = np.triu(np.full((BLOCK_ROWS, BLOCK_ROWS), -np.inf, np.float32))

    def search(members: Ids) -> None:
        values = rows.values[members]
        for first in range(0, len(members), BLOCK_ROWS):
            block = members[first : first + BLOCK_ROWS]
            products = values[first : first + len(block)] @ values[: first + len(block)].T
            products[:, first:] += not_earlier[: len(block), : len(block)]
            found = products.argmax(axis=1)
            best[block], scores[block] = members[found], products[np.arange(len(block)), found]

    with threadpool_limits(1), ThreadPoolExecutor(core_count()) as pool:
        list(pool.map(search, np.split(order, np.cumsum(np.bincount(labels))[:-1])))
    keep = scores < min_score
    matches = {"duplicate_of": pa.array(rows.ids[best], mask=keep), "score": pa.array(scores, mask=keep)}
    pq.write_table(pa.table({"id": rows.ids, "keep": keep, **matches}), out, compression="none")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, kind in (("--table", Path), ("--out", Path), ("--min-score", float), ("--clusters", int)):
        parser.add_argument(name, type=kind, required=True)
    dedup(**vars(parser.parse_args()))
    print(json.dumps({}))
