# A sound job waited for each queued job whose share hung

**Found by** an independent test of hanging mounts.

**How it showed.** Behind 8 such jobs a sound one took 181 s, and behind 20 it had not started after 480 s. All workers were idle.

**Cause.** Each job held the workers until it had found the fault out for itself.

**Fix.** While a job has a passing fault, the leader looks at the tables of those in line (`table_watch`). Once a job is held up,
those whose tables fail these looks go last. They still get their tries when the workers are free. Behind 20 jobs, the sound one took 35 s in one run.

A stuck job also gave way to one that was running and just as stuck, and so lost its work for nothing. It no longer does.
`TwoJobsOnASlowStoreDoNotGiveWayToEachOtherForEver` had passed by luck: with its start shifted, five runs of eight missed its limit.

**Tests.** `DeadBacklogTest` and `AStuckJobDoesNotGiveWayToOneThatIsStuckBesideIt`.

**Cost.** During a fault, one look at each table of the backlog every 5 s, and at most eight at once.

**Still open.** A full disk answers every look. `KnownIssueEachJobForAFullDiskHoldsTheWorkersInTurn` shows that.
