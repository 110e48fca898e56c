# A second job took the id of one that waited for workers

**Found by** [an independent test of jobs without a client](faults-of-jobs-without-a-client.md).

**How it showed.** A job waited under `--min-workers`. Another with its `--job-id` and other options was accepted, and `wait` gave that one's report. The first never ran.

**Cause.** Only a stored plan held an id, and a job that waits has none.

**Fix.** From the moment that it waits, a job holds its id on the leader. A submit with other options gets the refusal that a stored plan would give it.
The store is asked first, so a job that another leader has accepted is never refused for this.
The standbys are not asked about this refusal. In a first attempt they were, and one took over and gave the id away.

**Test.** `test_the_id_of_a_waiting_job_is_refused_to_another` in `tests/e2e/failures/test_coordinators.py`, with a second job that could start and one that would wait too.

**Cost.** To change a waiting job's options takes a new id.

**Still open.** A new leader knows of a waiting job only once its client has asked again, within about 2 s.
A second job that comes in that gap gets the id, and the first one's client gets the refusal. `KnownIssueAnotherJobTakesItsIdAfterAChangeOfLeader` shows it.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
