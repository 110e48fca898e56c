"""The named data sets. Each is made on first use and kept."""

import shutil
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from bench.data import patches, real, synthetic
from bench.tables import Floats, Vectors, as_table, shape_of, write_table

Recipe = Callable[[], tuple[Floats, Floats]]
"""Makes (query vectors, base vectors)."""


@dataclass(frozen=True)
class DataSet:
    folder: Path

    @property
    def queries(self) -> Path:
        return self.folder / "queries"

    @property
    def base(self) -> Path:
        return self.folder / "base"

    def size(self) -> str:
        (queries, dims), (base, _) = shape_of(self.queries), shape_of(self.base)
        return "x".join((_brief(queries), _brief(base), str(dims)))


def _brief(count: int) -> str:
    if count >= 1_000_000:
        return f"{count / 1e6:.2g}M"
    return f"{count / 1e3:.0f}k" if count >= 2000 else str(count)


def _hold_out(
    make: Callable[[], Floats], queries: int = 50_000, most_base_rows: int = 2_048_000
) -> tuple[Floats, Floats]:
    values = np.random.default_rng(0).permutation(make())
    return values[:queries], values[queries:][:most_base_rows]


def _self_join(make: Callable[[], Floats]) -> tuple[Floats, Floats]:
    values = _hold_out(make, most_base_rows=1_000_000)[1]
    return values, values


NAMED: dict[str, Recipe] = {
    "tallyway64": partial(synthetic.tallyway, 320_000, 4_000_000, 64),
    "tallyway256": partial(synthetic.tallyway, 80_000, 1_000_000, 256),
    "isotropic": partial(synthetic.isotropic, 40_000, 1_000_000, 128),
    "words": partial(_hold_out, real.word_vectors),
    "sentences": partial(_hold_out, real.sentence_vectors),
}
# These take minutes to make and to join exactly, so a suite has them only if --only names them.
LARGE: dict[str, Recipe] = {
    "sentences768": partial(_hold_out, real.wide_sentence_vectors),
    "phrases": partial(_hold_out, real.phrase_vectors, 350_000),
    "phrases-self": partial(_self_join, real.phrase_vectors),
    "phrases-many": partial(_hold_out, real.phrase_vectors, 2_000_000, 50_000),
    "patches": partial(_hold_out, patches.patch_vectors, 350_000),
    "dense256": partial(synthetic.tallyway, 320_000, 4_000_000, 256, clusters=16),
}


def made_by(binary: Path) -> dict[str, Recipe]:
    """More large sets, which the program generates."""
    return {
        "textlike256": partial(synthetic.text_like, binary, 1_000_000, 3_000_000, 256),
        "textlike384": partial(synthetic.text_like, binary, 350_000, 2_300_000, 384),
    }


def ensure(folder: Path, recipe: Recipe) -> DataSet:
    """Returns the set in `folder`, made from `recipe` if it is not there yet."""
    if not folder.exists():
        draft = DataSet(folder.with_name(folder.name + ".draft"))
        shutil.rmtree(draft.folder, ignore_errors=True)
        for path, values in zip((draft.queries, draft.base), recipe(), strict=True):
            # An odd factor permutes 48-bit numbers: the ids are distinct, and in no useful order.
            ids = np.arange(len(values), dtype=np.int64) * 0x9E3779B97F4B % 2**48
            write_table(path, as_table(Vectors(ids, values)))
        draft.folder.rename(folder)
    return DataSet(folder)
