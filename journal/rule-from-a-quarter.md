# APPROX: the rule from a quarter

The halved margin, the size of the sample and the merging below are overruled by [the clusters that it left short](bugs/quarter-left-clusters-short.md) and [the memory that it took](bugs/merge-of-a-quarter-past-memory.md).

Figures are measured on a Zen 5 whose cores were shared with other work, one run each, unless they are marked.

## The problem

The sample met every stripe after the last read, and all scoring waited for that: 53 s of [the full job](full-run.md). Worse, no query can be routed
without the rule, so none could be shipped while the store was still being read.

## The design

The best k / 4 rows of a quarter of the base stand for the best k of all. The quarter is one of each four consecutive pieces of at most 64 MiB, by a hash.
Chunks end at its borders, and its own are read first. A task beside each read answers the sample on that chunk: the calibrating queries on the quarter, and the
held-out ones everywhere. The rule is a finding before the tally. Only the commit waits for the check of the recall.

| Question | Chosen | Why not otherwise |
|---|---|---|
| Who answers | A step beside the reading | In the read itself, a chunk would wait in memory for the sample, which needs all queries. On the holders' logs, the quarter's rows would be loaded and coded once more, and the rule would wait for the slowest exchange |
| With what | A plain shard of the chunk | A stripe has a cell for each list, and a chunk of the full job has 1.4 rows a list. The sieve's guesses come from small shards of just the hits, for 6 µs each |
| How answers shrink | A worker's chunks share floors, so the n-th adds k / n rows | Merging at each keeper would ship a quarter as much, but needs a new kind of question. It is 7 MB a worker now |
| Where nobody reads for others: stripes of chunks, or kept ones | Blocks on stripes, with the other rows excluded | Reading the base again. Both ways give the same answers, bit for bit, so neither may leave out far lists as the sample otherwise does |
| If the quarter misleads | The task's receipt asks for a revision that calibrates on all rows | A second rule within one plan would have to tell apart every tile, waypoint and part. A revision does that already. It reads the base again, unless the stripes are whole |
| From which size | 64 GiB | It costs CPU, and gains only where workers wait for the store |

On four workers whose reads were slowed, so that 1.3M rows took until 22.5 s, the rule was known at 7.5 s, and its check ended 0.2 s after the last read. From all rows, the rule came 0.9 s after it.
Where the reading keeps the cores busy, the answers queue behind it and nothing is gained.

## Recall and cost

60,000 queries at k = 20 and a recall of 0.95, with the true recall of 4,000 by an exact join. The quarter was forced.

| Base | Recall and worst tenth, from all rows | From a quarter | Probes |
|---|---|---|---|
| `phrases`, 2M | 0.958, 0.823 | 0.958, 0.816 | 151, 165 |
| `patches`, 2M | 0.958, 0.772 | 0.961, 0.781 | 19, 27 |
| Text-like, 2.5M | 0.961, 0.851 | 0.971, 0.871 | 136, 150 |
| Generated, 2.5M | 0.966, 0.865 | 0.977, 0.886 | 59, 75 |
| 800k phrases, sorted into 64 clusters | 0.956, 0.824 | 0.967, 0.853 | 105, 141 |
| 38,000 groups of 21 near copies, scattered | 0.988, 0.886 | 0.996, 0.958 | 3.5, 17.5 |
| The same, each group in one place | 0.995, 0.948 | 1.000, 1.000 | 6, 150 |

These figures are from before the two changes below. No mean fell, and no worst tenth by over 0.007. Ordinary data took 1.1 to 1.4 times the probes. I expected that to shrink with a larger sample, which was wrong. Near copies are the weak point, as expected: where the quarter has fewer than k / 4 of a query's copies, it learns from far rows.
So there are three guards, and none can cost recall:

- The planner glances at eight stretches. If most rows have their nearest one in their own stretch, it uses the whole base.
- A quarter that finds no rule is distrusted, and does not make the join exact.
- The check also learns a rule from the held-out queries. If the quarter's meets 1.5 times the rows, and that costs more than beginning again, it is distrusted.

It was hard to make a quarter that loses recall. I put two copies of each query into it, and none elsewhere. Its limits were then useless, but the second round's reach
comes from geometry, and under cosine the recall was still 0.986. Under dot it fell short, and the check caught that.

## Why it probed too far

On 60 workers (12M x 150M generated rows in 410 clusters, 16,753 lists) all rows gave 35.3 probes and a held-out recall of 0.962. The quarter gave 56.7 and 0.975, and 1.57 times the pairs.
Once rows sought their lists, it was 36 probes and 0.969 against 42 and 0.977. No fleet has run the cure yet.

