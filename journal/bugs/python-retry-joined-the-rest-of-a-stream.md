# A retry joined only the rest of a stream

**Found by** a search for the siblings of [spent streams](python-took-other-spent-streams-for-empty.md).

**How it showed.** After Ctrl-C during the copy, the same call joined the rows that were left. After a whole copy, it saw no rows under
`allow_empty`, or through a DuckDB relation. polars' `collect_batches()` also gave the addresses of objects.

**Cause.** Only a stream with no rows was suspected. polars' iterator was read through Arrow, and so missed the checks of a frame.

**Fix.** Python remembers each table that it has taken rows from. It refuses such a reader or iterator. It refuses a relation over Arrow
if no read of it has ended, or if it now has no rows. polars' iterator is read frame by frame.

**Still open.** After a panic, that iterator ends with no error, also when read frame by frame. One case of
`test_a_lazy_frame_that_panics_is_not_cut_short` is expected to fail.

**Tests.** `test_a_retry_joins_no_rest_of_a_stream`, `test_a_second_call_takes_no_stream_for_empty`,
`test_a_polars_series_of_objects_is_refused`.

**Cost.** DuckDB's plan does not tell an Arrow table from a reader, so a relation over either must be made anew if its first copy was cut short.

**Since then,** both cases of the test of a panic pass, and have no mark.
