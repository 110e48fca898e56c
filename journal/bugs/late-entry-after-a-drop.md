# A late log entry spoiled a table that was made anew

**Found by** an independent test that followed the manual.

**How it showed.** The store answers a write of entry 2 with an error, and delivers it only after the retry has succeeded, the
table has been dropped and a new one made in its folder. The new log then had a gap, and jobs refused the table as damaged.
Without a gap, the entry became the current version, with the old table's columns and files that did not exist.

**Cause.** A request cannot be recalled, and an entry did not say which table it was for.

**Fix.** It now gives the table's id and its first job. It is a stray only if both differ: another tool may have changed the id
in an entry that is lost, and may let an old release's transactions expire. Strays at the end of the log are no versions. The next
job fills the gap with entries that change nothing, and then writes a checkpoint at the stray's version, so no reader opens it.

A gap is still damage if any other entry follows it, or if the table has the files of an ended job that its log lacks. Only
the loss of a last entry that left no such files goes unseen, as it does in any Delta log without a stray.

| Not chosen | Why |
|---|---|
| Deleting the stray | A process that was paused could delete a real entry that has taken the name since |
| The checkpoint alone | A job that read the log earlier may still commit in the gap, and would be lost |
| An entry that undoes the stray | Its transaction and its protocol cannot be undone |

An independent test of this fix found two more. A late checkpoint replaced the new table's rows in silence, and `clean` then deleted their
files. A checkpoint is now compared with the log's [first result](late-checkpoint-after-a-withdrawal.md), and the table is refused until that file is moved away. And a second stray
that landed while the gap was being filled became a version, so the filling now stops at one.

**Still open.** A late checkpoint takes that step by hand, since nothing can safely be deleted, [also in an empty folder](late-checkpoint-in-an-empty-folder.md). A stray counts as a version once
another tool has written on top of it, as that tool may have copied its columns. But nearjoin leaves out its files, and the next job removes them for all readers. To find such strays it reads the jobs' entries back to the last that is the table's own. A folder with a late entry of an earlier release, which names no table, is called damaged.
So is one whose only version is a withdrawal. [An empty folder](late-entry-in-an-empty-folder.md) no longer is.

**Tests.** `tests/delta/strays_test.cc` and `tests/e2e/outputs/test_dropped_tables.py`. The open parts are in `tests/known_issues`.

**Cost.** About 100 bytes in each entry. The table's version jumps past the stray's. Reading a log from a checkpoint takes one more request.
