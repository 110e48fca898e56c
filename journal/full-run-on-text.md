# The full job on text-like data, and EXACT at full size

## The questions

No run on text-like data has had over 12M rows, and [counts](text-at-full-size.md) say that a query of the full job visits about 70 stripes, where one of the clustered job visits a few.
EXACT has never run on over 100 workers. One machine holds neither the 1.66 TB nor the hundreds of peers, so only a fleet can tell:

1. How long does 120M x 1.5B x 256 take on text-like data, how many pairs and bytes does a query cost, and are its rows right?
2. What does EXACT of 12M queries against all 1.5B clustered rows cost, and so what would the full job?
3. If 600 workers can be had: does the clustered job take 400 s, and 520 s with a quarter lost?

The smallest fleet that holds the input and gives the base one pass has about 500 machines. Only the third question needs 843.

The text job took the large fleet's time, so the second question goes to a tenth of the base: 12M x 150M in 410 clusters, on 60 workers and a store of 24. Each worker then has its share of the full job's base, with its values on a real disk.

## The text job did not finish

**843 machines were refused again,** so the third question is still open. The job ran once, at `3d8b626b`, with default options, on 356 workers and a store of 141.
These machines had only AVX2, where those of [the clustered runs](full-run-on-the-new-path.md) were Zen 5, so the two cannot be compared. I stopped it after about 3,350 s. **The target of 600 s is missed, and no row was committed or verified.**

| Seconds | What happened |
|---|---|
| 0 to 51 | Listing, opening and training 127,808 lists |
| 51 to 510 | Reading both tables. The rule came from a quarter at 246 s |
| 523 to 607 | Scoring, while the rule was checked. It met 2.2 times the rows that it needed, so the job began again, and kept its stripes |
| 642 to 1,060 | The sample on all rows. Relief ordered more copies, and **the whole base was read again** for them. The new rule had 227 probes, and a held-out recall of 0.957 (0.818 in the worst tenth) |
| 1,060 to 2,450 | The first wave: 25 of each worker's 44 blocks. It shipped 5.8 TB, and relief brought the reloaded stripes to 1,150 |
| 2,450 to the stop | **The collapse.** About 120 blocks ended a minute. At 3,210 s, 1,834 of 15,650 had ended, and the progress stood at 68% |

At that pace it needed two more hours, which the machines' time did not allow. No worker was lost or sat out.

| The median worker's seconds | Of | Its own code | System calls | Machine | Idle |
|---|---|---|---|---|---|
| Reading | 459 | 215 | 41 | 158 | 45 |
| The first wave | 1,390 | 674 | 139 | 551 | 24 |
| The collapse | 740 | 335 | 164 | 205 | 34 |

*Machine* is the tunnels, the disk's driver and what the host took. A worker's memory peaked at 2.5 GB. The leader was busy for 45% of the scoring and a store machine for 13% of the first wave. In the reading, the latter was busy or robbed for 68%.

### Three causes

| Cause | Cost | Change | Shown by |
|---|---|---|---|
| Chance chains of sampled queries passed for clusters | About 540 s, with the next row | [They no longer do](thousands-of-tiles.md#chains-that-passed-for-clusters) | The run's own lists and answers, on one machine |
| A relief copy of a kept stripe asked the readers for it | 350 s of those | [It comes from the holder](spare-copies.md) | The simulator |
| Elevators stopped without end for a trickle of tiles | The rest of the job | [No line waits over two sweeps](thousands-of-tiles.md#starved-stripes) | Twelve local workers, with staged stops |

In the collapse, one worker's samples were 48% in stops, 13% in reading ahead for them and 28% in searches. It read 230 MB/s, and 351 of 356 workers read over 60.
**No fleet has run any of the three changes.** My reading is that new blocks brought every unshared stripe enough queries for a stop within one sweep. Those outrank shared and cold stripes, so the tiles for which the first wave waited were starved. Since every worker looked busy, relief did nothing.

My first two guesses were wrong, or at most a small part. Late tile batches could have made holders code stripes again, but the profile has the stops under the elevator. And a few slow holders could have held all others up, but none stood out.

### Without those three

The first wave had 57% of the blocks, so the job would take about 520 + 1,390 / 0.57, or **3,000 s on these machines, projected**, plus the tails of two waves. On 600 it is one wave, of about 1,450 s after the reading.
So text is far from 600 s by its bulk, and not by its bugs. In the first wave, the sieve's own functions had 29% of one worker's core. A query travels about 90 times.

The next bottleneck is those bytes and tiles: 40% of the core went to the machine, and 7% to the allocator. [What is left](thousands-of-tiles.md#what-is-left-in-order) has the order.

`explain` is not true to this run. It prices a block at 660 tiles, where it has 3,000.

## EXACT on a tenth

12M x 150M x 256 in 410 clusters ran once, at `ba9df814`, with default options, on 60 workers with only AVX2. It took **2,693 s, or 45 core-hours**: 230 s to load, 2,452 to score and 11 to commit.
`verify` found every query's ranks, and the true neighbours of 1,000 queries. It shuffled 35 candidates a query, where 240 are allowed, and shipped 5.6 times its input. No worker was lost, and all ended within 19 s of each other.

Ten times the queries on that base **project** to 410 core-hours, which is a floor for the full job. If all work also grew with the base, it would be 4,100. The run cannot place the job between the two.
On one worker, the two loops that multiply had 59% of the samples, and the staircase's own functions about 5%. So near tiles set this job's time, and they grow with the hot clusters.
[Timed tiles](far-tiles.md#true-tiles-at-the-full-size) give about 1,000 core-hours with VNNI, and twice that with AVX2. **So the target of 900 is not shown, and with AVX2 alone 600 cores are not safe for four hours.**
