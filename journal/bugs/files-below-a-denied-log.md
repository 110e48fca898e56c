# A Delta table's files passed for plain ones under limited keys, unless they were a partition

**Found by** an independent test of [the fix for a glob of partitions](a-glob-of-partitions-under-limited-keys.md).

**How it showed.** `t/part-*` gave old and deleted rows if the S3 keys could not list the log. One file, a list of files and a folder such as
`t/Xy`, which Delta's random prefixes make, were not refused either.

**Cause.** Only a `KEY=VALUE` folder made nearjoin look for other signs of a log that it could not list.

**Fix.** Wherever the listing of a log above an input is denied, it tries to read from that log. The other sign, deltalake's name and writer, now counts for
globs and single files too. It counts only for files where deltalake would put them, so a plain folder with copies is joined as before.
The folders that a glob matches need no check, since they are listed whole, with any log in them.

**Tests.** `test_files_of_a_table_without_partitions_are_refused` and the three after it, in `tests/e2e/s3/test_s3_denied_logs.py`.

**Cost.** Two more looks for each folder above the input whose log is denied. Under keys for one partition on a local MinIO, a small join took 0.33, 0.26 and 0.32 s
before, and 0.33, 0.30 and 0.31 s after. A copy of deltalake's file is refused under keys for just that file, until they may list `_delta_log` beside it.

**Left.** [Spark's files have no sign](delta-partition-under-limited-keys.md).
