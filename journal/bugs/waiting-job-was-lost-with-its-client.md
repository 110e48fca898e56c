# A job that waited for workers was lost with its client

**Found by** the project's own records, and shown by an independent test of the operator's tools.

**How it showed.** `status` listed a job under `--min-workers` as queued. Its client was killed, the job vanished within 2 s, and `wait` said that there was none.

**Cause.** The leader dropped a waiting submit that was not repeated.

**Fix.** It keeps the submit, with its turn, and admits it when the workers come. What the client did falls to the leader: it tries 30 times after passing faults, and each time
first proves that it still leads, since a later leader may have refused the job. Any acceptance of the same id ends the wait. `cancel` works on such a job even before a worker has found `--state`,
as Ctrl-C does. Two of these changed later: it [tries without limit](waiting-job-was-lost-in-an-outage.md), and that early `cancel` [is refused](faults-of-jobs-without-a-client.md).

**Tests.** The four that call `abandon` in `tests/e2e/failures/test_coordinators.py`. All fail without the fix.

**Cost.** To kill the client no longer drops the job: it takes `cancel`.

**Still open.** The job is lost if the leader goes too (`tests/known_issues/test_unaccepted_jobs.py`). No client has then been told that it is stored. Accepting it at once would write into an output that may be
dropped meanwhile. Storing only the request needs its age on a clock that the next leader shares, or it could replace a later job's result. And with no worker up, nobody has confirmed that `--state` is the right folder. Neither was built.
It is also lost if its client ends [around a passing fault](waiting-job-was-lost-in-an-outage.md).

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
