# A job stayed stuck after its share was mounted anew

**Found by** an independent test of the fixes to hung shares.

**How it showed.** The output's share hung for all coordinators, and was mounted anew after 45 s. The job, and later ones for that output, waited for ever.

**Causes.** A call on a dead mount may never return, and three things waited for one:

- The leader, in whatever work it had on that share.
- A standby that was looking into the leader's plea. It never looked again.
- The election itself, if the share held `--state`. No coordinator then renewed or claimed the lead any more.

**Fix.** The coordinator already [repeats a quick call](hung-call-outlasted-its-mount.md) to a share that hangs. If a later one is answered, and the first still is not after 10 s,
the share has been replaced. The coordinator then writes off its old calls and, if it leads, claims the next epoch. That goes on from the store as any takeover does,
so no single piece of work needs a way to be repeated. A standby then looks again too. A round of the election starts afresh after two minutes, and the next after four.
A share that is replaced within 10 s never holds up the quick call. So any call is given up in the same way after ten minutes, and the next after twenty.

Another independent test saw the lead change every 35 s after each coordinator's share had hung once, because the old calls counted against later jobs for that output.
So a coordinator also writes them off whenever it takes the lead.
That shifted some timers, and `OfAllCoordinatorsKeepsTheLeader` showed an old race: when a share woke up for all, a standby could take over in the moment before the leader's own call returned.
After a late answer it now waits 3 s before it looks again.

**Tests.** `CallsThatHungInAnEarlierEpochDoNotCountAgainstTheLeader`, `JobsGoOnAfterAShareHasHungForAllCoordinators`, `ALoneLeaderGivesUpOnACallWhoseShareWasMountedAnewAtOnce` and `AStandbyWhoseLookNeverReturnedStillRelievesTheLeader`. Real processes ran once each, with a FUSE mount that never answers:

| Coordinators | The share holds | Before | The job ends after the remount in |
|---|---|---|---|
| 1 | The output | No end in 150 s | 38 s |
| 2 | The output | No end in 150 s | 38 s |
| 2 | The output and `--state` | No end in 150 s | 77 s |

**Cost.** One change of epoch, and a few more waiting threads each time that the length of the hang doubles.
A sound listing that takes over ten minutes is begun again.
