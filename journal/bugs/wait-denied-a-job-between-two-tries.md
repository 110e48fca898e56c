# `wait` denied a job between two tries of its client

**Found by** an independent check of clients' records under faults, in 1 of 5 runs at `962eddc`. `fbaab8e` had it too.

**How it showed.** A job waited under `--min-workers` until the first worker of a new `--state` came. `wait` exited 2 with "there is no job", and the job committed.

**Cause.** After a passing fault the leader tells the client to try again, and forgets the submit until it does.

**Fix.** For 3 s after such an answer, a question about that id gets the same answer, and so is asked again.

**Test.** `AJobIsNotCalledUnknownBetweenTwoTriesOfItsClient` in `tests/cluster/coordinator/waiting_jobs_test.cc` failed before.

**Cost.** If the client has given up, `wait`, `cancel` and `status ID` take up to 3 s to say that there is no such job.
