# An upgrade failed sound jobs, and changed a small batch's rows

**Found by** independent tests of upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| A job failed if its input had gained a link | [The second listing](upgrade-kept-misread-inputs.md) refused two names for one file | It leaves out links that the job did not pin |
| Or a stream's batch | Any other file might have been the rest of a batch | It takes the first batches that name all pinned files. Those must name no other |
| Or had lost old log entries | The version's columns could not be checked for twins | The pinned files' own columns are checked, together with the names that the job asks for |
| A queued `--approx --index` batch gave other rows than a fresh one | It lost its outdated index and trained lists, where a fresh one runs exactly | It runs exactly too |

**Tests.** `test_what_its_inputs_have_gained_or_lost_since_fails_no_queued_job` and `OnlyAJoinThatWouldTrainListsStaysApproximateWithoutItsIndex`.

**Cost.** Once for such a job, its stream's log or its files' footers are read.

**Remainder.** Files cannot stand in for a lost log if the job reads partition values or mapped columns, or has yet to open them. Nor can a stream's
compacted log tell where a batch ended. Such a job still fails, and says to submit it again (`tests/known_issues/test_upgrades.py`).
