# `status` listed a job twice while the state's writes failed

**Found by** an independent check of clients' records under faults. The fix that keeps a waiting job through an outage caused it.

**How it showed.** The store answered writes with 500, and stored them later. `status` then had one job as both running and queued. It committed once.

**Cause.** `wait` found the plan and queued the job, while the leader still listed its own tries to accept it.

**Fix.** Those tries are not listed once the queue knows the job.

**Test.** `WaitingJobsTest.OneWhosePlanLandedDespiteAFaultIsListedOnce` failed before.

**Cost.** None.
