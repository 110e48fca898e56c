# A job that `status` listed was unknown to `status ID` and `wait`

**Found by** the project's own records.

**How it showed.** A job that waited under `--min-workers` was listed as queued, and asking about it exited 2.

**Cause.** Such a job has no plan, and so no record.

**Fix.** The leader answers from the submit that it holds. [The cancel](waiting-job-could-not-be-cancelled.md) came later.

**Test.** `test_a_job_that_waits_for_workers_can_be_followed`.

**Cost.** None.
