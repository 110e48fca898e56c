# Far and near tiles: where a large exact join goes

## The problem

In the full generated job (120M x 1.5B x 256), nearly every tile joins a block with a stripe of another topic. The line of
[the staircase](kernel-staircase.md) leaves 0.25% of such pairs, yet they took most of the time. Timed tiles on a Xeon put 0.3.0 at the first column.
The second divides that by the gains below. Both are **projections**, and nothing ran at that size.

| Core-hours | 0.3.0 | Now |
|---|---|---|
| Other topics, and preparing queries at holders | 928 | 370 |
| The query's own topic | 279 | 200 |
| Within the five hot clusters | 172 | 170 |
| Shipping queries, reading and loading | 198 | 198 |
| All | 1,580 | **940** |

The goal was 900. The kernel's part is 1.9 times cheaper.

## Method

Times are CPU time on a shared Zen 5 with VNNI. One program's time moved by half from run to run, so versions ran at once on one core, or in turn in one process. Compare only within a row.
*Drawn* tiles have 6,597 queries and 277,778 rows from the generator's model, with clusters of the full job's sizes and floors from a query's own cluster.
They are of four kinds: far, own topic, home (own cluster, no floors) and hot. Their far stripes mostly shared a space in 0.3.0 too, which true ones do not.

## The result

| 0.3.0 over now, with equal rows | VNNI | AVX2, one run |
|---|---|---|
| `share_bench` on 41 clusters: the 77 tiles that find nothing | 2.3, 2.6, 2.8 | |
| Its other 4 tiles, and its homes | 1.26 to 1.32, and 1.22 | |
| Its mean tile, though 5% are near, and in the full job 2% | 1.35, 1.40, 1.45 | |
| Drawn far tiles | 1.55 to 1.65 | 1.6 |
| Drawn own topic | 1.33, 1.47 | 1.2 |
| Drawn home | 1.26 | 1.26 |
| Drawn hot | 1.02, 1.04 | 0.99 |
| `patches`, the whole join (one run) | 1.2 | |
| `phrases`, 25k queries against 250k and 1M rows, at k of 5 to 100 | 0.98 to 1.02 | 1.01, in the kernel |
| Generated, 200k x 2M x 64 | 1.06, 1.29 | |

On 12 workers of one thread, 200k x 4M x 256 in 128 clusters took 91, 90, 81 and 71 core-seconds, against 133, 113, 80 and 96, in turn at a load of 60 to 120.
That is 1.27x in all, where 1.4x was wanted at twice the size. It had one copy of 24 stripes, and the last three runs include other changes to the data path. The search is now under half of it: the rest is reading, rotating rows and clearing fresh pages.

## What gained

| Change | By itself |
|---|---|
| An earlier pass: a few queries no longer meet a whole band, and the projection fetches ahead | 1.15x on far tiles |
| A stripe takes another's space unless its points would be over 20 times as long as their differences. The limit was twice their own length | About 1.5x on true far tiles, inferred from what `share_bench` gains over the drawn ones. Preparing costs two far tiles |
| Each code's squared length is stored, bands are measured and unpacked only to the rung reached, and a far group's estimate meets only its nearest cell | 1.05 to 1.28x on far tiles |
| The projection fetches the next panel as fast as it reads. This replaces a pointer that four loops moved, and that fell behind in the easiest tiles | 1.17 to 1.2x on far tiles |
| Groups of 1,200 queries, not 800 | Measured at 1,400 and 1,600: up to 1.08x on far tiles, and 0.94 to 1.0 on near ones |
| A group and a band are cleared by their radii | 1.5 to 1.8x on a hot block's far tiles |
| Passed pairs wait for the end of the band, so that a query's point is fetched once for several | 1.1x at home |
| The estimate expects shorter prefixes where centring shortens a query | Most of the gain in the own topic and at home. Those tiles had gone to visits |
| The strongest eighth of the axes is mixed, not a sixteenth | 2 to 3% fewer products, and 17% fewer passed pairs at home |

The earlier pass had dropped shared origins, because the dearest tiles got slower. The likely cause is that they took visits, whose screen is anchored at the origin.
The staircase centres both sides, so once it gets them, the origin no longer matters.

