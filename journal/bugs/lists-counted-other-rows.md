# Queries got no rows through an index that had counted other rows

**Found by** an independent test of the fix that keeps an index usable after a hard link.

**How it showed.** A base file got other content under its old size and time. With `--nprobe 1`, up to 2,183 of 5,000 queries
had no row, and the exit code was 0.

**Cause.** The join read the base, but took the index's lists. Those say how many rows each has at least, and a query probes
until it has met k by that count. The same held where a filter's types had changed, or an earlier version had filled the index.

**Fix.** In all three cases APPROX trains as many lists itself. An exact join uses the counts only to share out work.

The first fix still trusted the counts of format 3. An independent test of APPROX showed queries with no row through such an index
of near-copies, since this version puts those in other lists. An unfinished job of an earlier version drops its index too.

**Tests.** `test_every_query_gets_k_rows_after_other_rows_came_under_the_old_times` and `test_approx_needs_no_lists_of_that_version`.

**Cost.** The training, in those joins, until the index is refreshed.
