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

## How far off it is

The table gives the earliest and the latest predicted end, from a fifth of the way on, as a share of the job's length.
It is one run of `python -m bench.forecast --query-rows 1500k`: 1.5M x 4M x 64 on four workers of one AMD EPYC core each,
recorded in commit `d1eb77d`.

| Job | Seconds | Error |
|---|---|---|
| Exact | 58 | -3 to +22% |
| Exact, from 10 s after a quarter of the workers are killed | 55 | -1 to +8% |
| Exact, in four passes | 80 | -33 to +4% |
| Approximate | 22 | -18 to +34% |
| Approximate, in four passes | 45 | -6 to +15% |
