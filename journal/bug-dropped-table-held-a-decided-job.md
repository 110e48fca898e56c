# A job that had decided to commit could not end after its table was dropped

**Found by** an independent test of the fixes to commits.

**Cause.** A table with neither a log nor the job's probe may be a bare mount point, behind which the job has committed. So the
job waited to see it again.

**Fix.** S3 has no mount points, so there the job ends. On a file system the doubt is real, and that is [a known issue](bug-deleted-folder-holds-a-decided-job.md).

**Test.** `test_a_job_that_decided_to_commit_ends_once_its_table_is_dropped`.

**Cost.** None.
