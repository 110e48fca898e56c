# A Delta column took the values of its twin in another letter case

**Found by** asking what wider folding of names could break. `fbaab8e` has it too.

**How it showed.** deltalake adds a second column when an append with `schema_mode="merge"` spells `price` as `Price`. In the older files `Price` is null, but we carried
the values of `price`, and filtered by them. If `price` was a partition, the filter went by that in every file.

**Cause.** Each file, and the list of partitions, was searched in any letter case, with no regard to the table's other columns.

**Fix.** A snapshot lists such twins, and none stands in for another. A filter's name is first found in the table's schema. An index from before the list differs
from the table's snapshot, so joins ask for a refresh, which reads the table again. Plain folders have no schema to tell twins by, and are read as before.
An independent test of that fix found that two twins which are both partitions had one value between them. A file's values now keep such twins apart.

**Test.** `test_a_column_takes_no_values_from_its_twin_in_another_case` and `test_two_partitions_may_be_twins`, in `tests/e2e/inputs/test_delta_columns.py`, failed before.

**Cost.** None on the path of rows. An index of a table with twins is rewritten once.
