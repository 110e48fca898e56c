# APPROX: entering a list

**Entering a list became only a little cheaper, and the count turned out to be near its limit.** In user time, whole joins gain 1.1x on `phrases`,
1.0 to 1.07x on text-like rows and 1.1 to 1.17x on clusters. The targets are 1.25x and 1.5x, for all of the search's changes together.

Figures are for k=20 and cosine, on a Zen 5 at 2.6 GHz with VNNI, under a load of 60 to 140 on 32 threads. One program's time varied twofold, with whatever ran on the
other thread of its core. So **both builds ran at once on one core**, and equal builds then usually agreed within 3%. The machine has no cycle counters.

## The problem

A pair cost twice as much in a list of 1,000 rows as in a long one, which cancels what shorter lists gain. `sieve_bench` times one stripe of 0.3 to 0.5M rows. It meets
first the queries whose nearest list it has (*home*), and then the others, with floors (*away*), 3,000 to 17,000 at a time. The margin is 1.5. Before the changes, in single runs:

| Data | Rows in a list | ns a pair: home, away | Blocks a visit | Suspects a visit: home, away |
|---|---|---|---|---|
| `phrases`, 384 dims | 1,000 | 0.80, 0.71 | 2.5 | 7.8, 4.2 |
| Text-like, 256 dims | 1,000 | 0.76, 0.48 | | |
| | 4,000 | 0.52, 0.35 | | |
| Generated clusters, 256 dims | 1,000 | 1.68, 1.72 | 2.5 | 74, 65 |
| | 28,000 | 0.66, 0.37 | 60, 37 | 1,000, 400 |

Short lists are dear for three reasons. A list of 1,000 rows pays for 2.5 blocks of 512. Its rows are nearer to the query, so more are suspects. And on clusters every visit is
*near*, so it picks and rounds the query anew. On `phrases` only 1% of visits are.

## The roofline

A core does four vector operations a cycle, but only two loads when they are of 512 bits, and **scalar loads between them count too**. With its other thread busy it gave this code about
2.6 instructions a cycle. Limits are for a core that is not shared. Measured times are from profiles of shared ones, before the changes.

| Stage | Work | Limit, ns | Measured, ns |
|---|---|---|---|
| Counting a block, 144 picks | 288 loads, 290 operations | 55 | 78 to 110 |
| Limits, fetching ahead and listing, for a block | About 100 instructions | 10 | 35 to 40 |
| Entering from afar, with the distance and the cell | 13 lines from memory, 24 from a cache | 25 from a cache, 80 from memory | 60 to 90 |
| Entering from near, 256 dims | About 900 vector operations | 90 | 425 |
| A suspect's product, 256 dims | 11 loads | 2.1 | 5.9 |
| The same at 384 dims, where few share a row | 15 loads, 6 lines from memory | 3, or 36 from memory | 12 to 16 |
| An offer of a few hits | 3 gathers, a lock, a bisection | About 60 | 300 |
| A float64 score, 384 dims | 24 lines from memory | 140 | About 150 |

