# Requests to S3: read through a lone file, and give a range one request for each column

## The problem

pyarrow writes no page index by default, and row groups of a million rows. Planning went from page header to page header, so a file of 448 MB took
448 requests and 15 s to open at 30 ms each. Then every range asked again for the footer, and for a page header before its rows.
A range of one of our own 64 MB files, as the full job has, passed the 40 MB that one request may hold, and so took two for each of its nine row groups.

## Options for a file without a page index

| Option | Verdict |
|---|---|
| Guess the pages' offsets from the first few, and look for a header there | Not built. A header says how many values it has, and not how many came before. A wrong guess would pair vectors with other rows' ids, and samples, filters and `verify` never read the neighbour that would show it |
| Let one task read the whole row group | Not built. It takes a gigabyte, and the fleet waits |
| Read through the pages while planning, 40 MB at a time | Chosen for a file that is an eighth of its table or more. It reads those bytes twice |

A hop gains a megabyte in 30 ms, so reading through wins while each file gets over 33 MB/s. On a link of only 100 MB/s, the one file took 10.3 s in place of 20.0,
and five files of 100 MB took 9.5 s in place of 9.2. With more files the hops overlap, and the store's bandwidth counts for more, so those tables still hop.

## Measured

`python -m bench.store_requests OLD NEW OLD NEW OLD NEW`: 435,000 x 256 on MinIO behind 30 ms and 1 GB/s, with 8 threads on 4 cores of a busy machine. The old program is
`17d5bdc`. Counts were the same in each run, and include 12 requests that list the table. Seconds are the worst of three.

| Writer | Requests to open | In all | Seconds | Bytes read, over the table's |
|---|---|---|---|---|
| pyarrow | 448 → 34 | 635 → 108 | 16.5 → 2.8 | 1.02 → 2.02 |
| pyarrow, in five files | 485 → 124 | 728 → 223 | 6.4 → 3.8 | 1.04 → 1.90 |
| pyarrow with a page index | 19 → 18 | 206 → 92 | 2.0 → 1.6 | 1.02 |
| Polars | 19 → 18 | 160 → 90 | 2.9 → 1.5 | 1.01 |
| DuckDB | 70 → 29 | 438 → 283 | 5.2 → 3.6 | 4.27 → 4.19 |
| `generate` | 21 → 20 | 141 → 80 | 1.6 → 1.1 | 1.00 |

Each change's own gain, from the counts above and a log of the requests:

| Change | Requests saved |
|---|---|
| Reading through | 413 of pyarrow's |
| The snapshot has the footers of large files, up to 0.8 MB a table | One for each range: 34 |
| A range reads from the seek point before it to the one after, if that wastes under 1 MB at each end, and a dictionary comes with its header | 80 of pyarrow's |
| At least 256 kB at a time within a giant page, whose levels came 4 kB at a time | 40 to open DuckDB's, and 76 in all |
| A long range goes in steps of whole row groups that fit one request | A 64 MB file of ours takes 3 with its footer, and took 19. For the full job's 24,700 files that projects to 74,000 in place of 470,000 |

With `--threads 2 --memory 128M`, the process peaked at 104 MiB on pyarrow's file, and at 97 before.

## What is left

The target for pyarrow's file was 60 requests in all, and it takes 108. The planner cuts it into 33 ranges to keep the threads even, and each needs its ids and its vectors.
Ranges forced to 32 MB gave 66 requests, and 2.3 and 3.8 s against 2.6. That is no quicker, and passes the memory that the plan gives a read, so it was dropped.

DuckDB's pages have 100 MB, and Snappy's blocks can be found only from a page's start. So short ranges still read the file four times over.
Large tables without a page index still take a request for each megabyte to open.
