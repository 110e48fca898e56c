# A job failed because its marker lay under a mount point (overruled in part by [the verdict](../verdict.md))

**Found by** independent checks of clients' records under faults.

| How it showed | Fix | Test |
|---|---|---|
| A job waited for workers, and its share was mounted only after its acceptance | If nobody finds the marker, and a share with files now covers the noted folder, the leader writes the marker there | `test_a_waiting_job_commits_to_a_share_that_is_mounted_after_its_acceptance` |
| The leader lacked the output, and the workers were up but gave no answer | The standbys are asked, as when no worker is up | `WorkersThatDoNotAnswerLetNoLeaderAcceptAJobOnItsOwnDisk` |
| The same, but the workers were lost while they were asked | A standby overrules the leader only if it finds a result in the output | `WorkersLostInAdmissionTest` |

**Cause.** Silence counted as consent, and a marker was never written twice.

The last row has a stricter rule because [an earlier try](draft-with-no-worker-up.md) refused sound jobs beside a standby without the mount.

**Cost.** If a standby lacks a new output and no living worker gets an answer from it, the client is told to try again.

**Still open.** The job fails if the workers come while the leader still lacks the share. That looks just like an `--out` on the
leader's own disk, where waiting would hang a launcher for good. It also fails if the share is wholly empty, like a bare mount point.
`KnownIssueALoneLeaderAcceptsAJobOnItsOwnDiskBeforeWorkersAreUp` shows the first.
