# Far tiles: where most of a large exact join goes

## The problem

In the full generated job (120M x 1.5B x 256), nearly every tile joins a block with a stripe of another topic. The line of
[the staircase](kernel-staircase.md) leaves 0.25% of such pairs. Yet timed tiles on a Xeon put them at 650 of an estimated 1,600 core-hours,
and rotating and grouping queries at holders at 237 more. Near tiles are 450, and shipping and reading 200.

## Method

Stripes of 277,778 rows and blocks of 6,597 queries were cut from the full job's tables in order of cluster, with floors from a block's own cluster. A block met
the stripes as a parcel meets one holder's. Times are CPU time on a Zen 5 with VNNI, at a load of 90 to 145 on 32 cores. One program's time moved by half from
run to run, so versions ran at once on one core. Compare only within a row.

## What was wrong, and what each change gained

| Change | ms a far tile, before | After | Verdict |
|---|---|---|---|
| A stripe of one cluster accepts another's origin. Most had refused, and each refusal prepared the queries again | 32.7, 28.8, 25.4 | 22.6, 22.2, 18.3 | Dropped, for its cost to near tiles. The rows below were timed with it |
| The next three together | 22.6, 22.2, 18.3 | 20.2, 19.5, 16.5 | **Kept** |
| Those three, without the first stripe, which prepares the queries | 19.9, 19.8, 16.3 | 17.1, 16.7, 14.1 | |
| A few queries no longer meet a whole band, and their rows are picked from its panels (one run) | 19.9 | 18.2 | **Kept** |
| The projections fetch the next cell, two cache lines for each step (not on one core) | 16.5, 17.0 | 13.7, 13.8 | **Kept**. One line gained nothing |
| The sampling of costs ends after one cell at a twelvefold gain | | | Dropped. It saved about 2% of a profile, but could miss a stripe's near cells |
| Groups of 1,100 or 1,650 queries | 14.4, 13.5 | 14.5 to 15.8 | Dropped |

So what was kept gains about 1.15x on a far tile whose queries are prepared, and less on one that must prepare them. No bound changed.

- **A few queries met every row by mistake.** The last step also holds the rows that no query needs, and the estimate of a query's reach counted them.
  So nearly every meeting set its two to ten queries aside to meet 1,500 rows.
- **I expected unpacking to be most of the rest.** It was a seventh, and half of that is measuring the tails, which stays.
- **Another stripe's origin slows the dearest tiles.** A draft (`caca2e34`, removed in `9ac48b25`) allows points four times as long, where today's limit is twice.
  In `share_bench` on 160k x 2M in 10 clusters, the median tile went from 9.0 to 5.2 µs a query, but the dearest from 290 to 378, and the mean from 63 to 72. With today's limit the new staircase
  equals the old there (78.1 against 77.7, and 93.9 against 93.9). I blamed the rotation's drift in tight clusters, but sparing those changed nothing (357 to 468).
  My next guess, untested, is that visits and the order of a cell's rows depend on the origin.
- **A second staircase for far tiles was not built.** A prototype with one block at a time gained 1.7x on the Xeon, with a slack that was not proven.

## What did not gain

Joins of a few million rows have few far tiles. These are user and system seconds of `5f79d8c` and of all the changes above, the dropped space and sampling too, with equal digests.

| Join | Before | After |
|---|---|---|
| 100k x 2M x 256 in 64 clusters, on three workers | 38.2, 33.0, 30.9 | 38.0, 35.6, 31.6 |
| Sentence embeddings, 20k x 250k x 384 | 7.8, 6.6, 6.5 | 7.9, 6.6, 6.5 |
| Noise, 20k x 400k x 128 | 5.5, 3.9, 4.1 | 5.6, 3.9, 4.1 |
| Generated, 150k x 1M x 64 | 8.6, 6.0, 7.1 | 8.7, 6.2, 7.3 |

At 150k x 3M, near tiles and their scores are 38% of the profile, clearing pages while loading 13%, and rotating 8%. In `share_bench` on 41 clusters of true
density, all the changes took the median tile from 1.85 to 1.13 µs a query, but the mean only from 11.95 to 11.37, since a 41st of its tiles meet their own cluster.

The full job is now **projected** at about 1,500 core-hours, with 560 for far tiles. The goal is 900, and nothing ran at that size.

## Do the tests see a fault?

Three were planted, and the kernel's tests failed on each: picking as if every panel were whole, unpacking only half of the suspects, and picking nothing for a longer prefix.

## What is left, in order

1. **Share the axes, but not the origin.** A far tile that prepares its queries costs twice as much or more. Groups' codes are offsets from their centres, so only the centres and points would have to move
   for each stripe. That should give the draft's 1.4x without its cost, but the move's rounding must join the drift in the proof.
2. **Several blocks through a stripe at once.** A tile reads 71 MB of codes, and one that keeps no pair still takes 5 ms. Workers with many threads share their bandwidth, so it matters more there.
   `MeetOthers` already takes a batch of groups through each cell, up to `kBatchBerths`. The holder must join the tiles that wait for a stripe into one search, or the batch must span searches. The prototype gained 1.4x more so.
3. **Near tiles**, nearly a third of the job. 70% of one is `Climb`, and about 60% of that its multiplying loop.
4. **Store each code's squared length**, at 4 bytes a row. Measuring tails is an eighth of a far tile. `Steps::Build` is a tenth, and projecting two fifths.
5. **One space for a job, with a block coded by its owner.** Preparing a parcel costs about two far tiles, once for each holder, and again after each hot stripe, since the memo keeps one space.
6. **Clear a hot block by one line before shipping it.** It is worth an estimated 55 core-hours.
