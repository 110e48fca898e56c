# Stripes as logs, and sweeps over them

This is the holder's side of [the data path](data-path.md). Figures are from a Zen 5 virtual machine at a load of 50 to 95 on 32 cores. **Fresh pages cost from 0.3 to 3 ns a byte there,
so runs of one program differ by 1.4x in CPU time.** Nothing here alters a row.

## The problem

In [the full job](full-run.md) a stripe had to fit a planned place in memory, with its codes built before it was ready. That had four costs:

- A build followed the last read: 16 s on [a tenth of the job](rehearsal.md).
- Room for repairs was memory, so stripes were small, and after a loss there was little room for copies.
- A stripe that came out an eighth too large was dealt again, which ruled out [dealing by the sample](deal-from-samples.md).
- Scoring fetched single values, at 0.1 ms of CPU for each that reached a real disk.

A first elevator (`23a0b062`) only loaded the values of built stripes. It gained about 1.08x on one machine, and nothing on 60.

## The design

- A stripe is its slots on scratch, in the order of their arrival (`join/stripe_log`). It is ready once their keys match the tally.
- One room on each worker (`work/stripe_room`) has the values of one **piece**, and the codes of as many as fit. A **stop** loads a stripe's values into the pages of the last, and codes it if need be.
  Any search is right on any stripe, so the order of the stops changes only the speed.
- A stripe beyond one piece is searched piece by piece, each from the floors of those before. Only the first piece's values are loaded.
- Sweeps are cyclic, so the codes that were used last are dropped first. Codes also make way while a lost chunk is read again, which gave the full job 400 MiB more for them.
- Carried columns are found through a table of positions on scratch, so they need no codes.
- The planner shares the memory among the size of a piece, the codes and the open queries, by price. Repairs and the inbox take scratch.

| By `explain`, on 600 workers of 3,200 MiB and 20 GiB of scratch | Before | Now |
|---|---|---|
| Stripes a worker: usually, and at most | 9, 13 | 7, 15 |
| Rows in a stripe: the mean, and the most that needs no second deal | 278,000, 313,000 | 357,000, 536,000 |
| Open queries, of a worker's 200,000 | 27,000 | All, and a third more |
| Fewest workers that can hold the job | 416 | 280 |
| Scratch after the loss of a quarter, GiB | 8.6 | 14.2, with 3.9 for the inbox |

I expected stripes of 0.5 to 1M rows. But codes take 391 bytes a row, and the open queries 0.8 GB, so with four stripes a worker about three keep their codes, with three only one, and with seven six or all.
Each lost set of codes costs two more stops for a few late queries, which no search hides. The model prices the extra visits lower, since a query goes to a holder only once. No fleet has tested that choice, and `--stripes 2400` gives the other.

## Measured

The *slice* is 600k x 7.5M x 256 in 268 lists, on four workers of one thread and 2,400 MiB. *Old* has the first elevator. The *path* is all but the search and the lists, by `perf`. The new runs have the inbox too.

| The slice, in turn | Old | New | New, with logs past the page cache |
|---|---|---|---|
| The path in our own code, core-seconds | 29, 30 | 29, 27 | 25, 26 |
| The path in the system | 60, 81 | 85, 26 | 32, 32 |
| A worker's peak, MiB | 2,030 | 1,380 | 1,400 |
| Seconds | 49, 57 | 52, 37 | 44, 43 |

**So the aim of 1.2x less CPU is not shown.** Nearly all of the difference between runs is the first touch of the page cache. Coding is 4 core-seconds, and stops about 5. The gains are in memory and in waiting.

## What failed, or stays

| Option | Verdict |
|---|---|
| Sweeps in place of passes, for all joins that probe | **Passes stay**, and the planner chooses by price. Queries that do not fit in memory come in waves, and each wave sweeps the whole base. See below |
| An elevator for every join that probes from scratch (`0b1e6e17`, undone by `786679cc`) | 20,000 queries on kept stripes of 1.9M rows took 4.5 to 6.2 core-seconds, against 3.3 to 3.8. A few queries are better served by [spare copies](spare-memory.md). Now 3.0 to 3.5, against 2.9 to 4.1 |
| Delete spare copies | EXACT on 131k x 1.9M took 90, 103 and 108 core-seconds without them, and 63, 66 and 70 with. So they stay, and their order on scratch too |
| Logs past the page cache | Steadier on this machine, as above. But a stop then blocks its core on the disk, or needs a second piece of memory, and every single fetch is a request. The page cache is that second piece for free |
| Give the elevator all spare memory | A block with many excluded pairs was refused, where passes had served it. A third of the tables' memory now stays spare under `--exclude`, and a sixth with long ids or carried columns. Those jobs open 12 blocks at most |
| Room for an eighth more than the mean stripe | A deal by the sample puts a fifth of the stripes beyond that, and their last pieces fetch singly. A piece now has 1.29 times the mean |

