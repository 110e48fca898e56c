"""A peer's whole job, Parquet to Parquet: what a user of that library would have to write."""

import argparse
import json
import time
from pathlib import Path

import numpy as np

from bench.peers.engine import Index, Knobs, library_of
from bench.tables import Ids, read_vectors, write_result


def build_index(base_folder: Path, metric: str, knobs: Knobs) -> tuple[Index, Ids]:
    base = read_vectors(base_folder, normalise=metric == "cosine")
    return library_of(knobs.engine).build(base.values, "l2" if metric == "l2" else "dot", knobs), base.ids


def save_index(args: argparse.Namespace) -> dict[str, object]:
    index, base_ids = build_index(args.base, args.metric, args.knobs)
    args.out.mkdir()
    index.save(args.out)
    np.save(args.out / "ids.npy", base_ids)
    return {}


def join(args: argparse.Namespace) -> dict[str, object]:
    library = library_of(args.knobs.engine)
    if args.index:
        index, base_ids = library.load(args.index, args.knobs), np.load(args.index / "ids.npy")
    else:
        index, base_ids = build_index(args.base, args.metric, args.knobs)
    queries = read_vectors(args.queries, normalise=args.metric == "cosine")
    searched = slice(None, None, args.every)
    start = time.perf_counter()
    scores, rows = index.search(np.ascontiguousarray(queries.values[searched]), args.k, args.knobs)
    search_seconds = time.perf_counter() - start
    write_result(args.out, queries.ids[searched], base_ids[rows], scores)
    return {"search_seconds": search_seconds, "library": library.describe()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("verb", choices=["join", "index"])
    for path_option in ("--queries", "--base", "--index", "--out"):
        parser.add_argument(path_option, type=Path)
    parser.add_argument("-k", type=int)
    parser.add_argument("--metric", default="cosine")
    parser.add_argument("--knobs", type=lambda text: Knobs(**json.loads(text)))
    parser.add_argument("--every", type=int, default=1, help="search only every n-th query")
    arguments = parser.parse_args()
    print(json.dumps(join(arguments) if arguments.verb == "join" else save_index(arguments)))
