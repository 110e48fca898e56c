# Making the peers hard to beat

A speed-up over a badly run Faiss says nothing, so we tuned the peers before nearjoin could run. The figures are single
runs on 4 cores of a shared AMD Zen 4 machine, with Faiss 1.16.1 and ScaNN 1.4.2 from PyPI.

## Brute force

Gop/s for each core, for 16,384 queries on 100k x 64 and on 50k x 256, k=20:

| How `faiss.knn` is called | OpenBLAS kernel | 64 dims | 256 dims |
|---|---|---|---|
| One call on all cores, default blocks (4096 x 1024) | Zen, its own choice | 17 | 23 |
| The same | SkylakeX, forced | 22 | 26 |
| One call for each core, default blocks | SkylakeX | 29 | 45 |
| One call for each core, blocks of 512 x 256 | Zen | 29 | 35 |
| One call for each core, blocks of 512 x 256 | SkylakeX | 35 | 46 |

We had planned to leave the BLAS kernel to OpenBLAS. But the copy in Faiss's wheel is 0.3.15, which takes this CPU for
one without AVX-512. The benchmark runs one call for each core, with 512 x 512 blocks and the kernel forced. That halves
every speed-up that we could have claimed over a plain call.

## IVF

An earlier probe had tried Flat, SQ8 and PQ, and found them within a small factor of each other. Our wrong guess was that
the ones left out would be no better. Estimated core-seconds to search all queries at recall@20 0.95, each at its best
list count, on a busy machine:

| Engine | tallyway64 | words | sentences |
|---|---|---|---|
| Faiss IVF Flat | 172 | 330 | 237 |
| Faiss 4-bit fast-scan, refined | not reached | 32 | 9 |
| Faiss `big_batch_search` | 27 | 96 | 44 |
| ScaNN, float leaves, large batches | 61 | 49 | 17 |
| ScaNN, 4-bit codes with SOAR | not reached | 35 | 7 |

Plain IVF Flat is 6 to 30 times slower than the best peer, and the best differs by set. So the benchmark races whichever
tuning found quickest for each set, recall and mode, from `bench/peers/tuned.csv`. On tallyway64, no engine with 4-bit codes
reached 0.95 with up to 1,000 candidates rescored; we suppose that the codes cannot tell the rows of a tight cluster apart.

Trying every engine with three list counts took 22 minutes for tallyway64. Now an engine gets the other two counts only
if it is within 2x of the leader somewhere. The estimates were taken under heavy load and can be off by 2x, which is why two
peers are raced by default.

## SymphonyQG

rabitqlib 0.9.0, degree 32, built with a beam of 100, on 6 cores of a busy Zen 5. Estimated core-seconds:

| Set | Build | Search | At recall |
|---|---|---|---|
| `sentences` | 172 | 8 | 0.95 |
| `words` | 161 | 22 | 0.95 |
| `tallyway256` | 593 | 69 | 0.9; 0.95 not reached with a beam of 1,000 |
| `tallyway64` | 2,213 | 149 | 0.8; 0.9 not reached |

So it races only on the real embeddings, with a stored index. Other degrees were not tried.

## The races in full

Times are seconds at k=20 under cosine: the median of three, with the range in brackets, or else one timing. Zen 5 is a shared, busy AMD EPYC with AVX-512 VNNI,
and Zen 3 an idle one with AVX2.

### Exact joins

8 cores of the busy Zen 5, at commit `29650ed`. Quiet runs take two thirds as long, so compare only within a row.

`make bench BENCH="exact --cores 8 --faiss-every 32 --release OLD"`. Faiss 1.16.1's times are estimates: it searched every 32nd
query, and only that part of its time is scaled. The bare float32 multiply, on OpenBLAS 0.3.34, bounds every float32 brute force.

| Set | Queries x base x dims | nearjoin | Faiss | Speed-up | Over the bare multiply | Over 0.1.0 |
|---|---|---|---|---|---|---|
| `words` | 50k x 293k x 300 | 2.3 (2.3-2.4) | 15 (15-15) | 6.4x | 3.7x | 0.94x |
| `isotropic` | 40k x 1M x 128 | 2.8 (2.7-2.8) | 18 (17-19) | 6.6x | 3.6x | 1.04x |
| `sentences` | 50k x 284k x 384 | 2.4 (2.3-2.4) | 17 (16-19) | 7.1x | 3.9x | 0.98x |
| `tallyway256` | 80k x 1M x 256 | 2.5 (2.3-2.6) | 48 (47-52) | 19x | 14x | 1.5x |
| `tallyway64` | 320k x 4M x 64 | 5.6 (5.4-5.9) | 305 (261-313) | 55x | 34x | 2.8x |

