# A waiting command's retry replaced a later job's result (overruled in part by [who a job is](../who-a-job-is.md))

**Found by** an independent check of the order of jobs. It was [known](second-command-gave-a-job-its-place.md).

**Cause.** The retry reached the leader first, which had never heard the first command.

**Fix.** Until its job is accepted, a command holds a locked note on its machine (`node/waiting_command.h`). A retry with the same id, cluster and options takes its time.
The lock tells a paused command from one that has given up.

**Test.** `test_a_retry_has_the_turn_of_the_command_that_still_waits`.

**Cost.** One small local file during a submit.

**Remainder.** A retry from another machine or user, while the first command has reached no leader. Nothing that the retry or the leader can see then differs from there being no first command.
The note has since been [replaced](retry-by-another-user.md).
