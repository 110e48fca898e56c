# Training the lists as a tree of tasks (overruled in part by [zones](approx-zones.md))

There may now be over 65,536 lists, and most rows seek theirs.

One task used to gather the whole sample and cluster it. For 12,223 lists of 256 dims the fleet waited 15 s for that, and
at 50 MB/s about 8 s of it would be the gathering. At 65,536 lists the task needed 4 GB, which alone refused the job on machines of 3.1 GiB.
Every worker was also charged 32 bytes for each value of the centroids, or 537 MB.

Figures are from a shared Zen 5 at twice its capacity, so counts are steady and times are not. Nothing here ran on real machines.

## The steps

| Step | Tasks | Needs |
|---|---|---|
| Find the top | 1 | At most 16,384 rows, picked by a hash of their positions |
| Sort the sample | Up to one for each branch | The top, and a share of the sample |
| Grow | 16 to 64 branches | Its rows |
| Link | The same | Its rows, and every branch's leaves |
| Settle | The same | The mean of the rows that each branch sends to each of its leaves |
| Describe | The same | Its rows, and the final tree |
| Join | 1 | The branches and their tallies |

They are ordinary steps with products in memory, so the cluster needed no new mechanism. A sample of up to 128 MiB (later [128](job-start.md#what-is-left)) and 4,096
lists is still one task. No branch trains on more than three times the mean's rows, however skewed the base is; the heaviest
measured was 2.1 times. That bound let the largest bases have their full 34 rows a list, where 1 GiB had left them 16.

The sizes of lists in the sample guarantee that a query meets k rows. So they must be counted with the final tree, which is
why describing is a step of its own.

## What a cut between branches costs

Pairs a query at recall 0.95, with the same number of probes for all of 3,000 queries, k=20, on at most 700,000 rows.

| Set, lists | One task | Grown and linked | And settled once | Twice |
|---|---|---|---|---|
| `patches`, 2,000 | 10,452 | 10,779 | **10,427** | 10,370 |
| `patches`, 8,000 | 4,737 | 4,999 | **4,783** | 4,756 |
| `words`, 1,500 | 57,811 | 60,068 | **58,685** | 58,899 |
| `words`, 3,000, with an index's effort | 41,563 | 44,703 | **42,259** | 41,134 |
| `tallyway64`, 8,000 | 3,221 | 3,317 | **3,240** | 3,204 |

Links alone lose 3 to 8%, because a leaf then stays the mean of its own branch's rows. One pass across the branches brings
that to under 2%, and a second, tried in one process and without rounding, would cost two more steps. At recall 0.8 the loss is larger, up to 7% with an index's effort.
Sharing no leaves while a branch grows saved little time, and cost another 3%.

## Fewer bytes

- **On the wire and in an index**, a leaf is its offset from its node, in steps of a 32nd of the way to its neighbour. An offset
  takes one byte, or three if it must. With nodes and links that is 1.2 to 1.9 bytes a value, and less the more leaves a node
  has. The table above includes this rounding. Plain float16 or int8 was ruled out on paper: a tight cluster far from the origin
  would collapse to a point.
- **In memory**, the tree and the router now share one copy of the centroids. The largest part was unexpected: nodes share
  leaves, so their packed codebooks were 3 to 19 times the centroids. A worker now keeps a 48th of its memory in them, and
  packs the rest anew for each use, with the same result. At 65,536 lists the charge is 8 bytes a value and 65 MiB, or 202 MB.

## One process

Branches repeat some work, and each step ends in a wait. Seconds from the sample to the lists on `patches`, three runs each, on 6 threads:

| Lists | One task | Four branches at once | Eleven at once |
|---|---|---|---|
| 2,000 | 0.5 to 0.7 | 1.2 to 1.5 | 0.9 to 1.1 |
| 8,000 | 1.7 to 2.1 | 2.4 to 2.8 | 2.2 to 2.3 |

Eleven at once raised the least memory for that join from under 1,200 to 1,528 MiB, so a worker runs an eighth of the branches at once.

Branches first began at 48 MiB, which caught most jobs on one machine. Index builds of `tallyway64` took 2.7 to 3.2 s, against 2.25 s in one task, and those of `tallyway256` 3.5 against
2.2 to 2.5. The limit cannot follow the fleet, since the lists must not, so it rose to 128 MiB. That should cost a fleet of one-core machines a few seconds on bases of a few GB, which was not measured.

## What failed

- Describing by equal shares of the sample looked better balanced. But each share then meets every node and packs them all,
  which took as long as growing and linking together.
- The top was first a tree like any other. On tight clusters it has two levels, the branches were put under one root all the
  same, and rows reached other branches than they had trained. A test of balance at a tightness of 1e-7 found that.

## Filters that follow the files

The sample's runs were evenly spaced, and moved to the next cut of a file. With 64 runs and 64 files in order of hour, a filter on the hour
dropped every row of them, and the base got one list. Under a filter, each run now starts at a hashed place in its gap. Without one, runs
still start at cuts, which are cheaper to read.
