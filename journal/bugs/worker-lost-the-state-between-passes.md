# A worker that lost `--state` between passes failed a sound job

**Found by** an independent test of the control plane.

**How it showed.** The job failed with "the working files ... are missing or damaged again and again", and named sound workers.

**Cause.** A worker checked its mounts once. After that it wrote working files to the bare mount point, and whoever missed them was blamed.
Lists of skipped rows could be lost in the same way.

**Fix.** Workers reach the store through `GuardedStore`, as coordinators do. A call under the state folder counts only if the folder has the identity that it had at the
job's start, before and after. Otherwise it is a passing fault of that worker, since a lasting one would fail the job when all lose the share for a moment.

**Tests.** `test_a_worker_that_loses_the_state_folder_between_passes_fails_no_job`, and the simulator's `state-lost`.

**Cost.** On a file system, two small reads for each working file that is read or written. None on S3.

The test's bad worker must be the one that gets single tasks, and that is no longer the lowest address. With the check taken out, the test then failed in only 3 of 10 attempts.
Giving the others a slower kernel made that 0 of 8. Now they restart once the job runs, which puts them last, and it is 7 of 8.
