# `workers_lost` counted the whole fleet

**Found by** an independent test of large fleets.

**How it showed.** After a silent cut of the leader, the report had 64 lost workers where 16 were lost.

**Cause.** The leader that was cut off lost every worker, and saved that count with its progress.

**Fix.** A leader that has heard no worker for half a silence limit saves its receipts, but no report. The next leader counts the workers that are really missing.

**Test.** `CoordinatorTest.ALeaderThatIsCutOffLeavesNoCountOfLosses`.

**Cost.** None.
