# A snapshot of an earlier release was trusted

**Found by** an independent test of upgrades.

**How it showed.** A job that 0.3.0 had queued, or a join through its index, answered from half of an appended file or from Databricks' uncommitted rows,
with exit code 0. A refresh kept rows in which NumPy's header had been taken for dims. New jobs on the same files were refused.

**Cause.** Constants said from which generation snapshots could be trusted, and nobody raised them when a guard was added. The check of old plans also
opened no file.

**Fix.** A snapshot records the generation that took it, as `rules`. Any other is checked again by the code that opens new tables: an index is not
recalled, and a plan's files are listed and opened again. Only the pinned files are judged, so a write that began later fails no job. An index keeps
only the values of packed vectors, so the first rows of each such file are read too. Reading all again would have cost every sound index a rebuild.

Two constants stay in `planner/old_plans.h`, for faults before 0.3.0 that left no trace in the files. An Iceberg scan, and a Delta version that its log
has lost, cannot be listed again, and are taken as declared.

**A regression.** An independent test deleted a partition that a queued job's filter ruled out, and the job failed after the upgrade. A job that has yet
to open its files now minds only those that today's listing leaves out although they exist. Its workers report any that it needs and lacks.

**Test.** `tests/e2e/upgrades/test_earlier_rules.py`, and `GivesNothingThatAnotherGenerationListed`.

**Cost.** After an upgrade, the leader reads the footers of each unfinished job. A join through an older index reads the base's footers until a refresh.
