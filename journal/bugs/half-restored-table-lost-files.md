# A table lost committed files in the middle of its restore (overruled in part by [the verdict](../verdict.md))

**Found by** an independent test of backup and restore.

**How it showed.** A job committed between the backup's copy of `_data` and that of the log. So the backup had the job's
marker, and records with no outcome. During the restore, before the log was back:

- `clean` with a short retention gave the job up, and deleted its parts.
- `cancel` said "cancelled", and deleted them too.
- With the nodes merely started, the job committed as version 0 of a new log. The manual's `mv` then moved the real log
  into that one.

**Cause.** A marker counted as proof that the job was never published, even if the log lacked the version that the job
had pinned. A table that is dropped loses the marker too, so the two cases can be told apart.

**Fix.**

- `clean` gives up no job whose table has its marker but not its pinned version (`AwaitsLog`). It trusts an ending only
  once the log has reached that version.
- A cluster's job with restored records waits in that state, and so does its `cancel`. Each ending on a cluster costs
  two more small reads of the records.
- The manual first copies the log under another name, for which `clean` and new jobs refuse the folder. It uses `mv -T`,
  and has the tables restored before the nodes start.

**Tests.** In `tests/e2e/outputs/test_backup.py`, these fail without the fix: `test_a_restored_job_waits_for_its_log`,
`test_clean_trusts_no_ending_without_the_log` and `test_clean_gives_up_no_job_without_the_log`.
`test_a_table_is_refused_until_its_restore_is_complete` checks the manual's steps.

**An independent test of that fix** found three more things.

- The wait came before a cancel was stored, so the next leader could commit the job. It now comes after, as `test_a_restored_job_waits_for_its_log` checks.
- A `clean` that was refused had already given up a first job. It now checks the folder first: `test_a_refused_clean_gives_up_no_job`.
- With copied records, a log that was deleted for good holds up the job and its `cancel`. That stays, since the loss was worse.

**Still open,** on S3 or with a rerun even in the manual's order (`tests/known_issues/test_half_restored_tables.py`). The
options below were weighed, not built.

- A table's first job pins no version. Without the log, its folder is the same as that of a first job that was killed.
  Sparing those would make their files impossible to clean, and such a job impossible to cancel.
- A job that is cancelled before its marker is back ends as cancelled, though the restored log has it. It keeps its
  files. A table that is not there yet looks like a dropped one, under which a `cancel` must end.
- A job without a cluster that is run again before the log is back starts a new log. Its records cannot show that they
  were copied. Making every job wait would hold up one whose table was dropped between its pin and its marker.
