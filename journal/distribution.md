# How the work is spread (overruled in part by [the exchange](exchange.md) and [large fleets](large-fleets.md))

This records the design of release 0.1.0. [exchange.md](exchange.md) and [large-fleets.md](large-fleets.md) say what replaced parts of it.

All figures are from processes on one machine or from the simulator. Real machines were asked for twice on
5 January 2027, 20 and then 16 of them, and neither time could any be started. Nothing here has met a real network.

Unless said otherwise a figure is one run of `python -m bench.cluster` on a quiet machine with 32 virtual CPUs
(AMD Zen 3, AVX2), on the reference workload at 64 dims.

## Who scores a tile: offers and claims

The starting design sent each tile to the shorter queue of two copies. An owner talks to a given holder about once a
block, every few seconds, so what it knows of the queues is that old. Its own simulation had kept nodes 80 to 88% busy.
Instead an owner offers the tile to two holders, and the first that runs short of work claims it. That is six messages
for a tile in place of two, and it bought four things at once: no estimate of anyone's speed, queues that hold no
vectors, floors that are fresh when the tile leaves, and a dead or slow holder that simply stops claiming.

Only this one was built. In the simulator, 1,000 workers of uneven speed are 99% busy, and one ten times slower worker
adds nothing ([simulator.md](simulator.md)).

## Two stripes to a worker

With one stripe each, the job runs at the pace of the poorest stripe. Eight workers on four stripes that lose two of
their number are left with 2, 2, 1 and 1 copies: half speed, not three quarters. Mending that means measuring speeds and
moving stripes. With two half-size stripes each, the workers are the edges of a graph on the stripes, and claims push
load along it. Nothing moves; poor stripes only gain a copy. The price is twice the tiles and query traffic.

One wrong guess: a worker was at first allowed a further copy whenever it was idle at a heartbeat and had a tile
waiting. A job with no fault then loaded four needless stripes on 12 workers. It must now be idle a quarter of the time.

## One block, one task, one part

The design had several blocks to a part file. With hedged duplicates, choosing parts that cover each query once is
then a small set-cover problem. With one part for each task it is a count. Blocks are capped at 32,768 a job instead;
publishing 30,000 files takes 0.7 s.

## What a stripe costs

The guess was that stripes cost only traffic. Under pruning they cost arithmetic. One thread, 12,288 x 6M, seconds of
scoring on a heavily loaded Zen 4, where repeats differed by up to 60%:

| | 1 stripe | 4 | 20 |
|---|---|---|---|
| Default | 8.8 | 11.7 | 17.4 |
| `--no-prune` | 27.7 | | 31.1 |

A stripe is a random sample, so its cells are coarser than the whole base's, and its early floors are lower. To tell
these apart, a throwaway change ran each block a second time with its final floors: 13 s on 20 stripes. So a first
round that visits only each query's nearest cell of every stripe could win back at most half of the loss, for twice the
messages. It was not built. The planner now counts lost pruning against stripes, so long jobs get more copies.

The same effect is why 30 workers reached only 63% of one process on 50M rows with pruning (commit b953eff), and 44% when
forced to 300 stripes of 13,000 rows. Stripes by cluster would avoid it, but need an exchange and bring hot holders.

## Copies, block size and round growth

30 workers, 120k x 2M, alternated, median and range of three (commit edb510c):

| Options | Stripes x copies, block | Seconds | Loading | Scoring, of one process | Candidates a query |
|---|---|---|---|---|---|
| The planner's choice | 8 x 7, 512 | 5.44 (5.12-5.46) | 0.9 | 61% | 4.9 k |
| `--copies 2` | 30 x 2, 1,616 | 5.25 (5.06-5.48) | 0.24 | 55% | 7.0 k |
| `--copies 30` | 1 x 30, 512 | 7.99 (7.78-8.00) | 3.7 | 65% | 1.0 k |
| 2 copies, `--block-rows 128` | 30 x 2, 128 | 5.96 (5.89-6.04) | 0.27 | 48% | 7.4 k |
| 2 copies, `--block-rows 2000` | 30 x 2, 2,000 | 5.17 (5.16-5.58) | 0.29 | 57% | 6.9 k |
| 2 copies, `--round-growth 2` | 30 x 2, 1,632 | 5.23 (4.90-5.49) | 0.25 | 53% | 6.0 k |
| 2 copies, `--round-growth 30` | 30 x 2, 1,522 | 5.64 (5.63-5.73) | 0.25 | 51% | 20.0 k |

Copies trade loading for scoring, and the optimum is flat from 2 to 7. Small blocks cost 14%. Nearly giving up floors
triples the shuffle, but costs only 7% on loopback. Even one stripe reached only 65% here; the job is short, and 30
processes share no cache where one process's threads do. The two causes were not told apart.

## Stripes from peers, or from the store

16 workers, 2M rows in 8 copies, with MinIO held to 200 MB/s and 20 ms:

| | Loading | Whole job |
|---|---|---|
| Each copy reads its share and swaps | 4.7 s | 16.1 s |
| `--no-peer-loading` | 22 s | 32.3 s |

## Rounds

Rounds with a barrier that grow by g ship about k(1 + (g - 1) log_g S) candidates over S stripes: 19 k at g = 4 and
4,000 stripes, against a target of 12 k. So there is no barrier, a block keeps g tiles started for each one finished, and
the planner lowers g as S grows, to 1.2 at 4,000. That gave 11.3 k in the simulator on a sorted base, and 10.1 k on real
processes with 300 stripes.

## 1,000 processes

1,000 workers on 32 CPUs, 300k x 10M with pruning, at b953eff: the job committed and verified in 104 s. The coordinator
used 7% of a core and 190 MB, no worker passed 159 MB of its 200, and 8.7 k candidates were shipped for each query. Its speed, 32% of
one process, says little: 181 stripes of 55,000 rows, blocks of 150 queries, and 31 processes to a CPU.

## Sampling a sorted base on S3

Found by the first cluster benchmark of APPROX: training took 57 s on 500,000 rows, because a sorted base is sampled
in 1,024 runs and a one-thread worker read them one by one. Near runs now share a read, and reads overlap: 2 s.

## 30 workers against one process

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

`python -m bench.cluster --workers 30` on the idle Zen 3, at commit `04b8f89`: exact joins at 64 dims, from submit to commit.

| Queries x base | One process of 30 threads | 30 workers | Share of its speed | `explain` |
|---|---|---|---|---|
| 120k x 2M | 2.0 (1.9-2.0) | 3.3 (3.3-3.4) | 61% | 3.7 |
| 320k x 4M | 6.0 (5.9-6.0) | 7.2 (7.0-7.2) | 84% | 9.2 |
| 1M x 4M | 14.6 (13.8-14.7) | 16.8 (16.3-18.3) | 87% | 20 |
