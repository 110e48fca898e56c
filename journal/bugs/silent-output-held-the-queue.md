# A job whose output was silent could not be cancelled, and held up the queue

**Found by** an independent check of clients' records under faults.

**How it showed.** The output's store stopped answering. After `cancel`, the job showed "committing" with no cause, and
a job for a sound disk stayed queued.

**Cause.** A job gave way, and a cancel gave up on the output, only after a call had returned an error.

**Fix.** While a job ends, a call to its output that has taken 10 s counts as a passing fault. If the stored outcome is the
cancel, the job then ends without that call's answer, as it does when the store refuses.

**Test.** `test_a_job_whose_output_is_silent_can_be_cancelled` in `tests/e2e/failures/test_stranded_jobs.py`.

**Cost.** None on a sound store.

**Limit.** A leader that has never seen the output, and [was not told by one that has](cancel-waited-for-the-output.md), waits for it before it reports a cancel. Records that were restored may
lack a commit which only the output shows. A stored note that some leader saw the output would be restored with the records.
Workers that are still at the job [now count as proof](queue-changed-at-a-takeover.md). They may have missed its commit, but then the records have it, since a restore stops them.
