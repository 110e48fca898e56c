"""A join's result, in the forms that other libraries read."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import ArrayLike

from nearjoin._errors import UsageError
from nearjoin._graph import as_stored, both_ways, find_groups, find_places, to_distances, to_sparse
from nearjoin._output import JOIN_COLUMNS, NOTES, Notes, Output, fixed_columns
from nearjoin._process import LOGGER, Report
from nearjoin._row_numbers import are_same_paths
from nearjoin._storage import keep_after_the_cluster

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl
    from scipy.sparse import csr_matrix


class Neighbours(NamedTuple):
    """Line i of the two (queries x k) matrices belongs to `query_ids[i]`, best first."""

    query_ids: np.ndarray
    base_ids: np.ndarray
    scores: np.ndarray


class Inputs(NamedTuple):
    """What the call knew of its tables, and the report does not say."""

    share_rows: bool = False  # They have the same rows under the same row numbers.
    row_counts: Mapping[str, int] = {}  # Before any filter.


class Result:
    """The rows that one job committed: `query_id`, `rank`, `base_id`, `score` and any carried columns.

    A deduplication's begin with `id`, `keep`, `duplicate_of` and `score`.
    """

    def __init__(
        self,
        report: Report,
        stored: tuple[pa.Table, Notes] | Output | None = None,
        inputs: Inputs | None = None,
    ) -> None:
        self.report = report
        """Timings, counts and the measured recall, as `nearjoin join --json` prints them."""
        keep_after_the_cluster(report)
        self._inputs = inputs or Inputs()
        self._stored = stored or Output(report)

    @property
    def out(self) -> str | None:
        """Where the result is stored, if the call named a place."""
        return self.report.get("out")

    @property
    def version(self) -> int | None:
        """The Delta version or Iceberg snapshot that this object reads, whatever later jobs write."""
        return self.report.get("version")

    def to_arrow(self) -> pa.Table:
        """The rows, in no particular order."""
        return self._read()[0]

    def to_pandas(self) -> "pd.DataFrame":
        """A column in which an integer is null keeps Arrow's type, since floats would round large ids."""
        import pandas as pd

        rows = self.to_arrow()
        with_nulls = {c.type for c in rows.columns if any(map(_has_null_integer, c.chunks))}
        return rows.to_pandas(
            types_mapper=lambda type_: pd.ArrowDtype(type_) if type_ in with_nulls else None
        )

    def to_polars(self) -> "pl.DataFrame":
        import polars as pl

        return pl.DataFrame(self.to_arrow())

    def to_numpy(self) -> Neighbours:
        """In order of query id. If some query has fewer neighbours than another, the matrices are masked."""
        if fixed_columns(self.report) != JOIN_COLUMNS:
            raise UsageError("a deduplication has no matrices of neighbours", "use to_arrow() or to_pandas()")
        rows = as_stored(self.to_arrow().select(JOIN_COLUMNS))
        query_ids = pc.unique(rows["query_id"]).sort()
        found = rows.drop_null()
        lines = pc.index_in(found["query_id"], query_ids).to_numpy()
        places = found["rank"].to_numpy() - 1
        shape = (len(query_ids), places.max(initial=-1) + 1)

        def as_matrix(column: str) -> np.ndarray:
            values = found[column].to_numpy()
            is_full = len(values) == shape[0] * shape[1]
            matrix = np.empty(shape, values.dtype) if is_full else np.ma.masked_all(shape, values.dtype)
            matrix[lines, places] = values
            return matrix

        return Neighbours(query_ids.to_numpy(zero_copy_only=False), as_matrix("base_id"), as_matrix("score"))

    def groups(self) -> pa.Table:
        """The rows of a self-join that are linked, directly or through others. Needs SciPy.

        It has each such row's `id`, and as `group` the lowest id that it is linked to, sorted by both.
        """
        self._require_shared_ids()
        if cut_off := self.report.get("queries_cut_off"):
            LOGGER.warning("%d queries were cut off at k, so a group may be split; raise k", cut_off)
        return find_groups(self._edges())

    def to_scipy(
        self,
        values: Literal["distance", "score"] = "distance",
        *,
        symmetric: bool = False,
        query_ids: ArrayLike | None = None,
        base_ids: ArrayLike | None = None,
    ) -> "csr_matrix":
        """A sparse queries x base matrix, as scikit-learn and UMAP take under `metric="precomputed"`.

        Args:
            values: A distance is the score under l2 or hamming, and 1 - score under cosine. Zeros are stored.
            symmetric: For a self-join: link two rows both ways if either found the other, as UMAP requires.
            query_ids, base_ids: The id of each row, and of each column. By default ids are row numbers.
        """
        if values not in ("distance", "score"):
            raise UsageError(f'values is "distance" or "score", not {values!r}')
        edges = self._edges()
        rows, height = find_places(
            edges["query_id"], query_ids, self._row_count("queries", "queries"), "query_ids"
        )
        columns, width = find_places(
            edges["base_id"], base_ids, self._row_count("base", "base_rows"), "base_ids"
        )
        scores = edges["score"].to_numpy()
        entries = scores if values == "score" else to_distances(scores, self.report["metric"])
        if symmetric:
            self._require_shared_ids()
            if height != width or not np.array_equal(np.asarray(query_ids), np.asarray(base_ids)):
                raise UsageError("symmetric=True needs the same ids for the rows and the columns")
            rows, columns, entries = both_ways(rows, columns, entries, height)
        return to_sparse(rows, columns, entries, (height, width))

    def _row_count(self, table: str, field: str) -> int | None:
        """The report counts only the rows that were joined."""
        has_filter = "where" in self._read()[1].get("nearjoinOptions", {}).get(table, {})
        is_hidden = has_filter or self.report.get("skipped_rows")
        counts = self._inputs.row_counts
        return counts.get(table, counts.get("table", None if is_hidden else self.report[field]))

    def _read(self) -> tuple[pa.Table, Notes]:
        if isinstance(self._stored, Output):
            self._stored = self._stored.read()
        return self._stored

    def _edges(self) -> pa.Table:
        rows = self.to_arrow().select(fixed_columns(self.report)).rename_columns(JOIN_COLUMNS)
        return rows.drop_columns("rank").drop_null()

    def _require_shared_ids(self) -> None:
        if self._inputs.share_rows or None not in (
            self.report["query_id_column"],
            self.report["base_id_column"],
        ):
            return
        notes = self._read()[1]
        specs, read = (
            [notes.get(note, {}).get(table, {}) for table in ("queries", "base")] for note in NOTES
        )
        paths = ([spec["url"], *spec.get("more_urls", ())] if spec else [] for spec in specs)
        versions = [(each.get("version"), spec.get("scan")) for each, spec in zip(read, specs, strict=True)]
        has_ids = self.report["query_id_column"] or self.report["base_id_column"]
        if has_ids or not are_same_paths(*paths) or versions[0] != versions[1]:
            raise UsageError(
                "the ids are row numbers of two tables, or of one side only, so one number may name two rows",
                "pass one object as both queries and base, or give both tables ids",
            )

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        return self.to_arrow().__arrow_c_stream__(requested_schema)

    def __len__(self) -> int:
        rows = self.report["result_rows"]
        return len(self.to_arrow()) if rows is None else int(rows)

    def __repr__(self) -> str:
        if self.report["result_rows"] is None:
            return "<nearjoin.Result: its report is gone>"
        return f"<nearjoin.Result: {len(self):,} rows for {self.report['queries']:,} queries>"


def _has_null_integer(values: pa.Array) -> bool:
    if pa.types.is_struct(values.type):
        return any(map(_has_null_integer, values.flatten()))
    if pa.types.is_nested(values.type):
        return _has_null_integer(values.values)
    return pa.types.is_integer(values.type) and bool(values.null_count)
