# A published job ended as failed if its share was away twice (overruled by [the verdict](../verdict.md))

**Found by** following a lead, with a sweep of two absences over a job without a cluster. It exits with 3, and the table has its whole result. A cluster's last try runs the same code.

**Cause.** The share leaves just after the log entry is written, which leads to a withdrawal. It is back for only the withdrawal's look at the marker. The looks at the log before and after see the bare mount point, and pass for proof that the job is unpublished.

**Fix.** More looks would only take a third absence. Linux tells whether a process's mounts have changed, so a withdrawal asks that before it deletes the marker. If they have, the
matter stays open for the next try. Asking after the deletion could have hung a new table's job over an unrelated mount.

The first version threw a passing fault. A job without a cluster then forgot that it may have landed, and 27 of 290 pairs of absences still ended wrongly. With a lasting fault, none does.

**Test.** `test_a_published_job_does_not_fail_if_its_share_is_away_twice`.

**Cost.** Any mount during a withdrawal delays that job's end by one try. In an independent test, a change every 10 ms cost up to 6 s, and one every 0.5 ms over 60 s.
