# One worker that the store never answered hung the job

**Found by** independent tests of the control plane, and of a record of clients under faults.

**How it showed.** One worker of eight had a share that neither answered nor failed, or no route to S3. If its address sorted first, the job never ended.

**Cause.** That worker was a root of the relay tree, and answered pings, so those below it waited for the plan. Only errors made a trouble. A hung call has none, and
those of S3 come too far apart to count as one.

**Fix.** A worker that has waited 10 s for the plan, or for its check of the stores, reports that as a trouble. The rule that benches a worker which has not
begun then applies, and the tree forms without it.

For a share that hangs later in the job, see `hung-share-was-not-named.md`.

**Test.** `test_the_first_worker_gets_no_answer_from_the_store`.

**Cost.** None on the path of rows.
