# A queued job whose output was down at its turn held up the others

**Found by** an independent check of clients' records under faults.

**How it showed.** Jobs for other outputs stayed queued, unless the leader had restarted.

**Cause.** A leader started a job that it had accepted without a look at the store, however long it had been queued.

**Fix.** Only a job that starts at once skips that look.

**Test.** `CoordinatorTest.AQueuedJobWhoseOutputIsDownAtItsTurnLetsOthersPass`.

**Cost.** A few small reads as a queued job starts.
