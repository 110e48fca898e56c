# APPROX: a second list for each row (overruled in part by [spilling on clusters](approx-checked.md) and [zones](approx-zones.md))

A join now spills from a query for four rows on, and rows find both lists through zones.

The data and the machine are those of [approx-sieve.md](approx-sieve.md). An [earlier try](approx-lists.md#spilling-rows-to-a-second-list)
on small sets saw little gain.

## Pairs

Pairs (probes) for a recall of 0.953 on `phrases`, with 2,600 lists. The second list is the one with the least SOAR loss among the next 8.

| A row chooses among | One list | Two |
|---|---|---|
| 192 lists, as a join's tree does | 121,000 (143) | 98,000 (54) |
| 512 | 105,000 (128) | 71,000 (41) |
| 1,024 | 95,000 (121) | 55,000 (33) |
| All | 84,000 (110) | 42,000 (26) |

Spilling needs the truly nearest lists. Once those are paid for, the second copy gains more than it costs, so there is no mode with the nearest alone.
Among the next 32 saves 2%, and doubling the loss's weight 2 to 5%. On `patches` it saves 7% of the pairs, and on `tallyway256` it adds 17%.

| Base rows, lists | 128k, 473 | 512k, 946 | 2,048k, 1,893 | Growth |
|---|---|---|---|---|
| By the tree | 21,400 (76) | 56,600 (99) | 138,000 (120) | N^0.67 |
| The nearest | 19,600 (72) | 45,600 (86) | 99,000 (95) | N^0.58 |
| Spilled | 13,100 (24) | 27,000 (25) | 51,400 (24) | N^0.49 |

## The worst tenth takes much of it back

At a mean of 0.957, the worst tenth of 10,000 queries got 0.758, where 0.2.0 gives 0.797 at 0.955. Nothing that the router knows picks those queries out:

| Rule | Mean, worst tenth | Pairs |
|---|---|---|
| As it was | 0.959, 0.765 | 71,000 |
| More probes for queries far from their centroid | 0.959, 0.770 | 77,000 |
| Less weight on a list's rank | 0.961, 0.778 | 93,000 |
| A second round for 30% of the queries | 0.962, 0.774 | 102,000 |
| **Aim at fewer misses** | 0.965, 0.794 | 81,000 |

So a spilled job allows three quarters of the misses. In a join that takes the pairs from 80,000 to 108,000, against 155,000 without spilling.

## Time

Alone, on top of the sieve, spilling takes scoring from 13.5 to 14.0 s down to 11 or 12, and adds about 3 s of loading: 7 µs a row to weigh every centroid, and a second
packing. So at 350,000 queries it only breaks even, and it pays from there on. At recall 0.8 it made the join 1.8 times slower, so the choice now allows for the recall.

[Bit planes](approx-bit-planes.md) made pairs cheaper, but not suspects, of which twins make more. Spilling then saved 25 µs a query for 7 µs a row, so `phrases` now spills only from
about 600,000 queries on, or at a higher recall. At 0.99, nearly all misses fall in the worst tenth. It got 0.924 with three quarters of them, 0.928 with 65% and 0.942 with 55%, against 0.932 with 0.2.0.

Not built, with what each would gain on `phrases`:

| Idea | Gain |
|---|---|
| Lloyd's passes against all centroids. Training by branches has no task that sees the whole sample | 8 to 15% of the pairs, counted |
| 80 training rows a list | 14% of the pairs, counted |
| Weighing the centroids in int8 | About 1 s, estimated |
| A second list in the index. Its runs hold rows by their first list, so it would have to be exchanged | About 2 s of scoring, estimated |

## Each row once

Removing duplicates at the merge would leave them in the kernel's k best estimates, whose floor would then be too high. Instead a row counts only in the list that the
query probes first. Each copy names the other's list in its key, and each tile has all of a query's lists, so a stripe decides alone. Without an exchange,
both copies share one set of values, which took the peak from 9.8 to 6.7 GB.
