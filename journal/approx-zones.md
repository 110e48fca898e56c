# APPROX: zones of lists

Seeking is in the history (`5877d881`, `2d18b80d`), and `79085100` took it out of the tree. It returns once the simulator and the fault run reach it, its end-to-end test proves that it seeks,
and the generation is raised. Its first version let a job's rows depend on the job before, through kept stripes.

Counts are from `count_bench`: the product's k-means and router, one limit for all queries, and a mean recall of 0.95. A join meets about 1.5 times as many pairs, for its margins. Each count is one run
with 1,000 to 5,000 queries, and good to about a tenth. † marks k = 1, which stands for k = 20 among 10.5 times the rows; its pairs are scaled by that. Times are from a Zen 5 at three times its capacity.
*Text* is [`generate --text-like`](text-like-data.md) in 256 dims.

## The problem

The full job's lists have 28,000 rows, and a text-like query meets millions of rows. The plan was to make lists shorter, group them into zones, let rows choose across the zones' borders, and give each a second
list in its own zone, so that it is shipped only once.

## The counts

Thousands of pairs (probes). *Nearest* weighs every list up to 3,000, and from there on those of 16 zones of 64.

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
- **Many small zones beat a few large ones.** Among 65,536 lists, 16 zones of 64 need 8% fewer pairs than 4 of 2,048, for a quarter of the products. Among 37,000, 64 zones save only 2 to 6% more than 16.
- A query visits 14 zones of 256 lists at 12M rows in lists of 1,000, and 9 to 20 zones of 2,048 at 1.05B†.

## As time

A query costs `pairs x p + probes x e + routing + rows a query x assigning`. A pair takes 0.32 ns in a list of 28,000 and 0.64 in one of 1,000, so p is 0.31 ns and e is 330 ns. In µs, **projected** for 1.05B† with 12.5 rows a query:

| Lists | Routing, measured | Descent: pairs + probes | Nearest | And a second anywhere |
|---|---|---|---|---|
| 37,000 | About 100, estimated | 1,530 + 52 | 680 + 24 | 520 + 9 |
| 65,536 | 190 | 1,300 + 77 | 700 + 43 | 450 + 14 |
| 130,000 | 410 | 740 + 85 | 390 + 49 | 320 + 19 |
| 260,000 | 220 to 470 | 560 + 130 | 340 + 84 | 190 + 22 |

Seeking the nearest list adds 2.5 to 5 µs a row, so 30 to 60 a query, and saves 600 or more. **More lists gain nothing until routing is cheaper,** since it weighs every centroid for such data. So the cap of 65,536 stays for now.
At this size, even a free entry to a list would save under a fifth.

## What was built

`kmeans/zones` groups the centroids by k-means, on each worker, from the centroids alone. So nothing new is stored, and no zone depends on the fleet. A row weighs the zones' middles in 8 bits, and the lists of the 16 nearest
in 16 bits: about 2,400 products among 53,000 lists. Spilling uses the same from 3,000 lists on, where weighing all took 11 µs among 12,000 lists and zones take 4.4. A query's own list is found by the same call as a row's.

The training counts the share of its unseen rows that the tree *misplaces*. It is 0.2 to 0.4 for text, 0.09 for `patches`, and 0.05 for Gaussian clusters, and the pairs saved were 0.7 to 3 times that share.
Rows seek if that share of a query's rivals, over all queries, repays the products. The queries count only to within a factor of two, so that the stripes of one night still serve the next. An index keeps the descent.

## Whole joins

On 3 cores, at a load of 80 to 200 on 32, where equal runs differed by a fifth. Times are user and system core-seconds. Recall and worst tenth are against an exact join of 4,000 queries, or 2,000 for text.
*Before* is the commit before zones. On `phrases`, 0.3.0 meets the same pairs and has the same recall as that, and took 47.

| Join | | Thousand pairs (probes) | Recall, worst tenth | Time |
|---|---|---|---|---|
| `phrases`, 350k x 2M, 1,893 lists | Before | 188 (149) | 0.957, 0.815 | 74, 55, 47 |
| | Seeking, among all lists | 163 (136) | 0.959, 0.801 | 47, 44, 42 |
| Text, 1M x 12M in float16, 4,685 lists | Before | 445 (148) | 0.957, 0.826 | 250 |
| | Seeking, in zones | 340 (114) | 0.959, 0.831 | 246 |
| 600k x 7.5M in 12 Gaussian clusters | Both; it does not seek | 227 (99) | | |

So `phrases` gains about 1.1x, with a worst tenth that is 0.014 lower for this one seed. At 12M rows, seeking costs about what it saves, in one run each. **The target of 1.5x there is missed.**
The gain should come with larger jobs, and is so far only counted. With the default lists of about 1,100, 4,700 and 15,000, the counts of 1.2M, 12M and 126M† give 69, 220 and 875 thousand pairs. So a tenfold base still
costs three to four times the pairs, where the target is two.

Seeded worlds at first hardly reached seeking, since it needed 192 dims and no spilling. The seed may now waive the dims.

## What is left, in order

1. **Route through zones.** Landmarks stand for runs of consecutive lists, which are poor groups without clusters. With the panel in the zones' order, `Circles` should rank a few thousand lists in place of all.
   Numbering the lists by zone would also cut the zones that a query visits by a tenth.
2. **Then lift the cap.** The counts give another 1.6x at 8,000 rows a list. `TrainingRows` stops at 3 GiB, which is 92,000 lists of 256 dims, and `ListsFor` takes 15 probes for granted, where text needs 70 to 250.
3. **Spill large bases anywhere,** for 1.3 to 1.8x in pairs and a third of the probes. It ships and packs each row twice, and a key names the twin's list in only 15 bits.
4. Weigh the zones' lists in 8 bits, which would save about 1 µs a row. The products are now 1.7 ns each, against a limit of about 1.1.
5. Train, and tally the lists' sizes, as the rows are then assigned. Both still use the descent. `Loosen` gained 8 to 15% for spilled lists.
6. Let an index seek too. It must then record that, since the indexes of 0.3.0 descend.
7. A seeker has the centroids four times, in 7 bytes a value. It takes the place of the tree's packed nodes, which is less than that on a worker of under 6 GiB with 65,536 lists of 256 dims. The planner counts neither
   that difference nor the time to seek. Like spilled rows, those that seek cannot part a cluster that is tighter than the lattice's step.
