# Deleted values kept a column from getting its type

**Found by** a reading of the commit's [copies](null-column-after-compaction.md), and then shown on the real program.

**How it showed.** Another tool had written text into a column without a type, and deleted those rows with a deletion vector. A night with a real type was
refused at its commit, although the column had only nulls.

**Cause.** The commit looked at every row of the file.

**Fix.** It passes over the rows that the file's deletion vector hides.

**Test.** `test_values_that_a_deletion_vector_hides_fix_no_type`.

**Cost.** Such a file's vector is read.
