# Reading tables: our own page cursor, and seek points in the snapshot

## The problem

An APPROX join of 1 GB is meant to take about a second on 8 cores, and Arrow's Parquet reader needs 1.4 to 1.6
CPU-seconds for that gigabyte alone (table below). It works out two levels for every value and builds list offsets
that we then throw away. It also reads whole row groups, while a job reads ranges of 1 to 32 MB on many machines, and
pyarrow's default row group of a million rows is a gigabyte at 256 dims.

## Options

1. **Arrow's reader.** Measured below; too slow, and it cannot start inside a row group.
2. **Arrow's `ColumnReader`.** A probe made while planning reached 1.7 to 3.3 GB/s. But it still expands every level,
   and its `Skip` counts values and loads each page that it passes, so ranges in one large group cost quadratic time.
   Not built.
3. **Arrow's `PageReader` with a page filter.** It can leave pages undecoded, but it reads their bytes to pass them, and
   always loads the dictionary page. Not built.
4. **Our own cursor over pages** (chosen). We parse page headers and the levels of the vector column; Arrow still does
   the footer, the codecs, the value encodings, and all other columns, to which the cursor hands pages.

With the cursor, only the levels that are not at their maximum are decoded, which is one for each row. Values are
widened into a buffer on huge pages and screened for NaN in blocks of 2,048, while in the first-level cache. Rows are
checked one by one only if the screen saw something.

## Finding a row

The header of a list's page counts values, not rows. If a chunk's values divide evenly among its rows, we assume that
every row has that length, find the page from headers alone, and check the assumption on what we read. Lengths that
cancel out (63 and 65) pass the division, but the range that holds the first of them sees it and fails the job. That
argument fails where an invalid row does not end the job, so under `--invalid skip` and with deletion vectors rows are
counted from the levels instead.

Going from header to header is still quadratic in a giant group, so for groups over 32 MB the snapshot keeps seek
points: from the page index if there is one, and otherwise from one walk while planning. For 512 MB in one group that
walk takes 4.4 ms and adds 6.5 kB. Points are spaced so that a table has about 50,000 for each column at most.

## Measured

2M x 64 float32 with int64 ids (500k x 256 where marked), from the page cache, on one thread, in ranges of 16 MB that
are all kept in memory. GB of float32 per CPU-second, the best of three (of two for pyarrow 25, which read the whole
file). The machine, a 32-core AMD EPYC, had a load average of 30 to 55, and repeats differed by up to 30%. The driver
was a loop over `CutRanges` and `ReadRows`, and is not in the repository.

| File | pyarrow | Ours | 64 samples of 500 rows, ms |
|---|---|---|---|
| pyarrow defaults, groups of 50,000 | 0.61 | 1.87 | 48 |
| the same, one row group | 0.71 | 2.36 | 27 |
| plain, uncompressed | 0.71 | 2.29 | 29 |
| zstd | 0.44 | 0.81 | 97 |
| polars defaults | 0.42 | 0.76 | 139 |
| float16 | 0.16 | 1.50 | 65 |
| DuckDB defaults | 0.66 | 0.92 | 243 |
| DuckDB defaults, 256 dims | 0.69 | 0.83 | 542 |
| Arrow IPC, one batch | | 2.61 | 5 |
| `.npy` | | 3.97 | 2 |

`.npy` is one `pread` into fresh memory plus the screen, so it is the ceiling. For pyarrow's defaults the profile is led
by the kernel's copy (18%), `memmove` (16%), levels and rows (14%) and zeroing pages (6%). 10,000 files of 20 rows take
0.27 s to open and 0.47 s to read.

## Wrong guesses

