# APPROX: when matches are rare

Seconds on 8 cores of a busy Xeon, one run each.

## The problem

If under 16% of the queries meet a threshold, the sample cannot vouch for a recall, and the join runs exactly. But its stripes were prepared for probing, with no rotation and no screen, so they multiplied
every pair in full. The suite `lists` has had such a cell for long, and compared it only with earlier versions. Beside EXACT it was 20 times slower, and looking for near copies is just this job.

## Options

| Prepare stripes to prune | Result |
|---|---|
| Under any threshold | Loose thresholds cost 10 to 40% more. Stripes that sieve gain nothing, since they cannot rotate |
| And do not sieve, if the threshold's squared distance is under two thirds of the median list's spread | Embeddings with common matches at a cosine of 0.8 took 8.8 against 2.0. Their lists had been trained to spill |
| The same under 0.4 of the spread | Generated rows at 0.95 took 0.69 against 0.52: their hot clusters have 8% of the rows, but 20% of the queries |
| **No sieve under 0.4 of the spread. A stripe without one tries 128 of its rows in their own lists, and prepares if under a sixteenth have a match** | Below |

The sieve changes the rows, so it follows from the lists and the threshold alone. The preparation changes only the speed, so each stripe may decide.

| Join | Threshold | Before | Now | EXACT |
|---|---|---|---|---|
| 320k x 4M x 64, generated | 0.9999 | 24.8 | 1.7 | 1.2 |
| 100k x 500k embeddings | 0.95 | 14.5 | 1.6 | 1.6 |
| The same, but half of the queries are base rows | 0.9 | 0.9 | 1.3 | |
| The first embeddings again | 0.8 | 13.9 | Unchanged | About 4.5 |

The third row is the price, and the fourth was left. Worse, the join still ran exactly, and in silence.

## A sample that grows

A sample with too few matches now asks for a revision with a larger one, as [a quarter](rule-from-a-quarter.md) that misleads does. Workers keep their stripes, and read only the queries again.
The size is aimed at 1.5 times the fewest matches that vouch for the recall. While under six are known, it grows at most eightfold. If it would pass a sixth of the queries, the join runs exactly.
Further queries without a match are dropped where they are answered, so no task holds them.

CPU seconds of self-joins of `phrases` with `--exclude-self`, on four threads of a busy Zen 5. One run each, and equal runs differed by 20%.

| Change | 350k rows at 0.9, where 1.2% match | 1M rows at 0.9, where 11% match |
|---|---|---|
| EXACT | 17 to 24 | 174 to 234 |
| Before | 17, run exactly | Refused with 8 GiB and 1 GiB of scratch |
| The sample grows, and applies the threshold | 21 | |
| Stripes outlast the revision. The first plan's name for them had lacked its format's version | 11.4 | |
| No spilling from a cosine of 0.9, so that the planner keeps no room for it | | 125 |
| Stripes prepare to prune under any tight threshold, and not only if hits are rare | | 79 |

The true recall was 0.999 and 0.988. With so few matches the margin for chance is wide, and the rule probes further than it must. At 350k, reading and coding alone take 4.5 s.
Without `--exclude-self` that table takes 8.5 s against 17.4.

Where matches stay too rare, at 0.95 and 0.99, `--approx` took 0.8 to 1.4 times EXACT's time, and 1.1 at the median of six pairs of runs. Its training and sorting into lists are then wasted.
From 500,000 queries it begins again with an exact plan, and from 30,000 if its stripes sieve under a threshold or it has passes. Below that, loading again would cost more than it gains.

I did not build the cheaper rival, which lowers the sample's threshold until it has enough matches. Its recall would be that of other pairs than the job's.

## What is left

1. A join of a few seconds that ends up exact can still take over 1.2 times EXACT's time. Only a look at the matches before the training would spare that.
2. In a self-join without `--exclude-self`, each query's match with itself fills the sample, and the recall of the other matches is hardly measured.
