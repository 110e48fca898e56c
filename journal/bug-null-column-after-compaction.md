# A column of the null type cannot get its type after a compaction (open)

**Found by** an independent test of commits.

**How it shows.** A night with a real type for the column is refused, with both types named. Nothing is lost.

**Cause.** The column is declared as a string and left out of our files, so that its type can still change. Another tool's
`OPTIMIZE` writes it into the new files as strings.

**What was tried.** Changing the type regardless leaves files that readers without casts cannot open. Leaving the column out
of the schema until it has a type would break readers that select it today. The remaining way is to rewrite the compacted
files of other partitions, which breaks the promise that a job changes only its own.

**Test.** `test_a_column_of_nulls_gets_its_type_after_a_compaction`, which is expected to fail.
