# APPROX: inner rows first, and cheaper suspects (overruled in part by [sweeps](sweeps.md))

A join of many queries now loads whole stripes, and fetches no single values.

Figures are for k=20, cosine and recall 0.95, on 4 cores of a Xeon whose other cores were busy. One program's time varied by a fifth, so each change was judged by its
functions' samples beside those of unchanged ones, in single runs. µs are core-microseconds a query. No change here alters a result.

## The problem

On real machines [scoring took 151 s](filling-stripes.md#the-next-bottlenecks), against 14 for its pairs. Workers read 45 to 78 MB/s of values from their disks.

*Dense* imitates a worker there: 2M x 256 generated rows, nearly all in one cluster, in 72 lists and 7 stripes, with blocks of 6,743 queries and values on scratch.
The suite `lists` has a job of that shape. These are counts for one query, before the changes:

| Where | Blocks of 512 rows | Suspects | Pass the codes | Float64 scores |
|---|---|---|---|---|
| Its first list | 65 | 2,790 | 255 | |
| The rest of its home stripe | 192 | 2,490 | 54 | 34 |
| Other stripes | 719 | 6,830 | 107 | 32 |

Five more rows were scored in mid-search, with reads of their own, because a waiting list ran over. The stripes returned 41 rows.

**Half of the scored rows are among the tenth of a list that is nearest to its centroid**, and 91% are in the nearer half. On text embeddings those shares are 21% and 67%.
But on scratch a list lay in the order of a hash, so every page was as likely to be read as any other. And only cells of 4,096 rows were sorted, so a search met
the outer rows of one before the inner rows of the next.

## What each change gained

| Change | Where | Before | After |
|---|---|---|---|
| Suspects are listed 16 words at a time, and a product starts from minus its threshold, so that one comparison judges 16 | Dense, listing and multiplying, µs | 124 | 91, in a run that was a tenth quicker throughout |
| The adder tree is unrolled for each number of picks, so no carry ripples | Its operations for a block | 333 | 284 |
| Long lists are sorted whole, and a near query is always rounded around the centre. Not separated | Dense, multiplying and offering, µs | 82 | 58 |
| Hits are offered after the next group is counted, and twins are dropped before a second count | A spilled self-join, offering over rescoring | 1.34 | 1.13 |
| Limits are found for a group at once, and a visit stops taking its likeliest rows first once that rules out few | Dense, the loop around the count, over the count | 0.31 | 0.23 |
| Scratch prefetches only after a read has missed the cache | Dense, cached, prefetch calls | 9.5 | 0 |

Each slot now goes to scratch with every list's inner rows first. That needs no second write, since a page has only four rows. The two sorts cost 0.2 µs a row.
This machine's page cache holds everything, so the calls of 131,000 queries were recorded, with every prefetch made, and replayed through a **simulated** cache that drops the least recently used page:

| For one query | Reads, prefetches | Pages and requests from disk, with a quarter cached | Half | Three quarters |
|---|---|---|---|---|
| `17d5bdc` | 37, 19 | 34, 14 | 23, 10 | 10, 5.4 |
| Now | 25, 9.5 | 22, 6.8 | 10, 4.4 | 4.8, 2.2 |
| Now, if prefetches crossed no gaps | | 14, 12 | 6.8, 5.7 | 4.1, 3.3 |

The cache starts empty, and reading every page once is 3.9 a query.

## In all

Three runs in turn with `17d5bdc`, on rows that were not tuned on. They include the other changes since then, such as longer lists and larger blocks.

| Job | `17d5bdc` | Now | Gain | Target |
|---|---|---|---|---|
| Dense on four workers, all cached: core-seconds of scoring | 50.8-54.9 | 36.7-40.4 | 1.37x | 1.7x |
| 350,000 x 2M embeddings, seconds | 13.7-17.5 | 12.6-14.6 | 1.15x | 1.9x |
| 1M with itself | 46.1-50.6 | 17.3-20.1 | 2.46x | 2.5x |
| 2M x 50,000 | 20.4-21.1 | 17.2-17.5 | 1.21x | 1.7x |

**The targets are missed.** The changes here took only about a tenth off the scoring of embeddings, where much of what follows the count is waiting for memory.

## The roofline

Dense now takes about 290 µs. The limits assume two vector operations a cycle at 2.9 GHz, which a core that shares its units does not get.

| Part | Work | Limit, µs | Measured |
|---|---|---|---|
| Counting | 980 blocks of 320 operations | 54 | 105 |
| Listing and multiplying | An estimated 9,500 suspects, of 8 loads | 13 | 72 |
| Fetching, tightening and float64 scores | 55 KiB, copied once at 8 GB/s | 7 | 45 |
| Offering, entering lists, merging and shipping | | | 68 |

The wrong guess was that scalar code made suspects dear. In vectors one still costs 5 ns to multiply, since each loads both of its codes.

## What failed

| Try | Result |
|---|---|
| Listing sparse blocks by query, and skipping queries with no suspect | Listing fell by 5 µs, and multiplying rose by 3 |
| Two picks in one load | Counting a tenth slower |
| A margin of 1.1 for the calibrated 1.45 | Multiplying fell by 13 µs, and the further probes cost 27 |
| Tightening bounds with values in memory too | 5.4 µs, to save 0.8 |

These were only estimated:

| Idea | Why not |
|---|---|
| Far lists are probed only in their inner half | A quarter fewer pairs at equal recall, but an eighth more lists, with their suspects and shipping: about 5% in all |
| The inner third of the values stays in memory | It would spare four fetches in five. But that memory must take lost workers' stripes, and until then the page cache has it |
| Stripes return bounds, and only the finalists are fetched | About 23 scores in place of 66, but one more round, and the queries are shipped again or kept. It is the largest step left for the disk |
| The first 32 principal axes in place of signs | Half the noise on generated rows, but twice the time to count on Zen 5, and no use where the spectrum is flat |
