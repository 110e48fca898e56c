# A job with a repeated query id hung beside a quarter of bad workers

**Found by** an independent check of the promises on real processes.

**How it showed.** On a plan that needs three workers of four, with one cut off from its peers or hung on its input mount, the job waited for ever. So did the queue behind it.

**Cause.** The worker that met the error left with its products, which had to be made again before another could try the task. Only the bad worker had room for them.
A failed worker is called back if the rest are too few, but the bad one counted among the rest.

**Fix.** Workers that are suspended, in trouble with the store, or waiting for an unreachable peer no longer count there.

**Test.** `CrewTest.AFailedWorkerIsCalledBackIfOneOfThoseThatAreNeededIsHeldUp`. On real processes the job now fails with its own error: in 10 s beside a cut-off worker,
and in 30 s beside a hung one, twice each. Without the fix it still waited at 80 s.

**Cost.** A worker whose error was its own may be called back during a passing fault. That happens once, and if it fails again it sits out.
