# The large job after the new exchange

## The questions

Among 60 real workers the new filling gained nothing that a run could show. One machine cannot answer these, since its links cost next to nothing, and hundreds of workers
there share a few cores:

1. Among 285 workers, do stripes keep up with the reading, so that the job ends soon after it? What does the loss of a quarter cost?
2. Among 100, do parcels and sketches take EXACT from the network's pace to the kernel's?
3. With the full job's share on each worker, and so with values on a real disk, how long does scoring take now? That needs 60.
4. Do several network threads fill the links of 12 large workers?

Each fleet is the size of the earlier run that it is compared with. They share one store of 48 machines, and each is given back when it is done.

Every figure below is one run, in seconds. The machines have one AMD core with VNNI, and their traffic goes through tunnels on that core. The store was sick in this hour:
some of its servers stalled for 10 to 75 s. 285 plain readers needed 45 s at the median for the inputs, and 90 at most.

## APPROX on 285 workers

6.4M x 80M x 256. The columns are in the order of their runs.

| | `17d5bdc` | `dcce108` | With `--copies 1` | With two changes, below | Those, `--copies 1`, and 71 workers cut off at 84 s |
|---|---|---|---|---|---|
| The queries are read | 58 | 41 | 47 | 18 | 16 |
| The early deal | 84 | 49 | 48 | 34 | 33 |
| The last read | 85 | 119 | 118 | 100 | About 75 |
| Stripes are ready | 120 | 123 | 121 | 103 | 77 |
| Scoring begins | 126 | 126 | 126 | 106 | 82 |
| **Committed** | **139** | **137** | **140** | **118** | **112** |
| After the last read | 54 | 18 | 22 | 17 | |
| Shipped, GB | 258 | 224 | 140 | 229 | 163 |

Stripes now keep up: they are ready 3 s after the last read. The sample takes 3 to 5 s more, and scoring 11 to 14, of which each worker computes for 4. So the goal of 15 s is missed.
Coding rows as they arrive could save at most those 3 s, and is not built. The last run was heading for about 97 s, so the loss cost an estimated 1.15x. Whole stripes went on scoring meanwhile.
The last two runs have one digest.

**The first gain was all lost to a tail of the reading.** Six workers shared one stalled server. By my reading of the code, their timeouts made the whole store count as busy, and a busy store forbids second tries. I tried two changes together, on top of `82c89d0`:

| Change | Verdict |
|---|---|
| The store is busy only if an eighth of its callers find it so | Kept |
| The fewer reads are left, the sooner they get a second try | Removed. On an evenly slow store, the simulator showed sound chunks read twice. It is in "Take the last reads from workers whose server is sick", and went in the next commit |

So the program as it stands lies between the second and the fourth column, and has not been timed. A tail of about 30 s remained in the fourth, probably for files that lay on the stalled servers.
The planner took two copies since it had learnt that the store was slow. It has been [repriced](pricing.md) since.

## The other fleets

These have the program of the fourth column. The exact join and the first run of the tenth shared the store with each other's reading and writing.

| Job | Workers | Committed | The last read | Scoring | Of which computing | Shipped, GB |
|---|---|---|---|---|---|---|
| The large job, EXACT | 100 | 468 | 81 | 361 | 188 | 588 |
| The large job, APPROX | 12 of 8 cores | 172 | 134 | 31 | 11 | 96 |
| A tenth of the full job | 60 | 367 | 171 | 164 | 88 | 265 |
| The same again, after a machine was taken away | 59 | 351 | 186 | 142 | 85 | 251 |

- **EXACT** needed 387 s after its reading, where the goal was 330 and `17d5bdc` once took about 700 and shipped 1,757 GB. I had expected 290 GB. It made 387 further copies of its 300 stripes, about 90 GB,
  and 106 of those because workers waited for a stripe. I have not traced the rest. Its commit waited 17 s for the store. `verify` passed, on 200 queries.
- **Large workers** gave the digest of the 285. Each read through one of the store's one-core servers, so this run cannot tell whether their links fill. They computed for only a third of their scoring.
- **The tenth** scored for 151 s on other machines before [this work](approx-inner-rows.md), so no gain shows. Fifteen workers that were watched for 10 s hardly idled: 57% of their time was user code, 32% the system and the tunnel,
  and 11% stolen by the host. They read 27 to 104 MB/s from their disks. The second run passed `verify`, with a recall of 0.962 on 1,000 queries.

## What to look at next

- Copies that relieve a holder are made too freely when every holder is equally slow.
- The step `sample` of `verify` took 232 s for 1,000 queries, with 15 s of CPU. It sends about 17 small requests for each, all to a few files, and does not grow with the tables.

## Every fleet that ran it

