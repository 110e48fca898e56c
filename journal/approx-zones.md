# APPROX: zones of lists (overruled in part by [the work on text](text-at-full-size.md))

Short rows of a small base descend the tree again.

Counts are from `count_bench`: the product's k-means and router, and one limit for all queries. A join meets 1.2 to 1.5 times as many pairs, for its margins. Each count is one run with 1,000 to 5,000 queries,
and good to about a tenth. † marks k = 1, which stands for k = 20 among 10.5 times the rows; its pairs are scaled by that. *Text* is [`generate --text-like`](text-like-data.md) in 256 dims.
Times are from a Zen 5 at two to three times its capacity, where equal runs differ by up to a half. Nothing here ran on a fleet.

## The problem

The full job's lists have 28,000 rows, and a text-like query meets millions of rows. The plan was to make lists shorter, group them into zones, let rows choose across the zones' borders, and give each a second
list in its own zone, so that it is shipped only once.

## Where the pairs go

Thousands of pairs (probes) for a recall of 0.95, with lists that were trained for a descent. *Nearest* weighs every list up to 3,000, and from there on those of 16 zones of 64.

| Data, rows | Rows a list | Descent | Nearest | And a second anywhere | 4 zones of 256 | And a second in its zone |
|---|---|---|---|---|---|---|
| `phrases`, 2M | 28,000 | 375 (13) | 375 (13) | 351 (6) | | |
| | 8,000 | 239 (28) | 232 (28) | 174 (11) | | |
| | 4,000 | 191 (45) | 177 (43) | 122 (15) | | |
| | 2,000 | 156 (72) | 128 (64) | 80 (20) | 133 (66)* | 133 (32)* |
| | 1,000 | 133 (122) | 100 (103) | 54 (27) | 105 (106)* | 101 (50)* |
| `phrases`, 21M† | 28,000 | 1,006 (33) | 913 (32) | 639 (11) | | |
| | 8,000 | 625 (71) | 406 (52) | 241 (15) | | |
| | 4,000 | 437 (99) | 249 (67) | 157 (20) | | |
| | 2,000 | 379 (171) | 171 (93) | 95 (24) | | |
| Text, 1.2M | 28,000 | 277 (9) | 277 (9) | 275 (5) | | |
| | 8,000 | 162 (20) | 162 (20) | 129 (8) | | |
| | 4,000 | 116 (29) | 113 (28) | 86 (11) | | |
| | 2,000 | 95 (46) | 86 (43) | 63 (16) | | |
| | 1,000 | 69 (67) | 59 (59) | 43 (21) | | |
| Text, 12M | 28,000 | 716 (25) | 666 (24) | 526 (9) | | |
| | 8,000 | 435 (52) | 355 (43) | 271 (16) | 356 (44) | 330 (20) |
| | 4,000 | 349 (83) | 270 (65) | 193 (23) | 277 (67) | 267 (32) |
| | 2,000 | 264 (125) | 192 (93) | 143 (34) | 207 (100) | 203 (49) |
| | 1,000 | 202 (190) | 141 (136) | 107 (51) | 151 (144) | 158 (76) |
| Text, 126M† | 28,000 | 2,172 (73) | 1,647 (56) | 1,175 (20) | 1,695 (58) | 1,651 (28) |
| | 8,000 | 1,279 (148) | 875 (103) | 571 (33) | 911 (107) | 970 (57) |
| | 4,000 | 1,020 (233) | 625 (146) | 400 (46) | 707 (165) | 725 (85) |
| Text, 1.05B† | 28,000 | 4,941 (157) | 2,198 (72) | 1,683 (28) | | |
| | 16,000 | 4,187 (233) | 2,274 (130) | 1,454 (41) | 2,462 (142)** | 2,245 (66)** |
| | 8,000 | 2,384 (257) | 1,268 (148) | 1,026 (59) | 1,342 (152)** | 1,594 (91)** |
| | 4,000 | 1,805 (393) | 1,106 (253) | 603 (68) | 1,199 (275)** | 1,169 (135)** |

