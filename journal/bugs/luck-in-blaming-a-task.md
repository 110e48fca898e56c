# Luck decides after how many deaths a task is blamed (open)

**Found by** an independent case that kills the worker with a job's one long task 16 times, 1.2 s apart, and starts another under a new address.

**How it showed.** The case wants the job to go on. In about one run of ten it failed with "10 workers died".

**Cause.** So that one crashing machine does not pass for many, the death of a process that began after the task's first victim counts only once no older worker is left.
The [shuffled order](task-ran-ahead-of-a-rolling-replacement.md) of workers decides when that is, since the task may keep going to new ones.
With eight scripted workers and 40 run ids, the job failed after 15 to 209 deaths, with a median of about 50. In four runs it had not after 249.

So the runs that fail are those that come nearest to the manual, which says that ten deaths on one task fail a job. The case passes only when the verdict is late.

**What was tried.**

| Cure | Why not |
|---|---|
| Acquit a task that gets further between deaths | In a watched run that failed, no waypoint was ever saved. A task that kills its worker after 1.2 s looks just the same |
| Offer a suspect task to the oldest workers | Not built. It should make the verdict prompt, and so fail this case every time |
| Run it on several workers, and blame it only if they die together | Not built. Memory runs out at no fixed time, so a real killer could go free |
| Ask for more victims | It only moves the number |

**Tests.** `KnownIssueInOneRunSixteenDeathsOnATaskFailItsJob` and `KnownIssueInAnotherRunHundredsDoNot`.
`KillsThatDoNotFollowTheOnlyTaskFailNoJob` shows that 249 replacements in turn fail no such job.
