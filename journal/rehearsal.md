# A tenth of the full job, on 60 machines

The job is 12M x 150M x 256 in 410 clusters, APPROX at k=20. Each of 60 workers of one core has the share that it has in [the full job](full-run.md). The store has 24 machines.

## The questions before the new path

One machine has a quick disk, a page cache that holds everything, and links that cost nothing. So it cannot answer these, and the design rests on them:

1. Does [the elevator](sweeps.md) win on real disks, where it trades requests for bytes?
2. Where does a worker's core go while the store is read? Shipping the queries can only hide there if it is idle.
3. Do direct writes spare what the page cache costs?

These are single runs in turn, in seconds, on Zen 5 cores. The second program is `b77b857c`, changed to write all rows past the page cache, and to keep freed pages for 30 s.

| | `5f79d8c` | The elevator, with direct calls |
|---|---|---|
| The lists are known | 15 | 12 |
| The early deal | 54 | 50 |
| The last read | 195 | 187 |
| Stripes are ready | 211 | 195 |
| The rule | 216 | 226 |
| Scoring ends | 337 | 346 |
| **Committed** | **349** | **359** |
| A worker's computing, disk and idle time while scoring | 74, 10, 31 | 69, 14, 32 |

1. **The elevator alone gains nothing.** Stripes are ready sooner, but workers still idle for a quarter of the scoring.
2. **A worker idles for 60% of the reading**, about 100 s. So the queries' routing and shipping fit there.
3. **Direct calls pay only if they are large.** Each request to the disk leaves the virtual machine, for about 0.1 ms of CPU. That was 13 s of one worker's, and the sample, which fetches single values, took 26 s in place of 4.
   On one machine with four workers, whose calls were large, direct calls took a quarter of the slice from 70 core-seconds to 54, in one run each. Keeping freed pages alone gave 67.

So a reader's chunk bypasses the cache only if each stripe takes 1 MiB of it. Freed pages wait for 10 s while half of the memory is free, since a slow store brings a chunk only every few seconds.
The store also idled while the lists were trained, so queries are now read meanwhile if they surely fit in memory.

The commit took 12 s, most of it to read every part back. That could begin during the last blocks, but a part would then go unchecked for longer. It stays.

## The questions for the first draft of the new path

1. Do the rule from a quarter and the inboxes really move all shipping before the last read, when links are dear and the store is slow?
2. Which step is then furthest from the model, while there is still time to mend it?

These are single runs on another set of machines. `9a746d4b` has the path without zones, and `d8bc455d` has both. The first run's store stalled twice for over 10 s.

| | `9a746d4b` | `d8bc455d`, `--calibrate-on all` | `d8bc455d`, with a loss |
|---|---|---|---|
| The deals | 35 | 33 | 30 |
| The rule | 109 | 227 | 102 |
| The last read | 218 | 195 | 197 |
| Scoring begins | 220 | 227 | 198 |
| Scoring ends | 325 | 320 | 346 |
| **Committed** | **337** | **329** | **357** |
| Trillion pairs, and the held-out recall | 6.6, 0.975 | 4.3, 0.969 | 5.1, 0.977 |

1. **Yes.** Scoring begins within 3 s of the last read, and every core is then busy for 50 s.
2. **The rule from a quarter probed too far**: 1.57 times the pairs of `5f79d8c`'s rule, which ate most of the gain. No small run had compared pairs.
   Then half of the fleet idled for the last 40 s, while the copies of hot stripes finished. The time left was also wrong, since blocks no longer follow the reading in the plan.

In the last run, 15 workers were cut off at 251 s, with 94% of the progress made, and the leader was killed 12 s later. Reading their chunks again took 68 s. None of these three results was verified.

## The questions for the rehearsal

1. With the quarter's bias and the hot stripes mended, how do `5f79d8c` and the new program compare in turn, on the same machines?
2. Does the result pass `verify`, and does a run with a loss give its digest? No smaller job takes the rule from a quarter by default.

