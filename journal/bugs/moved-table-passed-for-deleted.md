# A table that was moved passed for deleted (overruled by [the verdict](../verdict.md))

**Found by** a reading of [an earlier fix](restore-or-restart.md).

**How it showed.** A leader died just after its log entry, and the table was moved to another parent. `cancel` then ended the job as cancelled.

**Cause.** Only the old parent was searched for the folder's id.

**Fix.** The leader searches the same file system, the nearest folders first. If it finds the folder, the cancel waits.

**Test.** `test_a_published_job_is_not_cancelled_while_its_table_is_in_another_folder`.

**Cost.** Each search reads up to 1,000 folders or 20,000 entries, only for a cancelled or failing job whose output is gone.

**Still open.** The search misses a folder beyond that bound. It is left out where there are no birth times, as on NFS, since a new
folder may have the old inode and would hang the cancel. A move to another disk is a copy and a deletion, and `test_cancels.py` shows it.
Opening the folder by its handle would need no search, but takes a privilege.

## A restored job that never ran could not be cancelled

**Found by** an independent test of restores.

**How it showed.** The records were restored, or had only had a `chmod`, and the table was moved aside. `cancel` then hung.

**Cause.** A folder that was moved counted as out of sight, though the leader had just found it.

**Fix.** The leader reads the output in its new place, and waits only if the job is there or it cannot be read.

**Test.** `test_a_restored_job_that_never_ran_can_be_cancelled_after_its_output_was_moved`.

**Cost.** That read. A `chmod` still makes records pass for copies, so a cancel then waits for a share that is away.
