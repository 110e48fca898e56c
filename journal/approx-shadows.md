# APPROX: shadows of centroids, and the price of a cache line (overruled in part by [zones](approx-zones.md) and [spilling on clusters](approx-checked.md))

Zones have replaced shadows, and spilling again needs a query for four rows.

Text embeddings of 384 dims, k = 20, recall 0.95, on 4 cores of a very busy Xeon. Times are core-seconds of single runs of 350k x 2M, unless said otherwise.
Most pairs of variants ran side by side. Different rows had different loads.

## The problem

That join was 1.24x as quick as `17d5bdc`, and the target was 1.9x. A query met 169,000 rows in 138 lists, and half of the time followed those two counts.
Spilling halves the one and quarters the other, but its assignment cost most of the gain.

This core does two 512-bit operations a cycle at 2.6 GHz, so counting a block needs 66 ns, and takes 90 to 115. A prefetched cache line costs 1.1 ns from the second level, 3.2 from the third
and 5.5 from memory. A suspect has twelve lines, a visit fifteen and a float64 score 25. **Nearly all but the counting waits for lines.** So does AMX: a tile's product takes 9 ns, and 22 with its load.

## Fewer pairs, by counts in NumPy

Thousands of pairs, and probes, for a worst tenth of 0.825 before the sieve, among 1,870 lists:

| Design | One list | Spilled |
|---|---|---|
| A row takes the nearest of all: Lloyd's passes; Hartigan's | 136, 118; 126, 113 | 77, 32; 66, 28 |
| Ten times the training rows | 125, 105 | 60, 23 |
| Lloyd's, with the data stretched along its wide axes; or whitened a little | 150, 132; 148, 136 | |
| Centroids confined to 128 principal axes | 137, 126 | 80, 34 |
| **A shortlist on 128 axes, measured in full**; on 64 | | **68, 29**; 89, 36 |
| The found rows' second lists vote for further probes | 126, 112 | 60, 25, against 70, 30 |

Votes would need a second round for every query, and were not built. A centroid's *shadow* is its place on the 128 axes, which three steps of the power method find in integers.

## Each change's own gain

| Change | What was timed | Before | After |
|---|---|---|---|
| Shadows | Products with centroids, on AMX | 7.2 | 4.6 |
| No refining of a tree that rows never descend; queries take their true list | Worst tenth at 78,000 pairs | 0.799 | 0.814 |
| Calibrating queries skip far spilled lists | The sample's scan, on VNNI | 3.6 | 2.6 |
| Twins that were met are dropped before their codes are read | The sieve | 18.5 | 17.2 |
| Sparse suspects are listed by query | The sieve | 18.0 | 17.2 |
| Hits are estimated a vector at a time | Offering, 2M x 50k | 4.9 | 2.3 |
| Counts are kept where hits are common | Counting, 2M x 50k | 14.3 | 11.6 |
| All tiers share one pass for their distances | That pass, 2M x 50k | 2.8 | 1.4 |
| Later rows are fetched a line at a time inside the sums | Float64 scores; placing rows | 3.3; 2.4 | 2.4; 1.9 |
| Ranked lists are gathered without branches | Gathering | 0.42 | 0.17 |
| No grouping of queries among 128 lists or fewer | All of 400k x 50k | 13.5 | 12.8 |
| Threads share a long list by queries, not by cells | Entering lists, at the full job's density | 11.4 | 3.7 |
| Spilling from a query for eight rows, with all of the above | The whole job, on VNNI | 55.4 | 45.4 |

`NEARJOIN_SIMD=avx512-vnni` used to take VNNI from the centroids' products, so earlier figures for spilling without AMX may be too low.

**The last change is a trade.** On four workers of 3 GiB the spilled job needs two passes, and takes 28.4 s of wall time against 20.2. `17d5bdc` takes 37.4. Rows must not depend on the fleet,
so the eighth holds only for a base of up to 2^30 values, which one machine can hold.

## The worst tenth

With most seeds, the most doubtful 4% of a spilled job's sample fell just short of the recall. A margin of error for so few then sent them through hundreds of lists: 110,000 and 140,000 pairs a query with two seeds.
That group now aims at 0.9375, with no more margin than it fell short, which leaves 88,000 and 98,000. The lowest limits rise until the sample's worst tenth has 0.82.
Six seeds gave a true worst tenth of 0.815 to 0.834. Without spilling, four gave 0.806 to 0.815.

## In all

Seconds of wall time, three runs in turn, on splits that nothing was tuned on. Recalls are of 4,000 queries, by brute force. **The targets are missed.**

| Join | `17d5bdc` | Now | Gain | Target | Recall, worst tenth (`17d5bdc`) |
|---|---|---|---|---|---|
| 350k x 2M | 13.9 (13.5-15.5) | 10.2 (9.8-10.4) | 1.36x | 1.9x | 0.971, 0.833 (0.959, 0.818) |
| 2M x 50k | 23.4 (21.0-27.0) | 16.1 (14.5-19.9) | 1.45x | 1.7x | 0.954, 0.823 (0.951, 0.814) |

The first met 105,000 pairs a query, against 80,000 on the split that was tuned on. So the calibration of spilled lists still varies much with its sample.

## What failed

| Try | Result |
|---|---|
| Raising the floor only at every third or sixth hit | Within 1.5% |
| Two tiers in place of three | The sieve 5% slower |
| A narrower search for the sample | Its scan twice as quick, but the true worst tenth fell from 0.799 to 0.782 |
| Other batches and prefetches for AMX's tiles | Within the noise |
| 80 or 110 lists for 50,000 rows | 5 to 10% slower |

Two designs were only estimated. Skipping a long list's outer rows saves only counting, since few of them are suspects: under 8% once further probes restore the recall.
Routing embeddings among 53,027 lists still takes about 100 µs. Shadows on 64 axes and 1,500 full products would take 55, and the target needs 27.
