# A late record of one run ended the next

**Found by** an independent test of commits, with a proxy that delayed one write.

**How it showed.** A `.parquet` job without a cluster exited 0 with the report of an earlier run under the same id, and did not write its file.

**Cause.** Outcomes and endings did not name their run.

**Fix.** They do, in format 2; one of format 1 goes by its submit time. A run whose record's name is taken by another run's uses the next of `ending.2.json`, `ending.3.json` and so on. Deleting the stranger instead could delete the run's own record in a race.

**Test.** `AReusedIdIgnoresTheOutcomeAndEndingThatTheEarlierRunStoresLate`.

**Cost.** Asking for a job's ending by its id alone reads its plan too. Earlier releases refuse the new records.
