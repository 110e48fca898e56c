# Some jobs stayed unknown for good

**Found by** independent tests of races and restores, by older tests run on 0.4.0, and by an audit of the simulator's excuses.

| How it showed | Cause | Fix |
|---|---|---|
| An empty job for a file, if rows arrived after its verdict | Only a table could withdraw | A file's verdict holds for one version, and then gets a successor |
| A file's job that was cancelled after the backup of its records | The verdict went with the parts | A cluster's abort stays until `clean` |
| A job whose small file on S3, or whose new table's log, was denied from the start | The rehearsal tried neither write | It begins an upload there, and drops it |
| A job whose disk filled after its outcome | It frees nothing before its ending, which needs room | The rehearsal reserves that room |
| A cancelled Iceberg job on a full disk, under a later leader | Its abort did not make room, as the others' do | It deletes its parts, which no catalog has while there is a marker and no offer |
| A job with many files, restored to before its real plan. For a table it failed | Nothing made that plan again | Workers open the files again |
| A running job whose table was made anew, under a later leader | That leader was no witness | A worker that comes with the plan is one |

The simulator also found a superseded job that was "cancelled" after a restore: the verdict that `clean` wrote for it had only its
failure. It now copies the whole ending.

An independent test of this fix found two more:
- **A regression.** Keys that must ask for encryption could no longer write a small file on MinIO, since the part of an upload carries no
  such header. A denied rehearsal now counts only if a neighbour takes the same upload, or if the upload cannot begin and the neighbour
  refuses a plain put too. Only a denial costs those requests. Test: `test_a_small_commit_needs_no_right_to_upload_in_parts`.
- A rerun on a full disk wrote the outcome aside before it freed the reserve. It now frees that first. Test:
  `test_a_rerun_takes_the_room_that_its_first_try_reserved`.

[The design](../one-ending.md) has the options, and the two cases that stay unknown.

**Tests.** `test_interrupted_commits.py`, `test_a_job_whose_commit_is_denied_from_the_start_fails`, and
`FindsAFileJobThatCannotWithdrawOrDoesSoTooSoon`.

**Cost.** A cluster's job that does not commit leaves a small hidden folder beside its `.parquet` file until `clean`.
