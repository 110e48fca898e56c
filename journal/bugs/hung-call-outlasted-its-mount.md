# The lead changed every 30 s after each coordinator's share had hung once

**Found by** an independent test of the fixes to hung shares.

**Cause.** A coordinator tests a slow share with one quick call, and waited for that one for ever. A call on a dead mount may never return, even after
the share is mounted anew.

**Fix.** It asks again after a minute, and then at pauses that double. With a first pause of 10 or 30 s, it also added calls to a store that was only busy.
`ABusyStoreDelaysAJobAndKeepsTheLeader` then drew other errors, and passed its 3,000 s: its admission is a matter of luck, and takes 2,532 s as it is.

**Test.** `SharesThatAreMountedAnewCostNoMoreTakeovers`.

**Cost.** One more waiting thread each time that the length of the hang doubles.

The same test saw [a job stay stuck](job-stuck-after-a-remount.md) after the share had hung for all coordinators at once.
