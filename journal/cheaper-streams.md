# Loose thresholds, cheaper streams and shorter scratch

It follows [small-tables.md](small-tables.md) and [every-match.md](every-match.md). All figures are measured, on four cores
of a Xeon with AMX whose other cores were busy. Three figures are three alternating runs, with equal digests.
`phrases` is 2M real text embeddings of 384 dims.

## A glance at the matches

A plan had room for six matches a query. Under a threshold that most rows pass, each search was made up to three times,
and each block was dropped and quartered until it fit.

| Option | Why not, or why |
|---|---|
| A search begins with the k that the last one needed | Not built. Blocks would still be split, and shards prepared for k=6 |
| The planner multiplies 256 queries by 4,096 rows, and plans for four times their mean | Chosen. If that reaches k, the plan is the one without a threshold |

Pairs at near positions are left out. In a self-join both glances take the same rows, and each query's match with
itself would stand for hundreds.

The glance at first skipped every join with a condition. With an idle `--where`, one in 128 MiB then took 3.7 times as long as
on 0.3.0. Under a numbered k it now counts the barred pairs too, which at worst gives 0.3.0's plan. The price is small blocks
for a loose threshold with a strict condition. `-k all` keeps its room for six there.

The case of k=10,000 with scratch had another cause, and was as slow without a threshold: the base streamed, in blocks of
seven queries. It now streams by choice only up to 2^19 answers.

| Wall seconds at a cosine of 0 | 0.3.0 | Before, one run | Now |
|---|---|---|---|
| 10k x 300k x 128, k=200 | 0.63, 0.67, 0.89 | 0.64 | 0.77, 0.79, 0.69 |
| k=2,000 | 2.0, 2.1, 1.9 | 4.6, beside 1.7 | 2.0, 2.2, 1.9 |
| k=5,000 | 3.9, 4.1, 4.2 | | 5.0, 4.5, 4.4, with 2% more CPU |
| 1,000 x 1M x 128, k=10,000, with 700 MiB and scratch | 3.3, 3.1, 3.4 | 53 | 3.3, 3.1, 3.4 |
| 8,000 x 350k of `phrases`, k=1,000, at 0.2 | 2.7, 2.8, 2.6 | | 2.7, 2.9, 2.7 |

## The roofline of a streamed scan

A bare loop gives these nanoseconds for a pair of 256 dims. The times fall into two groups, presumably by whether the core's
other thread is busy.

| Loop | Quick group | Slow group |
|---|---|---|
| Products alone | 0.11 | 0.22 |
| With loads from the first-level cache | 0.14 | 0.38 |
| As the kernel had it, with rows from the second | 0.19 | 0.51 |
| Rows fetched two steps ahead (kept) | 0.18 | 0.39 |
| Tiles that lie back to back, 64 queries for each panel, or tests between the products, each with that | 0.18 | 0.39 to 0.43 |

So 3M x 1,000 needs 1.2 core-seconds for its products and loads, and about 1.2 to copy, check and decode 3 GB. It takes 9.8. The scan
is 2.8 of those, since a third of it bounds rows in vain, and exact scores are 1.3. No other function has over 0.5.

| Change | Its own gain |
|---|---|
| Rows fetched ahead | 4 to 15% of the scan, with both variants taking turns in one process |
| Cells of 1 MiB of points where few queries come. Those of 4 MiB left the cache thrice, and were mapped anew for each chunk | 1,000 x 3M: 6.5 core-seconds to 5.0 |
| A query without a floor offers its first panel | Narrowing the candidates of 3M x 1,000: 0.64 to 0.31, measured on the next variant |
| The same for every query | Removed. A crowd at cosine 1 is noticed only among 256 candidates at once, and two tests failed |
| Lengths at prefixes in whole vectors | 0.55 to 0.09 there |
| Chunks of up to 65,536 rows for many queries | 8,000 x 2M text-like: 14.2 to 9.9. `phrases`: 18.7 to 16.3 |
| Chunks of 16,000 rows | 4 to 29% worse than 8,000: they are sorted into cells, which prune nothing. The planner skips that range |
| New answers wait until they are a sixteenth of a block's | With the others, 1,000 x `phrases` at k=1,000: 18.2 to 12.7 |

With 1 GiB and no disk, in wall seconds. The floor is 0.3.0 on pieces of 400 MB in turn.

| Join | Floor | Before | Now | Of the floor |
|---|---|---|---|---|
| 1,000 x 3M x 256, k=20 | 2.8, 2.6, 2.6 | 1.8, 1.8, 1.9 | 1.5, 1.5, 1.6 | 0.57 |
| 1,000 x `phrases` | 2.5, 2.5, 2.4 | 1.8, 1.6, 1.7 | 1.4, 1.5, 1.5 | 0.59 |
| 3M x 1,000 x 256, k=1 | 4.0, 3.7, 3.8 | 3.1, 2.9, 2.8 | 3.0, 2.7, 2.7 | 0.72 |
| `phrases` x 1,000 | 3.1, 3.1, 3.3 | 2.5, 2.4, 2.5 | 2.2, 2.3, 2.5 | 0.76 |

Many queries miss the aim of 0.6. For 8,000 queries, streaming no longer costs more than scratch:

| Core-seconds at k=20 | Before | Now | On scratch |
|---|---|---|---|
| 3M x 256, generated | 23.6, 21.9, 21.9 | 16.6, 17.3, 16.8 | 17.8, 18.3, 17.4 |
| `phrases` | 18.2, 18.2, 16.7 | 14.3, 18.2, 15.0 | 21.4, 22.6, 19.3 |

Probing on 0.3.0 took 9.5 for the second, so `--approx` with 8,000 queries is still 1.6 times as slow as it was. No exact
scan can match that, since the bare loop projects 9 for its products and loads alone.

## Short values on scratch

Readers' rows lay on scratch as float32, so a float16 self-join needed 4.6 times its table. A product whose every value
survives the trip is now written as float16 or bfloat16. The bits decide, so no wrong type can change a row. The files' types
only tell the planner that it may count on this. Holders' values stay float32, since the kernel reads them in place.

## Ties

A floor parted ties by an id's first eight bytes, so URLs came back k from every stripe. It now also has the position and the
whole id of its row, but only if that ties with the row before it. Other joins send nothing more. Not covered: k=1, where
the id costs as much as the candidate that it saves, ids of over 256 bytes, and decimals past 64 bits.

## What is left

1. `--approx` beside EXACT, one run each. A self-join of `phrases` at 0.9 with `--exclude-self` takes 0.48 of EXACT's time at 1M
   rows, and 0.82 at 350k. A fifth of the first is rotating points in float32, which three bfloat16 products on AMX could cut.
2. Two short joins that end up exact still take over 1.2 times EXACT's time: 2.2 s against 1.7 for 320k x 4M x 64 at 0.9999, and
   1.8 against 1.3 for 40k x 300k of noise. The training and the sample are wasted. A glance could tell noise, but not rare matches.
3. A base that must stream for want of scratch still gets tiny blocks at k=10,000.
