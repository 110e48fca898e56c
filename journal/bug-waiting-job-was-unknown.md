# A job that `status` listed was unknown to `status ID` and `wait`

**Found by** the project's own records.

**How it showed.** A job that waited under `--min-workers` was listed as queued, and asking about it exited 2.

**Cause.** Such a job has no plan, and so no record.

**Fix.** The leader answers from the submit that it holds. `cancel` still refuses, and the job still needs its client: a cancel that lived only in one leader's memory could be followed by a commit under the next. That needs a stored record of a job without a plan.

**Test.** `test_a_job_that_waits_for_workers_can_be_followed`. `test_a_job_that_waits_for_workers_can_be_cancelled` is expected to fail.

**Cost.** None.
