# A coordinator that lost its `--state` went on, on its own disk

**Found by** independent tests of the control plane, of clients' records, and of large fleets.

**How it showed.** After a share was unmounted under a running leader, jobs that were reported as cancelled or failed went on to commit. A standby in that state took the lead and stopped the cluster. A leader whose keys were revoked refused every job that its successor then ran. In seed 94596, a deposed leader refused an accepted job.

**Cause.** The folder's identity was checked once, at the start, and a leader stepped down only on reading a later epoch.

**Fix.** All parts of a coordinator get `GuardedStore`, which reads the identity before and after each call under `--state`, and reads back each put-if-absent. The election checks it every round, and a leader that finds another folder, or may not read its own, steps down. A new leader pings the one before it, which may be cut off from the store. A refusal is sent only after a fresh proof of the lead.

A check in the election alone leaves half a second in which a cancel is stored on the wrong disk; that is one of the planted bugs. Checking only the calls under `--state` let a sound job be refused in one seed of 400, where a share that also held the inputs went for a moment. Checking every call mended that, but tripled the time of an admission on a slow store. So a draft that fails is made once more, after a check. A coordinator never adopts another folder once workers have found its own: on one machine, all nodes lose a mount together, and would agree on the empty one.

**Test.** `CoordinatorTest`, `test_a_job_that_is_cancelled_as_the_leader_loses_the_state_stays_cancelled`, and the hazards `coordinator-loses-*` of the simulator and the fault run.

**Cost.** Two reads of a small file for each call under `--state` on a file system, and one for each round of the election. A refusal takes two drafts. No row takes that path. A tiny job on a busy machine took 144, 149 and 152 ms, against 134, 132 and 142 ms before, with the same digest; that includes the other fixes of commits. A coordinator must be restarted after its `--state` was emptied on purpose.
