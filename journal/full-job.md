# What only the full job shows (overruled in part by [far tiles](far-tiles.md))

An exact join has since been projected anew, from cheaper tiles.

## The problem

The full job (120M x 1.5B x 256, 820 workers of one core and 3.2 GiB) can be run once. A rehearsal has a tenth of the rows
and of the workers, so it hides whatever grows with the product of two sizes. The real planner was given snapshots of
15,000 and 1,200 files, and the real scheduler a scripted fleet. The rest is arithmetic on that plan, and was not timed.

## Found and changed

| Cause | Before | After |
|---|---|---|
| Each sieving stripe was charged cells for all 53,027 lists, though it has about 11. `explain` with stated sizes left out the sieve, and so showed one pass | 1,005 bytes a row: 3 passes, or 2 with values on scratch | 1 pass, of 4,920 stripes |
| A worker passed over a parent in the relay tree after 4 s. The roots need about that long for 54 MB of lists, and each level that gives up slows their keeper further | Up to 820 callers, or 44 GB through one core | 4 callers |
| A read counted as slow after 1.5 s, and cut the fleet's bound after 3.75 s. Chunks have 82 MB, against 32 in a rehearsal, and their time includes sorting them | The bound could not grow, and could fall to 128 | Slow means under 10 MB/s |
| A question that waited 0.3 s got a reminder and a reply, so a queue lengthened itself | Two more messages for each doubling of the wait | One after 2 s. A refusal is sent unasked |
| Each of 27,791 blocks asked each of 820 readers for 5 queries | 23 million questions | 2 million, for 2,499 bundles, while the base is read. That takes 0.3 GB more scratch |
| 16 owners shipped APPROX's sample to all stripes | 16 owners | 51 |

## One pass on 600 workers

With 3,100 MiB each, 600 workers took three passes, and needed 3,400 for one. Of 2,523 MiB for tables, 986 were set aside for rows in
transit: chunks being read, slots being gathered and a stripe being built. That left room for 11 stripes of the 12 that a loss of a quarter calls for.

| Change | Effect, by `explain` |
|---|---|
| A large stripe is no longer charged for a small one's wide codes too | 12 MiB a stripe, which alone changed no plan |
| Before a second pass, the shares for rows in transit shrink in steps, to a half | One pass from 2,900 MiB: 10,800 stripes there, 7,200 at 3,100 and 5,400 at 3,200 |
| Only the first pass is shipped while the store is read | Two passes load for 225 s, where the model said 187. One takes 168 |

## Found to be sound

By then blocks had grown, and there were 16,289.

| What | Figure |
|---|---|
| The plan | 2.3 MB, 0.5 MB packed, and 0.06 s to lay out |
| The leader, without sockets and TLS, for about 47,000 tasks | 11 to 19% of a core, and 21% just after 205 workers fell silent. Its longest call took 0.11 s. With the scripted fleet and the store, the process had 181 MB |
| Routes | Under 1 MB in all, to the four roots together |
| A takeover's reading of 47,000 receipts | 0.44 s of CPU |
| The outcome, with a part for each block | 5.6 MB, and 0.16 s to write |
| The steps that one worker does alone, at 53,027 lists on six real workers | 0.1 s or less, but for choosing the probes: 1.3 s for 1,024 queries, so about 10 s for 8,192 |

## Left as it is

Each stripe has 12 slots, and each slot asks nearly every reader. So a worker asks and answers 54,000 questions of 33 kB,
against 19,000 in a rehearsal. Both remedies lengthen the part of the exchange that follows the reading, which is the
wrong trade if the store is the limit.

| Option | Questions for each worker | Price |
|---|---|---|
| Slots of twice the size | 27,000 | 160 MB of memory |
| Lease six consecutive chunks to one reader | 20,000 | The early deal comes after a quarter of the base, not an eighth |

The commit lists the parts in 17 requests, one after another.

## The projections

`share_bench` generates both tables of a large job in full, sorts them into the planner's lists, stripes and blocks, and times the
kernel on a sample of the true tiles ([method](../bench/README.md#a-workers-share)). This is a **projection** for
120M x 1.5B x 256 on 600 workers of 32 cores, in 200 stripes, from 8 cores. It adds the 130 s of loading that `explain` predicts
from a store of 15 GB/s and 1.2 GB/s into each worker.

| Data | Measured on a core | All workers | A quarter lost at the start |
|---|---|---|---|
| Generated clusters | 471 µs a query at home, and 99 ± 10 µs at each stripe, from 72 tiles | 4 min 20 s | 5 min |
| Noise, stripes of 2.5M rows | 590 Gop/s (510-600) | 2 h 20 min | 3 h 05 min |
| Noise, stripes of 6.25M rows, with the machine far busier | 260 and 300 Gop/s | 4 h 30 min to 5 h 10 min | 6 to 7 h |

- It assumes that 32 cores are four times 8, that work spreads evenly, and that shipping queries hides behind scoring. The planner
  puts that shipping at another 13 µs a stripe.
- The sample of tiles can miss the rare, dear ones inside the five hot clusters. Unpruned, those would add about 20%.
- Four hours on noise with a quarter lost needs 450 Gop/s a core, which is half of a Zen 5's int8 peak and beyond a Zen 4's.

`nearjoin explain` predicts 2 min 6 s, or 2 min 11 s with a quarter lost, for `--approx` of 120M x 1.5B x 256 on 600 workers of 32 cores and 56 GiB, with 1.2 GB/s into each and a
store of 15 GB/s. That assumes clear clusters, as `explain` does when it has only sizes. Text embeddings would need about 400 probes, for which it
predicts 3 min 53 s. No part of either was measured at this size. Exact joins are projected above.
