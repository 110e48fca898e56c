# A job that should have failed waited for ever beside one bad worker

**Found by** a search of 100,000 simulator seeds (72565 and 59784, at 88da9d8).

**How it showed.** An input was overwritten, and the worker that noticed sat out. The job then neither failed nor went on.

**Cause.** Only another try tells whether the job or the worker is at fault. The crew now had just as many workers as the plan needs, so one that was cut off from its peers, or whose store hung, stayed in it. That one got the task, since the others were full. A full worker may try a failed task if the crew is too small, but the bad worker counted as part of the crew.

**Fix.** Only members that nothing is known to hold up count for that.

**Test.** `AFullWorkerTriesAFailedTaskWhoseWorkerIsCutOff` and `AFullWorkerTriesAFailedTaskWhoseWorkerHasLostTheStore`. Both seeds pass.

**Cost.** In such a crew, a worker may keep the product of a failed task beyond its planned room, as it already did in one that is too small.
