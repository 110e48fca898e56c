# Python's memory grew with the width of a table's rows

**Found by** an independent test of the clients.

**How it showed.** For 512 MB of vectors with 3,072 dims, Python grew by 448 MB over a Lance dataset and by 548 MB over an
Arrow dataset. The manual says under 300 MB.

**Cause.** Every batch had 8,192 rows, which is 100 MB at that width, and the libraries hold several copies.

**Fix.** A Parquet file's batches are sized from its footer, and Lance's from the rows before, to about 8 MB. polars and
DuckDB give 1,024 rows at a time, since a query cannot be run twice to measure it. The two figures are now 121 and 73 MB.

**Still open.** DuckDB decodes a row group on each of its threads. With 32 threads and row groups of 5 MB that took 570
to 700 MB, and with one thread 136 MB. Its `streaming_buffer_size` and file cache made no difference, and the number of
threads belongs to the caller's whole database. With row groups of 40 MB it took 2.1 GB against 230 MB, which
`test_a_duckdb_relation_on_many_threads_stays_within_memory` shows as an expected failure. polars holds a frame that it cannot stream, and PyIceberg a file with deletes.

**Test.** `test_large_tables_stay_within_memory[3072]`, in `tests/python/test_lazy_tables.py`.

**Cost.** More, smaller batches.

**Since then,** the test of DuckDB on many threads passes, and has lost its mark.
