# Ctrl-C waited for ever for a job that it had halted

**Found by** an independent test of indexes under random kills.

**How it showed.** Without a cluster, a rerun with less `--memory` never ended if Ctrl-C came while it was planned again.

**Cause.** The client stays for a halted job that is not queued, since it may be committing. A job that waited for workers or for the
store still showed as running.

**Fix.** A halted leader shows every job as queued, unless it is ending.

**Test.** `test_ctrl_c_ends_a_job_that_is_being_planned_again`.

**Cost.** None.
