# The elevator: searching a stripe with all its values in memory

This code is in the history, and not in the tree. [The data path](data-path.md) says why, and how to bring it back.

Figures are from a Zen 5 virtual machine with a fast disk, at a load of 60 to 160 on 32 cores. **Runs of one program differed by up to 1.9x in CPU time**, so only
counts, and runs side by side on the same cores, say much. *Old* is `5f79d8c`. Nothing ran on a fleet. No change here alters a row.

## The problem

[The full job](full-run.md) scored 5.8M tiles, and each fetched single values from scratch. [Spare memory](spare-memory.md) has since ended many of those reads, but not at that size on real machines.
A prototype that searched whole regions in order took 1.28x less CPU on the *slice*: 600k x 7.5M x 256 in 268 lists, on four workers of one thread and 2,400 MiB.

The roofline is low. Of the old program's 271 sampled core-seconds on the slice, 160 are the search and 81 the system's, mostly for fresh pages while the base is written.
Fetching and the tightening that spares fetches come to about 12. So an elevator can save about 5% there.

## The design

- A holder claims the tiles of queries that probe stripe by stripe (`cluster/worker/elevator`). If their queries times k reach a quarter of the stripe's rows, it first reads all its values into the room
  that the plan keeps for a build. Otherwise they fetch as before. Tiles of under 64 queries still go unasked.
- It starts the disk on the next stop, and each stop takes the pages of the last.
- A block opens all visits of a round at once, and a worker opens up to a query for every ten of its rows. Only two to four blocks copy rows at a time, so the planner counts the others at under half the size.
- The planner first chooses a layout as before. If that has its values on scratch in one pass, it tries larger stripes, larger blocks and more open blocks in the memory that is left, and takes the quickest by its model.
  Jobs with long ids, carried columns or `--exclude` keep their blocks and stripes, since their bounds rest on that memory.
- A holder reports the work that it has left, and not how long tiles have waited. A draining worker saves waypoints.

| The full job, by `explain` | Stripes a worker, and places | Queries in a block | Open blocks | Scoring, s (projected) |
|---|---|---|---|---|
| 3,200 MiB: old; new | 9 of 13; the same | 6,743; 10,115 | 4; 14 | 492; 471 |
| 4 GiB | 6 of 9; the same | 8,809; 19,822 | 4; 11 | 470; 445 |

## Measured

*Small* is 150k x 1.875M x 256 in six clusters and 134 lists, on four workers of 1,000 MiB with `--force-scratch`. It goes from 36 stripes to 12, and from 2,811 tiles to 717.

| Core-seconds | Old | New |
|---|---|---|
| Small, side by side | 54.2, 54.5 | 49.6, 50.5 |
| The same, where old is given 12 stripes | 63.7, 53.8 | 53.2, 55.9 |
| Small, in turn | 36.8, 52.1, 54.0 | 40.8, 49.9, 46.5 |
| Small in 900 MiB, with the page cache emptied every second | 59.0, 43.1, 58.4 | 51.9, 46.6, 51.6 |
| Text embeddings, 350k x 2M x 384 on four workers of 1,700 MiB | 95.8 | 79.6 |
| The slice, with 24 stripes as now planned | 311 | 263 |
| The slice, with the old 36 stripes | 163 | 186 |

The last three are single runs, and **within the noise**. The embeddings' rows also differ from old's, though not from those of the new program with all in memory. So the gain is about 1.08x, and the target of 1.2x is not shown.

| Counts | Old | New |
|---|---|---|
| The slice with 36 stripes: read calls; GB read from scratch and inputs | 2.44M; 23.7 | 0.37M; 33.3 |
| Small, with the cache emptied: read calls; GB from the disk | 205,000; 0.7 to 1.2 | 65,000; 4.1 to 4.2 |
| GB shipped: small; small with 36 stripes; the embeddings | 2.0; 2.0; 5.6 | 2.2; 3.1; 7.1 |

**So it trades requests for bytes.** Spare memory has the inner rows, which most queries want, while a stop reads the outer ones too. Emptying the cache also undoes some prefetching.
And a parcel no longer serves several stripes, so a query is shipped once for each. It should win on a disk that is short of requests, and may lose on one that is short of bandwidth.

| Small, seconds of scoring | Old | New |
|---|---|---|
| One worker is stopped gently | 15.0 | 14.0 |
| One is killed | 16.3 | 16.6 |
| One has a fifth of its core | 18.1, 18.6 | 19.1, 15.2 |

## What failed, or was not built

| Option | Verdict |
|---|---|
| Report the lesser of a tile's wait and the work left, at the mean pace | The slow worker's job took 25.3 s, and a sound one made 4 needless copies. Home tiles had set the pace for visitors |
| Let the elevator compete with all layouts | Its larger blocks beat a layout that fits in memory. In one process it also replaced three passes, with no gain beyond the noise |
| Take all room for repairs beyond the loss of a quarter | The full job would get 3 stripes a worker at 4 GiB. But after that loss, no busy stripe could have a copy. Only fleets of up to 8 do so |
| Larger stripes and blocks, for the kernel's sake | With values in memory, 6 to 18 stripes and blocks of 2,500 to 15,000 all gave 2.9 to 3.1 times the cost of counting signs. They save visits and tiles, not search |
| Grow the spare copies in place for each stop | Not built. Each stop would take fresh pages, which cost up to 3 ns a byte here |
| Own a block where its home stripe is, and end bundles | Not built. Each spares one shipping of a worker's 200 MB of queries, about 2 s of the full job (estimated). Blocks would need 64,000 queries to replace bundles |

## What is left

1. **Time a tenth of the full job on real machines, with and without the elevator.** If it does not win there, remove it, and keep the search for larger stripes and blocks.
2. Let a stop load only the inner layers, or only the lists that its tiles probe. Price the disk's bandwidth, and the parcels that are no longer shared.
3. Drop codes that do not fit, and build them again at a stop (0.35 ns a byte). Room for repairs would then cost no memory, which is what keeps stripes small. `Stripe` must keep what it gives its `Shard`, and the sample's and the small tiles must ride too.
   Only then can passes, bearings and narrowed blocks go for joins that probe.
4. Open many blocks for long ids and `--exclude` too. Their bounds in `BoundsOf` must first be shared among the blocks.
5. `simulate scale` knows nothing of probes, so no large fleet has met the elevator's offers and waits.
