# The files of a Spark stream's first batch were read before it committed

**Found by** an independent test of [reading such a folder by its log](uncommitted-files-of-a-stream.md). `fbaab8e` has it too.

**How it showed.** The join read a part of a batch, where Spark reads no row.

**Cause.** The log was still an empty folder, which a listing of objects does not show.

**Fix.** A folder whose first file has Spark's name, with no `_SUCCESS` and no entry, is asked for its names. If `_spark_metadata` is among them, the job is refused.
As in Spark, only the folder that the job names is asked.

**Test.** `test_a_stream_that_has_committed_nothing_is_refused` in `tests/e2e/inputs/test_spark_files.py` failed before.

**Cost.** One more listing, of such folders only.
