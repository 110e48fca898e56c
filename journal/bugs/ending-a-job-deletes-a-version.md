# Ending a job deleted files of the table's current version (overruled in part by [the verdict](../verdict.md))

**Found by** independent tests of the operator's tools, of the control plane, and of clients' histories.

**How it showed.** A committed job came back as unfinished after a killed `clean`, a `status` beside `clean`, or a `--state` that was restored, moved or unmounted. It hung, and `cancel` or a rerun deleted its data files.

**Cause.** "No outcome on record" was taken for "never published", and the log was never asked. `clean` deleted a job's plan last, and a plan alone is an unfinished job. A plan also kept the old path of a moved `--state`.

**Fix.** `delta/clean` makes every deletion of a table's files, after reading the log. `Commit` and a leader that takes up a job ask the log, and a job that is there is committed. An unpublished job's files go at once only if its probe is still there, which shows that the log was not merely missing. Records expire plan first, and a plan takes the path at which it was read.

**Tests.** `tests/job/withdrawal_test.cc`, `tests/e2e/outputs/test_backup.py`, and the hazard `records-lost` of the simulator and the fault run.

**Cost.** A table's commit reads the log twice more, and its leftovers are deleted one by one. See `failed-job-may-still-commit.md` for the times.
