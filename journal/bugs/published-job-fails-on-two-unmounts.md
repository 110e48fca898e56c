# A published job ends as failed if its share is away twice (open)

**Found by** following a lead, with a sweep of two absences over a job without a cluster. It exits with 3, and the table has its whole result. A cluster's last try runs the same code.

**Cause.** The share leaves just after the log entry is written, which leads to a withdrawal. It is back for only the withdrawal's look at the marker. The looks at the log before and after see the bare mount point, and pass for proof that the job is unpublished.

**No fix was built.** More looks would only take a third absence. A real fix needs one read that shows both that the share is there and that the job is not. A new table has no log to show that, and a dropped one must still let its job end.

**Test.** `test_a_published_job_does_not_fail_if_its_share_is_away_twice`, which is expected to fail.