## What failed

- **Several blocks through a stripe at once.** I expected the 71 MB of codes to be the limit. But one search of 26,388 queries took 32.9 ms for each 6,597 as one batch, and 32.3 as four. The queries' own arrays
  then leave the cache. A core read 22 to 33 GB/s here, so it may still pay where that is 5.
- **Groups of 3,300 and cells of 3,000** gained 1.24x on far tiles, but lost a quarter in the own topic and 40% on `patches`.
- **A rung of 16 dims** saved 37% of a far tile's products, but passed five times the suspects, and was slower.
- **Nine or fourteen rungs** saved 1 to 5% of the products, and 0 to 3% of the time.
- **Trusting the estimate more** (a margin of 1.05, not 1.15) gained 5% on `phrases` with tight groups, and lost 10% with loose ones.
- **Assuming that the staircase never needs over 0.8 of the dims** lost 12% on `phrases` at k=100.

## Why near tiles and text stay dear

They are 3 to 5 times above an ideal that knows each pair's best prefix, but little of that is overhead. The multiplying loop is two thirds of a hot tile, and runs at about 80% of the peak.
A pair needs 139 of 256 dims in a hot cluster, 197 at home, and 187 of 384 in `phrases`, because a tail is bounded only by its length. These are counted products, with fourteen rungs:

| 10^9 products | Own topic | Home | Hot | `phrases` |
|---|---|---|---|---|
| As it is | 50 | 353 | 243 | 578 |
| If the codes' error were half | 46 | 320 | 215 | 533 |
| If it were a tenth | 43 | 295 | 194 | 505 |
| With two to three times the suspects | 45 | 313 | 211 | 515 |

So finer codes or cheaper suspects are worth about a tenth each.

## Do the tests see a fault?

Two were planted: the radii at 97%, and a pair skipped between two offers of one query. The kernel's tests failed on each.

## The drift, and rotating in 16 bits

A profile of 200k x 4M x 256 on 12 workers (VNNI, two copies, a loaded Xeon) gave about 33% to near tiles, 12% to far ones, 11% to rotating, 7% to k-means,
6% to packing, under 1% to sketches, and most of the rest to moving rows. That one run gained nothing over 0.3.0: 88 core-seconds against 90.

| Change, one run each on a loaded Xeon | By itself |
|---|---|
| The rotation's drift is bounded by partial sums: 14 times tighter at 256 dims | 1.08x on near tiles and 1.11x at home. Equal programs differed by 3 to 4% |
| Rows are rotated as 16-bit offsets from their centre, so the error goes by the cell's radius | A stripe takes 0.57 to 0.63 s, not 0.75. Tiles lose 1%, and homes perhaps 4% |
| Sketches are rotated in 16 bits | Rotating falls from 7.6% of a join to 6.8% |
| Suspects are compacted after their products | From 9.5% of a join to 8.4% |
| Failed: taking the staircase wherever it might pay | Nothing, and 8% lost at home |

The first takes the **projection** from 940 to about 910 core-hours, by 8% of the near tiles.

400k x 8M x 256 in 256 clusters, on 12 workers of an idle EPYC with only AVX2, took 385, 416 and 400 core-seconds, in turn with 436, 463 and 448 for 0.3.0.
That is **1.12x, where 1.4x was wanted**, with equal rows. In one process, four sets like those of `make bench` took 0.89 to 1.02 of 0.3.0's CPU time.

With VNNI it was timed only at half that size, in the same 36 stripes, in turn on a loaded Xeon: 94, 86 and 100 core-seconds against 99, 118 and 119, with equal rows. That is **1.20x**.
The multiplying loop is 22% of it, and no other function has 5%, so nothing small is left to gain.

