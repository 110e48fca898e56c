# A job without a cluster fails if its share is away for a moment (overruled by [the verdict](../verdict.md))

**Found by** an independent test of commits. In a sweep, 22 of 145 jobs for a table failed, and 8 of 165 for a file. None was published.

**Cause.** Without a cluster each try is the last. One look at the bare mount point leads to a withdrawal, which succeeds once the share is back.

**Tried, and undone.** A second try before the withdrawal passed this test. But a share that returned in the midst of that try still failed the job. It also published a job again that had just been undone, which `test_a_deleted_copy_costs_no_other_partition_its_rows` forbids.

**Test.** `test_a_job_without_a_cluster_outlasts_a_moment_without_its_share`, which is expected to fail.

[Watching the mounts](published-job-fails-on-two-unmounts.md) later cured absences of one or two looks. Some of three or five still fail the job, so the test now uses five.
