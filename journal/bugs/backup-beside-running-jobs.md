# A backup beside running jobs did not restore whole

**Found by** an independent test that followed the manual.

| How it showed | Cause | Fix |
|---|---|---|
| deltalake could not open 2 of 127 backups | `_last_checkpoint` named a checkpoint that was written after the log had been listed | The hint is left out |
| A job that committed during the copy waited for ever after the restore | Its probe was deleted before the last step copied it | `_data` is copied right after the records too |

**Test.** `test_backup.py`, which runs the manual's commands.

**Cost.** An index's companions are copied twice.
