# A job that waited for workers skipped its upgrade

**Found by** an independent test of indexes across an upgrade.

**How it showed.** A refresh that `2475b0b` had queued crashed every worker of the next generation. A second test showed that a queued
join committed the wrong rows of the old generation's filters.

**Cause.** Each stored record gets the current version. `PlanFor` stored a revision of an old plan without upgrading it first, so the
revision passed for a current plan.

**Fix.** `PlanFor` upgrades the plan, and the ledger stores no revision of a plan that is not upgraded. More old plans are doubted
(`planner/doubts`), since a file that was wrongly ruled out leaves no trace, and new refusals run only at admission.

**Test.** `test_a_refresh_that_waited_for_workers_builds_its_index_afresh`.

**Cost.** Sound jobs with such filters or keys fail at the upgrade, and must be submitted again.
