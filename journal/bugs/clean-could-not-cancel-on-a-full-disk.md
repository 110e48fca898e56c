# `clean` could not free the parts that had filled a disk

**Found by** an independent test of `clean`.

**How it showed.** A job without a cluster filled the disk and gave up. `clean` exited with 4, and freed nothing.

**Cause.** Parts go only after an outcome is stored, and there was no room for one.

**Fix.** `clean` then deletes the queue's copy of the plan, which such a job no longer needs, and which leaves room for the
outcome. To delete the parts first would be unsafe: a paused process might commit them between the look and the deletion.

**Test.** `test_clean_frees_the_parts_of_a_job_on_a_full_disk`.

**Cost.** One more write for each job that `clean` gives up.
