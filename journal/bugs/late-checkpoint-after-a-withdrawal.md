# A late checkpoint went unseen if the table's first job had been withdrawn

**Found by** a reading of [the check for late checkpoints](late-entry-after-a-drop.md), and then shown on real processes.

**How it showed.** A new table's first job was cancelled, so its entry 0 was a `WITHDRAW`. A night committed, and a dropped table's checkpoint landed. The next
job exited 0 on top of that checkpoint, in a table without the night.

**Cause.** The checkpoint was compared with entry 0 alone, and one that has no job was taken to say nothing.

**Fix.** It is compared with the first entry that has a result.

**Test.** `test_a_late_checkpoint_replaces_no_rows`, after a withdrawal.

**Cost.** In such a table, one more request for each reading from a checkpoint.
