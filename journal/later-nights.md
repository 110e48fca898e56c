# A night that costs only what changed

## The problem

With [the cache](index-cache.md), a join read little, but the refresh before it did not. It sampled the base, read 32 bytes of each stored row, and rewrote every run that had lost a row.
On real machines a small request costs a server 10 to 30 ms, and each step of a job about a second. By my count from the code, the large job's refresh would have made over 50,000 requests, in 15 steps.

All figures are single runs on one busy machine, and percentages are of both tables' bytes. Unless said otherwise they are from `bench.nights`, which counts at the store, on 8 workers.
The queries alone are 7.4%.

## What was changed

| Change | Its gain |
|---|---|
| A run is written and refreshed by the worker whose cache has it, and what it writes stays there | The join after the build reads 7.8%, not all. Without caches, a refresh reads 2.1% of an index of 64 dims |
| Up to a tenth of the base may change without a new sample | By arithmetic, 80 rows a list, which is 11% of a base of 1M rows, and up to eight steps |
| Rows are not matched where the digests outweigh the rows that could have moved | By arithmetic, 21 bytes a stored row, and three steps |
| One file of deletion vectors for each run, which a worker reads once for all its chunks | 132 requests for 128 runs, where each chunk of each file took two |
| Runs grow once there are 1,024, not 4,096 | Each costs a night five requests |
| A checkpoint with each refresh that hides rows | Night 10 read 11.6% and 16.6% at 256 and 64 dims, and now 10.0% and 12.5% |
| A checkpoint's columns are read together | Night 12 made 1,533 requests, and now 1,228 |
| A stripe's home leaves none of its reading to further holders, and runs first move between caches that have them | On 12 workers with full caches, the join's rows from the store fell from 14.7% to 7.5% |
| Each worker gets three stretches of adjacent runs | APPROX shipped 45% on 8 workers, and now 25 to 27%. Tiles fell from 644 to 269 |
| In several passes, a chunk is read where it is cached | 90% from the store, and now 7.5% |
| Cached reads take none of the store's slots, and the plan has no room for rows that no reader keeps | Not timed. The large job's plan no longer ships its queries twice |

I first blamed the deal for the 14.7%. A log showed that nearly all of it was read by second holders of busy stripes, whom the home had asked for a share. The log's growth was a surprise too:
a new deletion vector removes and adds its file again, and a night replays the log about seven times.

## Without a sample

The sample did two things. It found drift, and it gave each list a number of rows that it surely has, by which a query knows that it has met k.

| Option | Verdict |
|---|---|
| Sample every tenth night | That night would miss the aim of 15% |
| Subtract the removed rows from the counts | A list has 80 sampled rows of 6,400, and loses 64 in a night |
| Count each list exactly | It says nothing of how often an id repeats, which `--exclude-self` needs |
| **Keep the counts as estimates** | Kept. A query that comes up short meets every row, as under `--where`. Without that, a test's 20 queries got 42 rows of 100 |

Only the last was built. About a thousand of the new rows tell how far they lie from their centroids, and all of them how unevenly they fall. That adds up in the manifest, and the next refresh samples once the sum
could mean drift. When 5% of 400,000 real embeddings came as a whole new topic, its queries had a recall of 0.961, and 0.962 after a sample.

## Folding

Changes fall on all runs alike, so on night 13 all had an eighth hidden, and the whole index was due. Keeping to an eighth costs at least 8% of it a night. Now only the most wasteful runs may be rewritten: three
times the share that changed, and an eighth at most. The price is more hidden rows, which a new worker must read: with a quarter of the caches lost, night 5 read 36%, and night 31 read 43% (45.0% at 64 dims).
Without the bound of an eighth, a `MERGE` of every file counted as a change of everything, and wrote 65%. It now writes 18.5%.

A merge of small files takes the smallest, and then any that are not much larger. Runs differ in that ratio, so that they fall out of step. At 256 dims a refresh wrote 1.7% at first, 9.7% at most, and 8.2% on night 30.

## Not built

- One file of new rows for many runs would spare three of the five requests. Each join would then need every run's place in each such file.
- Deletion vectors inside the log would put about 12 MB into each entry and plan of the large job.
- A refresh still opens the footer of every base file. With 1,220 files on 60 workers and six local servers, that was 2.7 s of its 6.6. The manifest would have to keep what each file adds to the table's types, [as it now does](loading-without-the-store.md).
- A base file that gets a deletion vector counts as new, and is read again.
- A fleet that grows takes single runs from others, so its stretches break up. After 8, 7 and 12 workers, APPROX shipped 42%.
