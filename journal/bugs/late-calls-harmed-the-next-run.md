# Calls that landed late harmed the next run

**Found by** independent tests with a proxy that times a request out and delivers it later.

| How it showed | Cause | Fix |
|---|---|---|
| A `.parquet` job without a cluster kept old rows | The late `plan.json` of a forgotten run counted as a job | Without its marker, such a plan is deleted (`IsForgotten`) |
| An accepted job vanished | `clean`'s late deletion hit the next plan of that id | On S3 the queue's entry holds a copy, from which the plan is restored. `Expire` lists before it frees the id |
| A table lost its partitions | A dropped table's entry, buried by another tool, kept its `metaData` | `UndoMetadata`, which the next entry writes down |
| A restored table was refused | Only the files' times showed that entry 0 was the late one | It is also enough that the log has gone on from the checkpoint |

Names that are never used again would need a lasting record of every expired id, which `clean` promises to delete.

**Tests.** `tests/e2e/outputs/test_late_calls.py` and the last two of `test_dropped_tables.py`.

**Cost.** On S3, a plan's bytes are written twice, and a look for an absent plan takes a second request.

**Remainder.** A deletion that lands after the next job of that id has ended takes one of its records early. That was [fixed later](expiry-harmed-the-next-job.md).
