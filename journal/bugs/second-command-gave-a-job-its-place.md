# A job's second command gave it its place and its priority

**Found by** an independent check of clients' records under faults, at `962eddc`.

| How it showed | Cause |
|---|---|
| With the coordinator down, A was submitted, then B, then A again. In 4 of 6 runs A replaced B's result | The leader kept the age of whichever equal submit came first, and ignored an older one |
| A retry of a waiting job changed its priority and deadline | Only the time was taken from the first command |
| A job with other options took the turn of one with its id, and was superseded by an earlier job | Only the id and the output were compared |

**Fix.** Whenever another client asks for a job that is not accepted yet, all its submits take the time and the schedule of the earliest. They must have the same options.
A draft that was made with the later time is given up and made again. One client's repeats change nothing, or the faster of two clocks would always win.

**Tests.** `TwoCommandsTest` and `ARetryKeepsTheFirstPriority` in `tests/cluster/coordinator/waiting_jobs_test.cc` failed before.

**Cost.** A second draft, if the earlier command comes during the first.

**Still open.** The second command may be accepted before the first asks again. The job then has the second's time, and may replace a later job's result although its first client is alive.
An independent test of this fix showed it in two ways:

- The leader had changed, in 2 of 8 runs. It cannot know of a command that it has not heard, and a stored plan never changes. It could accept no job until the clients have had time to ask again,
  but that delays every job after a takeover, and does not cover a paused client.
- The same leader had told the first command to try again, since no worker was up, and that client was paused. The leader could keep its time, but cannot tell a paused client from one that has
  given up with code 4. The next day's run would then get the old turn.

Neither was built. `SecondCommandTest` shows both. The manual called the first way a limit for a while, but `fbaab8e` promised the order without one, so it is a known issue.

Also, the retry's client learns the first command's time, but not its priority and deadline, so a new leader takes the retry's. Nothing was tried (`tests/known_issues/test_unaccepted_jobs.py`).

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
