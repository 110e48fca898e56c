# A glob of Delta partitions joined deleted rows under limited keys

**Found by** an independent test of [the fix for one partition](delta-partition-under-limited-keys.md).

**How it showed.** `t/day=1` was refused, and `t/day=*` gave old and deleted rows, if the keys could not list the log.

**Cause.** The check began at the input's root, which for that glob is no partition.

**Fix.** For a glob, it begins at the folder of the first file.

**Test.** `test_a_partition_that_deltalake_wrote_is_refused`.

**Cost.** One more listing for a glob of partitions on S3.

**Remainder.** [A table may have no partitions](files-below-a-denied-log.md).
