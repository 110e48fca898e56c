# A leader without the input refused a sound job

**Found by** the project's own records, and a test of coordinators that failed under load.

**How it showed.** With the standby paused, or not yet heard, the client got exit 3, "found no data files".

**Cause.** Only a standby could tell the leader that the path was right, and its silence counted as agreement.

**Fix.** If the leader finds nothing at an input, it asks the workers. If most of them find all the inputs, the fault is its own, and the client goes on asking until a standby takes over.

**Test.** `test_a_leader_without_the_input_refuses_nothing_while_its_standby_is_away`.

**Cost.** With standbys, a mistyped path costs a look by every worker. A lone coordinator, or one that hears no worker, still refuses the job.
