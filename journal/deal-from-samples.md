# Dealing stripes from samples

## The problem

In [the full job](full-run.md) the lists were known at 46 s, but stripes began to fill at 177 s. The deal waited for the queries to be counted, then for the slowest of 512 chunks, and then for those to be counted.
After the last read came three more steps, which took 64 s, or 17 with prefetching. Relief then made 909 further copies of stripes, each only once it was late.

## Which sample cuts the stripes

The training sample has 34 rows a list. These are **measured**: the true rows of the largest stripe over the mean, if 3,000 lists are cut by it. The full job now has about 30 lists in a stripe.

| Lists in a stripe | 4 | 10 | 20 | 35 | 90 |
|---|---|---|---|---|---|
| Generated, 3M rows in 410 clusters | 1.26 | 1.19 | 1.13 | 1.08 | 1.04 |
| The same, sorted | 1.61 | 1.37 | 1.36 | 1.39 | 1.17 |
| Text embeddings (`phrases`) | 1.37 | 1.29 | 1.21 | 1.16 | 1.07 |
| The full job's own 53,027 lists | | 1.41 | | 1.19 | 1.10 |

A stripe in memory has room for 9/8 of the mean, so I first gave this up. But a stripe on scratch [may be searched in pieces](sweeps.md), and then only its log needs the room.

| Option | Verdict |
|---|---|
| **The training sample, where logs have room for 1.5 times the mean** | Kept, for joins that probe on scratch. It needs no chunk, so a sorted base is shipped while it is read too. The planner first spent that room on open blocks in the full job itself, and now may not |
| **The first chunks' counts** | Kept for all else: EXACT, stripes in memory, and an index's lists, whose sample knows neither the filter nor the newer rows |
| No second deal at all | Not built. The sample knows no bytes, and may miss a topic, so a log could outgrow the disk and fail a sound job. The other joins need the mending anyway, and owners route again if the cuts change |
| Cut hot stripes smaller | Not built. The cuts would depend on the queries, so kept stripes would never fit. A hot stripe's queries are shared among its copies instead |
| A second sample of 4,000 rows a stripe | Not built. A small job would read half of its base twice |
| Deal the queries from a sample | Not built. Blocks need exact sizes, and wait for the rule anyway. Their deal now comes after the stripes', so no row waits for it |

## One step after the last read

A reader that knows the early deal tallies each chunk by its runs, while the rows are in memory. One task then asks each keeper once, and has every stripe's rows, bytes and fingerprint.
For the full job, that is 600 questions where there were about 110,000. No stripe is ready before it matches its tallies.

Lists are counted only if a stripe is too large, or if there is no early deal. One large stripe used to give all new cuts. Now its excess goes to the smallest, and only those fill again.
With 9,000 near-copies in the last file of 2M rows, 24 workers shipped 678 MB where they had 1,280.

| Option | Verdict |
|---|---|
| Put each stripe's sums in the chunks' receipts | Receipts are stored, and 20,700 chunks times 1,800 stripes is too much |
| Let the tally gate only the writing of parts | Not built. Waypoints and each answer are checked against fingerprints that are known ahead. In the simulator the tally takes about a second, and the last logs end later than that |

## Loads from routed queries

These are **measured** shares of the load that each prediction puts on the wrong stripe, among 128 stripes of 2,000 lists. The truth is the calibrated rule on tens of thousands of queries.

| Prediction | Generated, 410 clusters | 60 clusters | `phrases` | `patches` |
|---|---|---|---|---|
| All stripes are equal | 0.19 | 0.22 | 0.12 | 0.16 |
| Each list's own queries | 0.13 | 0.22 | 0.11 | 0.16 |
| Those times a guess from the centroids | 0.14 | 0.17 | 0.24 | 0.21 |
| 8,192 queries, routed with a limit of 0.5 | 0.10 | 0.15 | 0.08 | 0.11 |
| **With a limit of 2** | **0.09** | **0.10** | **0.06** | **0.06** |
| With a limit of 4 | 0.12 | 0.09 | 0.07 | 0.06 |
| With the calibrated rule, which comes later | 0.08 | 0.09 | 0.02 | 0.06 |

Under `dot` a limit has no usual scale, so a fixed number of probes is used. Those 8,192 were gathered by one task, and were 14 for each of 600 workers.
Now each reader routes about 512 of its own, and keeps what they cost in each quarter of a stripe's lists. Those sums add up like counts, and serve any deal, so no vector is shipped.
The correction by the calibrated rule is gone: it had the small sample, and came after the copies.

## Placing

A hot stripe gets a copy for each 0.65 of a worker's mean load, and those copies are placed first. Cold neighbours are then placed together, the more of them the more load is shared.
At 0.65 exactly, a fifth of the workers had no hot stripe, so nothing to take over, and went idle a minute early. So if a quarter would have one, all get one. [Relief](relief.md) has the figures for four fifths.
The quarter itself is not timed. I took it since on 60 real machines about half of the workers idled for the last 40 s, while the hot copies finished.

A block is leased to a holder of the stripe with its middle key, up to an even share. So is its bundle, which is then mostly on the block's owner. Bundles stay: without them, each of a worker's 20 blocks would ask 600 readers.

## Figures

APPROX with 24 probes on 200k x 2M x 64 in 60 clusters, with 12 workers on five busy cores, and 36 stripes on scratch. Each cell is the range of three runs in turn, and the last had equal digests.
"After" has the whole new data path, so **only the copies are this change's alone**.

| Base | Program | CPU, s | Shipped, MB | Further copies |
|---|---|---|---|---|
| Shuffled | Before | 14.0-15.5 | 737-742 | 2 |
| | After | 13.3-15.0 | 623-626 | 0 |
| Sorted | Before | 15.5-17.5 | 754-773 | 4-5 |
| | After | 16.0-17.6 | 603-617 | 0 |

`simulate scale --approx` runs the real leader and workers on a stand-in with hot clusters. These are **simulated** seconds, for a fifth of the full job on 120 workers, with the store's rate in proportion:

| Lists | Queries read | Both deals | Bundles | The rule | Last read | Tally | Stripes ready |
|---|---|---|---|---|---|---|---|
| 10 | 19.7 | 20.3 | 28.5 | 79 | 240.0 | 241.2 | 242.0 |

The leader had 740 messages a second, and each worker asked 13,500 questions. That count showed that a hot stripe's copy did not fit in its worker's cohort, and asked for every chunk again. Among 24 workers, mending that cut the questions from 3,543 to 2,565.

**I gave up the run of 600 workers** after 25 minutes and about 90 simulated seconds. By then 1,800 stripes had 2,270 copies, placed within 22 s of the submit, and the leader's own functions had taken an eighth of a real core, without their libraries.

## What is left

1. **Nothing here has run on 600 machines.** The deal still waits for the slowest range of the queries, for the loads.
2. Each holder asks for each chunk by itself, which is 27,000 questions from and to each worker of the full job. Asking for a few at once [was tried](full-run-on-the-new-path.md#what-stands-in-the-way).
3. Each bundle asks every reader, and ships the queries a second time unless it is on their owner.
4. A job on kept stripes predicts its loads from the counts alone.
