# A waiting job that was submitted again replaced a later job's result

**Found by** an independent check of clients' records under faults, at `962eddc`.

**How it showed.** A job waited under `--min-workers`, and a later one was submitted for its table. The first one's client was killed, and its command run again.
Then the leader changed, or the first workers of a new `--state` came up. Both jobs exited 0, and the table had the earlier one's rows.

**Cause.** Only the leader knew when the first command had asked. It forgot that when it told the second command to try again, as it does after any passing fault.
That command then asked anew with its own age.

**Fix.** An answer that makes a client ask again gives the job's age, and the client keeps the earlier of the two times.
The way of a message only ever makes a job seem younger, so the time does not creep back with each round.

**Tests.** `test_a_waiting_job_that_is_submitted_again_keeps_its_place_under_the_next_leader` and `..._through_a_passing_fault` in `tests/e2e/failures/test_coordinators.py`. Both failed before.

**Cost.** A few bytes in those answers. If the leader is lost before its first answer, the first job [is lost with it](waiting-job-was-lost-with-its-client.md), and the command is a new job.

**Still open.** A second command that is accepted before the first asks again [gives the job a new turn](second-command-gave-a-job-its-place.md).

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
