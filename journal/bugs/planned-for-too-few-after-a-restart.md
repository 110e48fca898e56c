# A job was planned for too few workers after a whole restart

**Found by** the fault run's seed 110, once.

**How it showed.** A job that came 1.2 s after the whole cluster had restarted was planned for four of five workers. The fifth had been down before the restart.

**Cause.** A new coordinator stops listening for workers once it has as many as the leader before it expected. That leader passed on only those that were alive.

**Fix.** It passes on the most that have been alive at once, under it or any leader before it.
Always listening for the full 2 s was the other way. That slows the first job after every restart, and leaves `--expect-workers` with nothing to do.

An independent test of that fix found that an `--expect-workers` was passed on for ever. Now only workers that were heard are passed on. That test's script showed the fault before, and not after.
We also let that option start the count afresh, so that it could be lowered. The fault run's seed 122 then planned a job for 9 of 10 workers in a cluster that had begun with 8,
so that was undone. `RosterTest` holds both.

**Test.** `WholeRestartTest` in `tests/cluster/coordinator/waiting_jobs_test.cc` failed before, with seven workers of eight.

**Cost.** In a cluster that has shrunk, a job that comes right after a coordinator's restart waits out those 2 s.
If the cluster once had over 256 workers, that time and the heartbeats begin as long as they were then. The heartbeats are back to normal within a minute.
A leader with the option that hears fewer workers passes on that lower count, as `fbaab8e` did. Give every coordinator the option.
