# The rule from a quarter left whole clusters short of the recall

**Found by** an audit of the promises, by reading. The third cause showed while testing its cure.

**How it showed.** In a unit test at a recall of 0.9, in which each query keeps a fifth of its matches, as a quarter of the base would give it few:

| Sampled queries of each large cluster | Clusters of 48 under 0.895, and the worst: before | Now | With all matches |
|---|---|---|---|
| 70 | 8, 0.879 | 0, 0.928 | Not run |
| 25 | Most, 0.809 | 3, 0.876 | 1, 0.894 |

**Causes.**

1. A cluster's margin was halved to save probes, where the manual promises three standard errors.
2. With under four million queries, only 512 held-out ones checked the rule. They pass a recall that is 0.006 short about one time in ten (projected).
3. Queries count as one cluster if their matches' lists link them. A few matches a query did not, so the cluster got no limit of its own.

**Fix.** Clusters and doubtful queries get the whole margin. 2,048 queries are held out, if there are so many. A query's nearest lists stand in for its
unseen matches in the linking: three for each list in which it has a lone match, which is Good and Turing's estimate.

The further queries are all held out. Letting three in four of them calibrate too gave smaller margins, and the worst tenth of generated clusters fell from
0.849 to 0.822.

**Test.** `FewMatchesGiveEachClusterTheWholeMargin` and `FewMatchesStillShowWhichQueriesFormACluster` in `tests/ivf/calibration_test.cc`, and
`test_2048_held_out_queries_check_the_rule`. The test beside the first two held 40 small clusters to 1.15 times the rows met, which only the halved margin
can keep. They now take 1.36 times, and it allows 1.5.

**Cost.** 600,000 queries at k = 20 with the quarter forced, and the true recall of 4,000. Counts, so one run each.

| Base | Probes | Recall, worst tenth | Pairs in all, with the sample's |
|---|---|---|---|
| 4M x 64 in 410 clusters | 11.1, now 12.2 | 0.971, 0.849; now 0.975, 0.852 | 14.3, now 21.5 billion |
| Text-like, 1.5M x 128 | 35.2, now 36.9 | 0.962, 0.802; now 0.965, 0.805 | 21.5, now 24.1 billion |

Of the added pairs, 6.1 and 2.3 billion are the 1,536 further held-out queries, which a job of over four million queries had already. For the full job,
[earlier counts](../rule-from-a-quarter.md) put the whole margin at about 1.17 times the probes. Real embeddings and the full size were not run.
