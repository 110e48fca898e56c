# The simulator blamed a slow store for copies that slow workers needed

**Found by** the simulator's own test, after other fixes had shifted its random numbers.

**How it showed.** `ASlowStoreAndAGracefulStopCauseNoMoreScoring` failed with "a slow store causes extra copies".

**Cause.** The check was wrong. It forbade any extra copy, among workers whose speeds differ up to fourfold. With that seed the undisturbed run made two as well.
In each run that made some, 28 or more of 32 workers were idle, and the stripe's holders were ready, scoring, and had no store call: the rule for slow holders, working as meant.
Two of six seeds had such a pair of holders, and the test's seed had happened not to.

**Fix.** The run with the slow store, and the undisturbed one that sets its time limit, have workers of equal speed, so nothing but the store can cause a copy. It still forbids every one, with the same seed and factor.

The test has since got its run among unequal workers back as well, with every check that it had. Its seed makes no extra copy today, but one seed of eight does.
So if only that run fails, and only for extra copies, look at whether their holders were slow.

Two more store calls in a retry's admission later made it fail again. Seeds 0 to 7 then gave extra copies in four runs with the slow store, and in one without.

**The second fix.** The run among unequal workers still passed only by its seed. Of seeds 0 to 14, two made copies with the slow store, two made them undisturbed, and one sent a tile again after the graceful stop.
Each copied stripe had long been ready on both holders, whose speeds together were under the mean. The manual promises such copies, so the product is unchanged.

`SlowHolders` now counts, from the messages and the machines' true speeds, the copies of a stripe that slow holders had loaded, and the tiles that a slow holder still had. The checks forbid all others.
Among equal workers it counts nothing, so there they forbid every one, as before. One test runs eight seeds of each kind, in place of the two tests.

Among equal workers, one seed in 40 lost a tile in the graceful stop. The simulator ended a worker while its last answer was still on its link, where a real host first sends what it has queued, for up to 1 s. `World::Exit` now does the same.
