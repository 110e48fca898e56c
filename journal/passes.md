# Passes in one process

The aim was that one process with a seventh of its input as memory takes at most 1.5x its time with plenty. The first
passes from scratch took 14x under APPROX. On a real disk they now take 2.7x, and about 2x under EXACT, so **both miss**.
[The last section](#the-figures-with-little-memory) has the figures.

The first three sections had scratch in memory or in the page cache, and ended at 2.3x and 1.6x. [On a real disk](#on-a-real-disk) is later.

The *small job* is 240k x 3M x 256, and the *large job* 800k x 10M x 256, both from `generate`. Figures here are single runs on
6 cores that builds shared, with scratch in the page cache. Wall times could differ by half, so CPU seconds are given too.

## Where the time went

A sweep meets every block in every pass, and both numbers grow as memory shrinks. Each meeting gathered the block's queries
from about a hundred ranges, routed them again (a fifth of all CPU time), and rewrote all their answers. Yet a count of the tiles
showed that on the small job a query takes part in only 1.2 of 10 passes, and about one in fifteen probes further.

## Changes, in order

| Change | Job | Wall s | CPU s |
|---|---|---|---|
| As it was | Small, APPROX, 900M | 46 | Not taken |
| Huge pages for large buffers, and XXH3 in place of Abseil's CRC, which ran from tables. Timed together | The same | 29 | 134 |
| The carry has the probes, and only doubtful queries go through the last sweep. Timed together | The same | 32, on busier cores | 81 |
| With those, and fewer and larger blocks | Large, APPROX, 1500M | 95 | 363 |
| In the first sweep, only the queries that leave home go through the passes away from it, but are routed twice | The same | 78 | 348 |
| The first pass takes the whole block, so that it is routed once | The same | 73 | 305 |

The fifth row also ran on Arrow's own allocator by mistake, which took it to 2.7 GB. Under EXACT a block sits out the passes of the
first sweep that lack its lists, and a lone worker runs one search at a time, on blocks twice as large. Neither was timed alone.

The carry is an Arrow batch with a row for each query. Narrowing a block is then one `Take`, and the batch is sealed once,
where a message inside a batch was copied several times more.

## Peak memory

With 470M the small job peaked at 575 MB. The heap kept what blocks had freed, and a stripe loads in less than the 200 ms between
two looks at the resident size. Looking every 20 ms, and trimming only after growth, gave peaks of 380 to 430 MiB.

## What did not help, or was left

| Option | Finding |
|---|---|
| Codes only, for a quarter of the passes | With 2G the small job took 40 s in 2 passes, against 28 s in 4 of whole stripes. Every load writes the values to scratch again, and a stripe's values must fit while it is built, so there were five times the stripes. The planner was right to choose whole stripes |
| Skipping a block that has nothing in a pass, under APPROX | Most blocks send a tile to every pass, for a few odd queries. Narrowing was built in its place |
| Loading only the lists that the last sweep needs | Not built. About 1,500 queries of the small job visit each pass of 340 lists, and a list has only a few rows in each sorted chunk, so nearly every page would still be read |
| One search at a time, under APPROX | Both runs were bound by waits on busy cores, and showed no difference. It doubles the blocks' size where memory is tight, and is kept only there |

## On a real disk

No cgroup was used here. A preloaded library noted every extent that the process read, wrote or prefetched, and dropped the oldest from the page cache
once they and the process passed 1.25 times `--memory`. It waits for dirty pages where the kernel would not, so it may be harsher than a real limit. Rows
marked *cached* ran without it. The machine's load was between 6 and 120, so single runs differ by a third.

### The roofline of the large job

With direct calls from 8 threads, the disk wrote 2.0 GB/s, and read 2.6 GB/s in calls of 256 KiB or more and 1.0 GB/s in calls of 32 KiB.

| | Written, GB | Read, GB | The disk alone, s | CPU seconds over 6 cores | 1.5x the time with plenty |
|---|---|---|---|---|---|
| APPROX | 14 | 36 | 21 | 29 to 37 | 30 to 42 |
| EXACT | 20 | 46 | 28 | 105 to 128 | 101 to 136 |

So both would need the disk wholly hidden and no idle core. The time with plenty is itself unsteady: on this virtual machine, touching 15 GB for the
first time took 36 to 67 CPU seconds.

### Changes, for the large job under APPROX

| Change | Base on scratch | Wall s | CPU s | What it changed |
|---|---|---|---|---|
| As it was | Limited cache | 86 | 288 | |
| As it was | Cached | 62 to 67 | 241 to 249 | Carries were 7 GB in 4,200 synced files |
| A narrowed block stores its queries once, carries are not synced, and pieces are read into one buffer. Timed together | Cached | 58 | 249 | Carries 2.5 GB. Scoring 27 to 20 s. The load was higher |
| Further lists are chosen once, and blocks are twice as large. The next pass is prefetched into the page cache | Limited cache | 82 | 285 | The page cache took 54 CPU seconds, in 4 KiB pages |
| Direct calls of 256 KiB, in place of the cache and the prefetch | Direct | 78 | 231 | Only 1 GB/s: each reader also waited for fresh pages |
| Calls of 2 MiB into a huge page, and freed pages reused (`base/page_range`). Timed together | Direct | 54 and 65 | 174 and 203 | Loading 34 to 20 s, and 25 s in the second run |
| The same, at the end | Direct, and a limited cache for the rest | 74, 75, 100 | 220 to 246 | |

Under EXACT, on 250k x 2.5M in 5 passes, two searches on three smaller blocks took 28.5 s, where one on two took 30.8 s and one on three 32.2 s. One search left a fifth
of the cores idle in its serial stretches. Under APPROX the same choices made no difference.

### What failed

| Option | Finding |
|---|---|
| Loading the next stripe while this one is scored | Built, and timed before and after pages were reused: 89 against 78 s, and 77 against 65 s. It needs over twice the passes, and each costs the first sweep half a second for its 55 tasks. Scoring rose from 20 to 35 s, and loading fell only from 25 to 12 s |
| Prefetching into the page cache | Loading still took 28 s, and the cache's own work competed with scoring |
| Deleting the carries on 8 threads | The small job's exit fell from 1.5 to 0.9 s, of 25. Not kept |
| Deleting each carry once the next is stored | Not built. A leader that lost a few receipts would send blocks back to the first pass |

## What is left

- A pass costs every block a task, with no one dear part: reading the carry, routing, the tile's tables, merging. Joining narrowed blocks into one task
  would cut that, and let loading ahead pay. It needs a bound on how many queries leave home.
- Answering the sample while the base is first read would save one read of three. But a chunk has only three rows of a list, too few for the kernel's cells.
- Codes kept on scratch would let the last sweep read a quarter of the bytes.
- EXACT rotates every query again for each stripe, and projects it again. With the projection of the rows, that is 16% of the CPU time. Stripes could share a basis.

## Reading the base once under `--invalid skip`

Holders that read their own chunks had no receipts, so a step read the base again to list its invalid rows.

| Option | Verdict |
|---|---|
| Always exchange the base | A small job would pay for training and sorting |
| Count the rows from the files that list them | Kept stripes, and a job with no valid query, read no chunk, so the count could be short |
| Holders put receipts in their heartbeats, and the leader has any other chunks read before the commit | **Kept**. A lost heartbeat or a kept stripe costs a read, never a row of the list |

An index does not record which rows it left out. So a join whose index lacks some takes its lists, and reads only the base.

## The figures with little memory

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

One process with a seventh of its input as `--memory` goes through the base in passes. It reads the input once, and gives the
same rows as with plenty. These runs alternated on 6 cores of the busy Zen 5 at commit `90925ad`, on tables of 256 dims from `generate` that
were themselves in memory. Scratch was on a shared disk that writes 2.0 GB/s and reads 2.6 GB/s at best. The base bypasses the page cache. Other files were
dropped from it, oldest first, to keep it and the process within 1.25 times `--memory`. That imitates a cgroup's limit, and
`make bench BENCH="passes --cgroup FOLDER"` times jobs of the same sizes under a real one.

| Job | `--memory` | Passes | Peak MiB | Disk traffic, GB | Seconds | With plenty | Ratio |
|---|---|---|---|---|---|---|---|
| 800k x 10M, EXACT, two runs | 1500M | 20 | 1,137 | 65 | 141 and 163 | 67 and 91 | 2.1x and 1.8x |
| 800k x 10M, APPROX | 1500M | 20 | 1,145 | 50 | 75 (74-100) | 28 (27-28) | 2.7x |
| 240k x 3M, APPROX | 470M | 26 | 373 | 16 | 30 (30-34) | 6.8 (6.5-7.6) | 4.4x |

Under a real cgroup of 1,875 MiB, on 8 cores of a virtual machine at commit `0a47708`, one run of the larger job took 109 s against 62 s with
plenty for EXACT (1.7x), and 45 s against 17 s for APPROX (2.7x), with the same digests.

APPROX writes the base to scratch once and reads it three times. EXACT reads it twice, and the queries once in each pass. Loading does not
overlap scoring. Fixed costs weigh more below a gigabyte, where blocks are small.
