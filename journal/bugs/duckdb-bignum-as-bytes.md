# DuckDB's `BIGNUM` came back as its inner bytes

**Found by** an independent test of the Python client. `fbaab8e` has it too.

**How it showed.** The id 5 came back as `b'\x80\x00\x01\x05'`.

**Cause.** DuckDB gives Arrow that type as opaque bytes.

**Fix.** A job that may read such a column is refused, with the advice to cast it to text. DuckDB has no cast from it to a decimal.

**Test.** `test_duckdb_integers_of_any_size_are_refused_if_they_are_read` failed before.

**Cost.** None.
