"""Generated vectors: the reference workload, noise, and shapes that are hard for a quantised filter."""

import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.tables import Floats, core_count, read_vectors, to_unit_length

Shape = Callable[[int, int, int], tuple[Floats, Floats]]
"""From (queries, base rows, dims) to (query vectors, base vectors)."""

TOPICS, CLUSTERS, HOT_CLUSTERS = 64, 4096, 5
HOT_QUERY_SHARE, HOT_BASE_SHARE = 0.20, 0.08
QUERY_STREAM, BASE_STREAM, SHARED_STREAM = 1, 2, 3


def _noise(stream: int, rows: int, dims: int) -> Floats:
    values = np.empty((rows, dims), np.float32)
    step = max(1, 2**22 // dims)

    def fill(first: int) -> None:
        np.random.default_rng([stream, first]).standard_normal(out=values[first : first + step], dtype="f4")

    with ThreadPoolExecutor(core_count()) as pool:
        list(pool.map(fill, range(0, rows, step)))
    return values


def _repeat_rows(values: Floats, share: float) -> Floats:
    """Overwrites `share` of the rows with copies of the others."""
    rng = np.random.default_rng(SHARED_STREAM)
    copies, originals = np.split(rng.permutation(len(values)), [int(share * len(values))])
    values[copies] = values[rng.choice(originals, len(copies))]
    return values


def _clustered(
    stream: int, rows: int, dims: int, hot_share: float, in_order: bool = False, count: int = CLUSTERS
) -> Floats:
    """Zipf-sized clusters around topics, a few of them tight and hot, with a decaying, rotated spectrum."""
    world = np.random.default_rng(SHARED_STREAM)
    centres = world.standard_normal((TOPICS, dims))[world.integers(TOPICS, size=count)]
    centres += 0.7 * world.standard_normal((count, dims))
    spreads = world.uniform(0.7, 1.3, count)
    spreads[:HOT_CLUSTERS] = 0.1
    spectrum = (1 + np.arange(dims) / 4) ** -0.5
    mixing = spectrum[:, None] * np.linalg.qr(world.standard_normal((dims, dims)))[0]

    sizes = np.arange(1, count - HOT_CLUSTERS + 1) ** -0.6
    weights = np.r_[np.full(HOT_CLUSTERS, hot_share / HOT_CLUSTERS), (1 - hot_share) * sizes / sizes.sum()]
    clusters = np.random.default_rng(stream).choice(count, size=rows, p=weights)
    if in_order:
        clusters.sort()
    values = _noise(stream, rows, dims)
    values *= spreads.astype(np.float32)[clusters, None]
    values += centres.astype(np.float32)[clusters]
    return to_unit_length(values @ mixing.astype(np.float32))


def tallyway(queries: int, base: int, dims: int, clusters: int = CLUSTERS) -> tuple[Floats, Floats]:
    """The reference workload: five tight clusters hold 8% of the base and draw 20% of the queries."""
    return (
        _clustered(QUERY_STREAM, queries, dims, HOT_QUERY_SHARE, count=clusters),
        _repeat_rows(_clustered(BASE_STREAM, base, dims, HOT_BASE_SHARE, count=clusters), 0.01),
    )


def text_like(binary: Path, queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    """The reference workload's skew, in vectors that are as hard to search as `phrases`."""
    sizes = [f"--query-rows={queries}", f"--base-rows={base}", f"--dims={dims}"]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([binary, "generate", "--text-like", *sizes, "--out", folder], check=True)
        return read_vectors(Path(folder, "queries")).values, read_vectors(Path(folder, "base")).values


def isotropic(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    return to_unit_length(_noise(QUERY_STREAM, queries, dims)), to_unit_length(
        _noise(BASE_STREAM, base, dims)
    )


def common_mean(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    """Every row is near one point, ten times as far from the origin as from the rows."""
    mean = 10 * to_unit_length(_noise(SHARED_STREAM, 1, dims))
    query_values, base_values = tallyway(queries, base, dims)
    return query_values + mean, base_values + mean


def outlier_dims(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    """A few dims are 30 times as large as the rest, as in transformers' hidden states."""
    scales = np.ones(dims, np.float32)
    scales[np.random.default_rng(SHARED_STREAM).choice(dims, 1 + dims // 128, replace=False)] = 30
    return _noise(QUERY_STREAM, queries, dims) * scales, _noise(BASE_STREAM, base, dims) * scales


def uneven_norms(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    """Log-normal lengths, as in recommenders' factors."""
    query_values, base_values = tallyway(queries, base, dims)
    lengths = np.exp(_noise(SHARED_STREAM, queries + base, 1))
    return query_values * lengths[:queries], base_values * lengths[queries:]


def duplicates(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    query_values, base_values = tallyway(queries, base, dims)
    return query_values, _repeat_rows(base_values, 1 / 3)


def sorted_by_cluster(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    return (
        _clustered(QUERY_STREAM, queries, dims, HOT_QUERY_SHARE, in_order=True),
        _clustered(BASE_STREAM, base, dims, HOT_BASE_SHARE, in_order=True),
    )


def _on_sheets(stream: int, rows: int, dims: int) -> Floats:
    count, sheet_dims = 300, 12
    world, rng = np.random.default_rng(SHARED_STREAM), np.random.default_rng(stream)
    sizes = rng.multinomial(rows, world.dirichlet(np.ones(count)))
    values = _noise(stream, rows, dims)
    values *= 0.15
    for sheet in np.split(values, np.cumsum(sizes)[:-1]):
        axes = world.standard_normal((sheet_dims, dims)) * world.uniform(0.1, 0.4)
        sheet += world.standard_normal(dims) + rng.standard_t(4, (len(sheet), sheet_dims)) @ axes
    return rng.permutation(values)


def sheets(queries: int, base: int, dims: int) -> tuple[Floats, Floats]:
    """Flat, heavy-tailed clusters that each spread in their own 12 directions, so no spectrum decays."""
    return _on_sheets(QUERY_STREAM, queries, dims), _on_sheets(BASE_STREAM, base, dims)
