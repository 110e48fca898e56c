# Python let other libraries' errors through

**Found by** an independent test of the Python package.

**How it showed.** A lazy frame or a DuckDB relation whose file was gone raised `FileNotFoundError` or `duckdb.IOException`, which
`except nearjoin.Error` does not catch. We then found the same for a `scratch` folder that is missing or full.

**Cause.** Errors were turned into ours at single calls, and some calls had been left out.

**Fix.** The one guard around a table's hand-over takes `OSError` and the errors of DuckDB and deltalake too, and DuckDB's own guard is
gone. A full disk is an `UnavailableError`, and a folder that cannot be made is a `UsageError`.

**Tests.** `test_a_table_whose_files_are_gone_is_bad_input`, `test_a_relation_whose_query_fails_is_bad_input`, `test_a_missing_one_is_refused`
and `test_a_full_one_may_be_tried_again`.

**Cost.** None.
