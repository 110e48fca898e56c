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
