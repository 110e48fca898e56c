# APPROX: a sieve of signs (overruled in part by [bit planes](approx-bit-planes.md))

Figures are for k=20, cosine and recall 0.95, on 6 cores of a shared Zen 5 whose other cores were compiling. The same run varied by a
quarter from one minute to the next. Counts are steady. Everything was tuned on `phrases` (350k x 2M x 384).
[Spilling](approx-spilling.md) is the other half of this work. [Bit planes](approx-bit-planes.md) later replaced the estimate and the counting described here.

## The problem

On `phrases`, release 0.2.0 meets 148,000 rows in 124 lists for each query, and nearly all of its time is the int8 multiply. A prototype
that compared signs first was 2.6 times as quick, and 4.6 times with spilling. The targets were 4x in scoring and 2.5x in all.
**Both were missed**, at 1.6x and 1.1x.

## The same rows in every layout

A pair passes a sieve if its estimate, plus a margin, reaches the floor. But floors depend on which stripe answered first.

| Option | Verdict |
|---|---|
| Freeze the floors between rounds, as the prototype did | Each round is a sweep over all passes. With one round the prototype took 45 µs in place of 35 |
| Predict a floor from the distances to the centroids | On paper its error is as large as the sieve's, which passes 3 to 5 times the pairs |
| The best m rows of each list by estimate | Depends on how a list is split between stripes |
| **Rank by the lower of merit and cap** | A fixed order, so every floor may prune at once, with no round. It costs a column, and one sort at the end |

A query that runs short meets every row again, uncapped. So a merge must drop a capped row whose uncapped self it has.

## The estimate

The query leaves out its smallest 45% of coordinates. That costs nothing, since one `vpternlog` does both the XOR and the mask, and on paper
cuts the noise by 11%. It also makes the estimate nearly linear in the count, so no arc cosine is needed.

| Margin, in deviations | Neighbours lost: `phrases`, `patches` | Pairs for the same recall, with 2,600 lists |
|---|---|---|
| 1.4 | 0.69%, 0.52% | 161,000 |
| 1.8 | 0.13%, 0.10% | 142,000 |
| 2.2 | 0.03%, 0.01% | 139,000 |
| No sieve | 0 | 138,000 |

At 1.7, about 800 of 152,000 pairs are multiplied. A third of those are in the nearest list, before there is a good floor.

## What it gains alone

| Data | Pairs, probes | Without | With |
|---|---|---|---|
| `phrases`, the kernel alone, µs a query | 138,000, 160 | 268 | 168 |
| `phrases`, scoring in a join, s | 150,000, 130 | 17.8 to 19.5 (0.2.0) | 13.5 to 14.0 |
| `patches` | 18,000, 17 | 4.6 | 4.5 |
| `words`, in lists of 480 rows | 36,000, 62 | 1.05 | 1.46 |
| Generated clusters in lists of 6,700 rows | 32,000, 5 | 2.14 | 2.16 |
| `tallyway256` in lists of 22,000 rows | 36,000, 1 | 1.8 | 2.7 |

So it is used only for long lists, many pairs and many rivals. Rivals are the lists whose squared distance from a row is within 1.4 times
the nearest's. They tell the probes within a factor of 2.6: 89 and 129 on `phrases`, 22 and 13 on `patches`, 8 and 5 on `tallyway256`, 170 and 65
on `words`, 46 and 55 on `sentences`. The planner counts them among 128 lists of 4,096 rows, and scales by the cube root of the lists. That
exponent joins 130 probes of 1,893 lists to an extrapolated 400 of 65,536, and was not measured beyond 5,200 lists.

## Why not more

The counting tile alone, in the first-level cache, takes 0.23 ns a pair at best and 0.30 on average. The int8 tile takes 0.89 and 1.17. In a join,
counting takes 0.50, or 46% of that peak, and is only a quarter to a third of the scoring. The wrong guess was that the rest would be small. Each
cache line from memory cost 12 to 20 ns on this machine, and a query needs about 4,000 for its suspects, 30 for each list that it enters, and 600 for its float64 scores.
The prototype had no float64 scores, an int8 query, and all 350,000 queries in one batch.

