# A job at fault waited for ever once a quarter of its workers was lost

**Found by** an independent test of the control plane.

**How it showed.** A job that needed three of four workers had an error in one block, and one worker was lost. It stayed
at "loading the base", and held the queue.

**Cause.** The worker that met the error sat out. The two others could not hold the stripes, so none could try the block,
and one failure is no verdict.

**Fix.** If the crew is too small without it, a worker that failed at a task is called back once, for all steps but that
one. The others then try the task. Failing the job after some time would have been simpler, but would fail a sound job
for one bad worker and one slow restart.

**Test.** `test_a_job_that_is_at_fault_fails_after_one_of_four_workers_is_lost` in `tests/e2e/failures/test_stranded_jobs.py`.

**Cost.** None for a job without errors.
