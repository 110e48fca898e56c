# A takeover changed the queue

**Found by** independent tests of the queue and of upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| A job that had done all its work waited behind a younger one | Its outcome was read only once it had workers | A new leader reads each job's outcome. Without one, a job whose last progress shows a crew goes first |
| A cancelled job came back | The queue was read before the cancel, and added after its clean-up | A job that ends during the reading is left out |
| A waiting job missed a cancel that the old leader stored late | Only running jobs' outcomes were looked for | Each look also takes eight waiting jobs, in turn |
| A takeover took 23 s with 200 jobs | Their records were read one by one | They are read side by side |
| After an upgrade, a job overtook the running one for its rows | The older plan did not say where its output's links lead | The leader follows them |
| A retry's lower `--min-workers` was forgotten | It was never stored | It is, before the answer |
| After a restart, `cancel` waited for an output that was down | Nobody could vouch that the records were not restored | A worker with an unfinished task of the job does, since a restore stops every node |

**Tests.** `TakeoverTest`, `TakeoverInACommitTest` and `tests/e2e/failures/test_takeovers.py`.

**Cost.** Up to two more calls for each job at a takeover, and up to eight more reads every 2 s while jobs wait.

**Limit.** If the workers were restarted too, or the job had none, `cancel` still waits for the output. That cannot be told from a restore, after which only the output knows whether the job committed.
