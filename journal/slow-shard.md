# One slow shard of the store

## The problem

In the full job, one of MinIO's 80 erasure sets gave about 50 MB/s, half as much as the others. Quick reads end and slow ones stay, so 150 to 300 of the fleet's reads
piled up there, with silences of over 10 s. Three remedies for a bad connection or worker then met an object that was slow for everyone:

- The deadline failed the read. Its task began anew, and its worker was struck: 2,100 tasks were redone, and 85 workers sat out.
- A crawling download was cut. The pause between cuts ended whenever *any* download was quick, as a worker's other read always was.
- Late tasks were hedged. At the end, 98 tasks ran for 29 files.

The set delivered 0.1 to 0.3 files a second, of a possible 0.7. Before that, 60% of the `generate` commands had failed, after sending a file five times.

## The design

- **Cuts.** An object is cut once. Unless its rest then comes quickly, it is left alone for three minutes.
- **Silence** (`store/s3_silence`). After 2 s, the process asks for a made-up key beside the object, which most likely lies on another shard. An answer counts as progress for the deadline.
  Shortly before 10 s, or 30 s outside a job, it asks for one byte of the object. Only if that comes at once is the request cut, and a range goes on within the same call.
  This replaces curl's timeout for requests about one object.
- **Hedges** of reads take a credit, of which 600 workers have 11 a step. One that wins earns two. Without credit there are only rare trials.
- **`generate`** skips a file whose size and footer are those to come. The mark alone would not do, since other programs keep it when they change rows. After a passing fault, it goes on with fewer threads.

## Measured

One busy machine, four cores. `python -m bench.overload --workers 16 --query-rows 2k --base-rows 2560k --rows-per-file 32k --shards 4 --join='--stripe-by lists'`, with the store's other limits lifted.
The slow shard holds 168 MB of 687, serves bursts of 1 MiB in turn, and spends the turns of clients that have left. All digests agree. Cells are seconds, and the MB that the shard carried, for each run.

| | 1.6 MB/s | 0.8 MB/s | 0.8 MB/s, and small requests queue too |
|---|---|---|---|
| The shard's bytes at its rate | 105 | 210 | 210 |
| Before | 231, 219, 223 (382, 359, 348) | 705 (561) | 392 (308), one worker out |
| One cut for each object | 153 (238) | 477 (379), one worker out | 428 (340) |
| And the questions in silence | 147 (227) | | |
| And credit for hedges | 147, 144, 147 (232, 229, 227) | 340, 360 (268, 285) | 307 (244) |

The shard is busy for 97% of the job or more, so what is left is extra bytes. The counts suggest the one cut, which wastes up to two bursts of a file of only eight, the sample, and two or three hedges.
Files of 68 MB should lose a smaller share to the cut. That is not measured.

| On a like shard, one run each | Before | After |
|---|---|---|
| Five `generate` commands, with silences of about 50 s | All fail, after 230 s and 478 MB | 140 s, 221 MB for 172 |
| Their rerun | Reads 173 MB, and all fail again | 1 s, and reads 62 kB |
| `verify`, with silences of about 40 s | Fails after 330 s and 34 MB | 171 s, 17 MB |

Hedges matter only among many workers. `simulate scale --queries 5000 --base-rows 100000000 --store inf` has a slow shard, but neither cuts nor silences:

| | Without credit | With |
|---|---|---|
| `--workers 128 --shards 12 --slow-shard 2e7`, three seeds | 167 to 168 s, 18 tasks redone | 161 to 162 s, 13 or 14 |
| `--workers 300 --shards 8 --slow-shard 5e7` | 93 s, 49 | 78 s, 19 |

One bad gateway among four workers costs a small job what it did. Seconds:

| The gateway swallows | Before | After |
|---|---|---|
| Everything, from the first large read on | 7.5, 10.7, 11.6 | 8.7, 8.7, 11.3 |
| Large reads | 8.4, 8.4, 8.4 | 8.0, 8.1, 8.1 |
| Writes | 3.2, 3.9, 4.1 | 3.1, 3.2, 3.7 |

The price: where the store answers and an object never comes, the fault is reported after about 190 s, not 10. Until then only hedges help.

## Not built

| Idea | Why |
|---|---|
| A longer deadline | A dead gateway would hold its tasks that much longer |
| Only the question about the same object | A server that is short of bandwidth may answer it at once. So the wait also doubles with each cut, and a write waits as long as it has taken so far |
| Asking about the bucket | MinIO probably asks all its servers, the slow ones too |
| More slots beside slow reads, or a lower bound for the fleet | Slots are memory. The slow shard is never idle as it is, and sets the end either way |
| Keeping a task's bytes when its worker's whole store is silent | That worker is struck, and its tasks move |
