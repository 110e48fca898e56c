# APPROX: which lists a query probes (overruled in part by [the exchange](exchange.md))

Stripes now hold whole lists. The rule for probing stands.

The sets, and what "pairs" means, are as in [approx-lists.md](approx-lists.md).

## Fixed against per-query probing

Each rule's one threshold was set to give recall 0.95. `d` is the squared distance to a centroid, `d1` that to the
nearest, and `rank` the number of nearer ones.

| Probe while this is small | tallyway, 4,096 lists | tallyway at 256 dims (1M), 2,048 | words, 1,024 |
|---|---|---|---|
| `rank` (a fixed number) | 18,886 | 5,965 | 68,584 |
| `d / d1` | 19,792 | 4,351 | 68,673 |
| `(d - d1) / sqrt(d1)` | 22,595 | 5,539 | 64,492 |
| `(d - d1) / (d16 - d1)` | 18,889 | 5,096 | 150,350 |
| `(d / d1 - 1) * sqrt(rank)` | **15,055** | **4,233** | **44,832** |
| `(d / d1 - 1) * rank` | 15,436 | 4,454 | 48,550 |

The usual distance ratio was expected to win and was often no better than a fixed number. Ratio and rank together beat
both everywhere.

Adding a weight times the list's spread to `d` helps or hurts, by data set:

| Weight | tallyway (1M) | with uneven norms, l2 | words | words, l2 | sentences |
|---|---|---|---|---|---|
| 0 | **10,196** | **11,822** | 44,602 | 56,219 | 27,333 |
| 0.25 | 10,628 | 15,929 | 34,816 | **39,279** | 24,376 |
| 0.5 | 12,093 | 34,141 | **32,725** | 46,463 | **23,566** |

Under dot with uneven norms, a bonus for a wide list took 67,849 pairs to 40,632. So calibration tries the three
weights and keeps the cheapest, which takes 15 ms in all.

## Meeting the recall

An exact answer tells each true neighbour's list, and so the query's recall under any rule, with no trial join. The
sample is not free: 1,024 queries against 4M rows are 4.1 of a join's 9.9 billion pairs, and an estimated 10 to 15% of its time.

Three ways to treat hot clusters were built, and checked against the exact join of 30,000 queries and 500k rows:

| Version | Sample | Lowest hot recall, over seeds | Pairs |
|---|---|---|---|
| A regression tree on the nearest list's spread and heat, split only where recalls differ significantly (22c8bde, "Add APPROX joins and index builds to the job engine") | 512 | 0.939 of 8 | 8,472 |
| The same, and tight lists always apart (a8db36e, "Give queries in tight clusters their own stratum") | 512 | 0.948 of 12; 0.936 with half the base identical | 8,511 |
| Only tight and hot queries apart | 512 | 0.951 of 12; 0.941 with half the base identical | 7,297 |

Hot queries fall short by about 0.01, which 100 of them cannot show to be significant, so they must be set apart
unasked. The tree's other strata each paid for a margin and promised nothing. The remaining misses came from
per-query recall being skewed: a lucky sample shows both too high a mean and too little variance. So the error is now
taken where the mean equals the target, and the margin is three of them, on 768 queries. A test under dot then found
hot queries at 0.925, whose nearest lists were not tight; queries that share a nearest list became a third stratum.

The final rule, with refined lists, over 16 seeds that no earlier run had used:

| Data | All queries: lowest, mean | Hot queries: lowest, mean |
|---|---|---|
| Five tight clusters with 8% of the base and 20% of the queries | 0.951, 0.956 | 0.953, 0.960 |
| The same, but not tight | 0.947, 0.953 | 0.949, 0.957 |
| The same with 4% of the queries | 0.950, 0.953 | 0.959, 0.977 |
| Both tables sorted by cluster | 0.952, 0.955 | 0.950, 0.959 |
| Half the base identical | 0.954, 0.958 | 0.954, 0.963 |
| l2 with uneven norms | 0.955, 0.959 | 0.958, 0.976 |
| dot with uneven norms | 0.953, 0.959 | |
| All queries in one cluster | 0.949, 0.953 | |
| Queries from other clusters than the base | 0.950, 0.953 | |
| Uniform in 16 dims | 0.950, 0.953 | |
| A fifth of the queries random noise | 0.951, 0.956 | the noise: 0.849, 0.864 |

The last row is the known weakness. The regression tree had given that noise 0.935, on the unrefined lists of its time.

Cross-validation would make the reported recall steadier, but it would return the target almost whatever the sample's
luck. A plain held-out quarter can show a miss, so it stays.

## How a list meets many queries

The design grouped rows by centroid across workers. Here every stripe has a share of every list, and blocks are made
large instead. On tallyway with an index of 2,705 lists, in one process, two runs each:

| Queries in a block | Queries that a list meets, on average | User CPU seconds |
|---|---|---|
| 512 | 2 | 28.8, 29.5 |
| 2,048 | 8 | 18.6, 19.1 |
| 8,192 | 31 | 13.4, 13.0 |
| 32,768 | 126 | 13.1, 11.1 |
| 40,753 | 157 | 12.3, 11.2 |

Past about 100 queries a list nothing is left for grouping queries by centroid to gain, so that was not built.

## Skew

32 one-thread worker processes sharing 6 cores, 400,000 x 1.5M x 64, forced to 16 stripes; one run each. Tiles were timed
in thread CPU time, with the machine at three times its capacity.

| Data | ns a pair: on the fly, index | Largest tile over the median, in pairs | The same in CPU time |
|---|---|---|---|
| No hot cluster | 7.0, 6.3 | 1.0, 1.0 | 4.6, 2.4 |
| Five hot clusters | 6.0, 6.3 | 1.0, 1.2 | 4.5, 4.4 |
| Half the base identical | 11.3, 12.5 | 1.2, 1.7 | 4.1, 2.8 |
| All queries in one cluster | 5.0, 4.4 | 1.1, 1.5 | 4.2, 2.7 |

Skew does not show in the tiles: their times spread as widely without it. With half the base identical, a pair costs
1.6 to 2 times as much, mostly because there are 30% fewer of them; the tiles took 1.14 and 1.47 times the CPU in all.

The table also shows what this design costs. A tile spent about 3.5 µs on each query, whatever its pairs, because a
stripe's share of a list was only 60 rows; one process with one stripe scores a pair in about 1 ns. Holding lists whole
would avoid that, at the price of an exchange and of hot holders. It is the first thing to try if APPROX on hundreds of
small machines matters.
