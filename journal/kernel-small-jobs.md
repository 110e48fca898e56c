# Small jobs with large results

Timed beside the release, a third of the grid's cells were 10 to 25% slower, with the same CPU time. A profile by time showed
why. The new planner gave one process blocks of up to 16,384 queries, so a job of 14,434 queries at k=100 was one block,
and one thread gathered and encoded its 1.4M rows for 200 ms of 570 while seven idled.

Figures are speed-ups over the release on 8 busy cores, medians of 3 to 7 runs.

| Option | 14k x 144k x 128, k=100 | 2k x 2M x 50, k=1,000 | 20k x 5k x 16, k=1,000 | Verdict |
|---|---|---|---|---|
| As it was | 0.82 | 0.75 | 0.79 | |
| Blocks whose writing is a thirty-second of the job, down to 512 queries | 0.98 | 1.09 | 1.02 | At k=1,000 and 384 dims or more, 25 to 29% more CPU time |
| and a block for each thread | 1.08 | 1.08 | 1.19 | |
| Large blocks, a block for each thread, quicker rows, and row groups encoded side by side | 0.72 | 0.97 | 1.06 | Gathering ids and storing the part stay serial |
| The last, with the small blocks, down to 1,400 queries | 1.07 | 1.05 | 1.00 | **Kept** |

Two costs remain. Every query is now read and checked before any is scored, so a job with far more queries than base rows
holds them all, and no longer reads while it scores. And the dynamic linker takes about 35 ms of every job, for 45,000 symbols
in 140 libraries.

## Scoring while the queries are read

A lone worker with memory to spare now leases its blocks at once, and checks the ids beside them. These are medians of 7 to 9 runs
at k=10 on 6 shared cores, where single runs differ by a third. 0.1.0 was not timed again.

| Job | 0.2.0 | Just before | After |
|---|---|---|---|
| 322k x 6.4k x 128, input in memory | 0.84 s | 0.80 s | 0.82 s |
| 147k x 2.9k x 768, input in memory | 1.35 s | 1.19 s | 1.30 s |
| The same, queries on a cold disk | 1.68 s | 1.90 s | 1.66 s |

So the guess above was wrong. Reading from memory keeps every core busy, and overlapping it gains nothing. It is kept for stores that
make the cores wait. What remains to try is holding only a few ranges at a time, so that their memory is reused while it is in the cache.

## Against 0.1.0 again

The whole grid ran in turn with 0.1.0 and 0.2.0, on 6 cores of a busy machine. Figures are times as multiples of 0.1.0's. On this virtual machine, pages that
the host must supply add up to a second of system time at random, so one cell's median can be wrong by a fifth.

| Change | Where it shows | Before | After |
|---|---|---|---|
| A range of queries is a whole number of blocks. One of 1,515 had become two blocks of 757, which rescored 2.4 times as long | 9k x 91k x 384, k=1,000 | 1.31 | 1.06 |
| One process's blocks may have 32 MB of queries, so 1,364 long ones scan the base once | 1.4k x 163k x 1,536 | 1.30 | 1.19 |
| Blocks of 27,000 queries in place of 12,288. The planner now allows 36,864 on 6 threads | Three cells of 323k queries or more | 1.15 to 1.16 | 1.05 to 1.18 |
| A pool starts its threads when it needs them | Starting threads, in a tiny job | 9.4 ms | 3.7 ms |
| All of these | The grid's median | 1.09 | 1.03, and 1.04 in a second set of runs |

The first median is about 0.01 too high, since that build's command line was not optimised. **14 cells still miss** the aim of 1.05, and the worst took 1.24. Against 0.2.0 the
median is 0.99 and 0.96. Four or five cells were over 1.05 there, but only two in both sets, each with k=1,000 and few queries. What remains is spread
thinly: about 17 ms more to start, queries that are all held at once, and up to a third more rescoring.

## The grid against each version

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

8 cores of the busy Zen 5, at commit `29650ed`. Quiet runs take two thirds as long, so compare only within a row.

`make bench BENCH="grid --cores 8 --release OLD"`: 30 cells of dims, k, metric, proportion and awkward data, of 0.2 to 1.3 s each.

| Against | Worst | Median | Best | Cells that fall short |
|---|---|---|---|---|
| Faiss | 1.8x | 3.6x | 6.2x | One is under 2x: 20k x 5k x 16 at k=1,000, which mostly writes its result |
| 0.1.0, on 6 cores at commit `90925ad`, five runs each | 0.81x | 0.97x | 4.7x | 14 are under 0.95x. The worst have k=1,000 |
| 0.2.0, in the same runs | 0.88x | 1.01x | 1.3x | Four are under 0.95x |
| `17d5bdc`, on 4 cores of a busy Xeon | 0.93x | 1.01x | 1.4x | Two of 16 dims |
| Faiss, on the idle Zen 3 | 0.8x | 2.3x | 6.6x | Nine are under 2x. The worst is 768 dims of noise at k=1,000 |

A tiny job takes 0.08 to 0.14 s, and up to 0.7 s on a busy disk, since it syncs about 30 times.
