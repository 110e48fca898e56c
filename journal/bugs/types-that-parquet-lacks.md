# A column that Parquet cannot hold ended a job as a bug

**Found by** independent tests of the clients and the guards.

**How it showed.** A carried interval, empty struct or decimal of negative scale was accepted for a `.parquet` output,
and the job ended after scoring with exit code 1.

**Cause.** Only a Delta output checked the result's types.

**Fix.** `ResultSchema` asks Parquet for each column's type, so the job is refused at its start, by the column's name.

**Test.** `test_a_column_that_parquet_cannot_hold_is_refused`, in `tests/e2e/inputs/test_input_limits.py`.

**Cost.** None on the path of rows.
