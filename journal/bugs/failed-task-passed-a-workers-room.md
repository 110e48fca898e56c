# A sound worker got more rows than its room, for a bad worker's task

**Found by** the simulator, once it counted what each worker holds: "holds 2 products of step 8, with room for 1".

**How it showed.** A task that failed on a bad worker went to two others, full or not. It succeeded, and left its rows on a full one, past what the plan had sized its memory or scratch for.

**Cause.** A task that had failed was taken to be likely to fail again, and so to need no room.

**Fix.** It needs room like any other, unless the crew is smaller than the plan needs. Only then may nobody have room, and without a try there would be no verdict.

**Test.** `SchedulerTest.AFullWorkerTriesAFailedTaskOnlyIfTheCrewIsTooSmall`.

**Cost.** Where room is tight, the witnesses of a failure may try one after the other.

**Still so.** With over a quarter of the workers away, a worker may keep the rows of such a task beyond its room.
