# The full job on the new data path

## The questions

[A tenth of the job](rehearsal.md) has each worker's share of the rows, but a tenth of its peers and hot clusters of a tenth of the size. The simulator never finished a run of 600 workers. So only the job's own fleet can tell:

1. How long does 120M x 1.5B x 256 take on 600 workers of one core and a store of 240, and are its rows right?
2. Does the shipping of both tables still hide behind the reading, when each chunk goes to 600 holders in pieces of 100 kB?
3. Do the copies of hot stripes, which are made ahead, even the scoring out?
4. What does the late loss of a quarter and the leader cost, and is the digest the same?
5. In each phase, when have half of the machines finished, nine tenths, and the last, and what did they do until then?

**The job's own fleet of 843 machines was refused: at most 500 were to be had.** So the whole job runs on 356 workers and a store of 141, which keeps the proportion. Each worker then has 1.69 times its share, in the same memory and disk.

## The runs

Each ran once, in this order, with default options and cold workers of one Zen 5 core, 3,187 MiB and 19 GiB of scratch. No run had 600 workers, so **neither target is shown to be met**.

| Run | Commit | Seconds | The rule | The last read | Scoring | Digest |
|---|---|---|---|---|---|---|
| Undisturbed | `a5157ed4` | **662** | 251 | 250 | 260 to 640 | `ff01eb86db41857d` |
| Again, with the first run's records | The same | Stopped at 620 | | 292 | | |
| A quarter cut off at 625 s, and the leader killed at 639 | The same | **906** | 282 | 361 | 368 to 881 | The same |
| Undisturbed, with the changes below | `bb87267d` | **643** | 144 | 322 | 326 to 622 | `7f21aca6153ef742` |
| 0.3.0, undisturbed | `5f79d8c` | **1,193** | 505 | 322 | 505 to 1,158, with two loads | Not taken |

`verify` passed on the first: all ranks once, true scores, and a recall of 0.969 on 1,000 queries. The held-out queries gave 0.967, and 0.835 in the worst tenth, in each new run that committed, and 0.963 and 0.821 for 0.3.0.
The fourth has another rule, by a change to the calibration, and only its ranks were verified.

**The new program is 1.8 times as quick as 0.3.0 here, but that flatters it.** On so few workers 0.3.0 needs two passes, and its three further loads took 434 s. On 600 it needs one.

One of the store's machines was short of CPU time throughout, and its two workers often sat out. In the third run, 99% was read at 265 s, and the rest took until 361.

## Where the time goes

This is the first run. The times of each step are from the leader's log (`bench.fleet tails`). The shares are the median worker's, from samples 2 s apart, up to the 90% (`bench.fleet account`).
*Machine* is the tunnels, the disk's driver and the time that the host took. A worker waited for its disk for 1 s in all, so the disk shows only as CPU time.

| Phase | Began | Half | 90% | Last | Computing | System calls | Machine | Idle, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Listing, opening, training | 0 | | | 25 | 1 | 0 | 1 | 24: one task after another | No tail is over 1 s |
| Reading the queries | 25 | 48 | 50 | 67 | 1 | 2 | 5 | 19: the store | One range came 10 s after all others, while a store machine stalled. **The deal waited for it** |
| Reading and shipping the base | 50 | 247 | 248 | 250 | 45 | 23 | 104 | 27: the store | No tail |
| The sample on the quarter, meanwhile | 90 | 154 | 188 | 232 | | | | | Slower machines: the last two did 15 and 19 tasks, where 32 were usual. **The rule waited for them** |
| The held-out queries, meanwhile | 232 | 324 | 332 | 350 | | | | | A slower machine, and one with more chunks |
| Scoring | 260 | 630 | 635 | 640 | 184 | 47 | 126 | 18: the last tiles of others | Holders ended from 612 s on, with equal numbers of blocks |
| Committing | 640 | | | 662 | 0 | 0 | 2 | 20: the store's listing of the parts, twice | |

A tile took 3.4 ms at the median, 0.9 s at the 99th percentile, and 17 s at most. Workers scored 148 trillion pairs, and shipped 3.1 TB. A worker's memory peaked at 2.4 GB.
The leader used a quarter of its core, with a line of log for each task. A store machine was busy or robbed of its core for 82% of the reading.

