# Scoring from scratch, and hundreds of uneven machines (overruled in part by [one rule for copies](relief.md) and [sweeps](sweeps.md))

Its rules for copies have been replaced, and a join of many queries fetches no single values.

Figures are single runs of APPROX on machines of one core and 4 GiB, with a build that also logged a trace.
[docs/performance.md](../docs/performance.md#clusters) has the current ones.

## A worker's share of the full job

A tenth of the full job has a tenth of the rows in each cluster, so its queries meet too few pairs. For these runs the generator was
changed to make 410 clusters, one of them hot, so that a query meets as many pairs as it will at full size. The job was 12M x 150M x 256,
on 82 workers with MinIO on 18. The slowest plain reader needed 272 s, and the median one 197 s.

| Design | Seconds | Scoring |
|---|---|---|
| Before | 694 | 431 |
| Hot stripes are copied during the reading, values are fetched in order of row, the sieve counts by bit planes, and floors are merged before tiles leave. 2 copies | 490 | 228 |
| Bounds are tightened before values are fetched. 1 copy | 488 | 213 |
| Four slots are gathered at once, queries are bundled, and blocks run twice only while most workers idle. 20 workers fell silent as scoring began | 558 | 309 |

The last run began to score at 249 s and stalled for 64 s. Without the loss it was heading for about 436 s, so the loss cost about 1.28x.

The changes were separated on one machine, with one cluster of that shape:

| Change | Core-seconds |
|---|---|
| Before | 41 |
| Values are fetched in order of row, with a checksum for each KiB | 33 |
| Bit planes, and merged floors, which cut the candidates from 1.63M to 1.41M | 27 |

Tighter bounds then halved the rows that are fetched.

Three things did not pay. Copying hot stripes early balanced the workers, but was no quicker until the fetches were cheap. A first round
at home for the sample gained nothing. Changing the planner's regret did not make it choose one copy.

## 0.39 of the full job, on 319 workers

This was 46.8M x 585M x 256 from the unchanged generator, with MinIO on 128. A few of the machines were 4 to 10 times slower than the rest.

| Design | Seconds | Reading ends | Scoring begins | Scoring |
|---|---|---|---|---|
| As above | 568 | 209 | 344 | 222 |
| A swamped reader gets no more chunks, a late stripe is copied once, and a holder that falls behind shares its stripes | 503 | | 299 | 202 |
| Up to 16 slots gathered at once, and 16 small tiles under way in place of 4 | 506 | 223 | 292 | 212 |

In the first run, two slow machines drew out the scoring by 66 s, and copies of late stripes made more stripes late, about 300 times.

The last run's sample took 12 s, so the small tiles stay. The deeper gathering was dropped: answers to probes queued behind rows, and two
slow but sound workers were made to sit out. Counting the lists then took 21 s.

The time between the end of the reading and the first block is still the largest loss, at 70 to 90 s. While scoring, workers idle for
over a third of the time.

## Short jobs on 319 workers

The large job took 82 s with the planner's two copies, which shipped 259 GB, and 68 s with one, which shipped 159 GB. The first of these
lost a machine as it began. The lists are trained after 8 to 11 s, which the store's 37 s do not hide. The planner prices messages too
low on these machines: it predicts 7 s for the test job, which takes 25.

## The store

Two of 450 machines were taken away during these runs. MinIO with sets of two drives refuses writes once one is gone, so use three or four.

## Whole jobs with a quick store

The machines and the test job are those of [the large fleets](large-fleets.md#the-figures-on-100-and-978-workers).

MinIO ran on 128 machines. Each figure is one run, at commits from `42192df` to `0a47708`, with a trace logged. The store's time is that
of the slowest of 319 plain readers (`bench/read_once.py`).

| Job | Workers | Seconds | The store's time | Shipped, GB | `explain` |
|---|---|---|---|---|---|
| The test job, `--approx` | 99 | 33 | | 44 | 21 |
| `index` of its base | 99 | 24 | | 15 | |
| `--approx` with that index | 99 | 31 | | 27 | |
| The test job, `--approx` | 319 | 25 | 5.7 | | 7.3 |
| 46.8M x 585M x 256, 647 GB, `--approx` | 319 | 503 | | 1,400 | |

The last job read its inputs once,
kept only codes in memory, and reached a recall of 0.954 on its own sample. Its rows were not checked.
