# Python took a stream that was cut short for a whole table

**Found by** an independent test of the Python package.

**How it showed.** After a panic of polars, a join committed with the rows so far. So did two threads on one DuckDB connection.

**Cause.** Both libraries' streams then end as if they had no more rows.

**Fix.** A lazy frame goes through `sink_batches`, which raises the panic. A process copies one query's rows at a time. The caller's
query in another thread has [its own entry](python-took-a-cut-relation-for-whole.md).

**Test.** `test_a_lazy_frame_that_panics_is_not_cut_short`, `test_threads_may_share_a_duckdb_connection`.

**Cost.** Threads take turns to copy relations and lazy frames. Not timed.