| Change | Result, in µs a query with spilled lists |
|---|---|
| Batches of 192 queries take each run of 1,024 rows in turn | Nothing: 115 to 124. Few queries share a suspect |
| Blocks of 65,536 queries in place of 16,384 | 124 to 87. Joins that may sieve now get more working memory, and blocks of 32,768 |
| The counting loop asks for two cache lines a step, suspects wait for one tile, and the likeliest go first | 124 to 95 at 16,384, and nothing at 65,536 |
| One line a step | The same as two |
| Each query's signs for all its lists at once, so that a visit fetches 2 lines and not 24 | Dropped: entering a list cost 64 µs in all, against about 57 |
| Tiles of 6 x 256 or 4 x 256 | The same peak as 8 x 128 |

Highway looks bytes up one at a time on SSE2, so the portable target counts bits instead.

## Whole joins of real embeddings

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

350,000 queries x 2,048,000 rows, on 6 cores of a busy, shared Zen 5 at commit `656c81d`, three times in turn with 0.2.0. The recall is that of
10,000 queries against brute force. [These joins](../docs/approx.md#real-embeddings) sieve `phrases`, and not `patches`.

| Set | Program | Seconds | Of which scoring | Probes | Recall, worst tenth |
|---|---|---|---|---|---|
| `phrases` | nearjoin | 12.7 (12.5-14.1) | 9.3 (9.2-10.1) | 133 | 0.956, 0.804 |
| | 0.2.0 | 20.9 (20.0-21.0) | 17.0 (16.6-17.1) | 124 | 0.954, 0.791 |
| | Faiss fast-scan, tuned, once, at another time | 77 | 52 | 107 | |
| `patches` | nearjoin | 6.8 (6.6-7.3) | 3.5 (3.5-3.6) | 17 | 0.958, 0.775 |
| | 0.2.0 | 7.1 (6.7-7.7) | 3.7 (3.6-3.7) | 17 | 0.958, 0.775 |

Single runs of `phrases`, with 0.2.0 in brackets:

| With | Seconds | Of which scoring | Recall, worst tenth |
|---|---|---|---|
| AVX2 | 19.3 (49.2) | 14.5 (44.3) | As above |
| `--recall 0.8` | 7.1 (9.6) | 4.4 (5.0) | 0.823, 0.500 (0.816, 0.467) |
| `--recall 0.99`, which spills | 24.7 (43.1) | 17.2 (40.5) | 0.994, 0.942 (0.991, 0.932) |

Such embeddings on 4 cores of a busy Xeon with AMX, at commit `551decf`, in turn with `17d5bdc`. Recalls are of 4,000 queries, on splits that nothing was tuned on.
Each tuned peer ran once, at another time, and its search is scaled from an eighth or a sixteenth of the queries.

| Join | Seconds | `17d5bdc` | Faiss fast-scan | SymphonyQG | Recall, worst tenth (`17d5bdc`) |
|---|---|---|---|---|---|
| 350,000 x 2M | 12.3 (11.9-14.4) | 15.3 (14.0-16.1) | 94 | | 0.960, 0.822 (0.959, 0.818) |
| 1M with itself | 20.4 (17.5-22.6) | 48.1 (45.9-61.5) | 151 | 108 | 0.963, 0.805 (0.952, 0.789) |
| 2M x 50,000 | 18.2 (18.0-18.4) | 24.1 (21.3-25.1) | 79 | 30 | 0.954, 0.823 (0.951, 0.814) |

By `route_bench`, routing among 53,027 lists takes 16 µs for a generated query and 95 for an embedding. `17d5bdc` takes about 150 and 214.

In a join the sieve counts signs in 0.17 to 0.28 ns a pair, depending on the other cores' load. Its loop alone takes 0.09 at best, and a `vpopcntb` tile 0.23.
