# A submit that hung on a share never ended, kept a sound standby out, and used up the leader's threads

**Found by** an independent check of clients' records under faults.

**How it showed.** With the output's mount hung on the leader alone, `join` neither ended nor exited with 4. With an input's, it exited with 4 each time,
and the same leader stayed. After 33 to 64 such submits, jobs on sound disks exited with 4 too.

**Cause.** Standbys were asked only after a draft had returned an error. The first look at the output follows links past the store's guard, and a listing may
rightly take long, so neither counted as silence. Each hung call kept one of 48 threads.

**Fix.** While an admission takes over 2 s, the leader keeps making a small call about the output, and about any folder that it is listing. Once a call to a share
has hung for 10 s, the standbys draft the job. One takes over only if its whole draft is quicker than that one call, so a store that is slow for all changes nothing.
While some call hangs, a coordinator starts a thread for each task that waits, up to 2,000.

Refusing submits for a share that is known to hang was rejected: a path does not tell which share it is on.

**Tests.** `HungShareTest` in `tests/cluster/coordinator/coordinator_test.cc`, and `tests/e2e/failures/test_silent_stores.py`.

**Cost.** None for an admission of under 2 s. A hung submit keeps up to three threads until the share answers. Beyond 2,000 threads, restart the coordinator.
