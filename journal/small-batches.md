# Small batches: stored codes with a proven bound

Text embeddings, 2M x 384, k = 20, on 4 cores of a busy Xeon with AMX. Times drift by a third. The old and the new program took turns in sets of three runs.

## The problem

2,000 queries took 3.3 to 4.1 s through an index, as long as 20,000. They ran exactly, since the sample alone has 1,024 queries. Of the 8 core-seconds of
5,000 queries, 3.7 read and prepared every vector, 2.8 went to the sample, and 0.9 to the search.

The floor is about one core-second: 0.2 to read a sixth of the bytes, 0.5 for 700M pairs, and 0.3 for 200,000 single vectors. The join now takes 2.5 to 3.2.

## Designs

Only the last was built. The others' figures are arithmetic.

| Option | Verdict |
|---|---|
| Stream the vectors, and code them on the way | No new column, but it still reads 3 GB |
| Store the kernel's packed form | A quarter more storage, and the format would follow each change of the kernel |
| Rank by estimates, and score a fixed shortlist | Near-copies would sink the recall, and the sample could not tell |
| Sign bits with a statistical margin | Caps change rows, so every layout would have to use them, also on S3 |
| **Codes with a proven bound, and fetches inside the search** | Kept. A stripe of codes answers as any other does, so the planner is free to choose, and EXACT gains too |

Rounding to five bits loses a length of 0.05, which leaves about 5 k vectors a query. Four bits would leave nearly three times as many, and read more in all.

No rule for probing is stored. Checking one needs a sample too, and 219 queries are enough to calibrate. That costs precision: over seven seeds the recall was
0.962 to 0.974, with 156 to 343 probes, where 1,024 sampled queries give 0.959 with 151.

## Steps

| Change | Core-seconds | GB read |
|---|---|---|
| `17d5bdc` | 12.3 to 14.0 | 3.1 |
| The small sample alone | 5.0 | 3.1 |
| Codes, with floors from true lower bounds. Cells that came early overfilled the shortlists, and were read whole | 7.6 | 3.9 |
| Guessed floors, a second scan of such cells, a tile of 32 x 32, and no compression | 3.0 | 0.9 |

| Change | Before | After |
|---|---|---|
| A crowded cell is fetched once, and only the rows that pass. Noise, 2,000 queries | 9.1 s, 21 GB | 4.1 s, 5.6 GB |
| The same, where 40 of them are noise | 3.2 s | 1.2 s |
| Exact ranges, with no reading ahead. A cold disk, 100 queries | 1.6 GB | 0.6 GB |
| A piece that a full cache refuses is fetched once, and not for each vector. Such a job now reads vectors anyway | 412 s, 1.5M rows | 2 s, 1M rows |

The codes lie together at a file's start. So a night's join makes as many requests as before, 416 against 396, and its cache grew by 5% with files of 20 MB.
Each full page of vectors must be equally long, but a checksum's varint is not. The writer cuts the run of definition levels elsewhere until it is.
The index grew by 17%, and its build by 3 to 5 of 20 core-seconds.

## Results

| Queries, on files | `17d5bdc`, s | Now | Recall by brute force |
|---|---|---|---|
| 100 | 1.1 to 1.6 | 0.44 to 0.78 | 1 |
| 2,000 | 3.3 to 4.1 | 0.82 to 1.2 | 0.969 |
| The same without AMX | | 1.1 to 1.3 | 0.969 |
| The same on a cold disk | | 2.1 | 0.969 |
| The same on four workers | | 1.2 to 1.6 | 0.969 |
| 20,000, which read no codes | 3.3 to 3.8 | 2.3 to 3.6 | 0.958 |
| 2,000 of one topic | | 0.7 | 0.963 |
| 2,000 sums of four, or shifted by one vector | | 1.0 | 0.957, 0.976 |
| 2,000 of noise | 4.1 to 4.3 | 3.3 | 0.963 |

Faiss's fast-scan with a mapped index took 1.8 to 2.1 s for the 2,000, at another time and a recall of 0.953.

