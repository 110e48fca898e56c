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

The aims were 15 and 110 s, and both are met. None of the gain comes from a lower recall. The store stalled for 34 s in the new run, which cost it about 20.

## What is left, in order

1. **One stalled read in the quarter holds up the rule.** It came at 173 s, and not at 100. That still left time to ship the queries, but might not in the full job. The quarter's last reads should get second workers early.
2. The held-out queries then fell behind, and were answered during the scoring.
3. The recall is 0.02 above what was asked, since each hot cluster must reach it alone. Pairs grow steeply there: 0.013 more once cost 1.57 times as many.
4. The plan prices the scoring at about three times its cost, so the time left is too long until it begins, and so is `explain`.
5. The commit's 10 s, and a worker's 15 idle seconds.
