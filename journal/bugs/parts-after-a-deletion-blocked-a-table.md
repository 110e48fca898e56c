# Parts that followed a table's deletion kept other jobs from its folder

**Found by** the simulator, in 1 of 4,000 seeds of `--retries` and 1 of 3,000 of `--endings`. No release had it.

**How it showed.** A table was deleted under a cluster's job, whose workers then wrote parts into the new folder. That job failed, as it should. But every
later job without a cluster, or on another one, was refused: "holds the files of job X, but no log".

**Cause.** Such parts look like a table that is being restored, which new jobs now refuse. The note that tells them apart was left only by jobs without a cluster,
and only if the marker had gone before the part's write began.

**Fix.** Every worker looks before and after the write (`partition/task_io.cc`). A cluster's leaves the note if the marker and the log are both missing.
A worker that is killed between the write and the second look still leaves none. The refusal then says to delete the folder.

**Test.** `OrphanParts.KeepNoJobWithOtherRecordsFromTheFolder`.

**Cost.** Two looks at the marker for each part of a cluster's table, and one more without a cluster. That was not timed, since each part is synced and read back.
