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
