# An earlier job replaced a later job's file that it could not read

**Found by** an independent test of the operator's tools.

**How it showed.** The store denied two reads of the `.parquet` file, or its writer had a umask of 077. Both jobs exited 0, and the
earlier one's rows stayed.

**Cause.** The footer says which job wrote the file. Every lasting error in reading it counted as damage, and a damaged file
may be replaced.

**Fix.** Only an error in the file's content counts as damage. The store's refusal refuses or fails the job.

**Test.** `test_a_job_replaces_no_file_that_it_cannot_read`.

**Cost.** A user who may write the folder, but not read the old file, has to delete that first.
