# A glob of Delta partitions joined deleted rows under limited keys

**Found by** an independent test of [the fix for one partition](delta-partition-under-limited-keys.md).

**How it showed.** `t/day=1` was refused, and `t/day=*` gave old and deleted rows, if the keys could not list the log.

**Cause.** The check began at the input's root, which for that glob is no partition.

**Fix.** For a glob, it begins at the folder of the first file.

**Test.** `test_a_partition_that_deltalake_wrote_is_refused`.

**Cost.** One more listing for a glob of partitions on S3.

**Still open.** An independent test of this fix got deleted rows from `t/part-*`, in a table with no partitions. The check could run for every glob, and for each
folder that it matches. That has not been tried. `test_a_glob_over_a_table_without_partitions_is_refused` is expected to fail.
