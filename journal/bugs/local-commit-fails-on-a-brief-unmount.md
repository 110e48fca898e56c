# A job without a cluster fails if its share is away for a moment (open)

**Found by** an independent test of commits. In a sweep, 22 of 145 jobs for a table failed, and 8 of 165 for a file. None was published.

**Cause.** Without a cluster each try is the last. One look at the bare mount point leads to a withdrawal, which succeeds once the share is back.

**No fix was tried.** A second try before the withdrawal is the likely one.

**Test.** `test_a_job_without_a_cluster_outlasts_a_moment_without_its_share`, which is expected to fail.