A request to MinIO on the same cores costs as much as 2 MB. So codes paid there for 10 queries, 2.3 s against 2.7 to 3.0, and are not used from 19 on. With the small sample alone,
2,000 queries took 2.3 to 2.7 s. A vector from a worker's cache costs about 30 kB: on 1M rows, 2,000 queries took 2.3 s with codes and 1.4 without, and 100 took 0.6 with them.

## On clusters and S3

Four workers of one thread took twice as long as one of four. Their eight stripes were chunks, so each gave poor floors and fetched its own vectors: 1.4 GB in all, against 0.33. Two blocks each unpacked the codes.
A cached index was not searched by its codes at all, since a vector cost a file's opening and a block of 16 KiB. The load average was about 100 on 32 cores throughout.

| Try | Result |
|---|---|
| One stripe of chunks for each worker | 2.1 to 2.2 s became 1.6 to 1.8 |
| With that, one block, which meets up to eight stripes at once | 1.35 to 1.5 s, but eight workers fetched 2.3 GB. It is in "Give a small batch one block, and one stripe of chunks on each worker" |
| **One block, and stripes of lists**, in "Stripe a small batch's codes by lists" | 1.3 s in the same minutes, and eight workers fetch 0.9 GB. The model had charged for an exchange that never happens |
| **Codes whenever the index is cached**, with a piece opened once for all its vectors | One worker: 2.0 s became 1.0 |
| **Cached blocks of 2 KiB** | 0.9 s. Reading whole files costs 0.02 core-seconds a GB more |
| **A cold cache's disk is asked for all of a piece's vectors at once** | 3.6 to 5.3 s became 2.6 to 3.0, about what all vectors take from there |
| Prefetching the next 32 unpacked rows | No gain. Judging went from 0.25 to 0.38 core-seconds |
| Multiplying 128 rows before judging any | No gain. The matrix unit takes 0.6 to 0.9 of 3.2 core-seconds either way |

These are the seconds of the whole command, in three to five runs with the programs taking turns. Workers and MinIO share four cores, and each cluster is new. The cached runs before the changes came in a row.

| Index | Workers | `17d5bdc` | Before these changes | Now | Times as quick, by medians |
|---|---|---|---|---|---|
| Files | No cluster | 3.1 to 4.0 | 0.76 to 1.0 | 0.81 to 1.1 | 4.1, and 3.5 in the worst turn |
| Files | 2 | 3.4 to 4.1 | 1.2 to 1.5 | 1.2 to 1.4 | 3.1 |
| Files | 4 | 3.5 to 4.3 | 1.7 to 2.4 | 1.4 to 1.8 | 2.1 |
| S3 | No cluster | 4.3 to 4.5 | 3.1 to 3.4 | 3.0 to 3.4 | 1.3 |
| S3 | 4 | 4.1 to 4.8 | 3.2 to 3.7 | 3.4 to 3.7 | 1.2 |
| S3, cached | 1 | 3.7 to 4.1, with no cache | 1.8 to 2.0 | 1.3 to 1.4 | 2.9 |
| S3, cached | 4 | 4.2 to 4.3, likewise | 2.8 to 3.0 | 1.9 to 2.1 | 2.1 |

So only one process on files comes near four times. Without a cache, S3 cannot: the 200,000 wanted vectors lie all over the 3 GB, and a request costs as much as 2 MB.

## Narrower filters

The further terms are tested on the index's columns. A literal takes its column's type in each file, so the snapshot notes the columns whose type varies, and the base is read for those.
The lists' counts no longer hold, so a query that falls short meets every row. For 100,000 x 500,000, one run each:

| The filter passes | The index's lists, s | Lists of its own |
|---|---|---|
| A random half, or tenth | 3.1, 2.4 | 2.7, 1.8 |
| A half, or a tenth, on one side of the space | 7.2, and 8.2 as an exact join | 3.4, 2.4 |

So many queries train their own lists once under half of the rows pass.
