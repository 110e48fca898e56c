# Scoring while workers are lost (overruled in part by [churn](churn.md) and [one rule for copies](relief.md))

Under churn a worker now has two blocks, and one rule gives further copies.

## The problem

After a quarter of 285 machines was lost, nothing was scored for 27 s. Nearly every block needs some lost stripe, so the few open ones soon all wait.
Under churn, each death caused three loads of stripes where two would do, and blocks outlasted their owners.

## Each change by itself

| Change | Run | Before | After |
|---|---|---|---|
| Visit whole stripes first | Simulated: 16 workers, one copy, 22 s of reading again. Undisturbed 149 s, ideal 158 s | 182 s | 185 s |
| Also begin further blocks, in half of the plan's spare memory | The same, with six more on each worker | 185 s | 172 s |
| Lost copies go to the quickest workers | Simulated: 32 unequal workers lose a quarter, mean of eight seeds | 182 s | 175 s |
| Also ease burdens from 1.03 times the mean. Dropped | The same | 175 s | 174 s |
| A busy holder that ends no tile is a straggler | Simulated: one of 32 turns ten times slower, and others take over all its tiles | 192 s | 163 s |
| A repair waits a second, once a replacement has come that soon | EXACT, one of eight real workers replaced every 2 s | 49 loads | 30 |
| Under churn, a worker has one block at a time | The same every 0.5 s, with the change above | 1% scored in 94 s | 46% in 99 s |
| It stays so until few blocks are lost | The same | 46% in 99 s | Done in 101 s |

Putting waiting blocks on scratch would need no spare memory. It was not built, since a span's state in mid-round has no stored form.

## Against the ideal

Eight workers in pairs on four cores, and a base of 2M x 64. Ranges are of three runs on an EPYC, without the last change. Eight clusters shared that machine and ended at
different times, which explains the ratios under 1. Starred figures are single runs on a busy Xeon. Every finished run had the right digest.

| Fault | EXACT | APPROX | EXACT in passes | APPROX in passes |
|---|---|---|---|---|
| A quarter lost at 80% | 0.83-0.88 | 0.92-1.15 | 0.90-0.93 | 1.01-1.05 |
| A quarter ten times slower | 0.90* | 0.84-1.00 | 0.81-0.84 | 1.07-1.25 |
| A worker replaced every 2 s | 0.93-0.95, two runs | 1.14-1.28; 1.43* | 0.98-1.16 | 1.26-1.31 |
| Every 0.5 s | About 4*, by an earlier undisturbed run | Unfinished at 3.5 | 2.4-3.4 | 3.2, 3.3, and once unfinished at 3.5 |

The last row misses the goal of 3. A worker there has two core-seconds to live, and spends about half on its stripes and its share of the queries.
APPROX does not get past its sample, probably since all those answers must be alive at once. In passes they are in the store.
