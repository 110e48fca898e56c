# The manual's backup held a verdict without its parts, and its restore on S3 left files out

**Found by** independent tests of restores and of the operator's tools.

**How it showed.** A job committed while the backup's last step copied `data/`. The backup had its verdict and no parts,
so the restored job failed for good. After the restore on S3, plain Parquet readers mixed versions, and a table that another
tool had deleted rows from was unreadable.

**Cause.** The last step copied `_data/.verdicts` a second time, after the data. The steps for S3 listed the folders to
copy, which left out `READ_AS_DELTA_TABLE.txt` and other writers' files.

**Fix.** The last step leaves the verdicts out. The steps for S3 are a table, which copies the notice first and then
everything that has no later step.

**Test.** `tests/e2e/outputs/test_backups_beside_a_commit.py` reads the script and the table from the manual. It commits a
job between any two steps, and in the middle of the last in both orders, on a disk and on MinIO.

**Cost.** Users must update their copies of the script.

**A second test** submitted a job in the middle of the restore on S3. After the notice alone, or with the first entries of
the log, the job committed. The restore then overwrote its entry, and its retry exited with 0.

The start of a log cannot be told from a whole one, so a restore now begins with the object `_RESTORING`, and ends by
deleting it. `PinOutput` refuses the table meanwhile, at the cost of one more request.

| Option | Why not |
|---|---|
| Copy the log newest first, and refuse a gap | Copying tools keep no order, and entries without a first one pass for late writes to a dropped table |
| Refuse a table with parts that its log does not name | Late parts of failed jobs look the same, and every job would list `data/` |

`test_no_job_comes_between_any_two_files_of_a_restore` tries a job, a cluster's job and `clean` after each file, on a disk
and on MinIO. The restore by renaming needs no mark, since `mv -T` fails if a job has made the table anew.

**A third test** retried an accepted job under the mark. Its plan was read before anything looked for that, so it missed its
files and failed for good. A retry without a cluster now looks first, with one more request
(`tests/e2e/outputs/test_retry_during_a_restore.py`). A job that was not stopped, against the manual, can still fail.
