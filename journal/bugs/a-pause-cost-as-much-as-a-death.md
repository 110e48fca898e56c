# A pause of a few seconds cost as much as a death

**Found by** a run on 120 machines, and by independent tests of faults.

| How it showed | Cause | Fix |
|---|---|---|
| Pauses of 0.4% of the capacity had 3,214 tasks redone | Any silence of 2 s was a loss, whatever the repair would cost | The leader waits for as long as the repair would take |
| A worker that returned, or lacked the store for seconds, had its blocks done again | It was discharged like a dead one | It keeps its blocks |
| Two early restarts among four workers doubled the elevators' reading | They counted as churn, which left each worker two blocks and faded only as blocks ended | Only losses of blocks count, they fade with time, and an elevator keeps all its blocks |
| Restarts during the reading left a third more copies | The survivors and the newcomer all loaded its stripes | The newcomer takes the repairs over |

**A bug of the fix.** An independent test found that a worker that kept pausing set the job's pace, since only waits that ended in a loss
were charged. Its earlier silences now count against it (`AWorkerThatKeepsPausingIsSoonLost`).

**Tests.** `tests/e2e/failures/test_brief_absences.py`, `ShortPausesCostTheTextJobLittleMoreThanTheirLength` in the simulator, and
`LongBlocksTest` with its neighbours in `tests/cluster/coordinator/`.

**Cost.** A worker that dies without closing its connection is replaced up to 8 s later among 256 workers, and up to 17 s among 1,000.
[The design](../pauses-and-hold-ups.md) has the measurements.

**Still open.** A pause repeats no work, but the other holders read more meanwhile, and pauses in turn set a job's pace: `tests/known_issues/test_costly_pauses.py`.