**The limit is about 240 s, so the job took 2.8 times that.**

| What no design on these machines avoids | Seconds | How it is counted |
|---|---|---|
| The store | 218 | Plain readers took 21.8 s at the median for a tenth of the files, and 38 s at most. The job took 225 |
| A worker's tunnels, for its share from the store and the base out and in | 95 | 13.5 GB at the 7 ns a byte of the reading phase |
| The sieve, on the pairs of this rule | 135 | Estimated: 52% of a core by `perf` on one worker, for 260 s |
| Putting rows in their lists | 10 | Likewise, 4% during the reading |

The last three share a core, and could overlap the first. But this design scores only whole stripes, so its own limit is 218 + 135 = 353 s, and the job took 1.9 times that.

So the answers are these. The base's shipping hides behind the reading, but the queries' did not, since the rule came late. The copies that were made ahead, with 577 more by relief, left workers idle for 5% of the scoring.
From 68 s on **the workers are short of CPU time, and not waiting**: the tails that took 210 s of the last full run are gone.

### With a quarter lost

At the cut, about three quarters of the scoring was done. The standby had the job going 6 s after the kill. The lost chunks and bundles were made again by 762 s, with every core busy, and 2,334 stripes were loaded again.
The scoring took 513 s, where the fourth run's took 296. Most of that is work: a quarter of the reading again, and the rest of the scoring, on three quarters of the cores. That comes to about 160 s more by the first run's prices.

## What only this size showed

| Cause | Change | Its gain |
|---|---|---|
| A worker's own chunk, and each small answer, waited behind its peers' questions for rows | Those now pass the queue | Sharing the sample: 16 and 6 s before, 1.4 after. Grouping the queries: 6 and 2, then 0.6 |
| A slow machine went on reading, though the rule waited for its answers | A reader with 1.5 times the mean of unanswered chunks gets no more | With the row above: from half of the workers to the last, 78 s before and 10 after. The rule came at 144 s |
| The planner took the last job's stripes for kept, though every worker had restarted. So it had the sample answered on stripes | It asks whether a worker holds them | The second run would not have been stopped |
| There, the sample widened through 27 rounds, and each needed new stops. It had not ended after 305 s, with the workers 82% idle | Its tiles [ride in one sweep](sweeps.md) | 6.4 sweeps to 2.0 on six local workers. No fleet has run it |
| The parts were read back only after the leader had listed them | Both at once | **None that shows**: 21 s before and after |
| The progress stood at 96% for 100 s, and fell to 23% at the takeover | See [the time left](time-left.md) | No fleet has run it |

**The early rule gained only 19 s.** It moved 85 s of work from the scoring into the reading, where only 27 s had been idle. The fourth run's plan also had chunks of a third of a file, where the first had halves,
by a limit of 32,365 rows for files of 65,536. Its reading ended at a steady 5.9 GB/s with an eighth of the cores idle, so two reads at once of 22 MB may have been too few. But 0.3.0's last read came as late, so it may have been the store. These effects were not measured apart.

## What stands in the way

1. **The machine's share, 240 of a worker's 550 busy seconds.** It follows the bytes: 4.7 GB from the store, 8.8 GB to peers and as much from them, and about 25 GB to and from the disk (estimated).
2. **Each holder asks each reader for each chunk**: 46,000 questions to and from every worker, on any number of workers.
   In `d1f1b99f` a holder waits for up to six small pieces at a reader, chosen by a hash so that the holders do not come at once.
   With pieces of 48 kB among 32 local workers and a slow store, their CPU time went from 29, 33 and 30 s to 27 and 25, in turn at a load of over 100.
   `823359a1` undid it for a failed test, whose [cause lay elsewhere](spare-copies.md). It is in again.
3. **The hot clusters.** By the last run's count, a tenth of the stripes have three quarters of the pairs.
4. The 46 s before the first read and after the last block do not shrink with the fleet. Of those, MinIO's listings take about 25.
5. Where memory is tight, the planner shrinks chunks without pricing them. [One that is just short of half a file now grows](spare-copies.md#chunks-and-listings).

If all but those 46 s shrank in proportion, 600 workers would take 400 to 410 s, and about 550 with the third run's loss and store. That is a **projection**, and a hopeful one, given the second point.
