# Verifying the full job

## The problem

For 120M x 1.5B x 256 in 600 parts, each part of `verify` read the whole result's query ids, and printed 2.2 MB. By arithmetic that is
4.4 TB to read and 1.3 GB to combine. Each part also listed 25,000 files, read the result's log twice, and fetched the 1,000 sampled queries
one by one. That last step alone moved 0.5 GB from MinIO, all from a few files, so 600 parts would have moved 300 GB.

## What was chosen

Four steps share a folder. Measured on a busy machine, with a sample of 1,000 at k=20:

| Change | Before | After |
|---|---|---|
| One machine pins the tables and stores the sample, with a copy for each 64 parts | 0.5 GB for each part, at 256 dims | One object: 1 MB at 64 dims and 1,300 files |
| The sample's result rows are gathered once | A pass over the result for each part | 1.1 MB for each part |
| A part keeps no row that is worse than the result's k-th | 2.2 MB from each of 600 parts | 10 kB from each, and 0.3 s to combine all |
| Pairs are screened in float32, with a bound on the rounding. One core, 1M x 256, three alternate runs | 54, 57 and 46 s | 10.0, 8.5 and 7.1 s |

So a core checks 100 MB of base a second or more, where the store is expected to give it 13.

Taking the floor from the result does not trust the result. Each of the k rows must be found in the base with its score. If all are, the true k-th is no worse.
If one is not, the verdict is a fault anyway, though its recall then means little.

`--part` without steps now reads all columns of the result under APPROX, not just `query_id` first. That removed a second way to read results.

## Considered, and not built

| Option | Why not |
|---|---|
| One command, whose parts wait for each other in the store | One bad machine holds up all. A step can be done again anywhere |
| No `gather`: each part reads all others' findings | 360,000 requests, and it grows with the square |
| Only wider registers for the float64 loop | Half the rate of float32 at best, and a root and a division for every pair |

## The rehearsal

`bench.fleet` ran in 23 network namespaces, with 8 workers and 240 MinIO drives on 12 servers, on 600k x 1.5M x 256. With two workers cut off and the leader killed, the digest stayed the same.

- `generate` writes 245 MB/s of local files on one core, against the 7 MB/s that the store takes from each worker.
- In a container, a distributed MinIO waits for ever on addresses from 127.0.0.0/8. The test uses another address, in a network namespace.
- Just after one of the 12 servers was cut off, parts of 3 s took 61 to 70 s. The next step ran at full speed.

## Drawing the sample

On the real fleet the step `sample` took 329 s, while all other machines waited. Each query was a read of its own: the footer, the ids, and the headers of
the pages before its own, one request each. `generate` writes nine row groups of 29 pages to a file, and no page index. All 16 threads were in one file at a time.

Measured on a busy machine: 1,000 queries from 16 files of 68 MB, 16 threads, MinIO behind 30 ms. The same rows are drawn as before.

| Writer | Requests | MB | Seconds before, one run | After, three runs |
|---|---|---|---|---|
| `generate` | 16,236 to 1,160 | 531 to 334 | 41 | 3.7 to 5.6 |
| pyarrow | 3,884 to 1,851 | 1,660 to 926 | 12.5 | 6.9 to 7.4 |
| polars | 2,093 to 782 | 1,418 to 837 | 6.3 | 2.7 to 4.8 |
| DuckDB | 5,550 to 827 | 34,301 to 3,545 | 58 | 9 to 15 |

| Change | Its own gain |
|---|---|
| Each thread takes its own stretch of the sample, and keeps the last 16 MiB that it read | pyarrow: 3,884 to 2,077 requests. polars: 2,093 to 960. One server cannot show what spreading over files gains |
| Any reader jumps to the right page of our own vectors. Full pages are alike, and the footer's mark for a header covers its offset, so a wrong jump shows | One row takes 4 requests, not 16 on average. With the first change, the sample takes 1,194 |
| Rows share a read if they lie closer than the bytes that it last took to reach a row | DuckDB, whose pages have 67 MB here: 32 GB to 3.5 GB. The others: 3 to 19% fewer requests |

At the real run's 50 requests a second, the rows would now take 23 s, and less if 16 files on different servers answer faster than one. That is a projection.

Not built: a page index in our files, since its offsets would keep chunks from being moved between files as they are. Nor runs of adjacent rows, as the base's
sample has: neighbours may be alike, so the recall's error would grow.
