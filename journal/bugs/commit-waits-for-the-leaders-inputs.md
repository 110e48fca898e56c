# A job that its output refused waited for the leader's inputs

**Found by** an independent test of recovery, at `c703876`. The fault came with `906c68e`.

**How it showed.** A table turned append-only after its job was accepted, and the leader's mount of the inputs hung. The job
never ended, and its `cancel` got no answer. With the mount only missing, the job waited too.

**Cause.** Before any last try, the leader looked at the inputs, whatever the fault and with no time limit. Only a job that
scored no pair needs them then. Reading the code showed a second hang: such a job's read of the base was not watched, so
under a lone leader it held up the queue and its own cancel.

**Fix.** The look is part of the commit, and only of one that reads the base. A call to the base that hangs counts like one
to the output.

**Tests.** `RefusingOutputTest` and `NoBaseRowTest.ALoneLeaderWhoseInputsHangRunsOtherJobsAndTakesACancel`. Both failed before.

**Cost.** None on the path of rows.
