# The kernel's floors: how few float64 scores can a query get away with?

Timings are from the same busy machine as in [kernel-filter.md](kernel-filter.md). Counts are exact.

## The problem

A float64 score costs a cache miss for each line of the stored row: 220 ns at 64 dims and 410 ns at 300, where an
int8 pair costs 0.5 and 2.4 ns. The probe that the design rests on scored 500 to 6,500 rows a query. That is nothing in
a full scan of millions of rows, but it would be several times the whole scan in APPROX, on a small base, or with a
large k.

## Options

1. **Wait, with true lower bounds** (3bd096e, "Add the exact top-k kernel: an int8 filter over centred cells"). The
   k-th best lower bound is a floor. It trails the truth by a whole error bound, so on long vectors the waiting list
   overflows, and rows are scored only to raise the floor.
2. **Guess the floor, and check it at the end** (kept; 95a36d1, "Guess floors from the int8 products, and rescore in sweeps").
   A query whose guess was too high is searched again the first way.

| Float64 scores a query | Lower bounds | Guesses |
|---|---|---|
| tallyway64, k=20 | 114 | 49 |
| tallyway64 with 12 probes | 31 in 1.7 batches | 32 in 1.1 |
| tallyway256 | 331 | 253 |
| words | 69 | 38 |
| isotropic, 128 dims | 143 | 57 |
| noise, 1,536 dims | 798 | 472 |
| words, k=1000 | 2,940 | 1,726 |
| noise, 1,536 dims, k=1000 | 12,095 | 6,915 |

No guess failed in those runs, nor on binary data, tight clusters or outlier dims. I had expected APPROX to gain, and
it did not: at 64 dims the bound is close to the usual error anyway.

## Large k

With k=1000 on 100,000 x 1,536 the first version ran at 16 Gop/s, well below Faiss. Guesses made it 35. Scoring a
few hundred queries together, in sweeps over 384 KiB of stored rows and with more room to wait, made it 63. That commit also scores four rows at once,
and fuses multiply and add for float32 inputs, whose products are exact in float64, so no bit changes.

## Lists

Each list meets all its queries as a matrix, after a first round in which each query meets only its nearest list.
320,000 queries with 12 probes of 4,000 lists (4M x 64) took 1.1 to 1.2 s at first and 0.87 s in the end, plus 0.2 s
to build. I had budgeted 0.5 s; the multiplies alone need 0.22 s. The profile is flat: the tile 40%, rescoring 14%
(two thirds of it waiting for memory), page faults 8%, and then nothing above 6%.

| Tried | Result |
|---|---|
| Handing out small lists in runs, fetching the next one ahead, and passing candidates by reference (a copy was stalling on the store buffer) | Lists of 33 rows: 0.55 s to 0.44 to 0.48 s. Kept |
| Also fetching the end of each query's waiting list | 0.45 to 0.46 s. Dropped |
| Rotating and screening for probed lists | About 6% of a whole APPROX job went to preparing it, and near lists are rarely ruled out. It now needs six times the queries |
| On a small shard, giving each thread its own 192 queries from start to end | Scoring in whole jobs: 0.64 to 0.56 s (128 dims, k=10), 0.89 to 0.70 s (16 dims, k=100), and no clear gain at 1,536 dims. Kept |

## Known weak spots

- Clusters tighter than the rotation's worst-case rounding (spread 0.003 at 128 dims) get 2,400 float64 scores a query.
  They still ran at 130 to 140% of the peak, because all other cells are skipped.
- k=1000 on 5,000 x 1,536 took 1.25 ms of a core for each query with 8-bit codes. The 1,000 scores that the answer
  itself needs cost about as much as Faiss's whole float32 multiply, so no filter can make that case twice as quick.
