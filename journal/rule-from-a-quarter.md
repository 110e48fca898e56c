# APPROX: the rule from a quarter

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
Where the reading keeps the cores busy, the answers queue behind it and nothing is gained. No fleet has run this yet.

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

No mean fell, and no worst tenth by over 0.007. Ordinary data took 1.1 to 1.4 times the probes. Some of that buys recall: five rows a query tell less than twenty, so the
margin for chance is wider. It should shrink with the full job's sample, which is eight times as large, but that is not measured. Near copies are the weak point, as expected: where the quarter has fewer than k / 4 of a query's copies, it learns from far rows.
So there are three guards, and none can cost recall:

- The planner glances at eight stretches. If most rows have their nearest one in their own stretch, it uses the whole base.
- A quarter that finds no rule is distrusted, and does not make the join exact.
- The check also learns a rule from the held-out queries. If the quarter's meets 1.5 times the rows, and that costs more than beginning again, it is distrusted.

It was hard to make a quarter that loses recall. I put two copies of each query into it, and none elsewhere. Its limits were then useless, but the second round's reach
comes from geometry, and under cosine the recall was still 0.986. Under dot it fell short, and the check caught that.

## What it costs a worker of the full job

One thread answered 7,216 queries on 590,000 rows, and 973 on 2.5M, at 256 dimensions and a load of 75 on 32 threads.

| CPU seconds | Text-like | Generated |
|---|---|---|
| Chunks of 7,000 to 14,000 rows | 14.7 | 14.3 |
| Of about 24,000 | 11.7 | |
| Those, with narrow codes once there are floors | 10.7 | 8.4 |

The aim was 8 s. By the profile, about 4 s are the int8 products themselves, and much of the rest is fresh pages for each chunk. It should all fall in the time that the worker waits for the store.

## What is left

1. Reuse the pages of a chunk and its shard, and leave out the copy from the product.
2. A revision for a distrusted quarter could keep the readers' products, which would spare a second read.
3. Findings still arrive in the order of their steps. The tally therefore waits for the rule, which matters only if the quarter takes longer than the rest of the reading.
