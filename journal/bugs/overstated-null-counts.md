# A filter dropped row groups whose null count was overstated

**Found by** an independent test of files from many writers.

**How it showed.** On a Polars file of 400,000 rows in one group, half of them null in the filter's column, a filter kept no row, with exit code 0.

**Cause.** Polars 1.44 counts a dictionary column's nulls once for each page. Where the sum equalled the group's rows, we took the group for all null.

**Fix.** A minimum and a maximum overrule the count. That was not enough, as Polars can write the count alone, so its count never proves a group all null.
Nothing else trusts such a count: Delta's statistics are not read, vectors go by their levels, and a count of 0 cannot be an overstatement.

**Test.** `test_a_null_count_that_polars_overstates_drops_no_row` in `tests/e2e/inputs/test_other_writers.py`.

**Cost.** A filter reads its column in those groups of a Polars file where it really is all null.
