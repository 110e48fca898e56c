# A job committed files that a `VACUUM` had deleted

**Found by** an independent test beside deltalake's `vacuum` with no retention.

**How it showed.** The job exited 0, and no reader could open the table.

**Cause.** The files went between the job's last look at them and its log entry.

**Fix.** The job looks again after its entry. If a file is gone, it restores the previous version and fails (`delta/undo`). A second transaction voids
its tag, so that every later look at the log agrees that it did not commit.

**Test.** `test_readers_get_the_previous_result_back`.

**Cost.** One more listing for each commit to a table. Earlier releases ignore the new transaction, and read the restored rows.

A reading of this fix found two gaps. A leader that took over after the entry reported a commit without that look. And the look left out the copies of other partitions'
files. It now goes by the files that the entry adds, and is made by whoever finds the job published with a marker and no ending. That costs one more read of the entry.
The tests are `test_the_next_leader_looks_at_the_files_too` and `test_a_deleted_copy_costs_no_other_partition_its_rows`.

**Remainder.** Readers fail between the two entries. And a `VACUUM` may delete the files that it chose
at any later time (`tests/known_issues/test_late_vacuum.py`). It records its choice nowhere, so no look can see that coming. Only files in a hidden folder
would be safe from it, and then no `VACUUM` could free replaced versions, which the manual promises.
Renaming the files just before the entry only shortens the time in which they can be chosen, since a file must exist before an entry names it.
