# Blocks with thousands of tiles (overruled in part by [turns](order-of-work.md))

Times are from seven virtual cores of a Xeon, under a load of 40 to 70 on 32. *Text* is [`generate --text-like`](text-like-data.md) in 256 dims, at k = 20. Only the change for chains alters rows.

## The problem

[Earlier counts](text-at-full-size.md#what-a-query-of-the-full-job-visits) told what one query of the full job visits, but not what a block does. I trained the job's 127,808 lists, and routed 80 blocks of near queries.
Each had an eighth of its true 7,670, so the tiles of a whole block are **projected** from their growth. The rest are **counts**.

| Stripes, workers | Probes: mean (tenth, 90%) | Million pairs | Stripes, holders of a query | Tiles of 119, 239, 479, 958 queries | Of 7,670 |
|---|---|---|---|---|---|
| 3,916, 356 | 193 (64, 342) | 2.5 | 76, 35 | 1,505, 1,866, 2,191, 2,448 | 2,900 |
| | 279 (91, 495) | 3.5 | 100, 43 | 1,742, 2,090, 2,379, 2,589 | 3,000 |
| 5,400, 600 | 193 | 2.5 | 84, 41 | 1,837, 2,335, 2,807, 3,204 | 4,000 |
| | 279 | 3.5 | 112, 52 | 2,162, 2,661, 3,097, 3,433 | 4,100 |

**A block meets three quarters of all stripes,** where the planner expects a sixth. A worker has 70,000 to 100,000 tiles open. The smallest two thirds of them have an eighth of the bytes.
On 356 workers the inbox has room for a tenth of the bytes, and on 600 for a third.

## What changed

All but the first were found by reading the code with those counts. They need hundreds of workers to show.

| Cause | Change | Its own effect |
|---|---|---|
| The plan priced 370 probes for a waiting query, but a block had room for 140. It went in two or three spans, and each span needs three sweeps of every elevator | A block has room for the expected probes. Its lists are shrunk to fit, which pays for a quarter more | 500k x 6M on four workers: 280 stops in place of 468, and the table below |
| A new copy of any stripe made every block offer all its unparked tiles again. The last full run made 577 copies | Only that stripe's tiles are offered again | About 7,000 messages less for each copy and worker, **projected** |
| Each block looked at all its tiles ten times a second, and pinged every quiet holder | It looks at 2,560 tiles a second, and tests a holder when it repeats an offer | About 1.5% of the samples at 40,000 open tiles |
| A full inbox declined a batch only after its first MiB had come, and took tiles of any size | A block parks its smallest tiles, up to its share of the inboxes | None among seven workers, where batches are few and large |
| A joined search ended at the first tile that was not parked | It skips those | Not timed alone |

| 500k x 6M, four workers of one thread and 1,400 MiB, in turn | Core-seconds, **measured** | Seconds | Held-out recall, worst tenth |
|---|---|---|---|
| 0.3.0, in two passes | 221, 213, 194 | 45, 43, 39 | 0.961, 0.84 |
| Before | 172, 155, 155 | 34, 31, 31 | 0.963, 0.85 |
| Now, with the same rows | 139, 133, 137 | 26, 25, 26 | 0.963, 0.85 |

That is 1.13x over the day before, and 1.55x over 0.3.0. The target of 1.5x is for 1M x 12M, which was not run again. The recalls rest on only 250 queries.
**The gain is a step, and depends on the size.** At 1,000 MiB some blocks still take a second span, since a job of under five trillion pairs gets no glance, and its plan expects 64 probes.

## Chains that passed for clusters

The first run of the full job on text began again after 607 s, since its check found that the [rule from a quarter](rule-from-a-quarter.md) met 2.2 times the rows that it needed.
The lists are a pure function of the snapshot, so I trained the very same here, and calibrated on the run's own answers. The check was right.

Queries are one cluster if they share a neighbour's list. With 31,000 matches among 127,808 lists, chance linked them into chains of 16 to 54, of which 17 fell short. Each went to nearly its furthest match,
and raised the limits of 2,000 to 7,000 lists up to eightfold. No smaller job showed that, since with fewer lists all chains join into one.

A chain's lists are the nearest of about six times as many sampled queries as it has, and a true cluster's of 1.0 to 1.3 times. So where lists outnumber the matches, a group with over three times as many
is raised only if it falls short by three standard errors. This changes APPROX's rows for such jobs.

| Rule, **measured** on the run's 2,011 held-out queries | Probes | Million pairs | Recall, worst tenth |
|---|---|---|---|
| From the quarter, as it ran | 572 | 6.8 | 0.969, 0.851 |
| **From the quarter, now** | 252 | 3.1 | 0.960, 0.829 |
| From those queries themselves, on all rows | 257 | 3.2 | 0.962, 0.836 |

That is one sample. I had suspected the hot clusters, which take only 69 probes. The calibration is about nine routings of the sample, or 10 s of a free core with AVX2. It took 44 s there, beside the reading, but ended long before that did.

## Starved stripes

The [full run](full-run-on-text.md) collapsed once its first blocks ended. New blocks brought each lone stripe enough queries for a stop within one sweep, and those outranked the shared stripes, for which all older blocks waited.
Now a line that has waited for two sweeps is overdue. It goes before other visitors, and is served until it is empty.

Merely ranking it with the lone lines failed the unit test, since coded stripes go first among equals. Working out its age anew each time failed too: its own stop lengthened the sweep, so it was left unserved.

I ran 480k x 1.2M x 64 on twelve workers of one thread, each with twelve stripes and one of them coded. **Two things were staged,** in a build that was not kept: each stop slept for 0.2 s, and a quarter of the stripes ranked as shared.
The load was 85 to 200 on 32 cores, so trust the stops more than the seconds. All is **measured**, in turn, and each job's digest never changed.

| Job | Elevator | Stops | Longest wait of a tile, s | Seconds |
|---|---|---|---|---|
| Text, 46 of 67 blocks open | Before | 2,531, 2,518, 2,580 | 85, 41, 70 | 106, 54, 86 |
| | Now | 1,222, 1,193, 1,243 | 22, 9, 46 | 52, 29, 90 |
| Clusters, room for all blocks | Before | 1,486, 1,467, 1,528 | 16, 16, 39 | 31, 30, 63 |
| | Now | 1,000, 1,022, 1,092 | 6, 7, 16 | 21, 23, 44 |

Before, one holder left over 40,000 queries at each of its shared stripes for some 60 stops, most for a few hundred queries. So the starvation is reproduced, but **no fleet has run the fix.**
With nothing staged, where stops are cheap and few stripes shared, I saw no collapse and no gain. Text took 40 and 28 s before, and 53, 32 and 27 now. Clusters took 32, 21 and 15 s before, and 28, 19 and 18 now.

Never leaving any line that has got its stop gave 1,204 stops on text, in one run. That is no fewer, so a young shared line still gives way.

## What failed

With 352,000 tiles of 60 queries on seven workers, a fifth of all samples were in glibc's allocator, mostly in sorting free blocks. One run each:

| Try | Core-seconds, of 275 to 360 | The allocator's share, of 21% | Peak, of 530 MiB |
|---|---|---|---|
| No fast bins | 389, under a heavier profiler | 20% | 520 |
| Aligned blocks cut from plain ones | 255 | 19% | 500 |
| mimalloc for everything | 209 | 10% | **1,707**, where 1,000 are allowed |

I also feared that a late batch would make a holder code a stripe that it had just left. That never happened, even with four workers on each core.

Offering fewer tiles again in exact joins too made two of the simulator's tests fail: a slow worker cost 0.4% over its bound, and a graceful stop lost a tile. Those joins have few tiles open, so they offer as before.

## What is left, in order

1. **Bytes.** A tile that is not parked takes its queries along, so on 356 workers a query travels 90 times, and not 40. That is 26 GB from each worker. Nearly half of the scratch is kept for repairs, and an inbox that gave way to them could use it.
2. The planner prices every tile as parked, and a block at about 660 tiles. So it sees little difference between 2,848 and 4,628 stripes, though the former have a sixth fewer visits.
3. An allocator that keeps within `--memory`, or fewer allocations for each tile.
4. A span that follows another could begin while that one probes further, and share its sweep.
