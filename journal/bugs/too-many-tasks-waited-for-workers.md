# A job with too many tasks waited for workers for ever

**Found by** an independent test of the fix that lets an accepted job wait for larger workers.

**How it showed.** A job of many files stayed queued on a cluster that had lost over a quarter of its workers.

**Cause.** Every refusal of the planner counted as a lack of room.

**Fix.** The limit on tasks has an error of its own, which fails the job.

**Test.** `test_a_job_with_too_many_tasks_waits_for_no_workers`.

**Cost.** None.
