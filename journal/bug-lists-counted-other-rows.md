# Queries got no rows through an index that had counted other rows

**Found by** an independent test of the fix that keeps an index usable after a hard link.

**How it showed.** A base file got other content under its old size and time. With `--nprobe 1`, up to 2,183 of 5,000 queries
had no row, and the exit code was 0.

**Cause.** The join read the base, but took the index's lists. Those say how many rows each has at least, and a query probes
until it has met k by that count. The same held where a filter's types had changed, or an early release had filled the index.

**Fix.** In all three cases APPROX trains as many lists itself. An exact join uses the counts only to share out work.

**Test.** `test_every_query_gets_k_rows_after_other_rows_came_under_the_old_times`.

**Cost.** The training, in those joins, until the index is refreshed.
