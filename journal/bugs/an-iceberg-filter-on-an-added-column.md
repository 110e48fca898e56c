# An Iceberg scan with `!=` on an added column lost the older rows

**Found by** an independent test of the clients.

**How it showed.** A table got the column `status` after its first 100 rows. `scan("status != 'banned'")` has those rows,
and a join of that scan answered none of them.

**Cause.** PyIceberg tests a null that a file stores as SQL does, but is sure that the null of a column that a file lacks is
unequal to any value. The scan's filter reaches the program as SQL.

**Fix.** No one condition can follow both, and manifests do not prove that a file lacks a column. So a scan is refused if
a planned file may lack a column, and the two logics differ on it. The filter is evaluated for that, so either way of
saying what is meant, `OR status IS NULL` or `AND status IS NOT NULL`, is accepted.

**Test.** `test_a_filter_on_an_added_column_gives_the_scans_rows_or_is_refused` in `tests/python/test_iceberg_input.py`.

**Cost.** None, unless the filter names a column that an earlier schema lacks.

**A second test** found that nearjoin's own results were then refused, since their manifests count no column. A file that no count vouches for
now has its footer read (`test_a_filter_on_an_added_column_that_no_manifest_counts`).
