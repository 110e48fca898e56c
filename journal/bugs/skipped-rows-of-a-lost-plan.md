# The list of skipped rows had rows twice after a restore

**Found by** an independent test of backups.

**Cause.** The list's folder was named by the revision's number, which a plan that the backup lacked had used too.

**Fix.** Its name has the plan's fingerprint.

**Test.** `LedgerTest.ReceiptsCountOnlyForThePlanThatMadeThem`.

**Cost.** None.
