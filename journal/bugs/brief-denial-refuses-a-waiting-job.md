# A leader that was denied the store for a moment refused a sound job

**Found by** the simulator: seed 43555 of 100,000, at 88da9d8.

**How it showed.** The leader was denied every call for 0.05 s. A job that waited for workers to connect was refused
with "cannot LIST: access denied".

**Cause.** A draft's lasting error counts only if it comes again after a check of the state folder. The early check of
a waiting job's output lacked that rule.

**Fix.** It follows the same rule.

**Test.** `ALeaderThatIsDeniedTheStoreForAMomentRefusesNoWaitingJob`.

**Cost.** A bad output is checked twice before the refusal.
