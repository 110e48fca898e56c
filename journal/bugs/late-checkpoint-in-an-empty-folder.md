# A dropped table's late checkpoint passed for a table in the emptied folder

**Found by** an independent test of the fixes to tables.

**How it showed.** New nights committed on top of the checkpoint, so the table named the dropped one's files for good, and no reader could read all of it.

**Cause.** A log that holds only a checkpoint is also what a trimmed one looks like.

**Fix.** The data files tell them apart, since a sound table has every file of its latest version. A table of nearjoin's is refused if its log ends at a checkpoint,
lacks the entry before it, and names files of which none exists. The hint says to delete the log, which holds no row by then. A job that replaces all rows, and a
refresh, are not refused, since they mend the table.

| Not chosen | Why |
|---|---|
| Going by the notice, or by the jobs' folders | A compaction and a vacuum take both from a sound table |
| Refusing any table that lacks a file | Running a night again is how its lost files are mended |
| Dropping the missing files in the next entry | They may be on their way back from a backup |

A second late write, of the entry just before or after, hid that shape. So any log that lacks an entry up to its checkpoint is now tested. A trimmed table that has lost
every file is refused with it, and deleting its log loses nothing.

**Tests.** In `tests/e2e/outputs/test_dropped_tables.py`: `test_a_late_checkpoint_in_an_empty_folder_is_no_table`, `test_a_job_that_replaces_all_rows_mends_such_a_folder`, and
`test_a_log_that_was_trimmed_to_its_checkpoint_is_a_table` for the sound tables.

**Cost.** One listing for each reading of a trimmed log. If the last job's files have been compacted away, also a second reading.
