# One job's output that was down or full held up every other job

**Found by** an independent check of clients' records.

**How it showed.** While one job's bucket answered 500, or its disk was full, jobs for sound stores stayed queued. That held even if the job had committed and been reported, and only its clean-up was left. Its final report also kept the fault.

**Cause.** Only a lasting fault made a job give way. A job whose clean-up failed was queued again like any other.

**Fix.** A start or an ending that has met passing faults for 10 s, while the state folder answers, lets jobs for other outputs pass. Jobs for the same output keep their order, and so do all jobs when the whole store is down. A job with a stored ending takes no turn. A cancel stops waiting for the output after the same 10 s.

**Test.** `OutputOutageTest`, `CoordinatorTest.AJobWhoseOutputIsDownCanBeCancelled`.

**Cost.** One more read for each job that a leader finds in the store.
