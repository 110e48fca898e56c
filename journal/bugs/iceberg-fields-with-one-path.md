# An Iceberg output with two fields of one path failed at its commit

**Found by** a review of the Iceberg output.

**How it showed.** A job carried a column `a.b` beside a struct `a` with a field `b`. It did all its work, tried to commit for a minute,
and said to try again.

**Cause.** Iceberg knows a field by its path with dots, so no table can have both. Only PyIceberg checked that, at the commit.

**Fix.** Admission refuses the job. It counts the table's own columns too, and the inner fields of lists and maps.

**Test.** `test_two_fields_with_one_path_are_refused_before_any_work`.

**Cost.** None.
