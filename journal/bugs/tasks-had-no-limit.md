# Tiny blocks in many passes exhausted the leader

**Found by** an independent test of the guards against bad input.

**How it showed.** `--block-rows 1 --passes 64` on a million queries took the leader past 2 GiB, and each that followed it.

**Cause.** The leader keeps a lease and a receipt for each task, and nothing bounded their number.

**Fix.** The planner refuses a join of over 2,000,000 tasks under `--block-rows`, before anything is stored. For its own
blocks the limit is 50,000,000: a billion queries on 100 workers of 16 GiB have 129,000 blocks, in each pass. A larger job
that an earlier release stored fails with the same message.

**Test.** `test_a_job_of_too_many_tasks_is_refused` in `tests/e2e/failures/test_stranded_jobs.py`.

**Cost.** Such a job must be split, or get larger blocks.
