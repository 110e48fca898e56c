# Vectors as they are stored

**Problem.** Binary columns were refused. bfloat16 kept as uint16, and packed bits, were read as integers without a word, which in a trial gave 54% and 8% of
the true neighbours. A prefix of each vector needed a copy of the table.

**Decision.** The table's spec says how it is read, and `VectorSink` alone turns stored values into floats. Snapshots, indexes and the names of kept stripes
already hold that spec, so no later layer knows a form.

- Bits become floats of 0 and 1, and are searched under l2. The roots of the counts up to 8,192 all differ, so order and ties are the count's. The result
  squares and rounds, and a limit x becomes the root of floor(x). `verify` counts the bits by itself. This takes 32 times the stored bytes. A kernel that counts
  bits was not built.
- One option serves both tables. Lists of floats say what they are and ignore it. Lists of integers that it does not define are refused, since bytes
  under `float16` could be numbers or halves of them.
- A byte's highest bit is its first, as in `numpy.packbits`. That matters only where `--use-dims` is no multiple of 8.
- Under `--use-dims` rows may differ in length, so Parquet is read as under `--invalid skip`, with no row found by arithmetic.

## Reading

CPU seconds for 1,048,576 x 256 on one thread of a busy machine, the least and most of three runs. `bench/vector_forms.py` gave these, with the first design below.

| Form | Parquet, lists | Parquet, binary | Arrow, lists | Arrow, binary |
|---|---|---|---|---|
| float32 | 0.95-1.02 | 1.13-1.16 | 0.45-0.49 | 0.42-0.51 |
| float32, the first 64 dims | 0.85-0.90 | | 0.33-0.36 | |
| bfloat16 | 1.17-1.22 | 0.86-0.92 | 0.40-0.41 | 0.38-0.41 |
| float16 | 1.22-1.34 | 0.97-1.00 | 0.43-0.45 | 0.48-0.51 |
| int8 | 1.03-1.11 | 0.69-0.80 | 0.33-0.35 | 0.37-0.39 |
| bits | 0.48-0.62 | 0.49-0.54 | 0.22-0.23 | 0.23-0.24 |

Arrow's copy of binary values looked like the gap to close. That guess was wrong: DuckDB's pages of 100 MB were decompressed whole for every chunk. The three designs ran in turn.
DuckDB's columns time a whole join with one query, so they compare only with each other.

| Design for binary Parquet | pyarrow, float32 | DuckDB, float32 | DuckDB, bfloat16 | DuckDB, bits |
|---|---|---|---|---|
| Arrow decodes the range into an array | 1.31-1.35 | 6.26-7.10 | 4.35-5.19 | 1.25-1.44 |
| Values are widened from where they lie in the page | 1.00-1.09 | 5.35-5.73 | 4.25-4.99 | 1.22-1.28 |
| A plain page whose size fits equal rows is also read only in part (kept) | 0.93-1.05 | 1.69-2.01 | 1.52-1.68 | 1.13-1.16 |
| Lists of float32, for comparison | 1.11-1.22 | 1.98-2.04 | | |

The last is sound only where an uneven row fails the job: the first such row of a page is still found in its true place.

**Still slow.** DuckDB's large binary pages are read whole under `--use-dims`, `--invalid skip`, a filter or a deletion vector. Its lists of 16-bit integers took
5.5 s, against 1.5-1.9 for floats. Only plain pages are read in part, and others are decoded from their start for each chunk.
