# Files that a Spark stream had not committed were read (overruled in part by [the table of marks](../managed-folders.md))

**Found by** an independent reading of the listing code, and then repeated with Spark 4.3.

**How it showed.** A stream wrote a batch again after losing its commit. Spark read 60 rows from the folder, and we read 65.

**Cause.** Only the log in `_spark_metadata` says which files count, and we skipped it as a hidden folder.

**Fix.** `src/table/streaming_sinks.cc` leaves out the files that the log does not name. It goes by their names, which are unique, so a moved folder works.
People also merge or add files by hand and leave the log, and to follow it then would lose rows. So a file that the log omits is refused if the log has a gap,
a file that it names is gone, or the file is not named as Spark's are. To refuse every such file would stop jobs on a running stream.
As in Spark, the log is ignored by a path or glob within the folder.

**Test.** The tests of streams in `tests/e2e/inputs/test_spark_files.py`.

**Cost.** For such folders only, planning reads the latest compact entry and those after it.
