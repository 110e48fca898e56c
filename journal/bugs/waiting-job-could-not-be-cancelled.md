# A job that was not accepted yet could not be cancelled, and could commit after Ctrl-C

**Found by** the project's own records, and an independent check of clients' records under faults.

**How it showed.** `cancel` refused a job that waited under `--min-workers`. Ctrl-C said that such a job "never started", and
a deposed leader then finished storing its plan, so it committed.

**Cause.** Nothing was stored, so nothing stopped another leader from accepting the job.

**Fix.** The cancel stores an ending, and then takes the job's id with a plan that has nothing to run. That write competes
with every acceptance. If an acceptance wins, the job is cancelled like any other.

**Test.** `test_a_job_that_waits_for_workers_can_be_cancelled` and `test_ctrl_c_cancels_a_job_that_waits_for_workers_for_good`
in `tests/e2e/failures/test_coordinators.py`.

**Cost.** The id of such a job is used up, as that of any cancelled job.

That such a job was dropped with its client has [its own entry](waiting-job-was-lost-with-its-client.md).
