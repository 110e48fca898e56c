# APPROX: entering a list

**The sieve is near its limits, and two attempts gained about 1.1x each in whole joins, or less.** The second made a stripe's search 1.1 to 1.3x cheaper, and whole joins 1.04 to 1.1x.
The targets are 1.25x and 1.5x, for all of the search's changes together. [A dense tile](dense-tile.md) did no better.

Figures are for k=20 and cosine, on a Zen 5 with VNNI, under a load of 60 to 140 on 32 threads. One program's time varied twofold, with whatever ran on the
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

## The first attempt: what each change gained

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

### Whole joins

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

### What failed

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

### Against the release, on an idle machine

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

## The second attempt: large batches

A whole stripe now meets its queries 33,000 at a time. The stripes have about 500,000 rows. *Long lists* has k=2 in one cluster of 650,000 rows, which stands for k=20 in ten times as many.
The old margin is 1.5 and the new 1.45. Each time is the better of two runs. AVX2 ran once, with a new margin of 1.42.

| Stripe | Rows in a list | µs a query at home: old, new | Away | Gain | Rows that caps lose at home: old, new | With AVX2 |
|---|---|---|---|---|---|---|
| `phrases` | 1,060 | 34.4, 28.9 | 8.7, 6.7 | 1.19x, 1.30x | 0.33%, 0.47% | 1.20x, 1.21x |
| `patches`, which joins do not sieve | 1,130 | 11.7, 11.8 | 4.4, 4.3 | 0.99x, 1.03x | 0.17%, 0.22% | |
| Text-like | 1,700 | 27.0, 25.1 | 7.2, 6.7 | 1.08x, 1.08x | 0.60%, 0.55% | 1.04x, 1.13x |
| Clusters, short lists | 1,450 | 72.8, 68.0 | 31.7, 29.4 | 1.07x, 1.08x | 0.58%, 0.67% | 1.20x, 1.30x |
| Clusters, long lists | 14,000 | 94.9, 72.5 | 85.1, 71.6 | 1.31x, 1.19x | 0.47%, 0.62% | |

| Change | Its own gain |
|---|---|
| **Picks fill their room.** They come from the query's code, against four bars that are corrected once or twice by the counts that passed. On each side the largest come first, so what overflows counts once and is not dropped | Picks tell 97 to 98.5% of what sorted ones would, where fixed bars give about 92% on paper, at 256 dims. Multiplying falls by 15 to 22%. Entering from near takes up to a fifth longer |
| **One loop counts a whole group.** A count starts from its limit's complement, so its last carry is the verdict. The next visit's limits are found meanwhile | Counting with all around it, 1.13 to 1.24x |
| The busy words are counted after that loop, and sums fold within blocks first. A search on one thread takes no locks. Not separated | 1.01 to 1.05x of a search |
| **Fewer picks:** 96 of 256 from near, not 144 | 1.17 to 1.22x in long lists, and 1.03x in short ones, with 0.3 points more of the rows lost. With 112, 1.07x and 1.0 to 1.06x |
| And 80 of 384 from afar, not 112 | 1.06 to 1.17x on `phrases`, with 0.2 points more lost |
| Hits are estimated one at a time, with no gather | The same time, and less code |

Widths other than 256 and 384 follow the same rule, and were not timed.

Whole joins took these user seconds, old and new at once on three cores. The old build is this one with the kernel from before. The recall is of 2,000 queries against brute force, and the worst tenth is not in that report.

| Join | Old, new | Recall | Probes |
|---|---|---|---|
| `phrases` | 45.2, 42.5; 42.3, 38.5; 48.6, 46.3 | 0.959, 0.959 | 149, 149 |
| Text-like, 262,000 x 3.1M | 33.5, 31.3; 36.2, 33.8; 43.2, 39.5 | 0.964, 0.964 | 140, 144 |
| Clusters, 328,000 x 3.7M | 51.9, 49.0; 63.4, 60.8; 61.3, 58.9 | 0.971, 0.969 | 82, 84 |
| `patches`, on unchanged code | 22.1, 23.1 | 0.958, 0.958 | 19, 19 |

The count alone, in a bare loop of 64 picks, takes 24 ns a block on a quiet core and 39 to 48 on a shared one. In the sieve it takes about 50, with its limits and fetching. A suspect takes 4 to 5 ns to multiply and 1 to list, against a limit of 2 to 3.
Coding takes 0.4 µs a row, which is a second for a worker of the full job, so it was left alone.

### What failed

| Try | Result |
|---|---|
| Two or four picks in a load; loads fused into the adders; two queries or two blocks at once; a count's last digits put off until the next | None gained over a tenth, in a bare loop of 64 picks |
| A new floor only after four hits above the old one, and no fetching of waiting rows until then | 0.99 to 1.02x |
| Four tiers, from ranks 1, 4 and 16 | 0.99 to 1.01x |
| A word's limit from its innermost radius, around a centre | The same |
| `vpcompressw` to list a near query's picks; its bars corrected in integers | The same, each. A near entry is a chain of waits that begins with 16 lines from memory |
| A flatter slope with a wider margin | About the same for its loss on clusters, and more lost on `phrases` |

The wrong guess was that the loop around the count cost as much as its samples said. Much of that was the count's own last steps, which a shared core cannot overlap with the next.

## What is left, in order

1. **[Shells by probing](dense-tile.md#its-ideas-tried-on-the-sieve)**, for generated clusters in long lists: up to 1.9x fewer pairs.
2. **Better floors away from home.** Suspects, offers and float64 scores are about 40% of such a search, and all follow the floor.
3. **Huge pages for all that a search allocates.** `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` gains 3 to 7%. A query's picks and code now lie together, but its facts and its floor do not. Aligning arrays to 2 MB would need room in every bound on memory.
4. **Lists just under a multiple of 512 rows.** Padding is 12% of the count in lists of 1,700 rows, and 19% in lists of 1,060.
5. **Near entries in phases,** several visits at a time, so that their waits overlap. They are a fifth of a search in short lists of clusters, and a twentieth in long ones.
6. **Picks by the list's rank or length.** The first lists have 7 to 20 times the suspects of the others, and would repay more picks. A cap may not depend on a stripe, so that needs the lists' trained sizes.
7. A query's points, codes and picks, kept from stripe to stripe: about 6% of an away search, for 1.7 KB a query.

AMX and Intel's VNNI were not timed. With two vector units, the count is bound there by its operations and not by its loads, so fewer picks should gain at least as much.
