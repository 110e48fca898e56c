# The full job on 600 machines

## The questions

No one machine holds 1.66 TB, and [a tenth of the job](large-job.md) hides whatever grows with the product of two sizes.

1. Does 120M x 1.5B x 256 commit on 600 workers of one core, are its rows right, and how long does it take?
2. About a tenth of the stripes carry three quarters of the pairs at this size. Do their further copies even the load out?
3. What does the loss of a quarter of the workers and of the leader cost, late in scoring?
4. How fast can the store deliver at all?

The fleet is the job's own: 600 workers, two coordinators and a client. The store has 240 machines, the fewest that should deliver the inputs in half of the 8 minutes that are the target.

## The first run

Commit `3207f1b`, with default options, run once. **It committed after 1,326 s, where the target is 480.** Question 3 is not answered: the time that the machines could be had ran out.

- 599 workers took part. One machine's never started.
- The base had 1,499,987,968 rows. `generate` had failed on the store, and I left out the last, short file when I filled its gaps by hand.
- I restarted one of the store's servers at 439 s. It made no difference that I could see.
- `verify` passed. Each of the 120M queries has ranks 1 to 20 once, and 1,000 were held to brute force: true scores, and a recall of 0.965. The digest is `c61fc0425b5f466f`.
- 600 plain readers took 22 s at the median for a tenth of the files, and 36 s at most. That is 7.7 and 4.7 GB/s, so **the store's time is 220 to 360 s**.

| Seconds | What happened | Of a worker's core, our user code | Idle |
|---|---|---|---|
| 0 to 28 | Listing 24,720 files (12 s), opening them (12) and planning (4) | 2% | 87% |
| To 41 | Training 53,027 lists | | |
| To 198 | Reading the queries, and then the base. The early deal waits 110 s for a few chunks | 6% | 54% |
| To about 290 | 99% of the input is read, and stripes fill | 11% | 25% |
| To 619 | **The last 1% of the files**, all on one set of three servers | 2% | 80% |
| To 667 | The last deal, and building the stripes | 12% | 45% |
| To 693 | The sample, and choosing how far to probe: 46 lists | 22% | 59% |
| To about 1,190 | Scoring 174 trillion pairs in 5.8M tiles, **with 2,943 further copies of stripes** | 32% | 18% |
| To 1,313 | **The last blocks wait for a few holders** | 9% | 70% |
| To 1,326 | Listing 17,762 parts, and committing | | |

Workers shipped 4.5 TB. A worker's memory peaked at 2.3 GB. The leader used 38% of its core, though a client asked for the status twice a second.

## Three causes, which no smaller run had shown

**Requests pile up on the store's slowest shard.** Each worker finishes its quick reads and stays with a slow one, so one set of 80 soon had most of the fleet's. Each of them then looked hung, was given up, and began again.
`generate` met the same with its writes, which cost the ten minutes that the second job needed. Requests now [wait for a crowded shard](slow-shard.md).

**Relief made what it was to relieve.** When scoring began, about a hundred holders had a backlog. Each had all its lone stripes copied at once, 858 in 30 s, and gathered from every reader. Full workers made room by dropping the stripe with the most copies,
which is the heaviest one. Three workers lost the store just then, and making their bundles again took 156 s, probably behind those loads.

**Nothing relieved a stripe that had two holders.** For the last 80 s about a dozen workers were busy. The blocks that were left had 4M pairs a query, so they were those of the hot clusters.

| Change | Its own gain |
|---|---|
| A holder reports the wait of each stripe, and only those that wait are copied, worst first. A sixteenth of the workers load at a time | By construction, 37 loads at once where there were hundreds. Not timed at this size |
| Room is made by dropping the copy that leaves the least load on the others | Likewise only tested |
| A shared stripe that stays far behind gets twice its copies | Likewise. At first this acted at once, and the simulator then made needless copies at the end of sound jobs, since shared tiles are scored last |
| Stripes are placed in groups of neighbours, three groups to a worker | Queries shipped fell from 4.86 to 3.75 GB in each of three runs, on 36 local workers with 320k x 4M x 256 in six clusters, 3,240 lists and 46 probes. CPU was unchanged there |

I first grouped stripes by their numbers, and measured no gain: the deal numbers them by size. I had hoped for half of the bytes.

## The floor, and the next bottleneck

| For each worker | Seconds |
|---|---|
| The store's time | 220 to 360 |
| Our user code while scoring | 165 |
| Our system calls while scoring: disk requests and packets | 58 |

An idle machine spent 16% of its core, mostly on its tunnels to 600 peers, and the host took up to a fifth more whenever the disk or the network was busy. Scoring cannot begin before the last read.
So with that run's work for each query, **these machines' floor is about 500 s**, and the target needs cheaper scoring as well as no waiting. Without the three causes, I estimate 750 s.
What remains is the cost of a visit: the fetches of values from scratch, and a kilobyte shipped for each holder that a query meets.

## EXACT at this size

These are **projections**, for 1.8e17 pairs. The cores are those that end in four hours if a quarter are lost at the start, with six minutes for reading.

| Data | Measured | Core-hours | Cores |
|---|---|---|---|
| Generated clusters, on these machines | 361 s of scoring for [the large job](large-job.md#the-other-fleets) on 100, scaled by pairs | 3,500 | 1,200 |
| The same, on large workers | The kernel alone, [by `share_bench`](full-job.md#the-projections) | 670 | 230 |
| Text embeddings | 104, 113 and 116 core-seconds for 50k x 2.35M, cut to 256 dimensions, with VNNI on a busy Xeon. A larger base may prune better | 48,000 | 16,500 |
| The same with AMX | 62 and 66 | 27,000 | 9,300 |
