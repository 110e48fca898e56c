# The staircase: multiplying less by sharing a proof among near queries (overruled in part by [far tiles](far-tiles.md))

Groups are now larger, and far tiles take a cheaper way.

Timings come from 10 virtual cores of a Zen 5 that eight other jobs kept busy. The int8 peak of one core moved between
230 and 820 Gop/s, and one configuration timed twice could differ by 40%. So options were compared by counted work,
which is exact, and by profiles. Counts are for one query of 8M x 4M x 64, in blocks of 32,768 unless stated. *Work* is
pairs times the share of the dimensions multiplied.

## The problem

The release multiplies at 90% of the peak, but still does 22% of a full scan, 880,000 pairs of work and 400 to 570 µs a
query. A prototype for unit vectors on VNNI had needed 4.7% of the pairs.

## The design, and what it replaced

| Question | Chosen | The other options |
|---|---|---|
| The row's bias, which now depends on the group | The integer that a sum starts from. It needs one scale for a group and one for a band of panels | A conversion and a fused multiply-add for each sum, on top of only 4 to 8 multiplies. Not built |
| Rows in any order | Each thread turns a band into rows once for a batch of groups: 2 to 4% of the time | A second copy of the codes, which doubles a shard. Not built |
| The prefix | Feedback: start with the shortest at the farthest queries, and lengthen it when suspects cost more | A model, as visits have. Feedback needs no knowledge of the data |
| The first floor | A visit to the home cell. Pairs that pass the whole codes fell from 517 to 226 | Starting the staircase with no floor |
| Reading a tile's result | Saturate to bytes and take one mask for each query | Four masks for each query: the compiler moved them through vector registers, and the tile ran at 40% of the peak |
| Suspects | Queued, and decided four at a time without branches: 209 to 161 µs, with a leaner gather | Deciding after each row of tiles |

## Options counted

| Option | Pairs | Work | Rows gathered | Verdict |
|---|---|---|---|---|
| Groups of 500 | 265k | 154k | 4,363 | |
| Groups of 800 | 271k | 160k | 2,882 | **Kept**: a gathered row costs as much as 25 pairs |
| Groups of 1,200 | 278k | 166k | 2,093 | No quicker, and worse with few queries |
| Groups of 800, and cells from a refined tree | 257k | 150k | 2,856 | **Kept** from 500,000 queries |
| and the first 16 dims mixed, for finer codes | 254k | 148k | 2,845 | Dropped: visits lose their short prefixes |
| Groups of 500, lists of 6,000 rows cut by position | 309k | 176k | 4,635 | What a cluster's stripes got at first |
| and cut by k-means | 301k | 168k | 4,585 | Dropped at first; see the second pass |
| Groups of 500, prefixes of 12, 16, 24, 32, 40 and 48 dims | 269k | 145k | 4,363 | 12 changes of prefix a query, against 5 with 16, 32 and 48 (**kept**) |

Blocks matter as much as any of these: on 2M queries, blocks of 100,000 took 264 CPU seconds and blocks of 20,480 took 282.

**A better line failed.** I expected that leaning the line towards the dimensions in which a group spreads least would
part the two sides better. It left more pairs the more it leaned: 273k, 276k, 283k, 299k and 322k. The floors' distances
are most of the gap between the centres, so a shorter gap costs more than a smaller spread gains.

## Where it does not pay

Forced on, with queries in a join's order, it took as long as visits on words, sentences and Fashion-MNIST, a fifth
longer on noise, and 3 to 6 times as long on log-normal lengths, where one scale for a group is too coarse. In the first
two the projection rules out under 5% of the pairs. In Fashion-MNIST it rules out 82%, but the base is so small that
homes and float64 scores take most of the time.

So a sample decides. A timed race would be simpler, but could not be tested, and timings here were too noisy for it.
The first estimate counted the line's own rounding as a sign of coarse codes, and so refused 92% of the queries at 256
dims, where the staircase wins. Letting every group choose alone scattered a few groups to the other side, each of which
then read the whole shard, so groups now part only for a clear gain.

## The second pass: thin staircases

`share_bench` times the tiles that a worker of the test job (4M x 50M x 64) really gets. I expected far tiles to be ruled
by preparing and grouping their queries. They are not: that takes 0.3 µs a query, and a mean tile took 10, 4.8 and 2.2 µs
on 50, 142 and 500 stripes. Counting by size showed the real waste. Staircases of under 131,000 pairs held 8% of the
pairs and took 41% of the time, because a few queries reach most rows, and so whole bands were sorted and gathered.

