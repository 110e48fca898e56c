# A late checkpoint that came with its entry hid a new table's only night

**Found by** an independent test of the fixes to tables, at `66034ad` and `409186e`. `fbaab8e` had it too.

**How it showed.** A paused leader wrote a [dropped table's](late-entry-after-a-drop.md) entry 10 and its checkpoint into a new table of one version.
Readers saw the dropped table, and `clean` deleted the new night.

**Cause.** That log looks like a trimmed one with a late first entry, which was excused.

**Fix.** It was then excused only if that entry's job had no files. That [refused a sound table](paused-first-job-passed-for-a-table.md), so the table's own files count too.

**Test.** `test_a_late_checkpoint_replaces_no_rows`, with the entry.

**Cost.** One listing, in such a log alone.
