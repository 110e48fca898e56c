# A queued job's damaged plan failed `cancel` and `clean`

**Found by** an independent test of damaged files.

**How it showed.** The job could neither run nor be cancelled, and `clean` failed for each of the cluster's tables.

**Cause.** Only the plan tells which tables a job uses.

**Fix.** Whoever finds `plan.json` damaged reads the queue's copy, and writes that back. The job then runs as usual.
If a later plan is damaged, the request stands in for it, so the job shows the cause and can be cancelled.

**Test.** `test_damaged_plans.py`.

**Cost.** None.

**Limit.** The commands still fail, and name the file, if an earlier release queued the job without a copy. So they do if a job has decided to commit and its later plan is damaged.
`test_cancels.py` shows the first.