The `tallyway` sets prune well, and `isotropic` not at all: expect its speed-up on data with no structure. With both held to
AVX2, 0.1.0 was 4.2 to 4.5x Faiss on the first three sets, on Zen 4.

### Approximate joins

8 cores of the busy Zen 5, at commit `0e2fc53`. Quiet runs take half as long, so compare only within a row.

`make bench BENCH="approx --cores 8 --release OLD"`, at recall 0.95. The peer is the quickest tuned variant of Faiss, ScaNN and
SymphonyQG. Its tuning is not timed, and nearjoin's calibration is.

| Set | Lists | nearjoin | Peer | Speed-up | Over 0.1.0 |
|---|---|---|---|---|---|
| `tallyway256` | Built in the join | 1.19 (1.15-1.33) | 4.5 (4.0-4.8), Faiss `big_batch_search` | 3.8x | 1.23x |
| `sentences` | | 1.17 (1.09-1.36) | 5.1 (5.1-5.3), Faiss fast-scan | 4.4x | 1.15x |
| `tallyway64` | | 2.18 (2.02-3.17) | 10.1 (8.6-10.3), Faiss `big_batch_search` | 4.6x | 1.03x |
| `isotropic` | | 3.41 (3.23-3.69) | 16.6 (15.8-16.7), Faiss fast-scan | 4.9x | 0.99x |
| `words` | | 1.03 (1.02-1.11) | 5.9 (5.6-6.3), Faiss fast-scan | 5.7x | 1.14x |
| `sentences` | From an index | 1.12 (1.06-1.18) | 2.0 (1.9-2.8), SymphonyQG | 1.8x | 0.98x |
| `tallyway256` | | 1.04 (0.92-1.68) | 3.2 (3.0-3.4), Faiss `big_batch_search` | 3.1x | 1.01x |
| `words` | | 1.06 (1.05-1.24) | 4.0 (3.7-4.0), SymphonyQG | 3.7x | 1.10x |
| `isotropic` | | 3.24 (3.24-3.28) | 14.4 (14.3-15.3), Faiss fast-scan | 4.4x | 0.99x |
| `tallyway64` | | 1.73 (1.69-2.32) | 7.8 (7.8-8.0), Faiss `big_batch_search` | 4.5x | 1.07x |

nearjoin's recall was 0.954 to 0.960, and the peers' 0.947 to 0.961. On `isotropic`, nearjoin finds that probing would save
nothing, and runs exactly.

### At other recalls

The same with `--modes build --recalls 0.8 0.9 0.99 --peers 1`. Each cell has the seconds, the recall reached, and the speed-up.

| Set | 0.8 | 0.9 | 0.99 |
|---|---|---|---|
| `tallyway64` | 2.0 (1.7-3.4), 0.820, 4.2x | 2.8 (2.2-3.3), 0.909, 3.3x | 2.1 (2.1-2.6), 0.993, 6.2x |
| `words` | 0.80 (0.73-0.80), 0.816, 5.1x | 0.98 (0.89-1.02), 0.912, 5.1x | 1.50 (1.39-1.51), 0.989, 6.7x |

On `tallyway64`, the recall matters less than the machine's noise.

### Stripes and thresholds

`make bench BENCH="lists --cores 8 --release OLD"`, on `tallyway64` in one process.

| Job | Seconds | Scoring, in the last run | Peak GB | 0.1.0 |
|---|---|---|---|---|
| Join | 2.14 (2.08-2.18) | 1.05 | 2.4 | 2.3 (2.1-2.3) |
| With `--stripes 16` | 2.53 (2.51-2.80) | 1.21 | 3.7 | 6.0 (5.2-6.2) |
| With `--stripes 128` | 3.75 (3.11-3.88) | 1.76 | 3.8 | 43 (42-44) |
| With `--min-score 0.9999`, which few pairs reach | 1.35 (1.24-2.01) | 0.44 | 2.1 | 16.9 (16.8-17.2) |