\* Zones of 64 lists. \*\* Of 2,048. Shorter lists were not counted at the largest sizes: 260,000 already take 9 GB of training rows.

- **The descent is the largest loss, and it grows with the lists:** 1.3x among 2,000, and 1.6 to 2.2x from 30,000 on.
- **A second list in the same zone saves no pairs,** at any size of zone. It only halves the probes. The second lists that help are those across the borders.
- Many small zones beat a few large ones. Probes grow as the root of the lists, so pairs fall as that.

## The first try

`5877d881` and `2d18b80d` clustered the centroids into zones on each worker, and weighed their lists in 16 bits, for 2.5 to 5 µs a row. At 12M rows that cost what it saved, so the number of queries decided whether rows sought.
That let a job's rows depend on the job before, through kept stripes, and `79085100` took it out.

## Zones are the tree's lowest nodes

I expected that zones needed a clustering of their own, since [landmarks](approx-landmarks.md) had been poor. The fault was only in their cuts. Among 16,000 lists, in NumPy:

| Zones | Text rows whose nearest list is among the first 512; 1,024 weighed | `phrases` |
|---|---|---|
| Runs of 32 lists | 0.894; 0.942 | 0.870; 0.940 |
| **The tree's lowest nodes, of about 32** | 0.967; 0.988 | 0.950; 0.980 |
| Those after four passes of k-means | 0.968; 0.990 | 0.962; 0.988 |
| Flat k-means, of 64 | 0.913; 0.962 | 0.905; 0.962 |

So nothing more is trained or stored, the lists are already numbered by zone, and the trees of old indexes have zones too. From 1,024 zones on, the root's children are zones of zones, which lost no pairs.

## Seeking

A row weighs the middles, and then the groups of 32 lists that its nearest zones touch. Both are in 8 bits, in batches that share each reading of a group, and a blurred group is weighed again in 16.
That takes 1.1 to 1.9 µs among 4,685 lists, where a descent takes 0.8 to 1.4, and 2.5 to 4 µs among 53,000 or 128,000. The products alone would take 0.6 and 1.5 µs at two multiplies a cycle.
It is cheap enough to need no choice: every join that calibrates seeks, unless it has an index or `--match-on`. The tree records that, so no row can be placed another way. Training and tallies assign rows alike.

Thousands of pairs (probes), at a recall of 0.96, or 0.95 where starred:

| Data | Lists | Descent | Those lists, sought | Trained as sought | And a second list |
|---|---|---|---|---|---|
| `patches`* | 1,700 | 15.8 (12) | 14.0 | 13.1 (10) | 12.4 (5) |
| `phrases`* | 1,893 | 139 (118) | 109 | 97 (92) | 45 (21) |
| Text, 12M* | 4,685 | 297 (110) | 225 | 203 (75) | 148 (27) |
| Text, 1.05B† | 53,000 | 5,340 (243) | | 2,720 (123) | |
| | 128,000 | | | 1,590 (174) | |
| Generated clusters, 210M† | 53,000 | 149 (36) | | 113 (27) | |

| Option | Its own effect |
|---|---|
| 8, 12 or 24 zones in place of 16 | Pairs +8%, +2% and -1% among 53,000 lists; +5% and +1% among 4,685 |
| Only middles within 1.2 times the nearest one's squared distance, in place of 1.4 | +3% on `phrases` and +7% on `patches`, for a third less time |
| All lists, for rows that spill | 5% fewer pairs on `phrases`, for 1.5 times the time. So they seek like the others, and shadows are gone |
| 17, 68 or 136 training rows a list, in place of 34 | +15%, -5% and -8%. More cost about what they save |
| Eight of Hartigan's passes in place of four | -1% |
| Training in branches, which cross their borders once | +5%. Hartigan's rule in that pass gives 2% back, and so does a second pass. Neither was kept |
| Spread weights of 0.75 and 1 | No better than 0.25 or 0.5 |

A row that seeks cannot part a cluster that is tighter than the lattice's step. A calibrated rule could not tell such lists apart either.

