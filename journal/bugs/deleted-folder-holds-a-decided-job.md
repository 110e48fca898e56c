# A job that has decided to commit cannot end once its table is deleted (open)

**Found by** an independent test of the fixes to commits.

**How it shows.** The table's log refuses the job's entry, and the operator deletes the whole table. The job says that the
coordinator cannot see its probe, and it and its `cancel` wait until a table is there again. Other jobs pass.

**Cause.** A job that may have written its entry ends only as its table's log says.

**Why it is open.** A deleted folder cannot be told from a bare mount point, behind which the job may have committed. Ending it
could report a failure for rows that readers see.

**What was tried.** Ending the job on S3, which has no mount points. An independent test then gave a standby the endpoint of another store with
the same bucket, and it stored a committed job as failed. That is worse than the wait, so the change was undone.

**Test.** `test_a_job_that_decided_to_commit_ends_once_its_folder_is_deleted`, in `tests/known_issues`.
