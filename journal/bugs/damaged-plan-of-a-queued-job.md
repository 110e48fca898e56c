# A queued job's damaged plan failed `cancel` and `clean`

**Found by** an independent test of damaged files.

**How it showed.** The job could neither run nor be cancelled, and `clean` failed for each of the cluster's tables.

**Cause.** Only the plan tells which tables a job uses.

**Fix.** Whoever finds `plan.json` damaged reads the queue's copy, and writes that back. The job then runs as usual.
If a later plan is damaged, the request stands in for it, so the job shows the cause and can be cancelled.

**Test.** `test_damaged_plans.py`.

**Cost.** None.

## A job that had decided to commit

Its later plan's damage was thrown at every reader, so that nobody would publish by the request alone. Now only the commit meets it, and takes it for a
lasting fault of the output. The job is committed if the output shows it. Otherwise it is withdrawn, and fails with the file's name.
`test_a_job_whose_commit_has_begun_ends_as_its_output_shows` failed before.

## A job that an earlier release queued without a copy

`clean` no longer fails. The job might read any version, so it keeps them all, and frees the rest (`test_clean_keeps_all_versions_for_a_plan_without_a_copy`).

**Still open:** `cancel` fails and names the file, as `test_cancels.py` shows. These cures were weighed, and none was built:

- A cancel without the plan. An outcome counts only for the run that it names, so a paused leader that has the plan would pass over it and publish.
  Nor could anybody ask the output, which overrules restored records.
- Taking the run and the output from the damaged text. Either may be what is damaged, with the same result.
- A copy by the first new leader. It comes too late for damage from before the upgrade, and the empty entry is what tells such a job's turn.
