# A copy shifted another night's dates before 1582

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`.

**How it showed.** A night gave a column its type, and so [copied](null-column-after-compaction.md) a file that Spark had written. Early dates in that file then read as other days.

**Cause.** The copy had the same numbers, and lacked the footer's notes of Spark's old calendar.

**Fix.** Such a file is not copied, and the job is refused, as before there were copies.

**Still open.** The refusal comes only at the commit. Keeping the notes is not enough: a copy turns INT96 times into plain ones, for which Spark has another note.

**Tests.** `test_a_file_in_sparks_old_calendar_is_not_copied`. The open part is in `tests/known_issues/test_smaller_promises.py`.

**Cost.** One more read of the footer for each copy.
