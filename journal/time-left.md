# The timeline, and the time left

## The problem

In 0.2.0 the time left was the rate of finished tasks, weighted by their predicted seconds. It did not exist before
scoring, and knew nothing of loading. In a job of 21 minutes it read 11 hours, and later 38 s with two minutes to go.
With the store hung, the job said "scoring: 22%". And a slow job's report did not say where its time had gone.

## Where the time goes

Timers around each kind of work were ruled out on paper: they touch every part of the worker, and overlap. A worker sends
five running sums instead: its time, the CPU time of the transport's thread, that of all other threads, and how long a
call to the store or the disk was under way. The leader takes differences, so a lost heartbeat loses nothing. CPU time
counts first, and only idle cores are put down to the disk or the store.

The cost of this is that a full link shows as waiting, since only the network's CPU time is seen. So does a machine
whose cores are taken by others.

## The time left

It is the longest path through the steps. Each kind of step has a pace: the workers' seconds spent, over the seconds
predicted for the work done. Counting in workers' seconds makes a loss show at once. Blocks finish in bunches, so the
pairs in the heartbeats stand for those under way.

Each row adds one change to the row before. The figures are the earliest and the latest predicted end, from a fifth of the
way on, against the job's length. All are single runs on four workers of one core, on a new cluster, at 64 dimensions.

| Change | Queries x base | Exact | `--approx` | Exact, in passes | `--approx`, in passes |
|---|---|---|---|---|---|
| The pace outweighs the plan after 1% of a step. Passes were still stripes of chunks | 1M x 3M | -1, +28% | -17, +83% | -1, +28% | -13, +15% |
| After 0.2%. Passes became two sweeps, each with the prediction for both. Shared cores | 600k x 3M | 0, +155% | -5, +57% | -4, +633% | -6, +254% |
| The sweeps share the prediction, and the second starts at the pace of the first. Shared cores | 600k x 3M | | | -24, +135% | -29, +4% |
| The second sweep's own pace needs 10% of a step | 2M x 3M | -2, +14% | -35, +24% | -28, +1% | -13, +2% |
| A pace needs about a second. An exact job's second sweep is sqrt(S - 1) times its first, for S stripes, and was sqrt(S) - 1 | 2M x 3M | -1, +9% | -13, +23% | -7, +37% | -5, +8% |
| The cube root of S - 1, which fitted the jobs so far. Checked on another size | 1.5M x 4M | -3, +22% | -18, +34% | -33, +4% | -6, +15% |

With a quarter of the workers killed, every run was within 8% from 10 s after the loss.

## What still misses

- **An exact job's first sweep says little about its second.** The first meets each query's own stripe, where nothing is
  pruned, and how much the second prunes depends on the data. No exponent held both ends on all three sizes. The error is
  gone once the second sweep has begun, here at 29% of the job.
- **Before a step has begun there is only the plan.** Its cost of shipping is that of a virtual network, and on loopback
  it predicted up to 3.7 times the real loading. That is the +34% of the approximate job, which loads for 8 of its 22 s.
  Stripes all become ready at about the same time, so their number gives no earlier sign.
- **The plan assumes no pruning** until the cluster has run a job on that base. Here that is ten times too long, for the
  first seconds of scoring.

## At full size

Both runs of the full job showed 3% until nearly half of their time had gone. Each cause below has a scripted test, but the changes have not run at that size.

| What was shown | Cause | Change |
|---|---|---|
| 3% after all the reading | Each read was planned at 0.05 s | A table takes its bytes over the store's speed. That is a fifth of the full job on a new cluster, and more once the store is known |
| Up to 20,000 s left | The counts for the early deal wait for reads, and gave their pace to the final counts | A step that overlaps another has no pace |
| 50 to 110 s left, for over 400 | While a lost stripe was loaded, scoring counted and its time did not | Neither counts |
| Under 3 s left for two minutes | The last blocks had more pairs than were predicted | From then on, the rate at which blocks finish |

On one machine, APPROX in passes was up to 44 to 64% late. Its second sweep was taken for a third of the scoring, and took 4 to 20% in four jobs. It now counts for 15%.
Progress can still fall at a takeover, since no record has it.

## How far off it is

The table gives the earliest and the latest predicted end, from a fifth of the way on, as a share of the job's length.
It is one run of `python -m bench.forecast --query-rows 1500k`: 1.5M x 4M x 64 on four workers, each with one core of a busy Xeon,
at commit `444d2f3`.

| Job | Seconds | Error |
|---|---|---|
| Exact | 49 | -1 to +14% |
| Exact, from 10 s after a quarter of the workers are killed | 62 | -2 to +11% |
| Exact, in four passes | 55 | -33 to 0% |
| Approximate | 15 | -1 to +11% |
| Approximate, in four passes | 24 | -18 to +24% |

## Where all blocks are open at once

In the full job on 356 workers, the progress stood at 95.9% for 100 of the 380 s of scoring. There were 12% more pairs than predicted, since probed lists are larger than the mean, and the further rounds and the writing all came after them.
Under an elevator, a block's pairs now count for four fifths of it, and its receipt for the rest. The share is fitted to that one run.

After a takeover the progress fell from 96% to 23%, since hardly any block had a receipt, and a new leader ignored the pairs in each worker's first heartbeat. It now counts them in a plan of one pass. Those of lost workers are missing.
