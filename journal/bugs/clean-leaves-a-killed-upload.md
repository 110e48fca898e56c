# `clean` left the temporary file of a killed `.parquet` job

**Found by** an independent test of killed jobs.

**Cause.** Only the next upload to that name removed it, and `clean` looked only in the side folder.

**Fix.** `clean` takes that output's temporaries that are older than the retention, unless a job for it is unfinished.

**Test.** `test_clean_frees_the_file_that_a_killed_job_was_putting_together`.
