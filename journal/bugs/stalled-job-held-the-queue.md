# A job that was starting or running held up the queue while its output was silent or full

**Found by** the project's own records, and an independent test of full disks.

**How it showed.** A job waited at its start for a share that hung, or at 98% for a disk with no room for its parts. Jobs for other outputs never ran.

**Cause.** A job gave way only at its end, or after an error of the leader's own. Nothing timed a start, and the workers' troubles only showed in the status.

**Fix.** A silent call at the start counts as a passing fault. A running job has one once, for 30 s without progress, every worker with a task has been waiting for the store.
After 10 s more it is taken off the workers, but only if another job can go and `--state` answers. 40 s outlasts the wait for a single bad worker.
While the leader's call hangs, the job's tries come ever further apart, since each costs a thread.

An independent test of this fix showed three faults. Two jobs on a slow, sound store gave way to each other for ever. A job that had given way
was never tried again while others kept coming. And the leader's own failing list of the parts did not count. Now a job's patience doubles each time it is
taken off the workers, it does not give way to one that has just done so, and it regains its place after a while.

**Tests.** `TwoJobsOnASlowStoreDoNotGiveWayToEachOtherForEver`, `AJobThatGaveWayGetsItsTurnAgainBeforeTheQueueIsEmpty`,
`AJobWhosePartsCannotBeListedLetsOthersPass`, `SilentOutputTest`, `AJobWhosePartsCannotBeWrittenLetsOthersPass` and `AJobKeepsItsTurnWhenOnlyItsFirstWorkerHangs`
in `tests/cluster/coordinator/coordinator_test.cc`.

**Cost.** A job that gives way does its unfinished blocks again. Each time it is back on the workers, a new job may wait behind it: 40 s at first, and about twice as long each time.

A `.parquet` job whose parts can never fit [now fails](parts-that-never-fit-the-disk.md).
