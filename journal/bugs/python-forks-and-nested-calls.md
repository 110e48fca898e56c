# Forks and nested calls broke Python's copies

**Found by** an independent test of the fixes to the Python package. Both bugs came with those, and no release has them.

| How it showed | Cause | Fix |
|---|---|---|
| A fork during a copy to S3 damaged the copy, or hung | The child closed a buffered pipe, which sent its bytes again or waited for its lock | The copy goes through a socket with no buffer, which is shut down whoever else holds it |
| A join within a query's function, or in a forked child, hung | One lock served all relations and lazy frames | Only tables that may use DuckDB take it, an engine's own threads do not, and each process has its own |

**Tests.** `test_a_fork_leaves_a_copy_whole`, `test_a_join_within_a_query`.

**Cost.** None that was timed.
