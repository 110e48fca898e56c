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
