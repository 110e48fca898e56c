# Categories and intervals were ordered by their bytes

**Found by** three independent tests, of connectors, of daily work and of `dedup`.

**How it showed.** With low < mid < high, `--prefer "tier DESC"` kept the row with "mid". That needed the column to be a field, in another letter case, in
a later file, of numbers, a partition, or polars' Enum. Filters and conditions never asked. Parquet's INTERVAL was compared as little-endian bytes.

**Cause.** The guard listed one bad form, and looked for it in one file by its exact name.

**Fix.** `table::RequireOrder` lists the types that are known to have an order, and refuses the rest. It is asked as each file is opened, for the columns
of `--prefer` and of every ordering comparison. It sees the column as its writer declared it: Parquet's logical type, the stored Arrow schema, polars'
metadata and pandas' note. Following the true order was rejected: files may disagree on it, and Parquet does not keep it for numbers.

No file shows that DuckDB's text was an `ENUM`, and DuckDB itself reads it back as `VARCHAR`. A Delta table likewise declares plain values.

**Two exceptions that were tried and removed** (5752b89f has them). Categories passed if each dictionary ascended, but an independent test wrote `low < mid` to one
file and `high` to the next, and `dedup` kept `mid`. And pandas' note did not count for a plain column of the codes' type, but int8 categories that pyarrow has
rewritten look the same. Codes under a new name pass.

**Test.** `tests/e2e/inputs/test_order_of_values.py`.

**Cost.** A filter such as `stars >= 4` on ordered categories can be refused even if their order happens to be the plain one. For numbers no Parquet file tells:
pandas writes the values 1, 2, 3 to the very same bytes under the orders 1 < 2 < 3 < 7 and 3 < 1 < 2 < 7. Nor do a partition's folders.
