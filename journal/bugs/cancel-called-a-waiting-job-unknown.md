# `cancel` said "there is no job" of one that was not accepted yet, and the job committed

**Found by** an independent check of clients' records under faults.

**How it showed.** The job waited under `--min-workers` and the leader was killed, or it was just being planned.

**Cause.** The cancel could reach the new leader before the repeated submit. And only a submit that was waiting for workers could be cancelled.

**Fix.** Any submit that the leader holds can be cancelled. For its first 3 s, a later leader waits for a submit before it calls a job unknown.

**Tests.** `CancelTest.EndsAJobThatIsBeingPlanned` and `CancelTest.MayReachANewLeaderBeforeTheRepeatedSubmit`.

**Cost.** Just after a takeover, a mistyped id is refused up to 3 s later. If the submitting client is paused or cut off for longer, its job is still unknown meanwhile.
