# A join in passes kept every pass's saved answers, and filled `--state`

**Found by** an independent test of joins whose base is larger than memory.

**How it showed.** With no fault and no option. A join with a result of 32 MB ran in 22 passes, and its working folder grew to 1,104 MB. On a smaller disk it failed
or, on a cluster, waited for good. Other jobs were then refused, and `cancel` could not store its outcome.

**Cause.** Each step of a block wrote a new file, and only the job's end deleted any. Each revision had a folder besides. The steps that fetch carried columns
saved the same answers again in every pass.

**Fix.** After it has saved progress, the leader lists the working folders and deletes what is spent (`cluster/coordinator/spent_answers.h`). It keeps the files
that a block would go on from by the saved receipts, and those from which they were made. Of earlier revisions it keeps only what the heritage names, for as long
as that is among those. The steps that fetch columns save nothing.

- The owner cannot delete: it does not know which receipts a new leader would have.
- One generation is too few, since one lost file would then send its block through all passes. A third would serve nothing: a block that lacks a second file
  already started over.
- A listing drives the deletion, so a new leader needs no record of it, and a late attempt's file goes too.
- Progress is saved after each pass, and a step waits until the deletions for the last but one have been tried. With only the saving every few seconds, quick passes
  would pile up. It does not wait while progress cannot be saved.
- Nothing is deleted while a revision is planned, since that inherits from the receipts with which it began.
- A worker that wakes up late misses deleted files. So its report counts only while it runs a task that is still due. The report is not judged by which files the
  leader thinks needed: other deals give a block other roles, and a wrong guess would hang the job.

**Tests.** `SpentAnswersTest` and `RevisedAnswersTest`, on real nodes in the simulator: few files in a calm run, after a takeover, while a block starts over and after a revision. No file is
missed but one that the test deletes. `test_saved_answers_do_not_grow_with_the_passes` runs the program.

**Cost.** 30,000 queries against 1.5M rows of 64 dimensions, k = 20, 128 MiB and one thread, alternately on a loaded machine:

| | Seconds | CPU seconds | Peak of saved answers |
|---|---|---|---|
| Before | 9.9, 10.4, 10.0, 11.8, 12.5, 10.7 | 12.2, 11.9, 12.8, 12.4, 11.6, 12.3 | 324 MiB |
| After | 11.5, 10.5, 10.5, 13.0, 12.0, 10.0 | 12.5, 12.5, 12.3, 13.1, 13.1, 12.2 | 43 MiB |

The means differ by 3%, which is less than the runs do. Each pass adds a record of progress, a listing and a deletion for each block.

If a synced record of progress is damaged, its blocks now go through their earlier passes again, and not only through that record's.

**Two regressions,** found by an independent test of this fix:

- A worker that woke from a pause still reported the file that its old task had missed, and was believed once it got that block's next task. The block
  then began again: 134 to 198 tasks were redone, for 7. A report now ends with the task that made it (`tests/cluster/worker/troubles_test.cc`).
- Slow deletions held up every pass. A sweep that takes over a second now holds up none, until one is quick again, and a failed one is logged
  (`test_deletions_that_hang_hold_up_no_pass`). Meanwhile the files can pass their bound.

**Open.** Saved answers are not synced, so after a power loss a job in short passes does all its scoring again. So did 0.4.0.
