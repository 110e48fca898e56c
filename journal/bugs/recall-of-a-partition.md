# `recall --partition` counted the exact result's other partitions

**Found by** an independent test of the checking commands.

**How it showed.** Two equal tables of two nights had a recall of 0.5.

**Cause.** `--partition` applied only to the first result.

**Fix.** It applies to the exact result too, if that has partitions.

**Test.** `test_the_recall_of_one_partition_goes_by_that_partition_of_the_exact_result`.

**Cost.** None.
