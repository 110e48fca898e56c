# Scratch: one path at any size (overruled in part by [sweeps](sweeps.md) and [the deal from samples](deal-from-samples.md))

For many queries that probe, a stripe is now a log, which is dealt by the sample.

The exchange of 0.2.0 needed about five times the base in memory. A larger base fell back to passes over random stripes, which
read the store four times and shipped every query to every stripe.

Figures are single runs of APPROX on the *large job* (6.4M x 80M x 256, 88 GB), on machines of one core and 4 GiB with MinIO on 16
more. [docs/performance.md](../docs/performance.md#clusters) has the current ones. [passes.md](passes.md) covers one process, and
[bad-scratch.md](bad-scratch.md) the faults.

## Steps, on 100 workers

| Design | Seconds | Read, GB | Shipped, GB | Tiles |
|---|---|---|---|---|
| 0.2.0, in an earlier hour whose store was about as quick | 1,260 | 361 | 1,510 | Not taken |
| Readers keep their sorted chunks on scratch, and one copy of each stripe is enough | 344 | 90 | 159 | 238,949 |
| Stripes are cut by the first eighth of the chunks, and each is one region of lists. Workers open the files | 247 | 90 | 138 | 86,314 |

The last row's three changes were timed together, but fall in different steps:

| Change | Step | Before, s | After, s |
|---|---|---|---|
| Workers open the files | Until the plan is laid out | 15 | 10 |
| The early deal | Loading, after the last chunk is read | 55 | 4 |
| One region in a stripe, in place of 11 runs | Scoring | 45 | 35 |

The rest of the gain is the store, which delivered the base about 30 s sooner. Larger messages came from the regions alone: a block's
queries are neighbours, so it sends 65 tiles in place of 180. Bundling several tiles in a message was not built.

An early deal is trusted only if the first chunks look like the training sample, and the chunks are shuffled so that they do. If a stripe
still comes out too large, the final deal cuts again and loading starts over. So no bound rests on the estimate.

## Codes only

| Workers | Plan | Seconds | Loading after the first pass | Scoring |
|---|---|---|---|---|
| 25 | Whole stripes, in 3 passes | About 690, from a run that lost workers 20 s before its end | 230 | 240 |
| 25 | Codes only, in 2 passes | 796 | 250 | 320 |
| 44 | Codes only, in 1 pass | 417 | | 196 |
| 100 | Whole stripes, in 1 pass | 247 | | 35 |

Codes only do not pay for saving one pass of three: each load writes the values to scratch again, and rescoring waits for the disk. The planner
prices a fetched row as if the page cache held it, and so chooses the second row over the first.

On 44 workers, each has the share that it has of 120M x 1.5B on 820. Scoring there computed for twice as long as with whole stripes, 3,100
core-seconds against 1,560, and workers waited for half of the time. [scoring-at-scale.md](scoring-at-scale.md) takes that up.

## The roofline, on 100 workers

| Resource | Needed | At the measured rate |
|---|---|---|
| The store | 88 GB | 189 s, for plain readers on the same machines |
| The network | 1.4 GB into each worker from its peers, beside 0.9 GB from the store | About 120 s, at the 19 MB/s that each got when all sent at once |
| The disk | 0.9 GB written and read on each | Workers waited for it for 3 s each |
| The cores | 3,500 core-seconds, without the tunnels' own work | 35 s |

So the store bounds the job. What is not hidden behind it is the start, the sample and the scoring, in which workers compute for under half of the time.

## Losing a quarter

Every stripe has rows of every chunk, so the lost readers' chunks must be read again: a quarter of the store's time, or 54 s. Only a second
copy of the chunks or of the stripes would save that. The worst moment is therefore late in scoring, when nothing else can go on meanwhile.

| Repair | Seconds | Over the run without a loss | Stripes loaded again |
|---|---|---|---|
| Weighing each worker's pairs a second | 318 | 1.37x | 419 |
| Weighing only the stripes' predicted loads | 290 | 1.27x | 129 |

Under APPROX a worker's pairs a second depend on its lists, so the first repair kept moving stripes off sound workers. Each ratio is against
the same run's time until scoring, plus the 35 s of an undisturbed scoring.

## EXACT

Every query visits all 300 stripes, and is shipped to each, although a worker holds six of them. That is 2 TB, and the workers computed for 23% of
the time.

Tiles that a holder has at the same time now share their queries. With three stripes on each of 99 workers that should ship 0.65 TB, but it shipped
1.76 TB, against 1.98 TB for no sharing. The likely cause, not yet tested, is that an owner opens its visits one by one, so a holder has answered
one before it claims the next. Opening a holder's visits together is the next thing to try.

## Checking split lists

The counts by list cannot check a stripe that has only a piece of a list. The pieces are not known until the deal, so readers cannot count
them beforehand. A holder could ask the readers itself, but a later copy may outlive their chunks. So one more step tallies the pieces,
while the stripes load, and every worker gets the tallies. With no split list it takes under 0.1 s.

## The first visits away from home

On tied rows, a query's home gives it no useful floor. In 30 to 50 runs of 100 stripes, starting with 8 other stripes shuffled 10.0 to 12.5 k, in 0.2.0
too, against a bound of 12. Starting with 6 gave 9.8 to 11.7, and with 4, 8.3 to 10.0. It is now 5, which gave 8.0 to 10.6.

The simulator's test of one paused or slow worker sits at its bound of 1.1x, and any change of timing moves it. It passes with 5 and 8, and
reaches 1.12x with 4 and 6. Another simulated fleet gave 1.16 to 1.17x for all four. So 5 is no cure for that, and the repair needs to be quicker.