The limits from memory take 6 ns a line, from [an earlier entry](approx-bit-planes.md#the-roofline). The count alone, in a loop of its own, took 64 ns on a quiet core and 88 to 105 on a shared one:

| Try | Quiet | Shared |
|---|---|---|
| Scheduled by hand, with loads well ahead of their adders | 58 | 81 to 94 |
| Two or four picks in a load, as well | 55 to 58 | 82 to 97 |
| Four or six chains of sums in place of two | About the same | The same, or slower |
| Two queries in turn, or two blocks for each pick | A third slower | A tenth to a third slower |
| Planes that fill 9, 16 or 24 KB | | The same |
| No picks to load at all, as a bound | 46 | 70 |

A tenth of the count did not seem worth assembly for each width. So only fewer picks, or fewer blocks, make it cheaper.

## What each change gained

All but the last keep every row. They were timed together, so each figure is its function's samples beside those of the old build.

| Change | Where | Gain |
|---|---|---|
| A product loads addresses that were worked out in vectors, and takes one code as a memory operand. Limits come from each 32 rows, not 64. Not separated | Multiplying, clusters | 1.3x |
| The next block's codes are fetched whole once its suspects should be half as many as its rows, also across lists | Multiplying and deciding, `phrases` | 1.3x; 2 to 5% of the join |
| A near query's picks are filled up before they are narrowed, its rounding keeps no errors, and its unused far picks are not fetched | Entering, clusters | 1.1 to 1.6x |
| An offer with no low estimate above the floor does not bisect | Bisecting | 1.1 to 1.3x |
| **A far query picks 25% of its coordinates, not 38%** | Counting at 256 dims, and at 384 | 1.45x, and 1.25x |
| | The whole search of a stripe, which has more suspects | 1.03 to 1.17x |

With normal coordinates, the fewer picks add 9% to a guess's noise at 256 dims and 4% at 384. The thresholds and the slope come from that model, not from a data set.
Picking 19% gained another 5% on `phrases`, and lost as much on text-like rows. AVX2 was 0.99 to 1.18 times as quick before the picks changed, with the same rows.

## Whole joins

User seconds, old and new, from Parquet to Parquet. System time is mostly the clearing of pages, and did not change. The old build is this work's parent, not 0.3.0.
On four cores the two builds do not share their conditions, so those pairs scatter. The first on clusters still fetched points a group ahead too.
Recalls are of 3,000 queries against the exact join.

| Join | On one core | On four | Recall and worst tenth: old, new |
|---|---|---|---|
| `phrases`, 250,000 x 2M | 31.2, 28.4 | | 0.955, 0.797; 0.954, 0.794 |
| `phrases`, 350,000 x 2M | | 38.7, 42.0; 41.6, 40.3; 42.1, 36.2 | |
| Text-like, 131,000 x 1.3M | 11.1, 10.5; 11.8, 11.1 | | 0.965, 0.849; 0.965, 0.852 |
| Text-like, 262,000 x 3M | | 26.8, 26.3; 27.7, 27.6 | |
| Clusters, 197,000 x 2.6M | | 29.4, 25.1; 27.3, 23.7; 30.3, 27.4 | |

## What failed

| Try | Result |
|---|---|
| `vpcompressd` that merges, to avoid a false dependency | The same |
| Near queries' points fetched a group ahead, during the count | It looked good on one thread. On four the points were often not there, and the join gained nothing. Three visits ahead works |
| Far queries' codes copied side by side, to spare each product a load | The copy cost more |
| Counting the waiting estimates above the floor before bisecting | On four threads they lie in other caches, and that cost what it saved |
| Queries fetched evenly over all of a list's blocks; every fetch into the first-level cache | The same, or up to 9% slower |
| Tiers from ranks 1, 4, 16 or 1, 3, 9, 27, in place of 1, 5 | The same, or up to 9% slower |
| Counts kept whenever one visit in 64 has a hit | The same |
| Batches of 4,500 or 34,000 queries | Within 7% |

The wrong guess was that a visit mostly waits for memory, so that fetching ahead would cure it. Most such changes only moved the samples to another function.

## Against the release, on an idle machine

`5f79d8c` and `d31d054d` ran in turn, three times each, on Zen 3 cores with only AVX2. The five jobs ran side by side, each on four workers of one thread, by `bench/data_path.py`.
Times are **measured** core-seconds of all nodes. Recall and its worst tenth are against an exact join of 2,000 queries. The new side also has own lists, [cheaper far tiles](far-tiles.md) and the verdict.

| Join | Old | New | Gain of medians | Recall, worst tenth: old; new |
|---|---|---|---|---|
| 600k x 7.5M x 256 in 12 clusters and 268 lists | 316, 271, 302 | 259, 297, 278 | 1.09x | 0.970, 0.873; 0.970, 0.874 |
| `phrases` | 132, 127, 144 | 121, 123, 124 | 1.07x | 0.957, 0.818; 0.957, 0.820 |
| Text-like, 1M x 3M x 256 | 252, 248, 280 | 227, 258, 231 | 1.09x | 0.957, 0.835; 0.956, 0.833 |
| EXACT, 100k x 2M x 256 in 64 clusters | 79, 80, 92 | 69, 78, 79 | 1.02x | Equal digests |
| EXACT, 20,000 queries of `phrases` | 134, 138, 162 | 125, 137, 137 | 1.01x | Equal digests |

**Only the ranges of `phrases` do not overlap, and no gain exceeds the old side's own spread.** The host disturbed the old side's third run, which flatters the new one. Ten tiny joins took 1.0 s on both sides.

## What is left, in order

1. **Lists just under a multiple of 512 rows.** Lists of 1,000 would take 2.0 blocks in place of 2.5, which is about a tenth of a search. On paper no narrower count repays itself.
2. **One centre for the signs of a whole zone.** A near query would then be picked and rounded once for all its lists there. That is up to a sixth of a search on clusters, less what longer offsets add in suspects. It changes rows.
3. **Huge pages for all that a search allocates.** `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` gained 7 to 10% in five of seven comparisons on away queries, but no one range of sizes accounted for it.
   One record for a query's facts, floor, picks and code would touch one page in place of four.
4. **A query's points, codes and picks, kept from stripe to stripe.** All sieving shards have one space. Making them anew is about 7% of an away search.
5. **Picks that fill their room exactly.** Thresholds leave some slots empty, and drop whatever overflows, however large. Untried.
6. Distances to four centres at once, and one pass in place of three to group the probes: about 1% each.

AMX and Intel's VNNI were not timed. With two vector units, the count is bound there by its operations and not by its loads, so fewer picks should gain at least as much.
