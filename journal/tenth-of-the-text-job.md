# A tenth of the text job

## The question

What do [turns](order-of-work.md), [the new relief](pauses-and-hold-ups.md) and [cheaper tiles](cheaper-tiles.md) gain, undisturbed, with pauses and with a quarter lost? Only at this size do blocks have thousands of tiles, on machines that differ.

The job is `generate --text-like`, 12M x 150M x 256 in 410 clusters, with `--approx` at k=20, by `bench.fleet`. It has 120 cold workers of one core, with `--memory 950M` and `--scratch-size 6G`, which is the full job's ratio of memory to data.
A file of 1,750 MiB in memory keeps each page cache small. The store has 24 machines. Traffic goes through a tunnel on the worker's own core, and machines differ by up to three times. **Each row is one measured run.**

## 0.4.0, on an earlier fleet

These ran at `8bcabce4`, with 1,560 stripes. All four have one digest, and the second passed `verify` with a recall of 0.961.

| Run | Seconds | Scoring, s | Shipped, GB | Stripes reloaded | Tasks redone | Tiles redone |
|---|---|---|---|---|---|---|
| Undisturbed | 557 | 298 | 679 | 434 | 61 | 23 |
| 30 workers cut off at 396 s, and the leader killed 12 s later | 640 | 416 | 622 | 890 | 405 | 163 |
| From 155 s on, one worker paused for 6 s in every 13 | 658 | 427 | 732 | 688 | 3,214 | 88,652 |
| On kept stripes, with one worker killed at 232 s | 524 | 418 | 536 | 152 | 59 | 32 |

In the first, the median worker's scoring was 122 s of our code, 38 of system calls, 114 of the machine and 17 idle. The last read the whole base again.
Eight workers of 400M on each of those machines, 960 in all, committed the test job with `--approx` in 104 s. Its exact join was stopped at 431 s, after 269 workers had sat out on links that were only crowded.

## Before and after, on one fleet

*Before* is `c664a221`, which works in the order of 0.4.0. *After* is `9aea0ef1` but for a dozen lines, and `cdf4c83b` for the pauses. Only that last has inboxes that may use the page cache. The first two runs also logged each stop and search. Both plans have 1,320 stripes.

| Run | Seconds | Scoring, s | Shipped, GB | Stripes reloaded | Tasks redone | Tiles redone |
|---|---|---|---|---|---|---|
| Before | 479 | 273 | 641 | 389 | 44 | 26 |
| **After** | **391** | **191** | 492 | 48 | 33 | 0 |
| After: 30 workers cut off at 258 s, and the leader killed 12 s later | 486 | 292 | 467 | 416 | 328 | 0 |
| After: from 130 s on, one worker paused for 6 s in every 13 | 415 | 214 | 498 | 30 | 46 | 0 |

All four have the digest `5d6a3a92a7da0fd4`. The third passed `verify`: all ranks once, true scores, and a recall of 0.963 on 1,000 queries. No worker sat out. In the second, no worker's memory passed 717 MiB.

| Target | Result |
|---|---|
| Scoring in 150 s | **Missed:** 191, which is 1.43 times as quick as before |
| Under 40 copies with no fault | **Missed:** 48 |
| A quarter lost costs at most 1.3 times | 1.24 times |
| Pauses make scoring at most 1.1 times as long | **Just missed:** 1.12 times, and no worker was called lost. It was 1.43 |

No run shows what each change gains alone here. The larger inbox and the fewer copies together save the 149 GB.

## Where the time goes

This is the second run. Seconds are the median worker's. *Machine* is the tunnel, the disk's driver, reclaiming pages and what the host took.

| Phase | Began | Half | 90% | Last | Our code | System calls | Machine | Idle, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Opening and training | 0 | | | 16 | 1 | 0 | 1 | 16: one step after another | No tail is over 1 s |
| Reading and shipping both tables, with the sample | 16 | 181 | 183 | 184 | 35 | 8 | 40 | 90: the store, whose machines were busy or robbed for 86% | No tail |
| Scoring | 188 | 378 | 379 | 380 | 98 | 29 | 62 | 0, but see below | All wait for the slowest holders |
| Committing | 380 | | | 391 | 2 | 1 | 1 | 13: the store | |

Before, scoring was 123 s of our code, 39 of system calls, 93 of the machine and 18 idle. A tile took 0.4 ms at the median and 20 ms at the 99th percentile, where it had taken 0.5 and 42.

**The limit is about 170 s, so the job took 2.3 times that.** That is the reading as this store gave it. Plain readers were not timed, and the search is an estimated 20 to 60 s that the reading could hide.

## What stands in the way

**A busy core is no sign of useful work.** A holder that is ahead fills its time with stops for a few tiles each.

| A holder's scoring | Before: least, median, most | After |
|---|---|---|
| Seconds with a search under way | 102, 147, 186 | 53, 87, 129 |
| Seconds in stops | 79, 104, 146 | 65, 105, 138 |
| Stops | 116, 495, 989 | 165, 659, 1,408 |

1. **The slowest holders set the pace.** Each round of a wave ends with the last of 120 sweeps. Those holders searched for 129 s, and the median one for 87. Relief came 27 s into the scoring, and machines change their speed within a run.
2. **A stop codes its stripe anew.** Even the slowest holders spent 65 s on 165 to 250 stops. On one worker, coding had 21% of the samples and the sieve's two loops 6%. With codes on scratch, a thin stop would read a third of the bytes and code nothing.
   I estimate that at 35 s. It is not built: what stays of such a stripe takes some 35 bytes a row, which the plan must first count.
3. **Each wave ends with a thin round,** in which the fleet waits for two or three more sweeps. This job has three waves.
4. The reading is half of the job, and the store bounds it.
