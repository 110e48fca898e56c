# Dealing stripes from samples

This code is in the history, and not in the tree. [The data path](data-path.md) says why, and how to bring it back.

## The problem

In [the full job](full-run.md) the lists were known at 46 s, but stripes began to fill at 177 s. After the last read came three more steps: the counts of all lists, the final deal, and the tallies of the split lists.
They took 64 s, or 17 with prefetching. Relief then made 909 further copies of stripes, each only once it was late.

The plan was to cut the stripes by the training sample, and to delete all counting for joins.

## The training sample is too small

It has 34 rows a list, and a plan has room for stripes of 9/8 of the mean. These are **measured**: the true rows of the largest stripe over the mean, if 3,000 lists are cut by that sample. The full job has 10 lists in a stripe.

| Lists in a stripe | 4 | 10 | 20 | 35 | 90 |
|---|---|---|---|---|---|
| Generated, 3M rows in 410 clusters | 1.26 | 1.19 | 1.13 | 1.08 | 1.04 |
| The same, sorted | 1.61 | 1.37 | 1.36 | 1.39 | 1.17 |
| Text embeddings (`phrases`) | 1.37 | 1.29 | 1.21 | 1.16 | 1.07 |
| The full job's own 53,027 lists | | 1.41 | | 1.19 | 1.10 |

The sample also has no ids or carried columns, so it knows nothing of bytes.

| Option | Verdict |
|---|---|
| Cut by the training sample, with room for stripes of 1.5 times the mean | Not built. The full job barely fits in one pass, and a holder keeps whole stripes in memory. Sorted bases and uneven rows would still need the counts, so nothing could go |
| The same, but budget by worker and place by size | Not built. Sizes are known only after the stripes are placed, and it needs the same fallback |
| Read a second sample of 4,000 rows a stripe during the training | Not built. It is about 15 s sooner than the first chunks (**estimated**), but the queries are read in that time, so no row waits. A small job would read half of its base twice |
| **The first chunks are the sample** | Kept. They are now counted while the queries are read, and not after those are dealt |
| Deal the queries from a sample | Not built. They are read first, so their deal hides behind the base's reading. Blocks would need a fallback too |

## One step after the last read

A reader that knows the early deal tallies each chunk by its runs, while the rows are in memory. One task then asks each keeper once, and has every stripe's rows, bytes and fingerprint.
Lists are counted only if a stripe is too large, or if there is no early deal. So that task gathers in rounds, and the tasks that add up counts run on demand.

For the full job, that is 600 questions where there were about 110,000, and one finding where there were two. The checks are the same: no stripe is ready before it matches its tallies.

| Option | Verdict |
|---|---|
| Put each stripe's sums in the chunks' receipts | Receipts are stored, and 20,700 chunks times 5,400 stripes is too much |
| Holders report their fingerprints, and the leader adds them up before the commit | Not built. Waypoints, working files and each answer are checked against fingerprints that are known ahead. A stripe that is too large must be known before blocks begin, too |
| Further findings that do nothing if the stripes fit | Each would cost every job a pass down the relay tree |

## A stripe that comes out too large

One such stripe used to give all stripes new cuts, and the base was shipped twice. Now its excess goes to the smallest stripes, and only those fill again. All are still cut anew if over half would change, if bytes are uneven, or if there are several passes.

## Loads from a routed sample

Copies were planned from each list's own queries, times a guess at their probes from the centroids. The deal now routes the calibration's sample of the queries, by a rule with a limit of 2 for every list.
These are **measured** shares of the load that each prediction puts on the wrong stripe, among 128 stripes of 2,000 lists. The truth is the calibrated rule on tens of thousands of queries.

