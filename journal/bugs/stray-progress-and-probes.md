# Progress and probes stayed after their job had ended

**Found by** independent checks of clients' records under faults, in a few runs of each set.

**How it showed.** One small file in `progress/` of an ended job, or a folder with only a probe in or beside an output. `clean --state` deleted the progress, and the probe once its id was taken or a week had passed.

| Cause | State |
|---|---|
| A paused leader's write of progress, or a slow one, landed after the job's clean-up | Fixed. The writer then looks for the job's ending, and deletes its own file. The ending is stored before the clean-up, so one of the two finds it |
| A job was refused after its probe was written, as when `--state` would not take its plan | Fixed. It is discarded like any other draft, under the table's guard |
| A leader died between its probe and its plan, or a passing fault hid whether the plan was stored | Open. [Each try may leave one](each-try-left-a-probe.md) |

**Tests.** `LedgerTest.ProgressThatLandsAfterTheCleanUpDoesNotStay` and `test_a_job_whose_plan_cannot_be_stored_leaves_no_probe`. The open part is in `tests/known_issues/test_unaccepted_jobs.py`.

**Cost.** One more read for each saving of progress, beside the job's work. A writer that dies between its write and that read still leaves the file to `clean`.

**What was considered for the last.** A job that ends could delete the lone probes of other runs with its id, as `clean` does. But a probe names its state folder only by its path. Two clusters with the same path on
their own disks, which run one night into one table, would then fail each other's jobs with nobody having asked for a clean-up. The probe would first have to hold the state folder's identity.
A real kill between the two writes showed that `clean --state --delete` removes the file.

**Since then,** a job is [accepted before it is planned](../accept-then-plan.md). That entry replaces what this one calls open, and its tests.
