"""A seed's input tables, and the jobs that its clients run on them."""

import io
import random
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import write_deltalake

from tests.e2e.oracle import make_table
from tests.faults import storage

QUERIES, BASE_ROWS, BASE_FILES = 600, 4000, 3
WORKER_MEMORY = "128M"
NOTE_BYTES = 16_000
"""A base that carries its notes is too large for that memory, and takes several passes."""


@dataclass(frozen=True)
class Recipe:
    name: str
    command: str
    inputs: str
    """The folder that holds the tables."""
    base: str
    words: list[str]
    queries: str = "queries.parquet"
    oracle: dict[str, Any] = field(default_factory=dict)
    """The same options, as `brute_force` takes them."""

    @property
    def method(self) -> str:
        return "index" if self.command == "index" else "approx" if "--approx" in self.words else "exact"

    def arguments(self, out: str) -> list[str]:
        queries = ["--queries", f"{self.inputs}/{self.queries}"] if self.command == "join" else []
        return [self.command, *queries, "--base", f"{self.inputs}/{self.base}", "--out", out, *self.words]

    def with_index(self, index: str) -> "Recipe":
        return replace(self, words=[*self.words, "--index", index])


def parquet_bytes(table: pa.Table) -> bytes:
    """Tables that differ only in their vectors get files of one size."""
    file = io.BytesIO()
    rows = 40 if "note" in table.column_names else 250
    compression = dict.fromkeys(table.column_names, "none") | {"note": "zstd"}
    pq.write_table(
        table,
        file,
        row_group_size=rows,
        compression=compression,
        use_dictionary=False,
        write_statistics=False,
    )
    return file.getvalue()


class Tables:
    """Clustered vectors on a coarse grid, so that scores often tie, and base ids that repeat."""

    def __init__(self, seed: int, scale: int) -> None:
        self._rng = np.random.default_rng(seed)
        self._centres = self._rng.normal(size=(25, self._rng.choice([5, 8, 17]))) * 3
        self._string_ids = self._rng.random() < 0.4
        self.queries = self._table(self._rng.permutation(QUERIES * scale))
        self.base = self._table(self._rng.integers(0, BASE_ROWS * scale * 2, BASE_ROWS * scale))
        self.few_queries = self.queries.slice(0, 100 * scale)
        notes = [f"{row:<{NOTE_BYTES // scale}}" for row in range(self.base.num_rows)]
        self.noted_base = self.base.append_column("note", pa.array(notes))
        self.first_version = self.base.slice(0, self.base.num_rows * 9 // 10)

        rows = -(-self.base.num_rows // BASE_FILES)
        self.files = {f"base/{n}.parquet": self.base.slice(n * rows, rows) for n in range(BASE_FILES)}
        self.files["queries.parquet"] = self.queries

    def _table(self, ids: np.ndarray[Any, Any]) -> pa.Table:
        rng, rows = self._rng, len(ids)
        vectors = self._centres[rng.zipf(1.4, rows) % 25] + rng.normal(size=(rows, self._centres.shape[1]))
        return make_table(
            (np.round(vectors) * 0.3).astype(np.float32),
            [f"é{number}" for number in ids] if self._string_ids else ids,
            shop=pa.array(rng.zipf(1.5, rows) % 40, mask=rng.random(rows) < 0.03),
        )

    def write(self, inputs: str) -> None:
        others = {"few.parquet": self.few_queries, "noted.parquet": self.noted_base}
        for name, table in (self.files | others).items():
            storage.put(f"{inputs}/{name}", parquet_bytes(table))
        url = f"{inputs}/delta"
        for part in (self.first_version, self.base.slice(self.first_version.num_rows)):
            write_deltalake(url, part, mode="append", storage_options=storage.delta_options(url))

    def of(self, recipe: Recipe) -> tuple[pa.Table, pa.Table]:
        """Its queries and its base."""
        if recipe.base == "noted.parquet":
            return self.few_queries, self.noted_base
        return self.queries, self.first_version if recipe.name == "index" else self.base


def _join_options(rng: random.Random, metric: str) -> list[tuple[list[str], dict[str, Any]]]:
    limit = {"cosine": 0.95, "dot": 4.0, "l2": 1.2}[metric]
    options: list[tuple[list[str], dict[str, Any]]] = [
        (["--match-on", "shop"], {"match_on": ["shop"]}),
        (["--exclude-self"], {"exclude_self": True}),
        (["--max-distance" if metric == "l2" else "--min-score", str(limit)], {"threshold": limit}),
        (["--keep-unmatched"], {"keep_unmatched": True}),
        (["--query-columns", "shop"], {"query_columns": ["shop"]}),
        (["--base-columns", "shop"], {"base_columns": ["shop"]}),
    ]
    return rng.sample(options, rng.randint(2, len(options)))


def make_recipes(seed: int, inputs: str) -> dict[str, Recipe]:
    """The last three belong together, and run in this order on one index."""
    rng = random.Random(seed)
    metric = rng.choice(["cosine", "dot", "l2"])

    def join(name: str, base: str, k: int, *words: str, **oracle: Any) -> Recipe:
        words = ("-k", str(k), "--metric", metric, *words)
        queries = "few.parquet" if base == "noted.parquet" else "queries.parquet"
        return Recipe(name, "join", inputs, base, list(words), queries, {"k": k, "metric": metric} | oracle)

    def index(name: str, version: int) -> Recipe:
        return Recipe(name, "index", inputs, "delta", ["--metric", metric, "--base-version", str(version)])

    def approx() -> list[str]:
        return ["--approx", *rng.choice([["--nprobe", "2"], ["--recall", "0.9"]]), "--lists", "30"]

    options = _join_options(rng, metric)
    option_words = [word for words, _ in options for word in words]
    option_arguments = {name: value for _, arguments in options for name, value in arguments.items()}
    notes = ("--base-columns", "note")
    recipes = [
        join("plain", "base", rng.choice([1, 5, 12])),
        join("options", "base", 4, *option_words, **option_arguments),
        join("passes", "noted.parquet", 2, *notes, base_columns=["note"]),
        join("approx", "base", 5, *approx()),
        join("approx-passes", "noted.parquet", 2, *notes, *approx()),
        index("index", 0),
        index("index-refresh", 1),
        join("approx-indexed", "delta", 5, "--approx", "--nprobe", "3"),
    ]
    return {recipe.name: recipe for recipe in recipes}
