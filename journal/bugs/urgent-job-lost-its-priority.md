# An urgent job that once gave way waited out all others

**Found by** an independent test of the queue.

**How it showed.** The output of a job with priority 9 was away for a second. The job then waited for the end of one
with priority -1.

**Cause.** A resting job never ranked above a running one, since each of its tries would cost that job what its workers
hold.

**Fix.** Its priority counts again once its rest is over. A rest lasts a minute, or as long as the job has been stuck,
so its tries take an ever smaller share of the time. They no longer grow longer, which had broken the promise to give
way within a minute.

**Test.** `AnUrgentJobGoesOnOnceItsOutputIsBack` and `AnUrgentJobThatIsStuckTriesEverMoreSeldomAndGoesOnOnceItCan`.

**Cost.** An urgent job that stays stuck takes another's workers for about 40 s at each try.
