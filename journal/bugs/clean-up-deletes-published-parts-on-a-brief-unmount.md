# A committed job deleted its own parts if its share was away for a moment (overruled by [the verdict](../verdict.md))

**Found by** reading the withdrawal, then by a sweep of absences over the real program. It exited with 0, and the table's latest version had no files.

**Cause.** `delta::DeleteLeftovers` saw the job's marker and parts. The bare mount point then showed neither the note of the attempt nor the log, so the job passed for unpublished. The share was back for the deletion.

**Fix.** The notes of the first listing count too. That was not enough for two absences, of which the first hid the note. So the clean-up is also told the ending, and deletes no part of a committed job unless the log that it read has that job.

**Tests.** `LeavingShareTest.NoCleanUpDeletesAPublishedPart`, which also sweeps `clean` and found nothing there, and `test_a_clean_up_keeps_the_result_if_its_share_is_away`.
