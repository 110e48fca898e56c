# A copy shifted another night's dates before 1582

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`.

**How it showed.** A night gave a column its type, and so [copied](null-column-after-compaction.md) a file that Spark had written. Early dates in that file then read as other days.

**Cause.** The copy had the same numbers, and lacked the footer's notes of Spark's old calendar.

**Fix.** At first such a file was not copied, and the job was refused at its commit. The copy now keeps the numbers, Spark's four notes, and INT96 where the file had that,
since Spark has a note of its own for those times. So every reader gets from the copy what it got from the file. Converting the values would have changed them for readers that
ignore the notes, and needs Java's tables of time zones.

**Test.** `test_a_copy_keeps_sparks_old_calendar`. It reads the copy with nearjoin and pyarrow, and not with Spark.

**Cost.** One more read of the footer for each copy.
