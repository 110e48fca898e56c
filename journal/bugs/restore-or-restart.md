# `cancel` could not tell a restore from a restart, or a deletion from an absent share (overruled by [the verdict](../verdict.md))

**Found by** independent tests of commits, takeovers and restores. The second row came from reading.

| How it showed | Now |
|---|---|
| After a restore, a committed job ended as cancelled if its share was away and had left no empty folder | It waits for the share |
| So did one whose backup was older than its decision, even beside an empty folder | The same |
| After a restart, `cancel` waited for a silent output if no worker was at the job | It ends after 10 s of faults |
| A job and its `cancel` hung once the table was deleted, if its entry may have landed | The cancel ends it |

**Cause.** The leader guessed. Any records that it had not watched itself might be restored, and a missing folder counted as
deleted if the one above was not empty.

**Fix.** At its acceptance, a job notes what no copy keeps (`job/origin`). The store's stamp on its entry in the queue tells the
original records. The inodes and birth times of the folders up to the output's mount point tell the same file system. On S3, a
table counts as deleted if the leader finds no log and no worker finds the marker.

| Not chosen | Why |
|---|---|
| The stamp of `identity` | `rsync` would leave that file alone, while an ended job's entry in the queue is always written anew |
| The device's number | It differs between machines, and between boots |
| A folder that was made anew counts as deleted | A file server that lacks a disk shows just that |

**Tests.** `test_lost_outputs.py`, `CancelAfterRestartTest` and `test_a_restored_job_is_not_cancelled_while_its_share_is_away`.

**Cost.** One look and one small write, without a sync, for each job on a cluster. That was not timed.

**Limits.**

- A snapshot of the disk keeps the stamps, so no program can tell its rollback from a restart. The manual has a `touch` for that.
  Without it, a cancel while the output is down can end a job that had committed, where it used to wait.
  With the output down and all nodes new, both leave the same bytes in sight, so only a wait after every restart would close this.
  `KnownIssueACommittedJobIsCancelledAfterItsRecordsDiskIsRolledBack` and `test_rolled_back_records.py` show it.
- A folder that is moved [out of sight](moved-table-passed-for-deleted.md) passes for deleted.
- A job that was cancelled for a deleted table may have had a version in it.
- An upload of one file to S3 cannot be stopped, so that job still waits until another has written the file. `test_cancels.py` shows it.
