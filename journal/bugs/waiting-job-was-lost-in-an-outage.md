# A waiting job without its client was lost in an outage of the store

**Found by** [an independent test of jobs without a client](faults-of-jobs-without-a-client.md).

**How it showed.** A job waited under `--min-workers`, and its client had ended. The store was down for 50 s when the workers came, and the job never ran.
Of this job, and of any other that was refused, `wait` said only that there was none.

**Cause.** The leader gave up after 30 tries, as a client would. But a client that gives up tells its user. And `wait` did not look at the refusals that `status` lists.

**Fix.** Such a job now waits for the store without limit, as an accepted one does. `status` shows the fault, and `cancel` ends it. `wait` adds the cause of a refusal, with the same exit code as before.

**Tests.** `OneWithoutItsClientOutlastsAnOutageOfTheStore` and `OneThatWaitsForTheStoreCanBeCancelled` in `tests/cluster/coordinator/waiting_jobs_test.cc`, and
`test_wait_says_why_a_job_without_its_client_was_refused` in `tests/e2e/failures/test_coordinators.py`. All failed before.

**Cost.** One try a second, for as long as the fault lasts. At first [each could leave a probe](each-try-left-a-probe.md).

**Still open.** The job [is lost with its leader](waiting-job-was-lost-with-its-client.md). No client has been told by then that it was accepted: even under `--detach` the command
has not returned. `fbaab8e` dropped the job as soon as its client ended, and its manual said that the client must keep running.

An independent test of this fix found that the job is also lost if its client ends after the workers have come, and a passing fault then meets the admission.
The leader leaves the retry to a client that is gone. It could keep the job and retry itself, but a client that had given up with code 4 would then see it commit hours later.
That was not built. `KnownIssueOneIsLostIfItsClientEndsDuringAPassingFault` shows it.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
