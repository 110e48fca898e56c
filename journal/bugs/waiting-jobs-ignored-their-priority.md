# Jobs that waited for workers ignored `--priority`

**Found by** [an independent test of jobs without a client](faults-of-jobs-without-a-client.md).

**How it showed.** Two jobs waited for the same workers. When those came, the one of lower priority started first in 12 of 20 runs.

**Cause.** Both are admitted at once, and the first to be stored found the queue empty.

**Fix.** The leader starts no job while one of higher priority has got its workers and is being admitted. The same goes for an older one of equal priority under `--min-workers`.
A job that the workers are at goes on, as ever.
Admitting them one by one was the other way, but a slow listing would then keep every other client waiting for its answer.

**Tests.** `TheHigherPriorityStartsFirstThoughItIsAcceptedLast` and `OfEqualPrioritiesTheOlderStartsFirst` in `tests/cluster/coordinator/waiting_jobs_test.cc` failed before.
The two after them show that nothing is held up for good.

**Cost.** The workers are idle during that admission, for 30 s at most. After that the other job starts, since the admission may hang.

**Still open.** An independent test of this fix found the wrong order in 3 of 6 runs on a new `--state`, and in 5 of 5 when the workers came during a takeover. The leader holds others back only for a submit
that it has seen waiting. On a new `--state` it tells the clients to try again until a worker has found the folder, and forgets their submits. A new leader never saw them wait.
Counting every submit under `--min-workers` would not be enough, since they arrive in any order, and the first may start before the next has come. Nothing was built.
`KnownIssueTheLowerPriorityStartsFirstAfterAChangeOfLeader` shows the takeover.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
