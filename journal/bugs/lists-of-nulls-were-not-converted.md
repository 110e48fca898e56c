# A night with lists of the null type failed if another job overtook it

**Found by** an independent test of the fixes to tables.

**How it showed.** Another job gave the column its type while the night was scoring. The night exited with code 2 at its commit. One after the other, both committed.

**Cause.** Such lists are written as lists of text, and [the commit](first-partitions-at-once.md) went by the written type. Text also has no cast to a struct or a list.

**Fix.** For such a column the commit goes by the input's type, as admission does. Items that are all null take any type.

**Test.** `test_lists_of_the_null_type_take_the_types_of_a_job_that_overtakes_them`.

**Cost.** None on the path of rows: the new step runs only where a cast has failed.
