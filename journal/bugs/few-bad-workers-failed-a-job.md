# A quarter of bad workers could fail a job

**Found by** an independent check of a record of clients' requests.

**How it showed.** Two of eight workers lacked the output while four had paused for 20 s, and the job failed. So did one
whose only large worker lost its keys late in the job, beside three small ones.

**Cause.** The verdict forgot absent workers within about 20 s, so two were half of the fleet. It also gave the others
only 15 s to get a plan of their own, while the replanner waits longer to save finished work.

**Fix.** No error is the job's by its count until over a quarter of the most workers that the cluster has had meet it. A
few failures end no job while a plan would fit on the others.

**Test.** `TwoBadWorkersOfEightFailNoJobHoweverLongHalfHaveBeenAway` and
`TheOnlyLargeWorkersErrorFailsNoJobThatCanBePlannedForTheOthers`.

**Cost.** On a cluster that has shrunk to a quarter, a job that is at fault fails 15 s later.
