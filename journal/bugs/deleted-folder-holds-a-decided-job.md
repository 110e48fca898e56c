# A job that had decided to commit could not end once its table was deleted (overruled by [the verdict](../verdict.md))

**Found by** an independent test of the fixes to commits.

**How it showed.** The table's log refused the job's entry, and the operator deleted the whole table. The job and its
`cancel` waited until a table was there again.

**Cause.** Only the table could say whether the job had committed, and a deleted folder cannot be told from a bare mount
point.

**Fix.** On a cluster, each attempt is noted in the job's records too. If none is open, a cancel forbids further ones
there, and ends the job. A job whose entry was written, or got no answer, still waits for its table: ending it could
report a cancel for rows that readers see.

Ending the job on S3, which has no mount points, was tried before. A standby with the endpoint of another store then
stored a committed job as failed.

**Test.** `ACancelEndsADecidedJobWhoseTableIsGoneUnlessItsEntryMayLand`, `NoCancelEndsAPublishedJobWhoseTableIsGone` and
`test_a_job_that_decided_to_commit_can_be_cancelled_once_its_folder_is_deleted`.

**Cost.** One more write and two more looks in each commit on a cluster, and one more folder to delete.
