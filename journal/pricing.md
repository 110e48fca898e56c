# Pricing the search

`explain` gave the full job 16 minutes on 600 one-core workers, where a rehearsal projected 8. Its errors also chose layouts: with a slow store, the large job took two copies.

| Cost | Was | Is | From |
|---|---|---|---|
| A centroid, for a query | 8 pairs | 2.5 | 2.9 ns among 47,442 lists of 256 dims |
| A sieved pair | 1 | 0.35, and 1,500 for each neighbour | An estimate, held against two joins below |
| The sample | Every query meets every row | Only the held-out ones do | 1.5 core-seconds, where 4 were charged |
| Bytes shipped | Floats | Packed floats, and sketches | Their sizes |

Single runs on a busy Xeon, but for the last. Seconds are those of scoring.

| Job | Measured | Was | Is |
|---|---|---|---|
| 320k x 4M x 256, generated, 4 threads | 3.6 | 6.7 | 4.9 |
| The same in six clusters | 35 | 6.7 | 4.9 |
| 350k x 2M text embeddings | 12.5 | 7.5 | 5.4 |
| The large job on 285 machines | 11 | 15 | 8.6 |

**The middle rows got worse.** They probe 239 and 158 lists, where the model assumes clear clusters, and the old overcharges hid some of that. With their true pairs, its arithmetic gives about 31 and 25 s.
The full job is now predicted to take 468 s, which is not measured. A shipped byte still costs what it does in a tunnel, about nine times its price on one machine.

## Against the real runs

Given each store's rate, `explain` was always too hopeful. Its work was about right: it gave the first full run 328 s of scoring, and the mean worker computed or waited for its disk for 338.
But scoring lasted 1.4 to 1.9 times the prediction in every run, since it ends with the slowest worker.

| Term | Verdict |
|---|---|
| The slowest of N workers takes 1 + 0.14 sqrt(2 ln N) times the mean. That applies to all but the store's time | Kept. 0.14 is the median over eight runs on 12 to 599 workers, which gave 0.12 to 0.37 |
| Readers that keep their rows on scratch wait for the training | Kept. It adds about 5 s to the full job, and changed none of 162 layouts |
| A commit takes 0.5 ms for each part | Kept: 9 s, where the two full runs took 13 and 12 |
| Listing and opening files | Left out, since stated sizes have no files. It took 30 s of the full job |

The first and third are added after the layout is chosen, so they change no plan. Seconds, with `--store-speed` as in the third column:

| Job | Workers | GB/s | Measured | Was | Is |
|---|---|---|---|---|---|
| The full job, first run | 599 | 4.7 | 1,326 | 716 | 910 |
| **Its second run, which came after the constants were fixed** | 600 | 6.9 | 804 | 601 | 794 |
| 0.39 of it, by an earlier program | 319 | 3.1 | 503 | 374 | 458 |
| A tenth | 60 | 0.98 | 367 and 351 | 299 | 354 |
| The large job | 285 | 0.98 | 118 to 140 | 104 | 111 |
| | 100 | 0.47 | 225 and 247 | 222 | 237 |
| | 12 of 8 cores | 0.66 | 172 | 162 | 170 |
| The same, EXACT, with that run's own `--core-speed` of 14,000B | 100 | 0.98 | 468 | 357 | 472 |

The rates 6.9, 3.1 and 0.66 are the runs' own. All rows are within a third, but only the second is a test, and **there two errors cancel**: loading took 430 s for a predicted 293, and scoring 362 for 492.
These are further off:

- EXACT with no `--core-speed` assumes no pruning, and gives 11,500 s for those 468.
- Eight workers on one machine take 6 s for 320k x 4M x 256, and are predicted to take 19, where it was 15. Their bytes are priced as in a tunnel.
- Earlier programs took 796 s for the large job on 25 workers in two passes, and 33 and 25 s for the test job on 99 and 319. Today's plans are predicted at 377, 15 and 12, and have not been run.

## On the new data path

`explain` gave the full job on 356 workers 917 s, with 757 of scoring. It took 662, with 380. The tenth on 60 workers scored for 75 s, where 119 were predicted.

| Cost | Was | Is | From |
|---|---|---|---|
| A sieved pair, in whole ones | 0.35 | 0.22 | 135 s of a worker's for 416 billion pairs, on Zen 5 |
| Routing a query of the full job | 205 µs | 50 | Through zones it weighs about 8,000 centroids, and 80 for each probe. Routes of 16 to 95 µs were measured |
| The slowest of 356 workers, under an elevator | 1.48 times the mean | 1.14 | Workers idled for 5% of the full job's scoring, and for 20% of the tenth's. The spread of 0.04 is fitted |

| Seconds | Store, GB/s | Measured: before the scoring, scoring, all | Was | Is |
|---|---|---|---|---|
| The full job on 356 workers | 7.5 | 260, 380, 662 | 269, 757, 1,031 | 269, 388, 661 |
| The same, if the store's speed is not given | | | 156, 757, 917 | 156, 388, 548 |
| A tenth on 60 | 1 | 222, 75, 307 | 194, 119, 314 | 194, 75, 270 |
| The full job on 600, **not run** | 6.9 | | 277, 439, 723 | 277, 219, 502 |

**The constants come from these two runs, so neither is a test**, and errors cancel in both:

- The model expects 62 probes and 1.74M pairs a query, where the full job had 39 and 1.23M. It has no price for the 47 s that the hosts stole from each core.
- It still charges the routing and shipping of queries to the scoring. That was right for the full job, whose rule came with the last read. The tenth had 50 s to hide them in.
- The commit is priced at 4 s, and took 22.
- A cluster that has run the job learns a speed from its pairs, which the sieve's price then discounts again. By hand, that gives about 240 s of scoring for the 380. Without the discount it would give 620, since the learned speed has all overheads too.

For ten times the job on 600 workers it now predicts 18,100 s, or 49 times the full job's 369, and 2,900 s on 5,000 workers. **That is believable, as a bound from above.** Ten times the queries each meet nine times the rows, since stated sizes get at most 65,536 lists.
From the tenth to the full job, the pairs grew 32-fold and a query's time threefold. Real tables that repay it get up to six times those lists, which should halve the pairs, so expect 25 to 50 times. No such job has run.
