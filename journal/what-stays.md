# What the new data path does not replace

[The design](data-path.md) ends with a deletion: passes and values on scratch for joins that probe, the early deal, tallies, bundles and most of relief. Each was taken out or turned off in turn.
**None could go without making some documented job slower or refusing it.** Together they are about 550 lines, since EXACT needs most of each.

Figures are single runs on a busy Intel machine with AVX-512 VNNI, where runs of one program differ by up to a sixth. Digests were equal in every row.

## What each serves

| Mechanism | Who needs it | Lines that would go (estimated) |
|---|---|---|
| Passes, working files, `PROBE_FURTHER` | EXACT and `--match-on`. Joins that probe in one process, or with scratch for one copy of the base, or with none | 30 |
| Bearings and narrowed blocks | Only those joins that probe | 380 |
| Values on scratch, with spare copies | EXACT, and few queries that probe. An elevator's small tiles use the same fetches | 15 |
| The deal from the first chunks | EXACT, stripes in memory, and an index's lists | 75 |
| Tallies and the final deal | Every exchange. They give the fingerprints, and are [the one step after the last read](deal-from-samples.md#one-step-after-the-last-read) | None |
| Bundles | Fleets of 64 or more on scratch, such as the full job's | 60 |
| Relief, and copies from a peer | [One rule](relief.md) is left. Kept stripes have no readers, so only a peer can give them | None |

## No passes for joins that probe

The commit "Plan no passes for a join that probes" has this design, and the next one removes it. Logs lie beside the readers' products, so they need 2.4 times the tables on scratch, where passes need 1.1.
So that no job was refused, a job with less got stripes of chunks under the elevator. Those need no products, but every query visits every stripe.

| One process of two threads, **measured** core-seconds | Passes | Logs of lists | Logs of chunks |
|---|---|---|---|
| 131k x 1.9M x 256 in 600 MiB | 18 | 23, in 6 sweeps | 36, in 12 |
| Text-like, 350k x 2M x 256 in 500 MiB | 98 | 136, in 24 sweeps | |

| **Predicted** seconds, with scratch for twice the tables | Passes | Logs of chunks |
|---|---|---|
| 1M x 10M x 256 on 8 workers of 1,000 MiB | 60 | 76 |
| The full job on 600 workers, with 7,500 MiB each | 738 | 10,522 |

Passes read the base three times, whatever the queries. An elevator reads and codes it about three times for each wave of open queries, and the text-like job had seven waves.
To end that, a block must wait wholly outside the memory, and a stripe must come from its readers without a second copy. That is what passes are.

Six workers of 400 MiB gain from the elevator, since their passes ship the base again: 110 core-seconds against 158 on the text-like job, and 66 against 72 on 1M x 3M x 128. So the planner keeps both, by price.

## The rest

| Turned off | Job | With it | Without |
|---|---|---|---|
| Narrowed blocks | The two jobs above, core-seconds | 17, 89 | 20, 104 |
| Those, and the routes in the bearings | The same | 17, 89 | 25, 148 |
| Values on scratch, for an elevator | 20,000 queries on kept stripes of 1.9M rows, four nights, core-seconds | 1.4 to 2.0 | 2.2 to 2.3 |
| The first chunks' deal, for the sample's | EXACT on 12 workers in two passes, generated and text-like, GB shipped | 2.3, 2.4 | 2.6, 3.3 |
| Bundles | The full job, a worker's reads of its disk for queries (**estimated** from the plan) | 12,000 | 67,000 |

## Waiting blocks on scratch

A waiting block takes 2.8 KB a query. With its vectors on scratch it would take 1.8, and with its answers too about 1.2. Before building that, I let the planner believe it, which gives the gain without the costs.

| | Today | Vectors on scratch | Answers too |
|---|---|---|---|
| The full job on 356 workers of 3,050 MiB, **predicted** seconds | 922 | 908 | 902 |
| The same on 600 of 3,200 MiB | 591 | 585 | 583 |
| Text-like on six workers, **measured** core-seconds | 96 | 104 | 105 |
| 1M x 3M x 128 on six workers | 60 | 79 | 64 |

**So it was not built.** It would also take 0.75 GB of the scratch that the inbox lacks. Of the 1,760 MiB that blocks get on 356 workers, 830 are for searches, merges and parcels, which grow with a block and not with the number that wait.
In the small runs most stops served a few dozen queries, on holders that had nothing else to do while the slowest one finished. More open queries did not make those fewer.
Opening all of the sample's visits at once did not either: 731 stops against 741.
