# Python took a stream that was cut short for a whole table

**Found by** an independent test of the Python package.

**How it showed.** After a panic of polars, a join committed with the rows so far. So did two threads on one DuckDB connection.

**Cause.** Both libraries' streams then end as if they had no more rows.

**Fix.** A lazy frame goes through `sink_batches`, which raises the panic. A process copies one query's rows at a time. The caller's
query in another thread has [its own entry](python-took-a-cut-relation-for-whole.md).

The caller's own `collect_batches()` is refused. In polars 1.44 and 2.2 it ends after a panic just as it does after its last row, and it
has no link to its frame. The only trace is on standard error, perhaps from before the call. The lazy frame serves in its place.

**Test.** `test_a_lazy_frame_that_panics_is_not_cut_short`, `test_threads_may_share_a_duckdb_connection`.

**Cost.** Threads take turns to copy relations and lazy frames. Not timed. A program that passed `collect_batches()` must drop that call.
