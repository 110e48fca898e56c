# A filter's constant decided whether values in a folder of nulls were refused

**Found by** an independent test of filters.

**How it showed.** The file in `k=NULL` had numbers in its own column `k`, and the file in `k=1` had no such column. `k = 1` was refused, but `k IS NULL`
found no rows, and `--base-columns k` gave the file's numbers.

**Cause.** If the first file that passes the filter has the column, the job reads it from the files. That path compared it with every folder but one of nulls.

**Fix.** There the column may hold only nulls, and what writers also put in such a folder: NaN, empty text, and words such as `NULL`.

**Tests.** `test_values_in_a_folder_of_nulls_are_refused_however_they_are_read` and `test_a_folder_of_nulls_may_hold_any_kind_of_gap`.

**Cost.** Planning reads that column of such files. It was not timed.