## Routing

The landmarks' circles grew one query at a time, and read each further group from memory for that query alone. A text query needs a quarter of all groups, so even with good zones they lost to weighing all.
Now a batch of 256 queries weighs one circle each, and stores only the costs under a bound, which a few evenly spaced lists give. Past that, a query weighs all lists.

| Among 53,000 text lists | µs a query | Pairs, over those of weighing all: 12M rows; 1.05B† |
|---|---|---|
| All lists | 95 to 180 | |
| Growing circles of zones | 190 to 290 | +1% |
| Those with 4 or 8 times the exceptions | 180; 160 | +6%; +14% |
| One circle, of 80% of the groups | 80 to 120 | 0; 0 |
| Of 34% | 40 to 70 | +1.4%; 0 |
| Of 26% | 43 to 60 | +2.4%; -1% |

It enters 0.4 zones for each middle under the bound, which is about 29% of the groups. Their products would take 11 µs. Generated clusters take 37 µs for unsorted queries.
Calibration rates each neighbour's list, so 15% of its queries weigh all lists.

## How many lists

From a glance at the base, the planner knows whether queries will probe tens of lists or hundreds. `ListsToSeek` then adds lists while the pairs that they save repay entering, routing and training.
The whole fleet waits for the training, so its price grows with the base. Memory bounds them at 3.3 times the root of the rows: the full job gets 127,808 lists if it is text, and keeps 53,027 for generated clusters.
At 183,000 the counts promise a further 1.2x, but workers of 3,050 MiB already have no room for an elevator at 128,000. A branch has 640 lists at most, so more lists train on more workers.

## Whole joins

User and system core-seconds in one process, against 0.3.0, and so with the cheaper sieve too. Recall and worst tenth are by brute force on 3,000 queries. All but text ran side by side on the same cores.

| Join | | Thousand pairs | Recall, worst tenth | Time |
|---|---|---|---|---|
| `phrases`, two seeds | 0.3.0 | 188, 179 | 0.960, 0.820; 0.959, 0.817 | 62.9, 63.4 |
| | Now | 162, 152 | 0.960, 0.811; 0.960, 0.807 | 57.1, 56.7 |
| `patches`, two seeds | 0.3.0 | 25, 27 | 0.957, 0.763; 0.962, 0.778 | 32.6, 32.1 |
| | Now | 26, 23 | 0.961, 0.775; 0.959, 0.772 | 34.1, 31.8 |
| Text, 1M x 12M | 0.3.0 | 449 | 0.961, 0.836 | 334, and 273 under a lighter load |
| | Now, in 5,857 lists | 304 | 0.959, 0.841 | 249, and 273 before the sieve's change, under a heavier load |
| The slice, with held-out queries' recalls | 0.3.0 | 227 | 0.964, 0.867 | 210 |
| | Now | 208 | 0.959, 0.855 | 180 |

**The targets of 1.25x and 1.5x are missed.** Counting pairs is at most a quarter of these joins. Suspects and offers do not fall with better lists, and up to a fifth is the system clearing new pages.
With the default lists, a query meets 203,000 rows of 12M and 1.6M of 1.05B†. That is 2.9 times for each tenfold, where the target is two.

## What is left, in order

1. **The most doubtful queries' margin.** `ServeTheDoubtful` gives groups of 8 to 30 sampled queries three standard errors. On `phrases` that costs 7 to 34% of the pairs, for 0.003 of the recall and 0.01 of the worst tenth.
2. **Spill large bases anywhere,** for 1.4x in pairs and a third of the probes. It ships and packs each row twice, and a key names the twin's list in only 15 bits.
3. Share one copy of the packed centroids between the seeker and the routers, and drop the floats. That would free half of their memory, and allow more lists.
4. Pad zones to whole groups. About half of a row's products are with lists of other zones.
5. Let an index seek. The way that rows seek could then never change, since a query must find its copies' lists.
6. Under dot, a query still weighs every list in 16 bits, so it gets no more lists.
