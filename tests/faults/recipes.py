"""A seed's input tables, and the jobs that its clients run on them."""

import io
import random
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import write_deltalake

from tests.e2e.oracle import make_table, vectors_of
from tests.faults import storage

QUERIES, BASE_ROWS, BASE_FILES = 600, 4000, 3
GRID = 0.3
WORKER_MEMORY = "128M"
NOTE_BYTES = 16_000
"""A base that carries its notes is too large for that memory, and takes several passes."""
FAMILY_BYTES = 40_000
"""Every query finds a few rows with so long a key, which crowds its block."""
FILTERS = {
    "shop = 1": pc.field("shop") == 1,
    "shop BETWEEN 2 AND 9": (pc.field("shop") >= 2) & (pc.field("shop") <= 9),
    "NOT shop IN (1, 3)": (pc.field("shop") != 1) & (pc.field("shop") != 3),
    "shop IS NULL OR shop > 4": pc.field("shop").is_null() | (pc.field("shop") > 4),
}
"""The conditions that jobs filter by, each with what it means."""
QUERIES_OF = {"noted.parquet": "few.parquet", "packed.parquet": "packed-queries.parquet"}
DELETED = "shop = 2"
"""The rows that the last version of the Delta table has lost."""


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
    hides_rows: bool = False
    """The index's owner allows deletion vectors before this refresh."""

    @property
    def method(self) -> str:
        return "index" if self.command == "index" else "approx" if "--approx" in self.words else "exact"

    def option(self, name: str) -> str:
        return self.words[self.words.index(name) + 1] if name in self.words else ""

    def arguments(self, out: str) -> list[str]:
        if self.command == "dedup":
            return [self.command, "--table", f"{self.inputs}/{self.base}", "--out", out, *self.words]
        queries = ["--queries", f"{self.inputs}/{self.queries}"] if self.command == "join" else []
        return [self.command, *queries, "--base", f"{self.inputs}/{self.base}", "--out", out, *self.words]

    def with_index(self, index: str) -> "Recipe":
        """Only the joins on the Delta table use one."""
        uses_index = self.command == "join" and self.base == "delta"
        return replace(self, words=[*self.words, "--index", index]) if uses_index else self


def parquet_bytes(table: pa.Table, row_group_size: int = 250) -> bytes:
    """Tables that differ only in their vectors get files of one size."""
    file = io.BytesIO()
    rows = 40 if "note" in table.column_names else row_group_size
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


def _packed(table: pa.Table) -> pa.Table:
    """Each vector as a binary value, with a signed byte for each step of the grid."""
    steps = np.round(vectors_of(table) / GRID).astype(np.int8)
    return table.set_column(1, "vector", pa.array([row.tobytes() for row in steps]))


def _unpacked(table: pa.Table, recipe: Recipe) -> pa.Table:
    packed = np.array([list(value) for value in table["vector"].to_pylist()], np.uint8)
    values = (
        np.unpackbits(packed, axis=1) if recipe.option("--vector-type") == "bits" else packed.view(np.int8)
    )
    return table.set_column(1, "vector", pa.array(values[:, : int(recipe.option("--use-dims"))].tolist()))