These ran once each, in turn, on a third set of machines.

| Seconds | `5f79d8c` | `1cd51529` |
|---|---|---|
| The deals | 60 | 36 |
| The rule | 231 | 173 |
| The last read | 205 | 220 |
| Scoring begins | 231 | 222 |
| Scoring ends | 353 | 297 |
| **Committed** | **364** | **307** |
| From the last read to the scoring, and to the commit | 26, 159 | 3, 88 |
| A worker's computing, disk and idle time while scoring | 77, 10, 29 | 49, 7, 15 |
| Trillion pairs | 4.2 | 4.6 |
| Held-out recall, and its worst tenth | 0.962, 0.844 | 0.970, 0.866 |

The aims were 15 and 110 s, and both are met. None of the gain comes from a lower recall. The store stalled for 34 s in the new run, whose last read came 15 s later than the old one's.

`verify` passed on the new result: all ranks once, true scores, and a recall of 0.970 on 1,000 queries. In a second run, 15 workers were cut off at 250 s, with about 70% of the progress made, and the leader was killed 12 s later.
It committed after **392 s**, with the same digest, `647226c2db27daa2`. Reading the lost chunks again took 73 s.

## On one machine

`5f79d8c` and `a9ce0f2d` ran in turn on Zen 3 cores with only AVX2, by `bench/data_path.py`. The approximate jobs ran side by side, each on four workers of one thread and 2,400 MiB, with inputs in memory and scratch on one disk.
Recall and its worst tenth are against an exact join of 4,000 queries.

| Join | Core-seconds, old | New | Gain of medians | Wall seconds, old; new | Recall, worst tenth: old; new |
|---|---|---|---|---|---|
| The slice, 268 lists | 318, 264, 247 | 221, 255, 225 | 1.17x | 97, 78, 92; **121, 122, 123** | 0.967, 0.861; 0.968, 0.869 |
| The slice | 332, 273, 263 | 235, 265, 229 | 1.16x | 101, 87, 106; **129, 132, 125** | 0.968, 0.871; 0.961, 0.860 |
| Text-like, 1M x 12M x 256 | 681, 646, 694 | 597, 676, 578 | 1.14x | 192, 192, 214; 171, 191, 160 | 0.958, 0.828; 0.957, 0.828 |
| EXACT, 400k x 8M x 256 on 12 workers | 473, 465, 607 | 472, 559, 487 | 0.97x | 46, 45, 57; 42, 53, 46 | Equal digests |

Every aim for the CPU is missed, and old and new ranges overlap in each row. EXACT's gain with VNNI does not show with AVX2.
**The slice took 1.3 times as long**, all of it in loading. Its readers now write past the page cache, which here had held everything. So the three new jobs wrote 74 GB and read 30 from the one disk, where the old ones wrote 51 and read none.
That is the likely cause, and not a proven one. With a disk to itself, on Zen 5 cores beside a compiler, the slice went from 59 s and 281 core-seconds to 42 and 166 at `592ea9e6`, in one run each.

## What is left, in order

[The full job](full-run-on-the-new-path.md) followed up the first two, and [the prices](pricing.md) the fourth.

1. **One slow reader in the quarter holds up the rule.** In both runs one worker, nearly idle, answered last, and the rule came at about 170 s, not 100. That might leave the full job no time to ship its queries.
   Only a step's `early_tasks` get second workers before its end, and the quarter's chunks are not among them.
2. The held-out queries then fell behind, and were answered during the scoring.
3. The recall is 0.02 above what was asked, since each hot cluster must reach it alone. Pairs grow steeply there: 0.013 more once cost 1.57 times as many.
4. The plan prices the scoring at about three times its cost, so the time left is too long until it begins, and so is `explain`.
5. The commit's 10 s, and a worker's 15 idle seconds.
6. Whether readers should bypass the page cache where it has room and the disk is slow.