A sketch's drift first went by its length after the rotation, which can be 2% shorter. With the reflection `I - (2/d) 11'` at 1,475 dims, the kernel's error was 1.0057 times its bound.
No release had that, and no join was seen to lose a row. `rotation_test.cc` has the case.

## True tiles at the full size

`share_bench --query-rows 120M --base-rows 1.5B --dims 256 --workers 600 --stripes 5400 --block-rows 6597 --kept-stripes 18 --kept-blocks 36 --memory 56G` takes 2.7 core-hours and 17 GB,
nearly all to generate and sort the rows. So it ran once, with a patch that saved its stripes, blocks and floors. A small program then timed those 648 tiles, of about 5,800 queries, with each version's kernel.
The versions ran side by side with VNNI on a loaded Xeon, and found equal rows.

| ms a tile, three runs | 0.3.0 | Now | Gain |
|---|---|---|---|
| All | 37.5, 37.4, 36.5 | 28.3, 26.0, 26.2 | **1.38x, where 1.7x was wanted** |
| The 594 that find nothing | 24.8, 23.9, 23.8 | 16.4, 14.9, 15.2 | 1.55x |
| The other 54 | 178, 186, 177 | 159, 148, 147 | 1.19x |
| All, searched only for a first row, as sketches are | 36.6, 34.8, 31.4 | 25.5, 22.8, 23.9 | 1.42x |
| All, where 0.3.0 shares no spaces, as in its own `share_bench` | 46.7, 46.4, 47.8 | 28.8, once | 1.63x. That flatters, since its workers did share |

The run itself **projects** 820 core-hours of scoring, give or take 100 for its few dear tiles. With shipping and reading that is about 1,000, so the 910 above is hopeful for this machine.
With AVX2 alone, far tiles cost 1.7 times as much and near ones 3.4 times (41 clusters, one run), which about doubles the job.
A true far tile costs twice one of 41 clusters. Projecting is 38% of it, multiplying 18%, unpacking 9%, sorting 7%, and preparing the queries about 7%.

## Which worker gets the dear stripes

Every block visits every holder, so the busiest holder sets the pace. A hot cluster's stripe costs about four times an ordinary one, and stripes were placed at random.
This is a NumPy **model** of the generator's clusters with the tiles' prices, before any [relief](relief.md). Each figure is the mean of 100 draws.

| The busiest holder's work over the mean | 356 workers, two passes | 356, one pass | 600 |
|---|---|---|---|
| At random | 1.82 | 1.62 | 1.91 |
| **Round the workers, in the order of the lists** | 1.34 | 1.31 | 1.48 |
| Weighed by the queries that are at home in each | 1.32 | 1.27 | 1.35 |

Weights gain little more. They would make the early deal wait for the queries, and work here only because our hot clusters also draw more queries.
Workers that share one machine's cores hide any imbalance, so the gain has not been timed. Where a worker has under eight stripes, each is several runs from far apart, and they are placed as before.

## Groups of 1,200 hurt searches without floors

On AVX2, EXACT was 8% slower than 0.3.0 on `tallyway256`, and as much on a small text-like job. Their profiles showed visits where 0.3.0 had climbed.
Looser groups had tipped one block of four to visits, which took a third longer. In the small job they had mixed the hot clusters' queries with others.

Queries without floors now get groups of 800 again. That alone mended `tallyway256`, but left the small job just short of the margin for parting a search.
So a group that the estimate finds three times cheaper now takes the staircase, whatever the others do. These are core-seconds on a loaded Xeon held to AVX2, in one run of all three at once on the same cores:

| | 0.3.0 | Before | Now |
|---|---|---|---|
| `tallyway256` | 55.3 | 60.6 | 51.8 |
| Text-like, 5k x 100k | 1.53 | 1.75 | 1.52 |
| `phrases`, 20k x 500k | 47.4 | 45.5 | 45.1 |

A smaller margin would not do: the staircase's cost over the visits' was estimated at 0.89 in that block and 0.93 on `phrases`, but measured at about 0.75 and 1.1.

## What is left, in order

1. **Clear a hot block by one line before shipping it.** It should save about 25 core-hours of shipping, but owners must then hear of each stripe's extent.
2. **One space for a job, with a block coded by its owner.** Preparing is now once a parcel: about a seventh of a far tile, and 6% of the join on 12 workers.
3. **Codes with a finer step for the weak axes**, for a tenth of near tiles and text. Every multiplying loop would need a shift.
4. **Sizes of groups and cells that follow the number of stripes**, for up to a fifth of far tiles.
