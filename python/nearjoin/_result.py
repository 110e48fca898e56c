"""A join's result, in the forms that other libraries read."""

from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from nearjoin._output import Output
from nearjoin._process import Report

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl


class Neighbours(NamedTuple):
    """Line i of the two (queries x k) matrices belongs to `query_ids[i]`, best first."""

    query_ids: np.ndarray
    base_ids: np.ndarray
    scores: np.ndarray


class Result:
    """The rows that one job committed: `query_id`, `rank`, `base_id`, `score` and any carried columns."""

    def __init__(self, report: Report, rows: pa.Table | None = None) -> None:
        self.report = report
        """Timings, counts and the measured recall, as `nearjoin join --json` prints them."""
        self._rows = Output(report) if rows is None else rows

    @property
    def out(self) -> str | None:
        """Where the result is stored, if the call named a place."""
        return self.report.get("out")

    @property
    def version(self) -> int | None:
        """The Delta version that this object reads, whatever later jobs write."""
        return self.report.get("version")

    def to_arrow(self) -> pa.Table:
        """The rows, in no particular order."""
        if isinstance(self._rows, Output):
            self._rows = self._rows.read()
        return self._rows

    def to_pandas(self) -> "pd.DataFrame":
        """Integer columns with nulls become nullable ones, since floats would round large ids."""
        import pandas as pd

        rows = self.to_arrow()
        with_nulls = {c.type for c in rows.columns if c.null_count and pa.types.is_integer(c.type)}
        return rows.to_pandas(
            types_mapper=lambda type_: pd.ArrowDtype(type_) if type_ in with_nulls else None
        )

    def to_polars(self) -> "pl.DataFrame":
        import polars as pl

        return pl.DataFrame(self.to_arrow())

    def to_numpy(self) -> Neighbours:
        """In order of query id. If some query has fewer neighbours than another, the matrices are masked."""
        rows = self.to_arrow().select(["query_id", "rank", "base_id", "score"])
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

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        return self.to_arrow().__arrow_c_stream__(requested_schema)

    def __len__(self) -> int:
        return int(self.report["result_rows"])

    def __repr__(self) -> str:
        return f"<nearjoin.Result: {len(self):,} rows for {self.report['queries']:,} queries>"
