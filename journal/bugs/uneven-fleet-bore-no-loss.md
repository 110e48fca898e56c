# A job on uneven workers waited for ever once one was lost

**Found by** an independent check of a record of clients' requests.

**How it showed.** Three workers had 200 MiB and four had 80. The job needed all three large ones, was accepted, and
never ended after one was killed.

**Cause.** The check for the loss of the largest quarter was skipped if that was at most a third of the planned workers.
A plan bears the loss of only a quarter.

**Fix.** It is skipped only if the plan itself bears that loss.

**Test.** `AJobThatUnevenWorkersAcceptBearsTheLossOfTheLargestQuarter`.

**Cost.** More tight jobs are refused on uneven workers, with the hint to stop the small ones.
