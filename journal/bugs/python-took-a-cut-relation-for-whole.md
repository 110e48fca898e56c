# Python took a DuckDB relation that was cut short for a whole table

**Found by** an independent test of the Python package.

**How it showed.** Another thread ran a query on the connection while Python copied a relation. The join committed with the rows so far.

**Cause.** DuckDB 1 ends a connection's open stream when another query begins, and gives no error. DuckDB 2 refuses that query.

**Fix.** Under DuckDB 1, Python adds a last row to the relation, and refuses a stream that ends without it. A streaming window above the
union keeps that row last, also with `preserve_insertion_order` off. The window also makes the last stage run on one thread, so DuckDB no
longer holds a row group on each, which took 2 GB for wide rows. The allocator still keeps freed pages: with row groups of 5 MB, Python
grew by 99 MB on one thread, and by 275 MB on 32, at both 0.5 and 1.5 GB of rows.

| Not chosen | Why |
|---|---|
| Compare with `count(*)` | It runs the query twice, which a sample or a scan of a stream does not allow |
| `__arrow_c_stream__` of the relation | No query cuts it, but in DuckDB 1.5 that is because it has already run in full |
| `to_parquet` | It changes types, and a connection may be barred from files |

**What no fix can reach.** The caller may pass a `RecordBatchReader` that it made itself. We cut readers of DuckDB 1.5.1 after their first
batch, and watched Arrow's C interface. A cut stream of 10,000 rows and a whole one both end with code 0 and no last error, and both
answer later calls for a batch or the schema with 0. The Python object is pyarrow's own, and has no link to DuckDB. So a cut reader is in
every way a whole reader of fewer rows, and only refusing all readers would be safe. `test_a_duckdb_reader_that_its_caller_cuts_short` is
expected to fail.

**Test.** `test_a_relation_that_another_query_cuts_short`, `test_a_duckdb_relation_on_many_threads_stays_within_memory`.

**Cost.** Reading 1M vectors of 128 dimensions from Parquet on three threads took 1.96, 1.52 and 1.49 s before, and 1.48, 1.34 and
1.39 s after, in turns. A query whose last stage computes much, such as a filter that keeps few rows, loses its other threads.
