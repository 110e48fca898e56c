# Workers that live for seconds

## The problem

Eight workers share four cores, and the oldest is replaced every 0.5 s, so each has two core-seconds to live. The goal is three times the undisturbed time.
By then, APPROX had not got past its sample, and EXACT had finished about an eighth of its blocks. A log of every worker's stripes and tasks at each tick showed four causes:

- The sample's twelve answers had to be alive on their workers at once.
- A block is a chain of two or three rounds, each behind others' tiles. It outlasted its owner, and was too short for a waypoint.
- A replacement takes the lost worker's stripes, so two holders that died in turn once did so in every cycle. Each time, the whole base was read again.
- A replacement got no stripes while another was awaited.

## Each change

The figures are for APPROX on 3M x 2M x 64, which takes 20 to 24 s undisturbed. Each is one run on a busy Xeon. The first table adds the changes in turn.

| Change | Result |
|---|---|
| The sample's answers are in the store, short blocks save waypoints, and a replacement gets its stripes at once | Past the sample in 12 s, and 25 of 208 blocks in 77 s. EXACT reaches 94% at 3.5 times |
| Two blocks for each worker, not four; lost products go to the newcomer | 95% at 3.5 times. EXACT ends at 3.1 |
| A stripe's copies go to workers of different ages | 2.2 times, and 2.8 for EXACT. It reads 88 chunks of the base, not 837 |

The second takes one change at a time out of the whole, which took 49 and 50 s.

| Without | Seconds | Verdict |
|---|---|---|
| Waypoints of short blocks | 56 | Kept |
| The bound of two blocks | 56 | Kept. With one, as before, an earlier trial ended 10 blocks in 55 s, against 65 |
| Giving lost products to the newcomer | 44, 46 | Removed |

That last rule looked sure: the oldest worker had collected twice its share of the queries. But the newcomer is the busiest worker, and every new block waits for those reads.
It would also make one machine read for minutes what a fleet reads in seconds. It is in "Adapt a job to churn by one measure", and gone in "Let any worker make lost products again under churn".

## When it counts as churn

Waypoints of short blocks may write 16 MiB for each core-second, which must not begin after one large loss. The share of lost blocks, which was tried first, could not tell the two apart, and it
came too late for a job's first blocks. So `Churn` counts replacements, and finished blocks wear the count down. It is high from a little over a quarter of the fleet.
It replaces two other measures, in the leases and in the placement.

Parting the ages only helps where workers go in the order in which they came, as under a limit on their lives. Among random deaths it changes nothing, by argument.

## What a life is spent on

With those changes, APPROX had still not ended at four times on an EPYC whose hardware threads were all busy. I suspected the newer relief of stripes, but each death caused just the two loads that it must.
The cause is a fixed cost of about 1.2 of a worker's two core-seconds, so that slightly slower cores leave far less for scoring. On one Xeon, the same code took from 47 to 88 s as its host's load varied.

| Core-seconds | Undisturbed | With 157 lives |
|---|---|---|
| Scoring, routing and merging | 60 | 92 |
| Reading rows, and sorting them into lists | 3 | 57 |
| Building stripes | 1 | 17 |
| Packing rows for peers | 2 | 13 |
| The rest: the network, fresh memory, starting processes, writing | About 22 | 98 |

Each option ran beside the unchanged program, on four cores each.

| Option | Seconds with it; without | Verdict |
|---|---|---|
| Save each range's list numbers in the store, 8 bytes a query | 53, 44; 60, 53 | Kept. It saves only CPU time, so behind a slow store it will gain little |
| While the eldest go first, the oldest 40% begin no block, and the others three | 56, 70, 85, 77, 46, 79; 66, 72, 88, 70, 48, 72. On the EPYC 114; 96 | Removed. I had trusted the first pair. It is in "Give no new blocks to the eldest while workers go by age", and gone in "Let the eldest begin blocks under churn again" |
| Lost products go first to workers with less than their share | 49, 54, 53; 49, 53, 54, with the saved lists | Dropped |
| Three blocks for each worker | 61; 57 | Dropped |

## Against the ideal

Five clusters ran side by side on an otherwise idle EPYC, on four of its 32 hardware threads each. Ranges are of three runs, and other cells of one. Every run had the undisturbed digest.
The same undisturbed job took up to a third longer early on than late, which flatters the runs between, and explains the ratios under 1.

| Fault | EXACT | APPROX | EXACT in passes | APPROX in passes |
|---|---|---|---|---|
| Undisturbed, in seconds | 57-58 | 27-33 | 23-30 | 29 |
| A quarter lost at 80% | 0.94 | 1.04 | 1.16 | 1.03 |
| Half | 0.77 | 1.01 | 1.06 | 1.17 |
| Three quarters | 0.92-0.97, on the Xeon | 0.93, 1.05 | 1.03 | It does not fit |
| A quarter ten times slower | 0.92 | 1.06 | 1.14 | 1.19 |
| Grown fourfold | 0.92 | 1.15 | 0.92-1.11 | 1.02 |
| A worker replaced every 2 s | 0.98 | 1.13-1.29 | 0.94-1.16 | 1.09 |
| Every 0.5 s | 2.52 | 2.67, 2.89, **3.31** | 2.12 | 2.49 |

Two runs with three quarters lost are left out, EXACT's and one of APPROX, since they had all but ended when the loss came. The goals are 1.3, and 3 for the last row, so APPROX missed that once.

The margins are thin. An earlier table, with eight clusters and without the saved lists or [a grown fleet's smaller shares](relief.md), reached 1.32 with three quarters lost, 1.43 when grown, and 1.39 at 2 s.
Fewer clusters explain some of the difference. On the busy Xeon, APPROX took about 1.3 with three quarters lost, and once 1.8, in a new plan of two passes. A seventh of its blocks are under way at once, and all those begin again.

After [the fix for spare copies](bugs/lives-spent-on-spare-copies.md), APPROX with a worker replaced about every 0.5 s took 33 and 39 s, against 15 and 14 s. Its plan had one copy, so that fix
does not apply. `KnownIssueEachLifeSpendsMuchOfItsWorkOnWhatTheLastOneHad` counts the extra work in the simulator, where it is 1.55 times the undisturbed.
