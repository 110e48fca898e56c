# Three faults in the latest fixes to the queue and the commit (open)

**Found by** an independent test of recovery, on `c703876`. None has a fix or a test of the project's own yet.

| How it shows | Cause | Against `fbaab8e` |
|---|---|---|
| A table turns append-only after its job was accepted, and the leader's mount of the inputs hangs. The job and its `cancel` wait. With the mount only missing, the job waits and can be cancelled | `JobQueue::Commit` waits for its look at the inputs before any last try, whatever the fault | New in `906c68e`. It failed the job |
| Five jobs whose outputs refuse writes keep a sound job from starting. It had not after 520 s | Each regains its place before the others have had their turns | One such job stopped the queue |
| A job that scored no pair fails for a changed input, under a lone leader without the inputs, when all workers pause | `RequireSharedInputs` takes silence for absence | It failed with no pause |
