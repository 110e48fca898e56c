# A report left out a worker that sat out while the parts were checked

**Found by** a search of the simulator's seeds: 117294 of `ba9df814`.

**How it showed.** A job's only worker failed all its allocations for 15 s. A helper came, and the job's one block ended. The leader's log then said that the first worker sat out, but the report named nobody.

**Cause.** The leader takes the report when the last task ends, so that checking the parts counts as committing. It goes on judging its workers during that check, and those verdicts were lost.

**Fix.** It adds them to the report once the check has ended.

**Test.** `TheReportNamesAWorkerThatSitsOutWhileThePartsAreChecked`.

**Cost.** None. A worker whose passing errors last under 15 s, in a job that makes no call to the store meanwhile, is still not judged, and so not named.
