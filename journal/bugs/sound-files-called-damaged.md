# A value that its table's type could not hold was called damage

**Found by** an independent test of files with different types.

**How it showed.** With int32 in one file and a large uint64 in another, the error said "the file is damaged". So it did for int64 past 2^53 beside doubles,
and for the year 9999 beside nanoseconds.

**Cause.** Checking a file's values and casting them to the table's type failed in the same way.

**Fix.** A failed cast of sound values names the column, both types and the value. The mix itself stays allowed, since most such tables fit.

**Test.** `test_a_value_that_the_files_common_type_lacks_is_no_damage` in `tests/e2e/inputs/test_other_writers.py`.

**Cost.** None.
