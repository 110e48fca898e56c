# Slow downloads and large uploads on S3

All figures are from one busy machine, on four cores, with MinIO behind a mock on loopback (`tests/e2e/s3_front.py`). The programs with and without the changes ran in turn, and their digests agree.
Each table's job meets only that change.

## A download that crawls

Curl gives up only below one byte a second, so one bad connection held a job for as long as it lasted. But a store that is slow for all must not get its requests twice.

A range is now broken off, and its rest asked for anew, if in one second it got under an eighth of the median rate of the last 15 downloads. Each download gives that median one sample.
After a cut the process waits twice as long for the next, until some download shows that cutting helps.

| A join of a 100 MB base | Before, s | After, s | Large GETs |
|---|---|---|---|
| One GET gets 1 kB/s for 20 s | 21.4, 20.9, 20.8 | 2.0, 2.0, 2.1 | 42, then 43 |
| Every large GET gets 0.8 MB/s | 19.4, 19.6, 20.0 | 19.9, 20.1, 19.9 | 42, then 43 |
| No fault | 2.1, 1.9, 2.1 | 2.0, 1.9, 1.9 | 42 |

| Not built | Why |
|---|---|
| A fixed least rate | It cuts every request of a slow store, again and again |
| A second request beside the first | It doubles the bytes just when the store is short of them, and needs a second buffer |
| Judging the wait for the first byte | A request in a busy store's queue would lose its place. The call's deadline covers silence |

Whole small objects, such as records, are not watched.

## The parts of an upload

A `.parquet` output went up in parts of 16 MiB, one at a time, and nothing was read ahead for long meanwhile. Now eight parts of 8 MiB are under way, in buffers that are used again.
That takes 64 MiB. Parts double after each thousand, and fewer then go at once, so that they stay within 256 MiB, or one part beyond 500 GiB.

| The commit of a 613 MB file | Before, s | After, s |
|---|---|---|
| 90 MB/s for each connection, and 30 ms for each request | 11.6, 11.6, 11.4 | 4.6, 4.4, 4.3 |
| MinIO itself | 4.4, 4.2, 4.4 | 1.8, 1.7, 1.7 |

Eight such connections could carry it in about 1.2 s. The rest is probably the reading of the job's parts, in rounds of eight pieces of 2 MiB that each wait out the latency, and the mock's share of the cores.
