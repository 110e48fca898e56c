# APPROX: centroids in bytes, and what fewer pairs are worth (overruled in part by [zones](approx-zones.md))

Rows and queries now weigh only the lists of their nearest zones.

Text embeddings of 384 dims, k = 20, recall 0.95, on 4 cores of a busy Xeon with AMX. Times are user core-seconds of single runs. Most pairs of variants ran side by side, and then agree within 3%.
Times in different rows were taken under different loads. [The sieve's entry](approx-sieve.md#whole-joins-of-real-embeddings) has the whole.

## The problem

A query of 350,000 x 2M met 172,000 rows in 140 lists. Spilling would halve that, but compared each row with every centroid in 16 bits, for 7 µs or more. Routing took a tenth of the join.
The guess was that cheap comparisons and half the pairs would gain 1.6x. **They gain 1.25x at most**, since fewer lists leave as many suspects and offers.

## Bytes

Centroids take 8 bits and points 7, each with its own step, so AVX2 cannot saturate and every CPU gets the same sums. That blurs a squared distance by 0.3% on embeddings, but by a fifth inside a tight cluster, which
is why bytes were rejected twice on paper. The blur is known from the point alone. So any group of centroids with a cost that is blurred by over 1.4% is weighed again in 16 bits.

A row that spills keeps only the cheapest centroid for each of a group's 32 places, so no costs are stored. Among 1,870 lists it takes 1.8 µs: 0.9 to multiply, where the bare loop takes 0.7, and 0.5 to choose the second list. Without AMX it takes about 4.

## Each change's own gain

| Change | Job | Before | After |
|---|---|---|---|
| Routing in bytes | 350k x 2M | 50.1 | 46.9 |
| | Among 53,027 lists of 256 dims, µs a query: generated; embeddings | 20; 163 | 16; 95 |
| Lists that will spill get six of Hartigan's passes against all centroids, and the far reach aims at the asked recall | 350k x 2M, made to spill | 48.3, with 121,000 pairs | 44.1, with 89,000 |
| Only the lowest limits rise for the worst tenth, and the sieve's margin follows the asked recall | The same, pairs | 89,000 | 77,000 |
| The plain scan and the screen run on AMX | The same, for its sample | 44.5 | 42.9 |
| | 100k x 500k, in lists too short to sieve | 15.6 | 11.3 |
| | EXACT, 50k x 300k, three runs | 18.8, 21.5, 20.1 | 12.8, 17.2, 15.7 |
| A lone worker's blocks get half of the spare memory | 350k x 2M, in turn; 1M with itself | 50.4, 45.6; 72.1 | 46.5, 40.4; 72.3 |

The calibration also counted a neighbour that the sieve loses as one that a longer reach might find. A small group of queries then never reached its recall, and got the longest reach.

## Spilling from a sixth on

| 350k x 2M | One list | Spilled |
|---|---|---|
| One process | 51.8 | 44.3 |
| Four workers of 3 GiB, seconds of wall time: as planned; by lists | 20.7; 22.8 | 36.1, in two passes; 27.1 |

Without AMX the first gain is about half as large. Rows must not depend on the fleet, so spilling still needs a query for four rows. "Probe spilled lists no further than the worst tenth needs" has the sixth, and
"Spill only with a query for four rows, as before" removes it.

## What failed

| Try | Result |
|---|---|
| The nearest of all lists, with no second one | 8% fewer pairs, and 55.2 against 55.8 |
| 3,300 spilled lists in place of 1,111, on 200k x 1M | 40,000 pairs against 63,000, and 25.9 against 23.5 |
| Spilling 50,000 rows into 55 to 400 lists | 5 to 30% slower |
| A third list; 24 candidates for the second; other weights of its loss | Within 2% of the pairs, by counts in NumPy |
| A margin of 1.1 in place of 1.55 | The same time: the saved suspects come back as probes |
| Hartigan's passes within the tree's nodes | No change that three seeds could show |
| 48 queries for each reading of a panel on AMX | As quick as 16. "Scan and screen panels on AMX where there is one" has it, and "Scan on AMX for 16 queries at a time" removes it |

Routing embeddings among 53,027 lists is still far from 8x. Of its 95 µs, 45 read the centroids from the third-level cache and 45 write and read the costs. A shortlist under a guessed threshold might take 35. It was not built,
since such a query would score for milliseconds.

## The full job, counted

The real training made 53,027 lists from 1.8M rows of `generate`'s distribution. Each of 3,000 queries got 20 neighbours, drawn from its Gaussian cluster as tilted towards it at 1.5B rows. Stripes were cut at 250,000 rows. So these are counts on a model.

| For a recall of 0.955 | Pairs | Lists | Stripes |
|---|---|---|---|
| The fifth of the queries in the five hot clusters | 4.0M | 131 | 44 |
| The others | 0.34M | 12 | 5 |

So 8% of the stripes have three quarters of the pairs. In one hot cluster:

| Lists | Pairs | Stripes |
|---|---|---|
| A row takes the nearest of all | -5% | -3% |
| Four times as many, from the same sample; from four times the sample | 0%; -23% | |
| Ordered by repeated halving, not as a chain | | +5% |
| Each sampled row pulls its eight nearest centroids | -10% | 0% |
| Trained in the cluster's eight widest directions | -18% | -10% |
| Each cut into two shells by the distance to its centroid; into four | -27%; -35% | |

None was built. Suspects lie where the neighbours do, so fewer pairs save little but counting, which is about a tenth of that job. Shells would gain an estimated 3% of it, for twice the lists on every worker, and only 4% of the pairs on embeddings.
