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

### Smaller, at the price of older readers

Each column of 280,000 result rows (k = 20, random ids under 50M), through pyarrow's writer, the best of three. Bytes a row,
and CPU nanoseconds a row:

| | Today | zstd, level 1 | Delta-packed | Byte-stream split and Snappy |
|---|---|---|---|---|
| `query_id` | 0.76, 9 | 0.23, 12 | 3.31, 21 | 0.80, 12 |
| `rank` | 0.20, 5 | 0.01, 9 | 0.67, 16 | 0.19, 5 |
| `base_id` | 5.84, 36 | 3.74, 52 | 3.42, 20 | 3.79, 11 |
| `score` | 8.01, 8 | 7.29, 18 | | 6.73, 10 |

The best of each would be 10.4 bytes against 14.8, and delta-packing `base_id` alone gives 12.4 in less time; with 63-bit ids
it gains nothing. As far as we know, though, Spark's default reader takes zstd without native Hadoop libraries only from 3.2,
delta packing from 3.3, and the split encoding in no 3.x; we ran no Spark. On a job that reads 13 GB and writes 80M rows,
even the best saves 2.5% of the bytes moved. The encodings stay as they are.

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
