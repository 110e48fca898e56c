# A few bad workers failed a sound job, since the others were not counted

**Found by** the simulator, in two seeds of 9,000.

**How it showed.** Three workers of twelve had no output share, and the job had been planned again for seven. The leader was then cut off from all workers, and failed the job with the bad ones' error.
Another job had a plan for the one large worker of four, and failed with that worker's full scratch.

**Cause.** An error is the job's if over a third of the workers meet it. That third shrank as the leader lost them one by one, and never counted those that the plan leaves out.

**Fix.** It is a third of the most workers that were up in the last 15 s. If workers are left out and few of all have failed, the job gets 15 s to be planned again.

**Test.** `CrewTest.BadWorkersDoNotBecomeTheMajorityAsSoundOnesAreLost` and `CrewTest.TheOnlyLargeWorkersErrorIsNotAtOnceTheJobs`.

**Cost.** A job that is at fault may fail 15 s later after a loss, or beside small workers.

**Still so.** If a new plan would set the job back by more than that, the large worker's error fails it.
