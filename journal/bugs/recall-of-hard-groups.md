# APPROX left hard groups of queries short

**Found by** an independent test of indexes, and a review of the project's own records.

**How it showed.** At `--recall 0.95`, a tight and busy cluster got 0.85 beside other tight clusters. Under dot, queries whose neighbours
were long outliers got 0.37, where the manual said 0.78.

**Cause.** All tight lists shared one limit, so easy clusters made up for a hard one. The second round's reach came from geometry, and was never
checked against the queries that it was for. Under dot, a list that was trained on one row had no spread, which ended that round.

**Fix.** The sample's queries are linked into clusters by their neighbours' lists, and each with 16 queries reaches the recall alone
(`ivf/clusters.cc`). The most doubtful queries do too, by a longer reach, and so under dot do those that miss most of their neighbours
(`ivf/far_reach.cc`). A list's spread counts one more row of the mean spread.

**Tests.** `tests/e2e/approx/test_approx_hard_groups.py`, and `Router.GoesFurtherUnderDotEvenIfTheNextListShowsNoSpread`.

**Effect and cost.** 20,000 queries, 200,000 to a million rows, k = 10, three seeds. The pairs include the sample's.

| Data; the group has 2 to 4% of the queries | Its recall before | After | Million pairs before | After |
|---|---|---|---|---|
| A hard tight cluster beside 100 easy ones | 0.85 to 0.88 | 0.96 to 0.99 | 132 to 135 | 136 to 142 |
| Dot, 1% of the rows twice as long | 0.15 to 0.17 | 1.00 | 223 to 250 | 346 to 467 |
| The same, and those rows in small clusters | 0.58 to 0.60 | 1, by an exact join | 222 to 237 | 4,210 |
| Dot, 1.5% of the rows three times as long | 0.37 to 0.73 | 0.66 to 0.85 | 264 to 428 | 435 to 633 |
| A cloud of noise, 64 dims | 0.79 to 0.80 | 0.99 to 1.00 | 120 to 123 | 128 to 139 |
| A cloud of noise, 32 dims | 0.88 to 0.89 | 0.89 to 1.00 | 119 to 128 | 125 to 148 |
| Random queries on generated rows | 0.88 to 0.89 | 0.94 to 0.95 | 868 to 939 | 933 to 1,024 |
| Generated rows, 80,000 queries, no group | | | 1,153 to 1,262 | 1,401 to 1,483 |
| Dot, loose clusters with a decaying spectrum, no group | | | 1,204 to 1,331 | 1,248 to 1,415 |

In three alternate runs on a busy machine, the generated rows took 2.99, 3.09 and 4.29 CPU-seconds before, and 3.09, 3.12 and 3.27 after.

**What failed.** With the clusters' limits raised first, the long rows still got 0.21 on one seed. The raise favours the very lists that the sample's
queries are near, so the sample no longer showed a miss. It now comes last. Serving only the most doubtful queries gave 0.49 to 0.97, since
under dot they need not look doubtful.

**Still weak.** In the fourth row every query misses a few long rows and the group misses a third, so nothing in the sample sets it apart. The job's mean is met.
