"""Prints what decides the cost of a search, for the same numbers of rows from several data sets.

`generate --text-like` is held to `phrases` by this: compare that set with `textlike384`.
"""

import argparse
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from bench.tables import Floats, read_vectors, to_unit_length

K, RECALL = 20, 0.95
QUERIES = 1000
TRAINING_ROWS_PER_LIST = 40
LISTS_BY_ROWS = {32_000: 256, 128_000: 512, 512_000: 1024, 2_048_000: 2048}
SHAPE_ROWS = 30_000
AXES = (8, 32, 64, 128)
GROUPS, HEAD_AXES = 8, 64
TIGHT_SCORE = 0.95
AT_ONCE = 16_000
FLOOR_ROWS = 8000

Places = NDArray[np.intp]


@dataclass(frozen=True)
class Search:
    last_score: float  # The mean score of a query's k-th row.
    pairs: float  # For a query, with the fewest probes that reach the recall.


def _costs(rows: Floats, centres: Floats) -> Floats:
    costs: Floats = (centres**2).sum(axis=1) / 2 - rows @ centres.T
    return costs


def _nearest(rows: Floats, centres: Floats) -> Places:
    return np.concatenate(
        [_costs(rows[i : i + AT_ONCE], centres).argmin(axis=1) for i in range(0, len(rows), AT_ONCE)]
    )


def _kmeans(rows: Floats, count: int) -> Floats:
    centres = rows[:count].copy()
    for _ in range(8):
        groups = _nearest(rows, centres)
        for group in np.unique(groups):
            centres[group] = rows[groups == group].mean(axis=0)
    return centres


def _top(queries: Floats, base: Floats, k: int) -> tuple[Places, Floats]:
    """Each query's best rows and their scores, best first."""
    floors = np.partition(queries @ base[:FLOOR_ROWS].T, -k)[:, -k, None] - 1e-5
    found = []
    step = 2**22 // len(queries)
    for first in range(0, len(base), step):
        block = queries @ base[first : first + step].T
        asking, rows = np.divmod(np.flatnonzero(block >= floors), block.shape[1])
        found.append((asking, first + rows, block[asking, rows]))
    asking, rows, scores = map(np.concatenate, zip(*found, strict=True))
    order = np.lexsort((-scores, asking))
    best = order[np.searchsorted(asking[order], np.arange(len(queries)))[:, None] + np.arange(k)]
    return rows[best], scores[best]


def _axes(rows: Floats) -> tuple[Floats, Floats]:
    """The variances and their directions, the largest first."""
    variances, directions = np.linalg.eigh(np.cov(rows.T).astype(np.float32))
    return variances[::-1], directions[:, ::-1]


def spectrum(rows: Floats) -> list[float]:
    """The shares of the variance on the first few axes."""
    variances = _axes(rows)[0]
    return [float(variances[:count].sum() / variances.sum()) for count in AXES]


def tail_cosine(rows: Floats, nearest: Places) -> float:
    """How alike rows and their nearest are, without the centre and the first axes of the row's group."""
    groups = _nearest(rows, _kmeans(rows, GROUPS))
    total = 0.0
    for group in np.unique(groups):
        own, others = rows[groups == group], rows[nearest[groups == group]]
        centre, tail = own.mean(axis=0), _axes(own)[1][:, HEAD_AXES:]
        total += float(
            (to_unit_length((own - centre) @ tail) * to_unit_length((others - centre) @ tail)).sum()
        )
    return total / len(rows)


def hubness(neighbours: Places) -> float:
    """The skewness of how often a row is among the others' neighbours."""
    counts = np.bincount(neighbours.ravel(), minlength=len(neighbours))
    return float((((counts - counts.mean()) / counts.std()) ** 3).mean())


def search(queries: Floats, base: Floats, lists: int) -> Search:
    """With flat k-means, and as many probes for every query."""
    training = lists * TRAINING_ROWS_PER_LIST
    centres = _kmeans(base[:training], lists)
    others = base[training : 2 * training]
    sizes = np.bincount(_nearest(others, centres), minlength=lists) * len(base) / len(others)
    neighbours, scores = _top(queries, base, K)
    order = _costs(queries, centres).argsort(axis=1)
    homes = _nearest(base[neighbours.ravel()], centres).reshape(neighbours.shape)
    probes = 1 + int(np.quantile(np.take_along_axis(order.argsort(axis=1), homes, 1), RECALL))
    return Search(float(scores[:, -1].mean()), float(sizes[order[:, :probes]].sum(axis=1).mean()))


def _is_hot(rows: Floats, base: Floats) -> NDArray[np.bool_]:
    """Whether each row is in a tight cluster that holds a thousandth of the base."""
    scores = _top(base[:QUERIES], base[:SHAPE_ROWS], SHAPE_ROWS // 1000)[1]
    hot = base[:QUERIES][scores[:, -1] > TIGHT_SCORE]
    return np.asarray((rows @ hot.T > TIGHT_SCORE).any(axis=1))


def describe(queries: Floats, base: Floats) -> dict[str, str]:
    """Hot rows are counted, and left out of the rest."""
    is_hot = _is_hot(base, base)
    queries, base = queries[~_is_hot(queries, base)], base[~is_hot]
    rows = base[:SHAPE_ROWS]
    neighbours = _top(rows, rows, K + 1)[0][:, 1:]
    found = {
        "Hot rows": f"{is_hot.mean():.1%}",
        f"Variance on {AXES} axes": ", ".join(f"{share:.2f}" for share in spectrum(rows)),
        "Tail cosine": f"{tail_cosine(rows, neighbours[:, 0]):.2f}",
        "Hubness": f"{hubness(neighbours):.1f}",
    }
    for count, lists in LISTS_BY_ROWS.items():
        if count <= len(base):
            result = search(queries[:QUERIES], base[:count], lists)
            found[f"{count:,} rows: pairs, last score"] = f"{result.pairs:,.0f}, {result.last_score:.2f}"
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "sets", nargs="+", type=Path, help="folders with queries/ and base/, in no useful order"
    )
    for folder in parser.parse_args().sets:
        queries, base = (to_unit_length(read_vectors(folder / table).values) for table in ("queries", "base"))
        print(
            folder.name, *(f"  {name}: {value}" for name, value in describe(queries, base).items()), sep="\n"
        )


if __name__ == "__main__":
    main()