| One process of two threads, side by side, single runs | In passes | With an elevator |
|---|---|---|
| 131k x 1.9M x 256, generated, in 600 MiB: core-seconds; planned scratch, GiB | 32; 2.2 | 38; 5.4 |
| 350k x 2M x 384, text embeddings, in 700 MiB | 124; 3.9 | 188; 7.7 |
| 10M x 10M x 256 in 1,000 MiB, by `explain` | Fits | Refused |

A cluster gains, since its passes ship the base again. On three workers of 450 MiB, 60k x 450k text embeddings with long ids took 10 to 12 s with a carried column, and 6 to 7 s through an index. `5f79d8c` took 18 s and 10 to 11 s, in two and three passes,
with a slower search. In one process, all of the elevator's reads came from the page cache there, so a real disk would widen the gap. Ten times the full job on 600 workers comes in eight waves and needs 130 GiB of scratch each. The model prices that within 1% of 11 passes, which need 47.

## What is left

1. Time the full job with 4 and with 7 stripes a worker, and correct the prices of a visit and of a stop.
2. `explain` still charges the routing and shipping of queries to the scoring, though a large job does them during the reading. It also prices a route at 205 µs, where 16 to 95 are measured.
   Its tests hold it to the runs of earlier programs, so correct both against a new full run. It gives that job 441 s of scoring, which is likely too much. [It has been repriced since](pricing.md#on-the-new-data-path).
3. Let a waiting block keep its queries on scratch. That frees a third of its memory, and only a block that waits wholly on scratch could end waves, and with them passes for joins that probe. [The gain would be small](what-stays.md#waiting-blocks-on-scratch).
4. A lone worker could search its readers' products in place, and write the base once.

An elevator's open blocks share the spare memory, so each has less room for long ids or excluded pairs. Nine jobs that 0.3.0 commits failed on that, until [such blocks were done in sets](crowded-blocks.md).

## Long ids under an elevator

Since a crowded block is done in sets, joins with long ids or carried columns no longer keep a sixth of the memory spare, nor open only 12 blocks. With ids of 36 bytes, 1M x 3M x 128 on six workers of 700 MiB took 9.5 and 9.4 s, against 10.5 and 11.3.
`--exclude` keeps both. It gained nothing there (9.5 and 9.3 s, against 10.1 and 9.1), and a block of the full job would have room for 3 MB of pairs in place of over 32.

## Rounds that meet every stripe

On 356 real workers, a sample that was answered on the stripes had not ended after 305 s, with the cores idle for four fifths of the time. Each of its 44 blocks had at most 16 tiles open, or 256 small ones, and widened over 27 steps.
Every tile that opened after the elevator had passed its stripe cost another stop, with new codes. Queries that run short, and so meet every row, had the same trap.

Such tiles now ride like parked ones, in any number. A round begins with all visits to as many holders as the owner has room for without floors, which for the sample is all or most of them.

| Stops for the sample, over the stripes | Before | Tiles ride, and the round widens faster | **It also begins wide** |
|---|---|---|---|
| 1M x 3M x 128 on six workers, 240 stripes, **measured** | 6.4, in 2.8 s | 3.4, in 1.3 s | 2.0, in 1.0 s |
| The same under `--exclude-self`, where the whole sample meets every row | 5.7, in 2.9 s | 2.0, in 1.4 s | 2.0, in 1.0 s |
| 192 stripes on 16 **simulated** workers | 1.9, in 92 s | | 1.0, in 30 s |

I took the second sweep on real processes for that of the blocks that began last, but [it had another cause](bytes-of-the-clustered-job.md#what-changed). No fleet has run this.
