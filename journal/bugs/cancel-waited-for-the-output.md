# `cancel` waited for a silent output after a takeover, or just before the commit (overruled by [the verdict](../verdict.md))

**Found by** an independent check of clients' records under faults.

**How it showed.** After a takeover, `cancel` returned only once the output was back. If the output went silent just after the job's last part, the job later committed in spite of a cancel.

**Cause.** A leader gives up on the output only if it has seen it, since restored records may lack a commit. A new leader never had. And a job that was ending ignored a cancel until its call returned.

**Fix.** The leader answers each ping of a standby with the jobs whose output it has seen. A standby that takes over within 10 s relies on that, since it was never stored and so cannot be restored.
A cancel that has given up on the output now proposes its outcome itself, and the store decides between it and the commit.

**Tests.** `CancelAfterTakeoverTest` and `CancelTest.IsInTimeIfTheOutputHangsBeforeTheOutcome` in `tests/cluster/coordinator/coordinator_test.cc`.

**Cost.** Two small messages a second to each standby while there are jobs. It assumes that nobody restores `--state` during those 10 s, under a running coordinator.

**Later.** A leader that was restarted [learns it from the workers](queue-changed-at-a-takeover.md).
