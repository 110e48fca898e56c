# A restored job took the receipts of a lost plan

**Found by** an independent test of backups.

**How it showed.** The coordinator died at every start, if the job had been planned again during the backup.

**Cause.** The backup had a revision's receipts but not its plan. The next revision got the same number, and adopted them.

**Fix.** A revision is stored with a hash of its content. Receipts and working files count only with that.

**Test.** `LedgerTest.ReceiptsCountOnlyForThePlanThatMadeThem` and `SavedWork`.

**Cost.** A new field in plans, progress and carries.
