# An outage that had ended lengthened later deadlines

**Found by** an independent test of hung shares.

**How it showed.** After a share had hung for 90 s, the next hang held up a takeover or a `cancel` for 175 s, in place of 13.

**Cause.** The calls that the outage had swallowed counted as answers after 90 s, and a deadline is three times the latest such wait.

**Fix.** Once any call is answered in time, a late answer counts only as long as its caller had waited. So an outage of any length leaves
a deadline of 30 s, which fades. A store that is always late is still learned at once.

**Test.** `DeadlineTest.AnOutageThatHasEndedCountsOnlyAsOneDeadline`, `Patience.GrowsForOneKindOfSlowCallAmongQuickOnes`.

**Cost.** If only some calls are slow, the deadline triples with each late answer. Calls of 100 s are waited for after three, not one.
