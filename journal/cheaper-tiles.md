# Cheaper tiles

On machines of one core, only 4 to 28% of a text join's scoring was the search. The aim was 1.5 times less CPU on a local stand-in for that job: 280k x 2M x 256
[text-like](text-like-data.md) rows, on eight workers of one thread and 300 MiB, each with 13 stripes and codes for one. No change here alters a row, and the job's digest never changed.

## How it was measured

The eight workers shared three cores of a Sapphire Rapids, under a load of 25 to 55 on eight. There the same program took from 108 to 152 CPU seconds. So the table has `perf` samples of two
workers, scaled so that work which no change touched (the sieve, the exact scores and the reading) always counts 20. Each column is **one measured run**, and has the changes before it.
Page faults, the allocator and switches between threads are taken out of the other rows.

| Samples | Before | Flat rows, segments, placing | Slabs, reads at once | A larger inbox |
|---|---|---|---|---|
| The sieve, exact scores and reading | 20 | 20 | 20 | 20 |
| Preparing queries, and the rest of the search | 8.8 | 9.8 | 9.1 | 8.8 |
| Coding and loading stripes | 12.3 | 13.3 | 12.9 | 11.9 |
| Reading the inbox | 5.0 | 3.6 | 2.8 | 3.2 |
| Sealing and unsealing | 3.2 | 2.3 | 2.1 | 2.0 |
| The allocator | 11.4 | 11.2 | 4.7 | 4.2 |
| The network's thread, the loop, and switches | 17.6 | 16.4 | 15.5 | 14.7 |
| All else, but writing products and stripes | 11.8 | 13.0 | 11.8 | 11.8 |
| **Together** | **90** | **90** | **79** | **77** |
| Writing products and stripes | 6.3 | 1.7 | 1.9 | 7.1 |
| CPU seconds of the job | 152, 142, 108 | 100 | 91 | 92 |
| Shipped, GB | 5.7 | 5.7 | 5.7 | 4.7 |

**That is 1.17 times less CPU, so these changes miss the aim.** The second column's gains were within the noise of the other rows. The writing is left out of the sum, since it
depends on whether the host had yet given the machine those pages. The third column also has the sample in one sweep, which is a separate change. No real embeddings were timed.

These whole runs came last, in turn and on a steadier machine. The new program also has the elevator's [turns](order-of-work.md), so the 1.27x is not all from this entry.

| **Measured** | Seconds | CPU seconds | Shipped, GB | Highest peak, MiB |
|---|---|---|---|---|
| The stand-in, before | 36.4, 36.4, 36.9 | 106, 106, 108 | 5.6 | 225 |
| Now | 29.1, 29.0, 28.6 | 85, 84, 83 | 4.7 | 227 |
| One process of eight threads with ample memory, before | 9.4, 8.9, 8.5 | 27.2, 26.1, 24.8 | | |
| Now | 8.5, 7.8, 7.9 | 24.7, 22.7, 23.2 | | |

Those threads shared three cores, so the slabs are untried where many threads run at once.

## The changes

| Change | Why | Its own gain |
|---|---|---|
| A segment of the inbox has a run for each line of the elevator, with the other columns next to the vectors. A joined search reads each run in one call, a few at once, and straight into one buffer | Each tile took two calls that skip the page cache, one after another, and was then copied twice more | Reading the inbox: 5.0 to 2.8. It should be more where a segment holds many tiles of one stripe, as on a large fleet |
| Numbers, vectors and strings travel flat, and only other types as an Arrow stream | Most answers have a few dozen rows | Sealing: 3.2 to 2.2. Three columns of two rows take under 200 bytes |
| Objects of up to 8 KiB come from slabs of one size each (`base/small_heap`) | See below | The allocator: 11.2 to 4.7, with the same peak of 220 to 226 MiB |
| Four rows' lengths are summed in turn, and a transform of 256 values stays in registers | Each length was one chain of 32 additions | Coding a row alone: 431 to 378 ns with AVX-512, and 516 to 505 with AVX2. In the job it is within the noise |
| An inbox borrows the scratch that the plan keeps for repairs | See below | The stand-in ships 4.7 GB in place of 5.7 |
| The planner prices scattered probes, and the visits that no inbox takes | See below | None on the stand-in, whose plan stays. No fleet has run the new layouts |

### The allocator

**Wrong guess: that fewer allocations would make it cheap.** The first two changes removed the sites that allocated most, and its share stayed at 11. Half of the time in `_int_malloc` was in
walking the bins of large free blocks, on cold cache lines. Small objects that live for a while cut the heap into thousands of those.

