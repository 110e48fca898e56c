# The full job on 600 machines (overruled in part by [the new data path](full-run-on-the-new-path.md))

These runs had the earlier data path. [The new one](full-run-on-the-new-path.md) has run on fewer machines.

## The questions

No one machine holds 1.66 TB, and [a tenth of the job](large-job.md) hides whatever grows with the product of two sizes.

1. Does 120M x 1.5B x 256 commit on 600 workers of one core, are its rows right, and how long does it take?
2. About a tenth of the stripes carry three quarters of the pairs at this size. Do their further copies even the load out?
3. What does the loss of a quarter of the workers and of the leader cost, late in scoring?
4. How fast can the store deliver at all?

The fleet is the job's own: 600 workers, two coordinators and a client. The store has 240 machines, the fewest that should deliver the inputs in half of the 8 minutes that are the target.

## The first run

Commit `3207f1b`, with default options, run once. **It committed after 1,326 s, where the target is 480.** Question 3 is not answered: the time that the machines could be had ran out.

- 599 workers took part. One machine's never started.
- The base had 1,499,987,968 rows. `generate` had failed on the store, and I left out the last, short file when I filled its gaps by hand.
- I restarted one of the store's servers at 439 s. It made no difference that I could see.
- `verify` passed. Each of the 120M queries has ranks 1 to 20 once, and 1,000 were held to brute force: true scores, and a recall of 0.965. The digest is `c61fc0425b5f466f`.
- 600 plain readers took 22 s at the median for a tenth of the files, and 36 s at most. That is 7.7 and 4.7 GB/s, so **the store's time is 220 to 360 s**.

| Seconds | What happened | Of a worker's core, our user code | Idle |
|---|---|---|---|
| 0 to 28 | Listing 24,720 files (12 s), opening them (12) and planning (4) | 2% | 87% |
| To 41 | Training 53,027 lists | | |
| To 198 | Reading the queries, and then the base. The early deal waits 110 s for a few chunks | 6% | 54% |
| To about 290 | 99% of the input is read, and stripes fill | 11% | 25% |
| To 619 | **The last 1% of the files**, all on one set of three servers | 2% | 80% |
| To 667 | The last deal, and building the stripes | 12% | 45% |
| To 693 | The sample, and choosing how far to probe: 46 lists | 22% | 59% |
| To about 1,190 | Scoring 174 trillion pairs in 5.8M tiles, **with 2,943 further copies of stripes** | 32% | 18% |
| To 1,313 | **The last blocks wait for a few holders** | 9% | 70% |
| To 1,326 | Listing 17,762 parts, and committing | | |

Workers shipped 4.5 TB. A worker's memory peaked at 2.3 GB. The leader used 38% of its core, though a client asked for the status twice a second.

## Three causes, which no smaller run had shown

**Requests pile up on the store's slowest shard.** Each worker finishes its quick reads and stays with a slow one, so one set of 80 soon had most of the fleet's. Each of them then looked hung, was given up, and began again.
`generate` met the same with its writes, which cost the ten minutes that the second job needed. Requests now [wait for a crowded shard](slow-shard.md).

**Relief made what it was to relieve.** When scoring began, about a hundred holders had a backlog. Each had all its lone stripes copied at once, 858 in 30 s, and gathered from every reader. Full workers made room by dropping the stripe with the most copies,
which is the heaviest one. Three workers lost the store just then, and making their bundles again took 156 s, probably behind those loads.

**Nothing relieved a stripe that had two holders.** For the last 80 s about a dozen workers were busy. The blocks that were left had 4M pairs a query, so they were those of the hot clusters.

| Change | Its own gain |
|---|---|
| A holder reports the wait of each stripe, and only those that wait are copied, worst first. A sixteenth of the workers load at a time | By construction, 37 loads at once where there were hundreds. Not timed at this size |
| Room is made by dropping the copy that leaves the least load on the others | Likewise only tested |
| A shared stripe that stays far behind gets twice its copies | Likewise. At first this acted at once, and the simulator then made needless copies at the end of sound jobs, since shared tiles are scored last |
| Stripes are placed in groups of neighbours, three groups to a worker | Queries shipped fell from 4.86 to 3.75 GB in each of three runs, on 36 local workers with 320k x 4M x 256 in six clusters, 3,240 lists and 46 probes. CPU was unchanged there |

I first grouped stripes by their numbers, and measured no gain: the deal numbers them by size. I had hoped for half of the bytes.

Without the three causes, I estimated 750 s.

## The second run

Two questions were left that no smaller fleet could answer, since the three causes had shown on none: whether they were gone, and question 3. The fleet was the same, the base was whole, and the options were the defaults.
Each job ran once, and `17d5bdc` was not run beside them: the machines could be had for an hour.

| Job | Commit | Seconds | Target | Digest |
|---|---|---|---|---|
| Undisturbed, on 600 workers | `2475b0b` | **804** | 480 | `7c9133e64ea228c1` |
| With a quarter cut off, and the leader killed | `c1c8680` | **1,143** | 600 | The same |

`verify` passed on the first: all ranks once, true scores, and a recall of 0.968 on 1,000 queries.

