# `exclude_self` compared one table's row numbers with its ids

**Found by** an independent test of the Python client. `fbaab8e` has it too.

**How it showed.** One Arrow table was both inputs, under `query_row_ids=True`. Each row matched itself.

**Cause.** One copy of a table counted as proof of shared ids, however each side read it.

**Fix.** It counts only if both read it alike. Otherwise the check for two tables applies, and refuses this job.

**Test.** `test_one_table_by_its_row_numbers_and_by_its_ids` failed before.
