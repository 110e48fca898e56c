# A job that had published its rows ended as cancelled (overruled in part by [the verdict](../verdict.md))

**Found by** an independent test of the fix for jobs whose log entry is denied.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The disk turned read-only between the link and the folder's sync | That error passed for a refusal, so the attempt's note was taken back | Any fault after a file is placed leaves the outcome unknown | `Replacing.AWriteFailsIfTheDiskTurnsReadOnlyBeforeItsNameIsSynced` |
| `cancel` after a restore, while the output's share was away | The restored records lacked the note | Records that may be restored count only if the output seems deleted: the nearest folder above it is not empty | `test_a_restored_job_is_not_cancelled_while_its_share_is_away` |

**Cost.** A few looks for such a cancel.

**Remainder.** A share whose mount point goes with it, beside others that stay, looks just like a deleted output. [A later fix](restore-or-restart.md) tells them apart.
