# Python closed the caller's DuckDB stream before it read it

**Found by** an independent test of the Python client. `fbaab8e` has it too.

**How it showed.** The queries and the base were relations, and `exclude` was `relation.arrow()` of the same connection. No pair was
excluded, and nothing warned. As the base, such a stream gave no rows.

**Cause.** The tables were copied in a fixed order. Running a relation closes its connection's open stream, which then looks empty.

**Fix.** Tables that run a query are copied last.

**What nearjoin cannot see.** A stream that the caller's own query has closed, in this thread or another, looks like one that has ended.

**Test.** `test_an_open_duckdb_stream_beside_relations_of_its_connection`. Its cases of the base and the pairs failed before.
