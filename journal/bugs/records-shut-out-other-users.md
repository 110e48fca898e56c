# One user's records shut others out of a shared file

**Found by** an independent test of the order of jobs.

**How it showed.** Two users wrote one `.parquet` file in their group's folder, without a cluster. While the first had an
unfinished or superseded job there, the second's exited with 3: "Permission denied".

**Cause.** The folders of the records beside the file were made with their maker's umask.

**Fix.** They take the owner, group and mode of the file's folder, unless that is sticky, like `/tmp`. Each job's own
folder stays its user's.

**Test.** `test_the_records_of_a_file_shut_out_no_user_who_may_replace_it`.

**Cost.** About ten system calls for each such job.
