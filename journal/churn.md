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

## Against the ideal

Three runs on an EPYC, with eight clusters side by side on four hardware threads each. That made every job about half as fast as on the Xeon. Clusters ended at different times, which explains the ratios under 1.
Every finished run had the right digest. EXACT's empty cells ran out of the benchmark's time.

| Fault | EXACT | APPROX | EXACT in passes | APPROX in passes |
|---|---|---|---|---|
| A quarter lost at 80% | | 0.78-0.80, two runs | 0.89-1.03 | 0.79-1.21 |
| Half | 0.74-1.00 | 0.95-1.25 | 1.04-1.11 | 1.13-1.23 |
| Three quarters | 0.91-1.08 | 0.84-1.32 | 1.06-1.18 | It does not fit |
| A quarter ten times slower | | 0.95-1.08 | 1.03-1.11 | 1.02-1.16 |
| Grown fourfold | | 0.86-1.00 | 1.15-1.43 | 0.93-1.12 |
| A worker replaced every 2 s | 1.09-1.18 | 1.19-1.39 | 1.21-1.32 | 1.23-1.30 |
| Every 0.5 s | | Unfinished at 4 | 2.54-2.62 | Unfinished at 4 |

So APPROX still misses the goal of the last row. A later build on the quiet Xeon was at 96% after 3.5 times its 16 s, and took 2.85 times in passes; on crowded cores neither had ended at 4.
Starting a process, loading its stripes and reading its queries take over half of a worker's life, so slightly slower cores leave far less for scoring. That share is estimated from a profile.