One program timed twice differed by a quarter. So old and new ran at once on one core, and their CPU times were
compared, which repeats to 1 or 2%. Figures are times over that before this pass, and add up downwards.

| Change | 3M x 1.5M x 64 | 1M x 1M x 256 | Stripes of 100k rows | Verdict |
|---|---|---|---|---|
| A prefix for each panel of sorted rows, not one for all | 0.98 | 0.94 | | **Kept** |
| Projecting onto four lines at once | 0.98 | 0.91 | 0.98 | **Kept** |
| Up to 24 queries meet the band unsorted | 0.93 | 0.89 | 0.95 | **Kept** |
| A tile with floors always groups. One that declined had stopped the next eight | | | 0.81 | **Kept** |

| Other options, each against the code of its time | Result | Verdict |
|---|---|---|
| An exact stripe ignores its lists and cuts its own cells | 0.96 on stripes of 1M rows, and 0.94 on 100k. On `sheets`, lists of 6,000 rows had cost 1.13x, and of 45,000 rows 1.78x | **Kept** |
| A query counts as too coarse once the codes' error is 0.7 of its range of values, not 0.2 | 0.91 on `sheets`, and 0.75 on log-normal lengths under l2. At 3 the latter took 1.15x, and with no test 3x | **Kept** |
| More prefixes: 16, 24, 32 and 48 dims, or eight at 256 | 1.03 | Dropped |
| Batches of 16,384 or 32,768 queries | 1.00 and 1.06 | Dropped |
| Cells of 1,100 to 3,000 rows, groups of 600 to 1,200, better k-means for either | Within 4% | Dropped |
| Choosing the staircase more readily | 0.9 on noise with large dims, but 1.1 on words | Dropped |
| A spin lock for each query | 0.98 to 1.00 | Not worth the risk where threads outnumber cores |

## What is left

Of a search at 64 dims: the tiles 45%, of which half is their multiplying loop; projecting and sorting 14%; gathering
14%; suspects 11%. The ideal count is 2.4% of a scan, and the work was 3.7% before the second pass. Storing a tile's masks
raw and listing them later was estimated at 3%, and not built. Searches with probes, and so large keys of `--match-on`,
never take the staircase. No stripe is skipped by proof: the kernel would save 0.3 µs for each query and stripe, and the
rest of the gain would be in shipping.

## Do the tests see a wrong bound?

Eleven faults were planted, one at a time.

| Fault | Tests that failed |
|---|---|
| The steps' residuals at 30% | 1 |
| The floor's distance at 97% | 2 |
| The line's rounding at 30% | 1 |
| The product's rounding at 50% | 3 |
| No slack in the terms, or none in the steps | 1 and 1 |
| The lengths under dot at 97% | 5 |
| The home met twice | 3 |
| A tile's reach taken from its first query | 7 |
| The query's tail at 70% | None at first. The test's tails were shorter than its rounding; it now has long ones, and fails |
| A suspect's last error at 70% | 4 |

The new random searches also found a fault in the new cosine: a zero row scored NaN against a query longer than 1e64.

## The figures with many queries

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

8 cores of the busy Zen 5, at commit `29650ed`. Quiet runs take two thirds as long, so compare only within a row.

`make bench BENCH="many --cores 8 --release OLD"`. A time with a star is extrapolated from runs with a 64th and a 16th of the
queries, and the answers of those rows were not checked. `sheets` was timed just before the commit above.

| Set | Queries x base x dims | nearjoin | 0.1.0 | Gain |
|---|---|---|---|---|
| `many64` | 8M x 4M x 64 | 89 | 340* | 3.8x |
| `many256` | 2M x 4M x 256 | 72 | 202* | 2.8x |
| `sheets` | 1M x 2M x 96 | 15 | 61 | 4.1x |
| `all-fashion` | 70k x 70k x 784 | 5.2 (4.9-5.5) | 5.7 (5.3-6.0) | 1.1x |

On all 32 CPUs of the idle Zen 3, with only AVX2 and three whole runs each, `many256` takes 70 s (67-72) against 143 s (138-144): 2.0x.

The [staircase](../docs/kernel.md#the-staircase) needs clusters that lie further apart than a query's neighbours. The word and sentence
vectors have none, and gain nothing from it.