| Prediction | Generated, 410 clusters | 60 clusters | `phrases` | `patches` |
|---|---|---|---|---|
| All stripes are equal | 0.19 | 0.22 | 0.12 | 0.16 |
| Each list's own queries | 0.13 | 0.22 | 0.11 | 0.16 |
| Those times the guess, as before | 0.14 | 0.17 | 0.24 | 0.21 |
| Routed with a limit of 0.5 | 0.10 | 0.15 | 0.08 | 0.11 |
| **With a limit of 2** | **0.09** | **0.10** | **0.06** | **0.06** |
| With a limit of 4 | 0.12 | 0.09 | 0.07 | 0.06 |
| With the calibrated rule, which comes later | 0.08 | 0.09 | 0.02 | 0.06 |

So on real data the old guess was worse than none, and called for 11 to 13% more copies where none were needed. A fixed number of probes gave 0.14 on the first set and on `patches`, since hot queries probe further.
It is used under `dot`, where a limit has no usual scale. How many copies a load gets is unchanged: one for each two mean stripes, which in the full job is more than one for each 0.65 of a worker's load.

## On one machine

APPROX on 100k x 2M x 64, with 24 workers of one thread on four cores, and one copy of 72 stripes. Each cell is the range of three runs in turn, with equal digests.
The machine's load was 120 to 180 on 32 cores, so **only the bytes and the copies are sure**. The base with a new topic has 9,000 near-copies of one row in its last file.

| Base | Program | CPU, s | From the last read to the last stripe, s | Shipped, MB | Further copies |
|---|---|---|---|---|---|
| Shuffled, in memory | Before | 10.2-17.4 | 0.95-1.93 | 663-666 | 3 |
| | After | 8.7-14.1 | 0.88-1.38 | 619-623 | 1 |
| Sorted, in memory | Before | 10.5-13.9 | 0.97-1.50 | 648-676 | 11-12 |
| | After | 9.1-12.1 | 0.83-1.14 | 641-651 | 8 |
| Shuffled, on scratch | Before | 13.1-14.4 | 0.71-1.18 | 695-698 | 4 |
| | After | 14.0-15.9 | 0.87-1.12 | 646-648 | 1 |
| Sorted, on scratch | Before | 14.8-17.4 | 1.06-1.63 | 672-700 | 9-12 |
| | After | 16.2-19.5 | 1.16-1.99 | 667-684 | 6-10 |
| A new topic, on scratch | Before | 18.1-20.8 | 1.79-2.40 | 1,277-1,289 | 10 |
| | After | 15.1-16.2 | 0.46-0.77 | 677-679 | 2 |

On scratch, "after" also searches whole stripes in memory, which came in at the same time. So its CPU there is not this change's alone.

The routed sample's own gain is the 7% of the bytes on the shuffled base, and the mending's is the last two rows. **The single step shows no gain at this size**: counting hides behind the building of the stripes.

## What is left

1. **Nothing here has run on a fleet.** I **estimate** the early deal at 80 to 90 s in the full job, and about 3 s for the tallies, beside the building of the stripes. The question to each keeper names every run, which is 110 kB there. It could name the early deal instead.
2. **A sorted base has no early deal**, so it is shipped after it is read, as before. Neither sample is near enough. Stripes that may be searched in pieces would lift that, and would let the training sample serve all jobs.
3. The early deal still waits for the slowest range of the queries, for their loads. It could go first, with the loads following.
4. The sample has at most 8,192 queries, which is about 23 visits for each of 5,400 stripes. Cold stripes lean on the counts. Routing a larger one needs a step of its own.
5. Relief is unchanged. One rule for further copies needs each worker's seconds of work left.
6. **The simulator's `LossesCostLittleMoreThanTheirShare` fails**, and should come first. With one worker of 32 at a tenth of its speed, its seed takes 162 s against 137 undisturbed, and the bound is 156.
   Over six seeds, undisturbed jobs fell from 157 to 149 s on average, and those with the slow worker went from 160 to 162. Two of the six now pass the bound, where none did. The cause is not known.
   `simulate scale --workers 32 --queries 200000 --link inf --store inf --store-requests inf --message-cost 0 --only "one is 10x"` shows it.