- **That pages are about a megabyte.** DuckDB writes one for a whole row group, up to 100 MB. The first version ("Read
  Parquet, Arrow IPC, .npy and .fvecs tables, and write Parquet") loaded it for every range: 0.34 GB/s at 256 dims by
  the wall clock, and two copies of the page for each thread. Snappy compresses each 64 KiB on its own, so we now step
  over its tags and decompress only the blocks needed. That gave 0.53.
- **That levels come in long runs.** On DuckDB's files 40% of the time then went to bit-packed levels, taken eight at a
  time. Comparing a 64-bit word at a time gave 0.71 to 0.83. What is left is reading the page up to the range.
- **That float16 would be the quickest,** being half the bytes. It has so few distinct values that pyarrow keeps all of
  it in a dictionary, and Arrow's decoder returns a pointer for each value: 0.81 GB/s. Widening the dictionary once gave
  1.3 to 1.5.
- **That an IPC file is a stream between two magic strings.** polars omits the prefix of the first message, so the
  footer has to say where the batches begin.
- Not a guess that failed but a trap found by reading: pandas keeps a `RangeIndex` in the metadata alone. A frame indexed
  by ids 1000, 1001, ... would look like vectors alone, and get ids from 0 without a word. The reader restores the column.

## Damaged files

libFuzzer ran 2.8 million inputs in 150 s, under ASan and UBSan, through `OpenSnapshot` and `ReadRows` and directly
through the header, level and Snappy parsers, starting from small Parquet, IPC and `.npy` files. It found no crash and no
internal error. Arrow itself was not instrumented.

That run asked only for no crash, and so missed damage that gives other rows. `tests/table/damaged_files_test.cc` now changes
one byte, reads in small ranges, and compares with Arrow's own reader, which is pyarrow's: we must refuse, or give Arrow's
rows, or give the rows that were written. The first two kinds below were reported; that test found the rest.

| Damage | What we gave | The check now |
|---|---|---|
| A repetition level | Later vectors under other rows' ids | A read that counts rows from levels counts on to the next seek point or the chunk's end |
| An IPC footer | Fewer rows | Arrow verifies it, and it must list exactly the messages that the file holds |
| The length of a bit-packed run | Other nulls | A run may cut its last group short, but not leave one out |
| A definition level that empties a list of values | Shifted values | A null or empty list has one level, or only null ones, as DuckDB writes for its arrays |
| An IPC validity bitmap | Other nulls | The read of a batch's first row counts its nulls |
| The type of a stream's last message | Fewer rows | Arrow decodes trailing dictionaries and empty batches when the file is first opened |
| The view of a null string | A crash in Arrow's cast, which counts its size | Such views are cleared |
| A page header without a required field | Other values | They are required |
| A chunk whose first level continues a row | Shifted values | It must begin a row |

The test passes 100,000 seeds, of which the suite runs 6,000.
Through the command line, 1,200 files from polars and DuckDB with one bit flipped gave 418 refusals, 283 unchanged results and
499 that equal the result for pyarrow's reading.

## Could Arrow's IPC reader, and whole Snappy pages, replace our partial reads?

A review proposed both, to save about 480 lines. The job: 200 queries against 400,000 x 256 float32 (410 MB) from the page
cache, k = 10, 4 threads, three runs each, alternating, with equal results. The load average was about 100, so CPU time is
the figure. The variants were one-line switches, not committed: one had Arrow lay its arrays over the whole body of each batch,
as its file reader does, and the other decompressed each page whole.

| File | Reading | CPU-s | Wall s | Peak MiB |
|---|---|---|---|---|
| Arrow IPC as `write_table` leaves it, one batch | The range's bytes (kept) | 0.8, 0.9, 2.0 | 1.6 to 2.9 | 587 to 592 |
| | Whole batches | 11.4, 12.1, 12.2 | 13.8 to 23.9 | 1,863 to 2,101 |
| Parquet from DuckDB | Stepping over Snappy's tags (kept) | 1.1, 1.8, 2.0 | 1.5 to 3.4 | 633 to 642 |
| | Whole pages | 5.6, 5.7, 6.6 | 6.4 to 10.0 | 858 to 987 |

With whole pages, `--memory 200M` also refuses the DuckDB file, needing 344 MiB. Cutting ranges at the ends of pages or
batches was not built: it would save the CPU time, but make a range as large as its writer chose, up to a whole file. Mapping
local files was not built either: it does nothing for S3, and a file that is overwritten would kill the worker with SIGBUS.

So both stay. What went is the unverified parsing: Arrow now verifies every footer and message, and we read four fields of
the verified tables that it does not expose. IPC vectors share one path with Spark's and those of shape (1, d).

## Text in a dictionary

A page of 20,000 indices can stand for 160 MB of text, and each range decoded the page from its start. With 100,000 rows of
8 kB under `--memory 300M`, that took 128 s and 904 MiB. Cutting the indices before decoding them took 5 s and 250 MiB (one run
each, on a busy machine). The size of such text was also guessed from the mean entry, which a popular long entry defeats. It is
now added up while planning, unless the writer recorded it.

## From S3, on one core

A small worker reads gigabytes, so the CPU for each byte matters. The test: a 68 MB file of 256 dims from `generate`, in a
local MinIO, read 20 times by a loop over `ReadRows` on one core. The table has CPU-seconds for each GB (median and range of five
runs in turn) and page faults for each GB. The load average was 50 to 90 and system time varied threefold, so trust the counts.

| Ranges; malloc's threshold | Before | Staged on huge pages | And with curl's buffer at 256 KiB |
|---|---|---|---|
| 32 MiB; 32 MiB | 1.83 (1.33-2.43); 32,000 | 1.80 (1.12-3.14); 30,000 | 1.22 (1.13-3.10); 30,000 |
| 32 MiB; 8 MiB, as on a smaller worker | 2.24 (2.04-4.25); 215,000 | 1.96 (1.36-5.10); 30,000 | 2.60 (1.42-5.84); 30,000 |
| The whole file; 32 MiB | 2.35 (1.75-2.73); 263,000 | 1.32 (1.26-2.67); 17,000 | 1.26 (1.01-1.50); 17,000 |

Curl's buffer cut the calls of `recv` from 49,000 to about 11,000 a run. Alone it gave 1.40, 2.57 and 2.66 s, so its gain in
time is within the noise. No checksum is computed on this path, and a range of up to 40 MB takes two requests.

Such rows from the page cache take 0.27 s. Before the change, zeroing pages was 22% of the profile, `memmove` 17% and the
kernel's copy 6%. Fetching into the vectors' own memory and closing the gaps in place would save one of two zeroings. It was not
built: that is about a tenth of a second for each GB, and the ids between the vectors would have to be read first.

## The speed of each format

| File | GB of float32 vectors, read and checked in one CPU-second |
|---|---|
| `.npy` | 4.0 |
| Arrow IPC, uncompressed | 2.6 |
| Parquet, uncompressed or with Snappy (pyarrow's default) | 1.9 to 2.4 |
| The same, with float16 | 1.5 |
| Parquet from DuckDB | 0.8 to 0.9 |
| Parquet with zstd (polars' default) | 0.8 |

The files had 512 MB, were in the page cache, and were read 16 MB at a time on a busy 32-core AMD EPYC.
Commit `31fab37` recorded them. Each file also costs about 75 microseconds, however small it
is.
