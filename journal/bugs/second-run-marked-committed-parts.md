# `clean` took a committed job's parts during a restore

**Found by** a reading of the fix for the parts of a moved table, and then shown by a test.

**How it showed.** The same local command ran twice. One process committed, and the other wrote more parts and was killed. During a later restore that still lacked the job's
records and log entry, `clean` deleted the committed parts.

**Cause.** The second process found the marker gone, and left `_lost_its_marker`, which `clean` takes for a failed job. But a commit deletes the marker too.

**Fix.** The note is left only if the run's plan is gone as well. With the plan there, `clean` never needed it.

**Test.** `test_a_killed_second_run_does_not_make_committed_parts_pass_for_such`.

**Cost.** One read for each part of a job that has lost its marker.

**Remainder.** The note is still left if the committed table is deleted under the second process. Restore that table into an empty folder.
