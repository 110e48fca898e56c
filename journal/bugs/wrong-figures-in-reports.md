# Reports had a wrong recall, method or count of base rows

**Found by** independent tests of takeovers and of approximate joins.

**How it showed.** After a takeover, `recall` was null, or `method` said `approx` of an exact join. Under a strict `--where`, the recall was 0.12 where it was 0.9998. `base_rows` counted skipped rows.

**Cause.** Only the calibration's first receipt had the recall, which also tells the method. A worker that was asked again returned its finding without it.
The recall counted only the lists that a query probes, though one that runs short meets every row.

**Fix.** The finding has the recall. Where queries may run short, it also has a hash of the true scores of each held-out query whose lists lack a match. Blocks report those that got these scores all the same.
The sample alone cannot tell, since it knows only each query's best k allowed rows. `base_rows` leaves out skipped rows.

**Tests.** `TakeoverTest.TheRecallOutlastsItsUnsavedReceipt`, `TakeoverTest.TheMethodOutlastsItsUnsavedReceipt`, `test_the_recall_counts_queries_that_run_short_and_meet_every_row` and `tests/e2e/inputs/test_skipped_counts.py`.

**Cost.** New fields in receipts. In such a join, a hash and a binary search for each query.
