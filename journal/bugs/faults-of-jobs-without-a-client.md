# Three faults of letting a waiting job go on without its client

**Found by** an independent test of that fix, at `05f09d3`. No release had them.

| How it showed | Cause | Now |
|---|---|---|
| A waiting job was submitted again with another deadline or `--min-workers`, and replaced a later job's result | The second submit got its own time | It takes the time of any waiting submit with its id and options. It is [**open**](second-command-gave-a-job-its-place.md) where the leader holds no such submit just then |
| `cancel` said "cancelled", and the job committed. The coordinator lacked its `--state`, no worker was up, and the client was only paused | A silent client let the cancel be stored in a folder that no worker had confirmed | That exception is gone, so `cancel` is refused until a worker is up |
| A job without its client was lost when the leader was paused or handed over, or the store was down for 50 s. `wait` did not know one that was refused | It lives only in that leader's memory | [The outage and the refusal are fixed](waiting-job-was-lost-in-an-outage.md). A client that ends during a fault, or just as the workers come, is **open**, and so is a change of leader. Storing the job would need a record for jobs that are not accepted, which every reader of the queue would have to know |

**Tests.** `test_a_waiting_job_that_is_submitted_again_keeps_its_place` failed before. The test that asked for the unsafe cancel is now
`test_a_job_without_its_client_is_cancelled_only_in_a_state_that_a_worker_has_found`, which failed before too. The open parts are in `tests/known_issues/test_unaccepted_jobs.py`, and in the `KnownIssue` tests of `tests/cluster/coordinator/waiting_jobs_test.cc`.

The same test found two older faults of jobs that wait.

- Their ids were not held against a job with other options. That [is fixed](id-of-a-waiting-job-was-taken.md), but **open** just after a change of leader.
- The lower priority went first in 12 of 20 runs. That [is fixed](waiting-jobs-ignored-their-priority.md), but **open** on a new `--state` and during a takeover.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
