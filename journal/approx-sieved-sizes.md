# APPROX: lists long enough to sieve

Text embeddings of 384 dims, made as `phrases` is, k = 20, recall 0.95, on 4 cores of a busy Xeon. Times are user core-seconds of single runs, unless several are given.

## The problem

Many queries call for many lists, and the sieve needs 800 rows in each. So a base under 1.2M rows was never sieved where that would gain most: a self-join of 1M
spent 77% of its time multiplying.

## Options

| 400,000 x 50,000 | Lists | Pairs a query | Time |
|---|---|---|---|
| As it was | 195 | 12,500 | 19 to 20 |
| Sieve short lists too | 195 | 13,500 | 18.8 |
| Longer lists, sieved | 110; 64 | 14,600; 17,200 | 15.7; **14.8** |
| Spilled and sieved | 195; 390 | 13,800; 9,500 | 19.0; 19.1 |
| Spilled, with no sieve, trained on every row | 390; 780 | 7,700; 5,700 | 20.5; 22.7 |

Pairs are no guide: the sieve counts 512 rows at once, and entering a list is dear. Longer lists would hurt clustered data, so the planner's glance at 4,096 rows decides.
It costs about 0.06 s, and is taken only where lists would be short and the job has 10^10 pairs. Two generated joins of 1.4 and 2.1 s became 7 to 9% slower in all.

Rivals alone misjudged word vectors, many of whose neighbours hardly stand out, so that the sieve passes most rows. The glance now also counts the rows whose neighbours lead
by more than the signs blur, and asks for three quarters. The bar was set from the first two sets here.

| Set, with 50,000 to 63,000 base rows | Such rows | Gain of longer lists |
|---|---|---|
| The embeddings | 95% | 1.27x |
| `words` | 55% | 0.82x |
| The embeddings' first 256 dims | 85% | 1.10x |
| Their first 192 | 67% | None |

Longer lists also set off spilling, which took `words` from 6.0 to 8.9, and 100,000 x 500,000 embeddings from 11.6 to 14.0. It now needs a query for every 4 rows, except at high recalls.
[The sieve's entry](approx-sieve.md#whole-joins-of-real-embeddings) has the result.

## No gain at 350,000 x 2M

That join was sieved already, and its optimum is flat. The sieve and its visits take 57% of it, all comparing with centroids 10%, and the sample 5%.

| Try | Pairs, probes | Seconds of scoring | Time |
|---|---|---|---|
| As it is, with 1,870 lists | 172,000, 140 | 11.6 | 53 |
| 1,100 spilled lists, with 76 training rows each | 125,000, 32 | 9.9 | 53 |
| Twice the sample | 180,000, 150 | 11.5 | 52 |

Blocks of 32,768 queries in place of 12,867 gained nothing in two runs. Even a free assignment would leave spilling 1.15x, so one in 8 bits was not built. The rest is in the kernel.

## Short spilled lists

| 100,000 x 1M, spilled: lists | 1,352 | 2,400 | 4,800 |
|---|---|---|---|
| Pairs, probes | 111,000, 63 | 86,000, 93 | 64,000, 141 |
| Seconds of loading, of scoring | 3.4, 4.0 | 4.3, 3.9 | 10.6, 5.5 |

Below about 800 rows and twins, fewer pairs save no time. Training on 80 rows a list, with 1,024 choices, cut the pairs at 2,400 lists by 15%, for 1.6 s.
This says nothing about cutting a huge base's lists of 28,000 rows to 1,000, which was not counted.
