# Zero queries were only probed, and left out of the recall

**Found by** an independent test of approximate answers.

**How it showed.** Under `cosine` and `dot`, every row ties with a zero query, so its true neighbours are the lowest ids. APPROX gave it
the lowest of a few lists. The reported recall hid those misses.

**Cause.** `Calibrate` dropped queries without a direction, but the join still only probed for them.

**Tried first.** Marking them in `WhichQueriesProbe` left them with no rows at all. Only the last round sent such queries to every
stripe, and only in a plan that may run short.

**Fix.** Queries that do not probe have a round of their own in the first sweep, in every plan. So `--nprobe` needs no further passes.
Held-out zero queries count with a recall of 1. A stripe of codes answers a zero query without fetching a vector, where it used to fetch all.

**Tests.** `test_zero_queries_get_exact_rows_and_count_in_the_recall`, `test_a_zero_query_gets_exact_rows_with_no_vector_read`, and
`tests/search`, where 22 of 100 seeds failed.

**Cost.** A zero query visits every stripe, where it scores nothing. Queries of small `--match-on` keys make their visits one round earlier.
These are CPU seconds of 100,000 x 300,000 x 64 at k = 10 in one process, alternately, on a busy machine. The other queries' rows were the same in all.

| Zero queries | Before | After |
|---|---|---|
| None | 1.28, 1.54, 1.74 | 1.26, 1.70, 1.76 |
| A third | 1.36, 1.36, 2.12 | 1.32, 1.23, 2.09 |
