# Endings that rested on a bare mount point (overruled by [the verdict](../verdict.md))

**Found by** the simulator at `2475b0b`, in seeds 63413 and 6007. The other outputs were then searched for the same mistake.

**How it showed.** A share that is not mounted leaves an empty folder, where writes succeed.

| When | What was reported | On the real program |
|---|---|---|
| The share is away as the upload of one file begins | A commit, with no file | Shown, under `--serve` |
| It leaves just before a log entry with a checkpoint, and stays away | A commit, with no version | Shown |
| It is away just for an entry, or leaves before an Iceberg offer | The same | Not shown |
| Without a cluster, it leaves just after the entry | A failure, with new rows | Shown |
| The leader lacks `--state`, and a job waits for workers | A failure that only its own disk had | Shown |

**Cause.** A write was taken to be on the share if the job's marker was in sight around it, and one file was not checked at all. The next try then found the stray write, and believed it.
A local job's records leave with its output, so its next try knew of no decision. And a leader started jobs before any worker had found its state folder.

**Fix.** After each publishing write, the marker must be in sight, and then the write. Without the marker, a table or an offer counts only beside some of its rows.
An upload finishes only in a folder that still has its name. A local job that could not be withdrawn waits for its output. No job starts until the state folder is confirmed.

One file has nothing beside it to tell by. So a share that leaves twice in one commit, just as the upload begins and just as it ends, could still mislead.
An upload now finishes only if one open folder has both its temporary file and the job's marker (`AnUploadInABareMountPointNeverHasTheNeighboursOfTheShare`).

**Tests.** `LeavingShareTest`, `BareStateTest`, `Files.AnUploadDoesNotFinishInAFolderThatHasLostItsName` and `test_bare_mount_points.py`.

**Cost.** Outside S3, a commit reads its entry or footer back. That was not timed.