def _with_popular_families(table: pa.Table) -> pa.Table:
    """Under `dot`, each query's best rows are among the first eight."""
    vectors = vectors_of(table).astype(np.float32)
    axes = np.eye(4, vectors.shape[1])
    vectors[:8] = 1000 * GRID * np.vstack([axes, -axes])
    families = [f"{row:<{FAMILY_BYTES if row < 8 else 1}}" for row in range(table.num_rows)]
    return make_table(vectors, table["id"], family=pa.array(families))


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
        survives = pc.field("shop").is_null() | (pc.field("shop") != 2)
        self.versions = [
            self.base.slice(0, self.base.num_rows * 9 // 10),
            self.base,
            self.base.filter(survives),
        ]
        self.excluded = self._draw_excluded_pairs()

        rows = -(-self.base.num_rows // BASE_FILES)
        self.files = {f"base/{n}.parquet": self.base.slice(n * rows, rows) for n in range(BASE_FILES)}
        self.files["queries.parquet"] = self.queries

    def _table(self, ids: np.ndarray[Any, Any]) -> pa.Table:
        rng, rows = self._rng, len(ids)
        vectors = self._centres[rng.zipf(1.4, rows) % 25] + rng.normal(size=(rows, self._centres.shape[1]))
        return make_table(
            (np.round(vectors) * GRID).astype(np.float32),
            [f"é{number}" for number in ids] if self._string_ids else ids,
            shop=pa.array(rng.zipf(1.5, rows) % 40, mask=rng.random(rows) < 0.03),
        )

    def _draw_excluded_pairs(self) -> pa.Table:
        """A few queries get over a thousand each, so that many of their true neighbours are among them."""
        queries = self._rng.integers(0, min(self.queries.num_rows, 40), 50_000)
        rows = self._rng.integers(0, self.base.num_rows, len(queries))
        return pa.table({"query_id": self.queries["id"].take(queries), "base_id": self.base["id"].take(rows)})

    def write(self, inputs: str) -> None:
        others = {"few.parquet": self.few_queries, "noted.parquet": self.noted_base}
        others |= {"packed-queries.parquet": _packed(self.queries), "packed.parquet": _packed(self.base)}
        others["popular.parquet"] = _with_popular_families(self.base)
        for name, table in (self.files | others).items():
            storage.put(f"{inputs}/{name}", parquet_bytes(table))
        storage.put(f"{inputs}/seen.parquet", parquet_bytes(self.excluded, row_group_size=5000))
        url = f"{inputs}/delta"
        for part in (self.versions[0], self.base.slice(self.versions[0].num_rows)):
            write_deltalake(url, part, mode="append", storage_options=storage.delta_options(url))
        storage.open_table(url).delete(DELETED)

    def of(self, recipe: Recipe) -> tuple[pa.Table, pa.Table]:
        """The rows of its queries and of its base that meet its filters."""
        queries, base = self.queries, self.base
        if recipe.command == "dedup":
            return queries, queries
        if recipe.base == "noted.parquet":
            queries, base = self.few_queries, self.noted_base
        elif recipe.base == "packed.parquet":
            queries, base = (_unpacked(_packed(table), recipe) for table in (queries, base))
        elif recipe.base == "popular.parquet":
            base = _with_popular_families(base)
        elif recipe.base == "delta":
            base = self.versions[int(recipe.option("--base-version"))]
        if where := recipe.option("--query-where"):
            queries = queries.filter(FILTERS[where])
        if where := recipe.option("--base-where"):
            base = base.filter(FILTERS[where])
        return queries, base


Option = tuple[list[str], dict[str, Any]]
"""Its words, and the same as `brute_force` takes it."""


def _filters(rng: random.Random) -> list[Option]:
    return [([name, rng.choice(list(FILTERS))], {}) for name in ("--query-where", "--base-where")]


def _choices_of_rows(rng: random.Random, inputs: str, tables: Tables) -> list[Option]:
    pairs = set(zip(*(column.to_pylist() for column in tables.excluded.columns), strict=True))
    keys: list[Option] = [
        (["--match-on", "shop"], {"match_on": ["shop"]}),
        (["--differ-on", "shop"], {"differ_on": ["shop"]}),
    ]
    return [
        rng.choice(keys),
        (["--exclude", f"{inputs}/seen.parquet"], {"exclude": pairs}),
        (["--exclude-self"], {"exclude_self": True}),
        *_filters(rng),
    ]


def _choices_of_result(metric: str) -> list[Option]:
    limit = {"cosine": 0.95, "dot": 4.0, "l2": 1.2}[metric]
    return [
        (["--max-distance" if metric == "l2" else "--min-score", str(limit)], {"threshold": limit}),
        (["--keep-unmatched"], {"keep_unmatched": True}),
        (["--query-columns", "shop"], {"query_columns": ["shop"]}),
        (["--base-columns", "shop"], {"base_columns": ["shop"]}),
    ]


def _meets_condition(query: dict[str, Any], row: dict[str, Any], score: float) -> bool:
    return None not in (query["shop"], row["shop"]) and row["shop"] > query["shop"] - 2 and score != 1


def make_recipes(seed: int, inputs: str, tables: Tables) -> dict[str, Recipe]:
    """Those from `index` on belong together, and run in this order on one index."""
    rng = random.Random(seed)
    metric = rng.choice(["cosine", "dot", "l2"])

    def join(name: str, base: str, k: int | None, *options: Option, metric: str = metric) -> Recipe:
        words = ["-k", str(k or "all"), "--metric", metric, *(word for words, _ in options for word in words)]
        oracle = {name: value for _, arguments in options for name, value in arguments.items()}
        queries = QUERIES_OF.get(base, "queries.parquet")
        return Recipe(name, "join", inputs, base, words, queries, {"k": k, "metric": metric} | oracle)

    def dedup(name: str, *options: Option) -> Recipe:
        prefer: Option = ["--prefer", "shop DESC"], {"prefer": ["shop DESC"]}
        chosen = [(["--metric", metric], {"metric": metric}), _choices_of_result(metric)[0], prefer, *options]
        oracle = {name: value for _, arguments in chosen for name, value in arguments.items()}
        words = [word for words, _ in chosen for word in words]
        return Recipe(name, "dedup", inputs, "queries.parquet", words, oracle=oracle)

    def version(number: int) -> Option:
        return ["--base-version", str(number)], {}

    def index(name: str, number: int) -> Recipe:
        # A refresh numbers the rows of a run afresh if it rewrites it, so the runs are part of the recipe.
        runs = rng.choice([[], ["--runs", "3"], ["--runs", "8"], ["--runs", "8"]])
        words = ["--metric", metric, *version(number)[0], *runs]
        return Recipe(name, "index", inputs, "delta", words)

    def approx() -> Option:
        recall = ["--recall", "0.9", "--calibrate-on", ("quarter", "all")[seed // 2 % 2]]
        return ["--approx", *rng.choice([["--nprobe", "2"], recall]), "--lists", "30"], {}

    def packed(kind: str, dims: int) -> Option:
        return ["--vector-type", kind, "--use-dims", str(dims)], {}

    def some(options: list[Option]) -> list[Option]:
        return rng.sample(options, rng.randint(2, len(options)))

    def of_rows() -> list[Option]:
        return _choices_of_rows(rng, inputs, tables)

    notes: Option = ["--base-columns", "note"], {"base_columns": ["note"]}
    probing: Option = ["--approx", "--nprobe", "3"], {}
    where: Option = ["--where", "base.shop > query.shop - 2 AND score != 1"], {"where": _meets_condition}
    distinct: Option = ["--distinct-on", "shop"], {"distinct_on": ["shop"]}
    families: Option = ["--distinct-on", "family"], {"distinct_on": ["family"]}
    k = rng.choice([1, 5, 12])
    recipes = [
        join("plain", "base", k),
        join("filtered", "base", k, *_filters(rng)[rng.randrange(2) :]),
        join("options", "base", 4, *some(of_rows() + _choices_of_result(metric))),
        join("passes", "noted.parquet", 2, notes, *rng.sample(of_rows()[:3], rng.randrange(2))),
        join("approx", "base", 5, approx()),
        join("approx-options", "base", 5, approx(), *some(of_rows())),
        join("approx-passes", "noted.parquet", 2, notes, approx()),
        join("where", "base", k, where, *[distinct][: seed % 2]),
        join("approx-distinct", "base", 5, probing, (["--lists", "30"], {}), distinct, *[where][seed % 2 :]),
        join("int8", "packed.parquet", k, packed("int8", 4)),
        join("bits", "packed.parquet", k, packed("bits", 37), metric="hamming"),
        join("every-match", "base", None, *_choices_of_result(metric)[: 1 + seed % 4]),
        join("crowded", "popular.parquet", 3, families, *[probing][seed // 2 % 2 :], metric="dot"),
        dedup("dedup"),
        dedup("approx-dedup", probing, (["--lists", "12"], {})),
        index("index", 0),
        index("index-refresh", 1),
        join("approx-indexed", "delta", 5, version(1), probing),
        replace(index("index-after-delete", 2), hides_rows=seed % 4 >= 2),
        join("exact-indexed", "delta", 5, version(2)),
    ]
    return {recipe.name: recipe for recipe in recipes}
