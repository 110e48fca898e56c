# A command that waited replaced the result of a later rerun

**Found by** an independent check of the order of jobs.

**How it showed.** A was killed, B began to wait for a leader, and A was typed again without an id. A committed, and B
then replaced its result. If B committed first, A was superseded.

**Cause.** The rerun took up A's job with its turn, since a command that waits has no marker to show.

**Fix.** The rerun takes a new turn in that job's marker, and the rows are published with it. Whether they may be
published still goes by the plan's turn, so a paused process, a verdict and `clean` agree as before. If the job loses by
that old turn to one before the new, the command begins again as a new job. So it does if the killed job had already
replaced its `.parquet` file, as it always did for a table.

| Option | Why not |
|---|---|
| Raise the turn for every purpose | `clean` and other commands would call the parts superseded by the stored turn, while the rerun publishes them |
| A new run that copies the parts | Receipts, waypoints and an index's manifest all name their run's folder |
| Look for the notes of waiting commands | They reach only one machine |
| Let the waiting command go before the old turn | Two that wait would lose their own order |

**Tests.** The two `test_nor_towards_*` and `test_it_loses_only_to_a_later_command_that_commits_meanwhile` in
`tests/e2e/outputs/test_retries.py`, and the last in `tests/python/test_iceberg_retries.py`. The simulator has no rerun without an id.

**What that broke.** An independent test of the fix held a rerun at its marker's write while the first command ended. That
published the raised turn and deleted the marker's folder, so the write failed, and the rerun began as a new job. It fell
behind its own turn, and exited with 6 in 5 runs of 6. After such a fault it now goes on with the job, if that is published
with its turn (`test_it_has_committed_if_the_first_command_publishes_its_turn`).

**Cost.** A rerun writes a probe and a marker, and a commit without an id reads that. Work is repeated only in the two
cases above.

**Open.** If the first process still lives and has begun to commit, it publishes with the old turn
(`tests/known_issues/test_rerun_beside_its_first_command.py`). So does a rerun that cannot write the marker after the
outcome, since a full disk must not stop that commit.
