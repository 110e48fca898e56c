# The order of work at a holder

No change here alters a row. *Before* is `c664a221`, whose order of work is that of 0.4.0. All figures are **measured**, and are single runs unless a cell has several.

## The questions

1. On 24 workers of one thread, a text join leaves all of them idle for half of its time. What do they wait for? That needs a core for each, so one machine of 32 cores.
2. Which order of stops ends a job soonest: the oldest block's, or a plain sweep?
3. Should an inbox use the page cache where that is too small for the stripes? That needs a disk and a tunnel for each worker, so a small fleet.

[A tenth of the text job](tenth-of-the-text-job.md) then ran with the answers.

## What the workers waited for: the disk

The job is 600k x 6M x 256 text-like rows, on 24 workers of 450 MiB. A build that was not kept logged each stop, search and tick.
For 15 s of the 41, every holder had a search under way, and used a tenth of its core. Parked tiles took 485 s in all, and 93 s once their reads no longer waited.

An inbox skipped the page cache, and read its tiles one by one. Each read queued behind the write-back of the products and stripes, on the one disk that all workers share. 0.3.0 had no inbox.
**I had expected claims that wait behind their owners' searches.** Holders waited for claims in under 7% of the ticks.

| The inbox | 24 workers on one machine with spare memory: seconds | 16 machines whose cache is smaller than their stripes: seconds of scoring |
|---|---|---|
| Skips the page cache | 40.9, 45.7 | 31.6, 31.4 |
| Uses it | 19.0 | 35.0 |

So a segment uses the cache if the machine has as much memory available as the worker has on scratch. The right column is within the noise of those machines, and has [one read for each segment](cheaper-tiles.md) already.
Workers that share a machine each count all of its memory, and may so choose the cache where it is too small. That is the cheaper of the two errors.

## The order

The old order had six ranks. A line could starve under them, so one that had waited for two sweeps became overdue. Each option below first serves all that is due at the present stop, and then chooses.
The job is 700k x 5M x 256 text-like rows on 20 workers of 350 MiB, each pinned to a core, with 7 stripes each and two waves. Its inboxes use the page cache.

| The next stop is | Seconds of scoring | Stops |
|---|---|---|
| By the old ranks | 29.7, 25.2 | 2,311, 2,088 |
| Where the oldest block waits | 22.5, 25.3* | 2,327, 4,116* |
| **The one whose last turn is the longest ago** | 20.5, 22.3, 27.4* | 2,050, 3,261, 3,672* |
| The same, but homes call it away | 27.8 | 2,834 |
| Where a line has waited longest | 23.9 | 3,245 |
| Where queries times waiting are most | 28.3, 21.1* | 2,360, 2,296* |

\* A thin stop also waited while the worker's own blocks computed. That gained nothing.

On the 24 workers' job, scoring took 13.2 s by the ranks, 11.3 by the oldest block, 10.6 by turns and 9.7 by queries times waiting.
**The machine's noise is as large as these differences,** so they show only that turns are no worse. I chose turns for their bound: no due tile waits while another stripe has two turns.
That holds for every block, where going by the oldest block promises it to one, and may return to a stripe that it has just left. The ranks and the overdue rule are gone.

A turn serves only the blocks that were known when it began, so new blocks at a hot stripe cannot hold the elevator.

## What failed, or was not built

| Option | Verdict |
|---|---|
| Lone stripes before shared ones | On clusters, 6.2 s against 7.7, and 10.3 against 10.0 with four workers at half speed. It is within the noise, and is the rank that starved the full job |
| Tiles of other copies become due once they have waited through a sweep | 33.4 s against 35.0 on the 16 machines, one run each. Not kept |
| Let the last round ride the next wave | **Not built.** It would save thin stops only in waves before the last, and only on the slowest holders do those cost time. Three copies of a block's vectors would have to be freed first |
| Let thin lines wait | Not built. A sweep of thin stops is a quick holder's way of idling. To halve those stops, the last round's wait must double |

**So turns make no fewer stops.** A holder that is ahead still goes round for each trickle of tiles: up to 1,408 stops on the tenth, where the slowest made 165. On a machine of its own that costs no time. Workers that share cores or a disk pay for it.

## All changes together, against 0.4.0

These are seconds on 32 idle cores, three runs each in turn, of `8bcabce4` and of nearly `236cd527`. Every job's digest is the same under both. *Sentences* are real embeddings, 50k x 284k x 384, and the rest is generated.

| Job | 0.4.0 | Now | Ratio of the medians |
|---|---|---|---|
| **Text, 600k x 6M, 24 workers of 450 MiB** | 34.4, 30.5, 27.2 | 23.9, 14.4, 14.9 | **0.49** |
| The same with 2 GiB each | 12.2, 12.3, 12.3 | 11.8, 11.1, 11.9 | 0.96 |
| Clusters, 400k x 4M, 24 workers of 450 MiB | 6.1, 6.3, 6.3 | 6.4, 5.9, 6.2 | 0.99 |
| The same with 2 GiB each | 5.2, 5.4, 5.6 | 5.5, 5.2, 5.6 | 1.02 |
| [The stand-in](cheaper-tiles.md), text | 16.4, 15.8, 17.3 | 11.9, 11.8, 11.8 | 0.72 |
| Its CPU seconds | 173, 165, 177 | 138, 137, 136 | 0.79 |
| The stand-in, clusters | 7.0, 6.9, 6.8 | 6.4, 6.5, 6.4 | 0.93 |
| Sentences, APPROX, 4 workers of 250 MiB | 3.0, 3.2, 3.5 | 2.7, 2.5, 2.8 | 0.82 |
| Sentences, APPROX, one process | 0.96, 0.95, 1.02 | 0.88, 0.94, 0.95 | 0.98 |
| Sentences, EXACT, one process | 2.8, 2.8, 3.0 | 2.5, 2.4, 2.7 | 0.90 |
| Text, APPROX, one process | 5.9, 5.3, 5.7 | 5.3, 4.9, 5.6 | 0.92 |
| Clusters, APPROX, one process | 4.3, 3.2, 3.2 | 3.1, 3.0, 3.3 | 0.98 |
| EXACT, 320k x 4M x 64, one process | 5.7, 5.1, 5.4 | 5.2, 4.7, 5.2 | 0.95 |
| The same on 8 workers of 4 threads | 5.8, 6.3, 7.1 | 6.3, 5.8, 6.4 | 1.00 |
| 1k x 10k | 0.10, 0.12, 0.12 | 0.09, 0.09, 0.11 | 0.77 |

The first row meets its target of 1.6 times by the medians, but not in its first run. The stand-in's 1.27 times less CPU **misses** its target of 1.5. The other jobs of `make bench` were not timed.

## The counts

At the end of a job, each worker that made stops logs their number and seconds, its parked and claimed tiles, the seconds of reading its inbox, and the longest wait of a tile.