| Seconds | The undisturbed job | Of a worker's core, our user code | Idle |
|---|---|---|---|
| To 30 | Listing, opening and planning | 2% | 90% |
| To 46 | Training | | |
| To 177 | Reading, until the early deal | 5% | 57% |
| To 288 | Reading, while stripes fill. The store gave 7.0 GB/s from 46 s on, near the plain readers' best | 12% | 21% |
| To 352 | **Counting the lists (27 s), the last deal (8), and counting the split lists (29)** | 8% | 52% |
| To 377 | Building the last stripes | 29% | 42% |
| To 430 | The sample. **Most workers had done their part at 395** | 9% | 72% |
| To 725 | Scoring 164 trillion pairs | 45% | 6% |
| To 793 | **The last 0.5% of the blocks** | 7% | 70% |
| To 804 | Committing | | |

Workers shipped 3.6 TB, with 909 further copies of stripes. A worker's memory peaked at 2.8 GB. The first two causes were gone, and the tail had a new one.

**A holder that was only finishing its queue was made to give all its stripes away.** Once half of the fleet was idle, each stripe of the busy ones got another copy: 256 in 20 s.
Their source was the busy holder, which then sent up to 3.5 GB from its disk before it could score its last tiles. The sample's tail began with 90 such copies too.

**Counts and keys on scratch were read in thousands of small parts.** Each of 182 tasks asks a keeper about its 38 chunks, and each read waited for the disk.

I changed both while `verify` ran, so the second job shows their gains. Each figure is one run.

| Change | Before, s | After |
|---|---|---|
| A keeper prefetches a chunk's counts or keys whole: from the last read to the split lists' counts | 64 | 17 |
| The same: the counts for the early deal | 81 | 48 |
| A late holder gets the time that giving all its stripes would take: the sample | 51 | 19 |
| The same: building the last stripes | 25 | **85** |

The last row was my mistake. One machine was about three times slower than the rest, and first loads have other sources than their holder. So [the rule that was kept](relief.md) is patient only with a holder that is busy scoring.

### With a quarter lost

The job began on 597 workers, since three machines had died. At 596 s, with 74% scored, 149 were cut off. At 610 s the leader was killed, and the standby had the job going after 9 s.
Besides what I had planned, two more workers and two of the store's servers died during the job, and ten workers sat out at some time.

| Seconds | What happened | Idle |
|---|---|---|
| 596 to 715 | The lost quarter of the input is read again. Whole stripes go on scoring | 15% |
| To 869 | Lost stripes and bundles are gathered. **Each needs rows from the slow machine**, which was never idle | 37% |
| To 994 | That machine is put out at 897 s, and its chunks are read again in 15 s. The last stripes load | 45% |
| To 1,112 | The last blocks wait for their holders | 80% |
| To 1,143 | Committing, on the damaged store | |

The loss made the job 1.42 times as long. With nothing to load again, the last quarter of the scoring would have taken 100 s where it took 516.
The 446 that were left had 12 of their 13 places full, so the 4,000 or so copies that relief ordered pushed each other out. A lone stripe's copy is gathered from all readers.

## The floor, and the next bottleneck

| For each worker, in the undisturbed job | Seconds |
|---|---|
| The store's time | 220 to 360 by plain readers. The job took 242 |
| Our user code while scoring | 135 |
| Our system calls while scoring: disk requests and packets | 35 |
| The machine's tunnels and its host, while scoring | About 105 |

An idle machine spent 16% of its core, mostly on its tunnels to 600 peers. Scoring cannot begin before the last read, and it now keeps every core busy.
So with today's work for each query, **these machines' floor is about 520 s**, and the target needs cheaper scoring as well as no waiting. With the two changes I project 670 s, which is not measured.

The next bottlenecks, in order:

1. The cost of a visit: the fetches of values from scratch, and a kilobyte shipped for each holder that a query meets.
2. The cores are half idle for the first 177 s. The early deal came late, and some of the queries' work might be done then.
3. After a loss, every repair waits for the slowest reader. A reader that stays swamped could have its chunks read again elsewhere, which took 15 s once it was done.

## EXACT at this size

[Timed tiles](far-tiles.md) overrule the first row: half of its seconds were traffic and waiting, which do not grow with the pairs. The last two rows use a small base's floors.
With floors lifted to the mean of 0.79 that the full size should have, a pair took 0.51 ns, or 0.24 with AMX, which gives 25,000 and 12,000 core-hours.

These are **projections**, for 1.8e17 pairs. The cores are those that end in four hours if a quarter are lost at the start, with six minutes for reading.

| Data | Measured | Core-hours | Cores |
|---|---|---|---|
| Generated clusters, on these machines | 361 s of scoring for [the large job](large-job.md#the-other-fleets) on 100, scaled by pairs | 3,500 | 1,200 |
| The same, on large workers | The kernel alone, [by `share_bench`](full-job.md#the-projections) | 670 | 230 |
| Text embeddings | 104, 113 and 116 core-seconds for 50k x 2.35M, cut to 256 dimensions, with VNNI on a busy Xeon. A larger base may prune better | 48,000 | 16,500 |
| The same with AMX | 62 and 66 | 27,000 | 9,300 |