I saved the answers of 16,384 queries, calibrated on some, and measured on the true 20 of the others. To have that job's density on one machine, I drew 150M rows like its own, and kept only the queries' best and one in 50 of the rest.
Five of the *true* 20 overshot just as the quarter's five did, so the floors and the sieve's margin were innocent. Without the raises for clusters, the gap on 4M generated rows fell from 1.18 to 1.03.

The cause is the margin for chance of a **small group**. Each cluster with 16 sampled queries must show the recall plus three standard errors. With five matches a query, that asks most of them for a recall of 1 or more, so they go to the furthest
match that they have. A larger sample only makes more such clusters. It is worst where rows descend to their lists, which leaves a few matches very far down the ranking.

| Option, for clusters and doubtful queries | Pairs over those from all rows: 4M generated | `patches`, 768 queries |
|---|---|---|
| As it was | 1.18 | 1.56 |
| The best 10 of the quarter | No gain, and `phrases` went from 1.06 to 1.22 | |
| Subtract the variance that comes from having five matches | 1.04 | 1.38 |
| Half the standard error, for clusters alone | | 1.64 |
| **Half the standard error** | 1.02 | 1.07 |
| A third of it | 0.99, but 14 clusters of 105 under 0.945, where all rows leave 6 and a half leaves 5 | |

So a group gets about the margin that it would get from all rows: its error is scaled by the root of its matches over k, or over 20 at most. That is a weaker promise for one cluster, of 1.5 standard errors. The mean keeps its whole margin.

## The check must confirm the rule

A flattering quarter gave a true recall of 0.944. Its 272 held-out queries measured 0.930, which did not prove a shortfall, so it was committed. Allowing one standard error for three still let 0.935 pass about every other time (estimated). Now they must measure the recall itself. Three things keep sound jobs from beginning again:

- A sample on a quarter has at least 2,048 queries, and 7,040 at a recall of 0.99. With 2,048 there, `phrases` would begin again in 3% of its jobs.
- One in four is held out at any size: 2,048 of the full job's, not 1,024.
- Last of all, every limit rises until the sample shows 3.75 standard errors over the recall. With 3, `phrases` would begin again in 0.7% of its jobs.

Both changes together, as means of two to eight rules. The chance to begin again is projected from each rule's true recall and the held-out queries' standard error.

| Base, sample | All rows: probes, recall | Quarter before | Now | Pairs now, over all rows' | Begins again |
|---|---|---|---|---|---|
| 150M in 410 clusters, descended, 8,192 (five of the true 20) | 39.0, 0.965 | 58.0, 0.977 | 41.3, 0.968 | 1.06 | 0.00% |
| The same, sought | 38.0, 0.971 | 44.4, 0.978 | 37.3, 0.969 | 0.98 | 0.00% |
| 4M in 410 clusters, 8,192 | 47.3, 0.969 | 56.2, 0.979 | 48.9, 0.971 | 1.03 | 0.00% |
| Text-like, 8,192 | 96.2, 0.954 | 99.0, 0.958 | 97.6, 0.957 | 1.02 | 0.00% |
| `patches`, 8,192 | 13.3, 0.956 | 15.6, 0.960 | 15.2, 0.959 | 1.13 | 0.01% |
| `phrases`, 8,192 | 121, 0.953 | 128, 0.957 | 130, 0.957 | 1.07 | 0.18% |
| `phrases`, 2,048 | 135, 0.956 | | 151, 0.961 | 1.11 | 0.15% |

At a recall of 0.99, real data takes 1.15 to 1.26 times the pairs, for 0.992 in place of 0.991. The check is still a measurement: a quarter that flatters by 0.006 passes 2,048 held-out queries less than once in 100, but 512 about once in 10 (projected).

## What it costs a worker of the full job

One thread answered 7,216 queries on 590,000 rows, and 973 on 2.5M, at 256 dimensions and a load of 75 on 32 threads.

| CPU seconds | Text-like | Generated |
|---|---|---|
| Chunks of 7,000 to 14,000 rows | 14.7 | 14.3 |
| Of about 24,000 | 11.7 | |
| Those, with narrow codes once there are floors | 10.7 | 8.4 |

Twice the held-out queries should add about 2.5 s to that. The aim was 8 s. By the profile, about 4 s are the int8 products themselves, and much of the rest is fresh pages for each chunk. It should all fall in the time that the worker waits for the store.

## What is left

1. Reuse the pages of a chunk and its shard, and leave out the copy from the product.
2. A revision for a distrusted quarter could keep the readers' products, which would spare a second read.
3. Findings still arrive in the order of their steps. The tally therefore waits for the rule, which matters only if the quarter takes longer than the rest of the reading.