| Allocator, one run each | Its share | Page faults | Peak of 300 MiB |
|---|---|---|---|
| glibc 2.36 | 11.2 | 2.5 | 216 to 228 |
| tcmalloc of gperftools, before the first two changes | 5.9 | 0.5 | 230 to 246 |
| Slabs up to 1 KiB | 7.1 | 1.7 | 211 to 220 |
| Slabs up to 8 KiB | 5.3 | 1.7 | 214 to 223 |
| **The same, and for our small Arrow buffers too** | 4.7 | 1.4 | 220 to 226 |

tcmalloc is as quick, but takes 20 MiB more, ignores `malloc_trim`, and would be another library to ship. The job did not run with jemalloc preloaded, and I did not look for the cause.
[mimalloc](thousands-of-tiles.md#what-failed) had passed `--memory` before. The slabs take no lock that waits: a thread whose share is busy calls `malloc`.
They are off under sanitizers, and under a limit on the address space.

### The inbox

A plan must fit its scratch once a quarter of the workers are lost, and the inbox got three quarters of what was left then. In the tenth of the full job that was 0.7 GB of 6, while about 3 GB lay idle.
A visit that is not parked takes its query along, so a query travelled about 50 times where 25 would do.

Parked tiles are only copies. So a segment is now a *spare file*: any write that lacks room ends the newest such files. A search that then misses one declines its tiles, and their owners send them
again. The plan keeps firm room only for the segments that are being written or read.

With two of the eight workers killed, and as little as 1,150 MiB of scratch, four runs gave the same digest, and the three that logged it discarded nothing. In a build whose inbox could fill the whole
scratch, the six others discarded 146 segments. No write failed, and the digest was the same.

**Failed: twice as large an inbox for jobs without a glance.** Its floors and probes take memory, and the stand-in then got six passes in place of its elevator: 123 CPU seconds and 12 GB.

### The planner

It took every visit for parked, and counted a query's stripes as if its probes lay in one cluster. By [the counts](thousands-of-tiles.md#the-problem), text has one visit for every `r ^ 0.28` probes,
where `r` is the lists in a stripe, and not `r ^ 0.5`. The model takes a third, since the planner's guess of the probes is high. A visit beyond the inbox's room now costs a journey, and a parked one a write and a read.

All of this table is **predicted**. The two runs that can check it shipped 5.7 GB from each worker on the tenth, and 8.8 GB on the clustered job. The old model gave 2.6 and 6.2 for those, and the new one, with the old inboxes and its own choice of stripes, 5.3 and 7.9.

| Job, workers | Stripes | Open queries of a worker | Inbox, GB | Shipped by a worker, GB |
|---|---|---|---|---|
| The tenth of text, 120 | 1,560 to 1,320 | 55,000 to 44,000 | 0.7 to 2.8 | 5.3 to 3.5 |
| The full job of text, 356 | 4,628 to 2,136 | 192,000 to 99,000 | 1.4 to 7.5 | 29.6 to 20.9 |
| The full job of text, 600 | 3,600 to 1,800 | 178,000 to 88,000 | 6.5 to 8.8 | 13.6 to 13.0 |
| The full job of clusters, 356 | 3,916 to 3,204 | 375,000 | 1.5 to 6.6 | 7.9 to 6.2 |

The last column is the new model's, on the best layout for the old inbox and for the new. Text now takes more waves, since a sweep is priced below the journeys that it saves.
The model has no price for a wave's tail, or for the coarser balance of three stripes on a worker. Among 70 random jobs without a glance, none gained or lost its elevator.

A job of under five trillion pairs gets no glance at its rows, so the planner takes the stand-in for clusters. With `--stripes 80` in place of 104 it shipped 4.2 GB, in three waves and not two,
and took 107 CPU seconds beside 108.

## Not built

- **Coding only the lists that a stop's queries probe.** Even a stop of the last round has about 630 visits for 18 lists, so it would code them all.
- **Codes on scratch.** With five or six stops a stripe they would save about 3 of these 80, from the page cache. They take 30% more of the disk's room and bytes than the values alone, and the inbox has a better use for that room.
- **Parking a query once for each holder.** Twice as many visits would fit, but each stop would read nearly every segment whole: 265 kB more from the disk for a query, to save 12 kB on the network.

## What stands in the way

Nothing that is left has over a sixth of the samples.

1. Stops have 12 of the 77, and follow their number. A row takes about 400 ns to code, of which its two transforms are near their limit at 100. Fetching rows further ahead gained nothing.
2. Messages have 15. Each tile's answer is still a message of its own, and wakes three threads.
3. A query is prepared again for each stripe, which has 4.5.
