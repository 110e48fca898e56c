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

The third row is the price, and the fourth is left. Both would go if stripes were prepared again once the sample has spoken. That needs their values in memory a second time, and a step of its own, and was not built.
