# An exact join shuffled up to 14 x k candidates a query

**Found by** an independent check of clients' records against the promises.

**How it showed.** `-k 1 --min-score 0.1` on 32 workers shuffled 13.5 candidates a query, and `--match-on` with three keys 12.9 to 14.4 x k. The promise is 12 x k.

**Cause.** A threshold's job seeks k + 1 rows to tell a cut-off, and took the last of them as its floor. At k = 1 that doubles the shuffle. Under `--match-on`,
a query met all the stripes of its key at once, with no floor.

**Fix.** Once an exact join's query has k + 1 rows, its cut-off is known, and its floor is the k-th. A key's stripes are met in rounds that grow as other visits do.

**Test.** `tests/e2e/joins/test_shuffle_bound.py`. With two or three keys on 40 to 90 stripes, the shuffle fell from 10.4-13.9 x k to 5.2-7.1 x k.

**Cost.** A key that fills more than two stripes takes a few more round trips for each block.
In one process, 10,000 x 300,000 with three keys on 30 stripes took 1.58 to 1.87 CPU-seconds before and 1.50 to 1.55 after, with the same rows.
