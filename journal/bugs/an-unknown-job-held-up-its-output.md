# A job with an unknown ending kept all later jobs from its output

**Found by** the simulator, in 2 of 14,000 seeds of `--endings`. By reading, 0.4.0 has it too.

**How it showed.** A new leader could not reach a job's output for over 10 s. When that answered again, the job's marker was gone, so its ending was unknown.
Such a job must hold up nobody, but every later job for the same rows stayed queued.

**Cause.** While a job's output is down, later jobs for its rows wait behind it. Only a start that succeeded ended that state, and this job never starts.

**Fix.** A lasting fault ends it too, since that is an answer (`JobQueue::NoteFault`).

**Test.** `AJobThatFindsItsOutputGoneAfterAnOutageKeepsNoOtherFromIt`.

**Cost.** None.
