# A rolling replacement of workers failed a sound job

**Found by** an independent check of the promises on real processes.

**How it showed.** Twelve workers were killed one at a time in the order of their addresses, and replaced under higher ones. A job with one long task failed with "10 workers died".

**Cause.** A lost worker's task went to the lowest address, which was the next to be killed.

**Fix.** Workers that have been equally quick are offered tasks in the order of a hash of their address and the run.

**Test.** `SchedulerTest.ARollingReplacementInTheOrderOfAddressesIsNotBlamedOnATask`.

**Cost.** None. Ten deaths on one task still fail a job, but no usual order of restarts follows the task.
