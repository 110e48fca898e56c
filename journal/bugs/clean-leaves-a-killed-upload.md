# `clean` leaves the temporary file of a killed `.parquet` job (open)

**Found by** an independent test of killed jobs.

**Cause.** Only the next upload to that name removes it, and `clean` looks only in the side folder.

**No fix was tried.** `clean` would have to tell it from the file of a living job.

**Test.** `test_clean_frees_the_file_that_a_killed_job_was_putting_together`, which is expected to fail.
