# APPROX: a dense tile on local axes

**The tile lost to the sieve on both real sets, so it is not in the product.** `204dff8e` has it, as `sieve_bench --axes`, and `3ec0e905` removed it.

Figures are for cosine on a Zen 5 with VNNI, under a load of 45 to 70 on 32 threads. [Entering a list](approx-entering-lists.md) describes the stripes.

## The problem

A prototype that multiplied each pair on a region's first principal axes, in bytes, was 3 to 8 times as quick as the sieve on generated clusters, on a Xeon. On real sets it gained 0.9 to 1.3x, with a dozen options set by hand.
It was to stay only if whole joins gained 1.25x on two real sets with no hand tuning, and lost on none.

## The rival

A zone of about 250,000 rows takes a centre and its axes from 4,096 rows. A pair's cap is the product of the two heads in bytes, plus a margin times the mean of the tails' squares. That last term splits into one for the row, which
its sum starts from, and one for the query, which goes into its bar. So the cap is a pure function of the pair and of the axes, with one number to calibrate, as the sieve's is. A tile has 6 queries and 64 rows. Suspects are multiplied in all dimensions.

The race flatters it: the product of the bytes stands for the merit, so it makes no float64 score, and its training is not timed. It was not tuned for long, though. A query is projected in float32, and suspects are multiplied one at a time.

## The race

**Measured** ns a pair, at home and away, the better of two runs. In brackets is the share of the rows that the caps lost. The sieve is the one from before this work. Runs were in turn, so they may be off by a third.

| Stripe | Sieve | Axes | Tile |
|---|---|---|---|
| `phrases` | 0.66, 0.71 (0.4%, 0.3%) | 128 | 1.28, 1.24 (3.0%, 5.8%) |
| | | 192 | 1.15, 1.20 (2.7%, 7.4%) |
| `patches` | 0.97, 1.03 (0.2%, 0.2%) | 64 | 11.5, 16.7 (1.4%, 0.3%) |
| Text-like | 0.59, 0.35 (0.7%, 0.7%) | 64 | 0.70, 0.45 (1.6%, 4.2%) |
| | | 128 | 0.79, 0.65 (4.5%, 14%) |
| Clusters, short lists | 0.90, 1.24 (0.6%, 0.7%) | 32 | 0.91, 0.78 (0.6%, 0.5%) |
| | | 64 | 1.08, 0.92 (0.3%, 0.2%) |
| Clusters, long lists | 0.30, 0.29 (0.7%, 0.3%) | 32 | 0.23, 0.25 (0.8%, 1.7%) |
| | | 64 | 0.32, 0.44 (0.2%, 0.3%) |

On `patches` neither the margin nor the axes changed the time. The likely cause is the one scale of a zone's heads, too coarse for rows that nearly repeat; that was not checked.
On long lists the tile's 1.27x is about what the sieve has since gained.

## Why tuning would not save it

These are **counts** of a query's suspects, with its final floor and with caps that lose 0.75% of its best 20. Each design has its best slope and margin. The last column is a roofline, from one `vpdpbusd` in 0.16 ns and one pick of 512 rows in 0.33.

| Filter | `phrases` | Text-like | Clusters | ns a pair, at best |
|---|---|---|---|---|
| Signs, a quarter picked | 228 | 925 | 5,234 | 0.04, or 0.06 at 384 dims |
| Signs, nine sixteenths picked | 103 | 341 | 1,785 | 0.09, or 0.14 |
| Tile, 32 axes | 22,364 | 8,190 | 2,108 | 0.08 |
| Tile, 64 axes | 6,987 | 1,322 | 451 | 0.16 |
| Tile, 128 axes | 502 | 91 | 101 | 0.32 |

Near rows of real data have like tails, and the tile is blind to those. On `phrases` it needs over five times the work for twice the suspects. The wrong guess was that the prototype's gain came from its filter. Here the filter alone gives little, so most must have come from its short cells and its shells, and from a Xeon's dearer signs.

## Its ideas, tried on the sieve

All are counts. None was built.

| Idea | Result |
|---|---|
| 256 signs of the first 64 axes alone, with 64 picks | Suspects on clusters fall from 5,234 to 2,936. They triple on text-like rows, and rise 39-fold on `phrases` |
| The same with 128 axes | 3,278 on clusters, a tenth more on text-like rows, and seven times as many on `phrases` |
| Picks around a cluster's centre, once for all its lists | 11% more suspects. But a row's bias then varies apart from its radius, and a word's limit takes the largest of both, which on paper adds a third more |
| Shells by a ceiling on the cosine of the two offsets, which is a cap | With final floors, 1.1 to 1.2x fewer pairs on clusters. With the floor of the best 80, as away from home, nothing. Nothing on `phrases` or text-like rows |
| **Shells by probing:** a row is met if the squared distance to its centroid, plus 0.75 times its own squared radius, is within the query's limit | **1.9x fewer pairs in a hot cluster** as dense as 16M rows in 560 lists, and 1.8x in 2,000. In the two stripes of clusters, 1.7x and 1.2x. More pairs on `phrases` and text-like rows |

Shells by probing are the one large gain left for the generated full job, where the count is over half of the search. They need long lists, since a block has 512 rows. They also need a limit for each query that the router makes and the calibration knows of,
and a second round that may return to a list. They were left out because no real set gains.
