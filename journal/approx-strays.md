# APPROX: queries with no usable rows around them

## The problem

Among thousands of small clusters, ordinary queries need one or two lists. A query that is noise, or whose own cluster the job rules
out, has its neighbours in a third of all lists. Such *strays* got a recall of 0.31 to 0.68, where the manual gave 0.93.

The second round could not help. Its reach takes a neighbour's offset to point anywhere, but here it points at another cluster.
A list of several clusters has its centroid near the middle of all, so the ranking says little too. And strays do not look more
doubtful than ordinary queries, so the sample's longer reach went to others.

## The design

A list's size and spread, and the query's distance to its centroid, foretell how many of its rows beat the query's floor (`ivf/prospects`).
That needs no strays in the sample, and does not ask why the floor is poor. The first round notes the best of the next eight lists. If it
promises much at the floor that the query then gets, the query weighs all lists, and takes the richest until the rest promise
1 - recall of the whole. The sample only raises the bar, to where 2% of the queries that are already well served pass it.

20,000 to 40,000 queries, 180,000 to 500,000 rows, k = 10, recall 0.95, against brute force. Recalls are over three seeds. Pairs
are the first seed's, and include the sample's.

| Data; the group is 2% of the queries | Its recall before | After | Million pairs before | After |
|---|---|---|---|---|
| 1,000 clusters, own one barred | 0.50 to 0.62 | 0.97 | 459 | 474 |
| 3,000, the same, cosine, 128 dims | 0.31 to 0.40 | 0.98 to 0.99 | 391 | 442 |
| 2,000 in 8 topics, the same | 0.58 to 0.61 | 0.97 to 0.99 | 345 | 349 |
| 2,000, the same for 7% of the queries | 0.49 to 0.58 | 0.95 to 0.96 | 623 | 712 |
| 2,000, noise | 0.60 to 0.66 | 0.96 | 372 | 399 |
| 2,000 tighter ones, 30 queries of noise | 0.84 to 0.88 | 0.99 to 1 | 275 | 297 |
| 10,000, noise | 0.74 to 0.76 | 0.99 | 568 | 623 |
| 2,000 and one with a quarter of the rows, noise | 0.75 to 0.82 | 0.90 to 0.94 | 697 | 714 |
| No group: generated rows, 64 dims; 256 dims; dot | | | 583; 359; 735 | 586; 359; 735 |
| No group: 2,000 clusters; noise in 8 dims; text embeddings | | | 298; 198; 742 | 299; 203; 742 |

## What failed

- A normal *squared* distance has far too thick a tail on the near side. Noise in 8 dims then cost 237 million pairs, or 1,732 with no bar.
- Pooling the next lists into one distribution mixes near and far lists, whose variance promises rows that neither has. With both
  faults, ordinary queries in topics raised the bar to 213 k, and the group stayed at 0.61.
- Leaving twice or four times what the recall lets go gave the worst groups 0.91 and 0.84, for 2% and 4% fewer pairs.

## Memory

Strays that are alike share a block, and may each probe thousands of lists. Spans were sized by the mean number of probes, so such a block
passed `--memory`, as did zero queries under dot, for which all lists tie. Now the router stops when a span's room for probes is full. In the
first round that cuts the span short, and the second goes in instalments. A zero query probes only lists enough to hold k rows.

The calibration held all k neighbours of each sampled query, a gigabyte at k = 10,000. Their owners now keep at most 163,840 in all, evenly
spaced among each query's matches.

## The recall of each hard group

| 2% of the queries are | Their recall, at `--recall 0.95` |
|---|---|
| Near clusters that were added after the index's lists were trained | 0.95 to 0.98 |
| In a thin part of the base | 0.99 |
| Random noise | 0.93 to 1 |
| The same, among thousands of small clusters and one huge one | 0.90 to 0.94 |
| Barred from their own cluster | 0.97 to 1 |
| In a cloud of noise, while all others are in tight clusters | 0.89 to 1 |
| Under dot, the only ones whose neighbours are long outliers | 0.99 to 1 |
| The same, where the other queries miss some long outliers too | 0.66 to 0.85 |
| New items, while all others have near-copies in the base, and items fill all dimensions | 0.98 to 1 |
| The same, where items fill 8 or 16 of 64 dimensions | 0.85 |
| The same, where they fill 32 of 128 or 256 | 0.49 to 0.67 |

These follow [one method](bugs/recall-of-hard-groups.md). The first two rows are from [the second round](approx-second-round.md).
The last three are from [the check of the manual](bugs/promises-dropped-from-the-manual.md#false-statements).
