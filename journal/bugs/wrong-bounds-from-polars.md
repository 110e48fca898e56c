# A filter trusted wrong bounds from polars

**Found by** independent tests of filters and keys.

**How it showed.** Row groups with a NaN or a negative wide decimal were dropped.

**Cause.** Polars 1.44 writes bounds that leave values out.

**Fix.** Its bounds of floats, and of decimals stored as bytes, are ignored. In 150 random files of 19 columns, no other type had wrong bounds,
nor did polars 2.2, pyarrow or DuckDB. Such decimals from Arrow before 4.0 are distrusted too, as a precaution.

**Test.** `tests/e2e/joins/test_comparisons.py`.

**Cost.** Filters on those columns skip no row groups of such files.
