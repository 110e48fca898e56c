# A restored index could not be built again

**Found by** an independent test of `clean` and of restores.

**How it showed.** `RESTORE` took an index back to a version whose data files were still in use, and whose manifest `clean` had deleted. `index` then refused that folder for good.

**Cause.** A missing manifest counted as damage, also for the command that writes one.

**Fix.** A table without its manifest is no index. A join says so, and the command in its hint builds one in place.

**Test.** `test_a_restored_index_whose_companions_were_cleaned_up_is_built_again`.

**Cost.** None.