This is 6.4M x 80M x 256, 88 GB. Each figure is one run. The first table is from about commit `82c89d0`, with MinIO on 48 machines, from which the slowest of 285 plain readers needed 90 s.
That build gave late reads a second try [sooner than today's](large-job.md).

| Job | Workers | Seconds | After the last read | Shipped, GB |
|---|---|---|---|---|
| `--approx` | 285 | **118**; `17d5bdc` took 139 | 17; 54 | 229; 258 |
| With `--copies 1`, and a quarter silent from early in scoring | 285 | 112, where that run was heading for about 97 | | 163 |
| `--approx` | 12 of 8 cores | 172 | 37 | 96 |
| Exact | 100 | 468 | 387 | 588 |

The approximate runs have one digest, and the exact one passed `verify`. The smaller fleets below ran at commits from `2bfaca7` to `e10e325`, from a store that needed 189 s.
Each read the inputs once, and all gave one digest.

| Job | Workers | Plan | Seconds | Shipped, GB |
|---|---|---|---|---|
| `--approx`, with 0.2.0 in an earlier hour | 100 | 2 passes | 1,260 | 1,510 |
| `--approx` | 100 | Stripes in memory | **247** | 138 |
| With a quarter silent from late in scoring | 100 | The same | 290, where that run was heading for 229 | 163 |
| `--approx` | 44 | Codes only, in 1 pass | 417 | 138 |
| `--approx` | 25 | Codes only, in 2 passes | 796 | 251 |
| With a quarter silent from late in the last pass | 25 | Whole stripes, in 3 passes | 780, where that run was heading for about 690 | 272 |

### A tenth of the full job

This is `--approx` of 12M x 150M x 256 in 410 clusters, 168 GB, on 60 workers with the default memory. Each worker has its share of the full job.
Each figure is one run of [`bench.fleet`](../bench/README.md).

| Job | Commit, MinIO's machines | Seconds | The last read | Scoring |
|---|---|---|---|---|
| Undisturbed, on 60 workers and on 59 | About `82c89d0`, 48 | 367 and 351 | 171 and 186 | 164 and 142 |
| With a quarter of the workers cut off late in scoring, and the leader killed | `5ffe539`, 24 | 458, where that run was heading for about 365 | 196 | 243 |

The loss did not change the digest. `verify` found ranks 1 to 20 for every query, and a recall of 0.96 on 1,000 of them. [The journal](large-job.md) has the details.

## The second night

The question: with a store whose requests are dear and whose bytes are slow, does the second night take a quarter of the first? One machine's store is neither.
The fleet is that of the goal: 100 workers, and a store of 18, since its sets have three.

**It takes 0.59 of the first, so the goal is missed.** These are single runs of about `3d02fbf`, with `--runs 600`. Before each later job, every worker was restarted and its page cache emptied.

| Job | Seconds | From the store, GB | From caches | Stripes ready at | Scoring |
|---|---|---|---|---|---|
| The first night, with no index | 225 | 89.9 | | 196 | 29 |
| Building the index | 402 | 83.2 | | | |
| The refresh, after 12 of 1,221 files were replaced | 22 | 0.8 | 0.6 | | |
| The second night's join, straight after it | 110 | 15.3 | 79.9 | 84 | 25 |
| That join again | 78 | 12.2 | 83.0 | 52 | 26 |

The second night passed `verify`, with a recall of 0.969 on 100 queries. It read 18% of the tables from the store, where the goal is 15.

- Most workers had their stripes after 24 s, and the queries were read after 27. The rest of the wait was for 20 to 30 workers that each read a stripe or two from the store.
- One of the 18 servers stalled in both joins, so five of its six workers were struck. I take it that their stripes went to others, and that each copy was then read from the store.
  The build had also left some caches with three runs and others with nine.
- With no such wait the night would take about 75 s, or a third. The queries alone need 24 s of this store.
- The refresh spends half of its time writing small files.

`generate` began with the program from before [the change for crowded shards](slow-shard.md). One set of servers had written 17 GB to each disk and kept 1.6 when the new program's first uploads ended.
It then kept 5.5 GB more while writing 2.2, since the rest was already under way.

## The nights again

The questions: do [stripes that load without the store](loading-without-the-store.md) bring the second night to a quarter of the first, and does an exact join ship less now that relief is more patient?
Both turn on a slow store and uneven machines. The fleet is again that of the two goals: 100 workers, and a store of 18.

These are single runs of `e67dcb6`. Before each later night, every worker was restarted and its page cache emptied.

| Job | Seconds | Before | From the store, GB | Shipped | Stripes ready at | Scoring |
|---|---|---|---|---|---|---|
| The first night, with no index | 178 | 225 | 89.9 | 125 | 154 | 24 |
| Building the index, with `--runs 600` | 340 | 402 | 83.2 | 73 | | |
| The second night's refresh and join | 10.6 + 53.5 | 22 + 110 | 7.5 | 49 | 27 | 26 |
| The third night's | 12.3 + 56.5 | | 7.5 | 52 | 25 | 31 |
| An exact join of the third night's base, with no index | 414 | 468 | 89.9 | 548 | 118 | 295 |

The third night passed `verify` on 200 queries with a recall of 0.973, and so did the exact join. The first two nights were not verified.

- **A later night takes 0.36 to 0.39 of the first, so the goal is still missed.** It reads 8.3% of the tables from the store, which meets that goal.
  No server stalled in the later nights, so this run does not show what keeping the stripes of a struck worker gains.
- What is left is no longer the store: 20 s for loading stripes from cold disks, of which 10 compute, and a scoring in which workers compute for 9 s of 22.
  A quarter would be 45 s, which needs stripes that are stored as they are searched, and more even loads.
- **The exact join ends 301 s after its last read, where the goal is 330. It ships 548 GB, where the goal is 400.** It still made 281 further copies of stripes, and we had estimated 450 GB.
