# A job whose plan no longer fitted its workers waited for ever, and so did the queue

**Found by** independent tests of the control plane, of the upgrade, and of jobs without a cluster.

**How it showed.** "Waiting for workers with 2048 MiB", without end, beside idle workers:

- One large worker of four was lost, and the job had been planned for it alone.
- Workers came back with less memory, or a killed local job was run again with less.
- An unfinished job of 0.2.0 was laid out for scratch that nobody had.

**Cause.** A plan was made once, and a job kept its turn whatever it waited for. `ChooseFleet` left out any number of
small workers to save 5%.

**Fix.**

- A job whose crew is too small for 5 s gets a revision of its plan (`job/replanning`). That is stored once, like the
  real plan after an opening, and is a new run to the workers. Receipts, working files and lists of skipped rows belong
  to one revision. The inputs, the place among the output's jobs and the one outcome belong to the job. Parts have
  random names, and an index's first lists and manifest win, so late writes of the earlier plan do no harm.
- Starting over can cost hours. So the job first waits for as long as the forecast says it would lose, which is never
  worse than twice the better choice. A fixed wait would throw away a nearly finished job in a slow restart.
- Until then, or if it does not fit, other jobs go first. It does not fail, since workers may return.
- The simulator then showed two more ways to hang: the few workers that still fit had failed, or had lost the store,
  while many smaller ones idled. So a revision is made for the sound workers alone.
- An independent test of these fixes found two faults in them. Two jobs that were short through their own errors gave way to
  each other for ever, since the roster showed enough workers for each. A job that has given way now stays behind until
  another worker process comes, or no other job can run. And an outage of the store made a job start over on the workers
  that were too small for it, which alone made no calls. Members in trouble now count as lost only while they are few.
- The planner leaves out at most about a quarter of the workers for speed. A job that needs more left out is refused
  unless it also fits without the largest quarter.
- A local rerun that cannot fit is refused before it touches the job, so its progress and its id are not lost.

**Test.** `tests/e2e/failures/test_stranded_jobs.py`, `UnevenCrewTest`, and the simulator's `workers-shrink`.

**Cost.** One more read of `--state` when a stored job starts. On very uneven workers, a job is planned for the small
ones' memory, which can be slower. Equal workers get the same plans as before. A revision keeps no finished blocks.
