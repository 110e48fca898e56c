# Filling stripes while the base is read (overruled in part by [the deal from samples](deal-from-samples.md) and [sweeps](sweeps.md))

The counting after the last read is overruled by [Dealing stripes from samples](deal-from-samples.md).

## The problem

On 285 real machines the large job shipped 2.9 times its input, and 37 s followed its last read. On 319, with a larger base, 70 to 90 s lay between the last read and
the first block. Four causes were read from the code:

- A slot was a fixed range of chunks, so it waited for its slowest one, and held a turn meanwhile.
- With values on scratch only four of a worker's stripes filled at once. The others asked for rows that had long been written to the readers' disks.
- Each stripe asked each reader on its own, for pieces of 17 kB in the full job.
- No stripe was built until the whole base had been counted, in three serial steps.

## Options

| Option | Verdict |
|---|---|
| A holder asks once for each chunk, for all its stripes, as soon as the routes name its reader. A slot is whichever chunks came next | Kept. The question is the credit, and the first filling and recovery are one mechanism |
| Readers push, under credits | Not built. It would spare one small message for each answer of about 137 kB, an estimated 7% of its cost. Recovery would still need the questions |
| Holders of one stripe share the gathering, and swap slots | Deleted for stripes of lists. Each copy crosses the network once either way |
| Build by the early cuts, and check against the final deal afterwards | Kept. A stripe over its planned size waits, since it is likely to be cut anew |
| Deal from the sample alone | Not built. About 350 sampled rows for each stripe leave an error of 5%, so among thousands some pass the eighth that memory allows. The base would then be shipped twice |
| Deal from whichever chunks are read first | Unsafe. A finding may be made twice, and two deals among the workers would give wrong rows |
| One copy of a stripe of lists | Kept. The planner charged a lone copy half of the job's time, and guessed that a query visits half as many stripes as it probes. It visits about its probes over the root of a stripe's lists |
| Pack the floats of answers: four bits for an exponent, and no planes of zeros | Kept. Tiles are not packed yet |
| Code rows as they arrive | Not built. Building takes the 8 to 14 s after the last read below, most of it to read 2.5 GB back from the disk |

## On one machine

Eight workers of one thread on eight cores of a busy Xeon, with the planner's own layouts. Each cell is the range of three runs in turn. CPU is in core-nanoseconds for each
byte of input, and shipped bytes are a multiple of the input.

| Job | Program | CPU | Shipped |
|---|---|---|---|
| APPROX, 320k x 4M x 256 | `17d5bdc` | 13.5-13.8 | 1.65-1.66 |
| | One copy, and the new filling | 10.2-10.9 | 1.19-1.21 |
| | With packed floats too | 10.0-10.7 | 1.06-1.08 |
| APPROX, 200k x 2.5M x 256, all on scratch | `17d5bdc` | 11.8-13.0 | 1.27-1.29 |
| | All three changes | 11.7-12.8 | 1.14-1.15 |
| EXACT, 320k x 4M x 256, with one digest | `17d5bdc` | 41.9-49.1 | 2.33-2.37 |
| | All three changes | 41.7-51.3 | 1.68-1.70 |

**All of the gain in CPU is the layout's.** Given `--stripe-by lists --copies 1`, `17d5bdc` took 11.0 ns and the new filling 10.7, in one run each.

## On real machines

The question was whether the exchange ends with the reading when each worker has the full job's share, and where the rest of the time goes. One machine cannot tell.
A share is 2.8 GB, and is written to disk twice, beside 4 GiB of memory. The smallest fleet with that share, that density and that pace of the store is a tenth of the full one:
12M x 150M x 256 in 410 clusters, on 60 workers of one core, with MinIO on 24. These are single runs, in seconds and in this order, without packed floats.

| | `5ffe539` | The same, with 15 workers cut off and the leader killed at 325 s | `17d5bdc` |
|---|---|---|---|
| The early deal | 72 | 51 | 53 |
| The last read | 229 | 196 | 212 |
| From then until all stripes are ready | 14 | 8 | 14 |
| The sample, and choosing the probes | 7 | 10 | 12 |
| Scoring | 151 | 243 | 168 |
| **Submit to commit** | **402** | **458** | **407** |
| Shipped, GB | 286 | 274, as far as the new leader heard | 285 |

**At this size the new filling gains nothing that one run can show.** I had expected the old one to lag by a minute, as on 319 workers. Among 60 its pieces are far larger, and it
keeps up. Whether the new one closes that gap among hundreds is not measured, and nor are its messages. It does keep up here: on the one worker that was watched, it caught up about 20 s after the deal,
and read next to nothing from the disk until the build.

The first two runs have one digest. The first passed `verify`, with a recall of 0.960 on 1,000 queries. The second was heading for about 365 s, so the loss cost about 1.25x.
Reading the lost chunks again took 62 s of that.

## The next bottlenecks

| Part | Seconds | Floor | What would close the gap |
|---|---|---|---|
| Reading | 196 to 229 | The store's. Workers idle for nearly half of it | More machines for the store, or a base that stays on the workers |
| Building, and the sample | 18 to 21 | About 7 | Code rows as they arrive |
| Scoring | 151 | 14 for the pairs, at 0.2 ns each | Only 42% of a machine's time was nearjoin's own code. Its system calls took 28%, and it read 45 to 78 MB/s of values from the disk |

A query met 345,000 rows here, since a tenth of the base gets lists of a third of the length. The full job's queries meet about a million. At 0.7 ns for each further pair,
that **projects** to 250 s of scoring, and 500 s in all.

## An earlier deal for a huge base

In the two full runs the early deal came at 198 and 177 s. In the first, as many bytes as it needs had been read by about 100 s: it waits for the slowest of 2,861 chunks. The exchange then needed about 150 s, and in the second run it outlasted the reading by a minute.
For most of that minute the fleet was half idle, with about ten machines saturated.

The deal now takes an eighth of the chunks only up to 512, or to 8,000 rows a stripe if that is more. That is about 600 for the full job, one for each worker. [Prefetching the counts](full-run.md#the-second-run) cut its wait from 81 to 48 s, so that was one cause.
**I estimate that the deal now comes about 30 s sooner again, which is not measured**: no local job has so many chunks.

Fewer counts make the check of their fairness noisier, and among 5,400 stripes it refuses the deal once 0.019% of the sample seems to be missing. Of three local jobs on shuffled data, two already had 0.025 and 0.027%.
So a list's sample now counts for one standard deviation less.
