# Only one class of spent stream was refused

**Found by** an independent test of the fixes to the Python package.

**How it showed.** As `exclude`, polars' `collect_batches()` in a second call excluded nothing. So did a scanner over a closed reader.

**Cause.** The guard listed the class that it refuses.

**Fix.** Any Arrow stream that has no length and gives no rows is refused, and so is a scanner that cannot be run again.

**Still open.** A DuckDB relation over a spent reader gives no rows and no error each time that it runs, like one over an empty table.
In DuckDB 1.5 the plan, its estimate of the rows and `sql_query()` are the same for both, but for an address. The reader may also be one
side of a join, so that the relation has rows. Only refusing every relation over Arrow would be safe, and that is a common, sound input.
`test_a_relation_over_a_spent_reader` is expected to fail.

**Test.** `test_other_kinds_of_spent_stream_are_told_from_empty_tables`.

**Cost.** A lazy table of an unknown library is refused too if it is empty.
