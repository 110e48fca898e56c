# A dropped table's late entry stopped the first job in its folder

**Found by** the author of [the fix for such entries](late-entry-after-a-drop.md).

**How it showed.** The job was refused for a damaged table, or could not commit if the entry came while it ran.

**Cause.** An entry was a stray only beside another table's result.

**Fix.** A log counts as empty if each of its entries names a table, none of their files or of that table's first job exists, and the folder has nothing but unfinished jobs' files.
A table that has lost the start of its log has files, and is still called damaged. The first job takes the log past the strays right after its own entry, so that other readers can open it.

**Tests.** `test_a_late_entry_stops_no_first_job` and `test_a_log_that_has_lost_its_start_is_no_empty_folder`.

**Cost.** None for a log that has its first entry or a checkpoint.

**Still open.** A late checkpoint is still refused. To get past it, a job would have to write a checkpoint that leaves out all that it names. But a trimmed table
whose files are on their way back from a backup looks the same, and would lose every partition for good. An entry is safe to skip, since no reader could open its log anyway.
