# A table that another tool had replaced was refused as a dropped one

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`.

**How it showed.** Jobs refused a sound table, and named its own checkpoint as that of [a dropped table](late-entry-after-a-drop.md).

**Cause.** The other tool had given it a new id, and the first job's tag had expired. So the checkpoint shared nothing with the first entry.

**Fix.** A checkpoint is the table's own if an entry of another tool gave it that id.

**Test.** `test_a_table_that_another_tool_replaced_is_not_taken_for_a_dropped_one`.

**Cost.** Such a table's entries are read back to that one.
