# Throttled writes caused a takeover

**Found by** an independent test of S3.

**How it showed.** The store answered writes with "slow down" and served reads. After 30 s the standby claimed the next epoch.

**Cause.** A standby excused the leader's silence only if its own reads failed or were slow.

**Fix.** From 15 s of silence on, it also writes the leader's record by put-if-absent, which changes nothing. If that fails or is throttled, the count starts again. If it is slow, the leader gets longer.

**Test.** `ElectionTest.ThrottledWritesLeadToNoClaim`.

**Cost.** None while the leader renews its record.
