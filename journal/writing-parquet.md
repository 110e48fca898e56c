# Writing Parquet: Snappy for ids, raw pages for vectors, and no second encoding

All figures are from a 32-core AMD EPYC with a load average near 50, so CPU times are steadier than wall times.

## Results

The reference job writes 6.4M rows, and every byte is synced, twice for a single file. The rows were synthetic, with
random 48-bit ids, in 64 parts; three runs of each, alternating.

| Encoding | Bytes a row | Encode, CPU ms | Encode and store on 8 threads, wall ms |
|---|---|---|---|
| Plain | 28.0 | 179 to 184 | 193 to 270 |
| Dictionary for `query_id` and `rank` | 17.2 | 233 to 241 | 179 to 188 |
| Snappy for `query_id` and `rank` | 17.1 | 179 to 195 | 143 to 189 |
| Snappy for all | 17.1 | 230 to 249 | 162 to 223 |
| Delta-packed integers | 21.0 | 349 to 386 | 224 to 232 |

Snappy on the repeating columns costs nothing, since there is less to copy afterwards. Delta packing did best on size in
a probe made while planning, and was the expected winner; with ids in no order it is the slowest and nearly the largest.
The writer does not know which columns repeat, so it uses Snappy for all but floats: 17.1 bytes and about 208 ms. The
variants were a switch in the writer's properties, and were not committed.

## Vectors

An index and a generated table are nearly all vectors, and Arrow's writer handles them at 0.35 GB/s (commit "Read
Parquet, Arrow IPC, .npy and .fvecs tables, and write Parquet"). The levels of valid vectors are the same few bytes for
every row, so we write those pages ourselves, let Arrow encode the other columns as a file of their own, and set its
chunks among ours. That gave only 0.8 GB/s, until the output string was put on huge pages: 2.9 to 3.4 GB/s.

## One file from many parts

Parts are written with no page index, so their chunks hold no offsets and can be copied under a new footer. Joining 110 MB
in 13 parts, 15 runs each:

| | Median ms | Range |
|---|---|---|
| One thread | 143 | 116 to 225 |
| One thread, starting write-back after each piece | 147 | 108 to 263 |
| Reading ahead on the pool (kept) | 135 | 104 to 192 |
| Both | 132 | 101 to 268 |

None of these differences is beyond the noise: the time is the write and the sync. Reading ahead stays because on S3 it
overlaps requests that would otherwise wait on each other, which was not measured. Early write-back was dropped. In a whole
join, committing one file took 141 ms against 22 ms for a Delta table, which copies nothing.
