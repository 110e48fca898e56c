# Five faults that each took a rare seed

**Found by** searches of the simulator's seeds, at 2475b0b (the first two rows) and at 909c7c81. None was tried on the real program.

| Seeds | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 63773 | A sound job failed with "10 workers died" | Only two crashing workers fitted the plan. Each passed for sound between its restart and the next review, which began the wait for a new plan anew | One that has sat out counts only after that review | `AWorkerThatRestartsAgainIsNotSoundBeforeItsReview` |
| 48265, 79665 | A report did not name a worker that was too small | It was idle among another job's workers, and a job examined only its own | A job names each such worker that it has seen idle | `ASmallWorkerOfAnotherJobIsNamedIfItHasBeenIdle` |
| 31471 | One slow worker of four held up a job for 150 s | Backlogs were compared with their upper quartile, which is a slow worker's own if a whole quarter is slow | They are compared with the worst but for a quarter | `AWholeQuarterOfSlowHoldersIsRelieved` |
| 54005 | A leader that lost its keys for 70 ms failed a finished job | The listing of the parts was denied, and the marker was then in sight | It lists them again | `OneDeniedListingOfThePartsFailsNoJob` |
| 55853 | A job failed for good with "Read-only file system" | Its refusal was stored as a failure just after the state folder took writes again | The client tries again | `ARefusalByRecordsThatTakeWritesAgainIsNotStoredAsAFailure` |

**Cost.** Each review of a crew looks at every worker once more. That was not timed.

## Seed 12351 of 328996e3

A leader without the inputs had lost its only worker, and refused a sound job. Another leader's draft was still there, so the refusal was stored as a failure.
The judge excuses that refusal but not the failure, and stays so.
The client is now told to try again, unless all workers lack the inputs too. So if they really were deleted after a first try, and no worker is up, it exits with 4.
The test is `ALeaderWithoutInputsStoresAFailureOnlyIfTheWorkersLackThemToo`.

## Seed 97715 of 9a086d56

Here the judge was wrong. A plan's write met a read-only state folder just before that fault ended, and the client heard the refusal 1.2 s after the end.
In between, the leader looked for a rival's plan, deleted its draft, proved its lead and stored the history, one call after another. The judge allowed 1 s, which nothing promises.

It now goes by the cause (`tests/sim/refused_writes.h`). Each write of a job's records that was turned down excuses one refusal of that job, by that coordinator, with that error.
Before, any refusal with the words "Read-only file system" passed, in a storm for a further 60 s.
`TheRefusalComesAtOnceAndLeavesTheIdFree` holds the delay to 1 s on a store of a fixed speed, and the other cases of `OneRefusedWriteTest` check the judge.

A review found that judge weaker in one way: it put no bound on the delay. So the old bounds are back beside the cause. A refusal may pass them only
within the time of 50 store calls from its write. This seed took 30 to 35. Two planted bugs failed this many of 300 seeds of `state-read-only`:

| Planted in the leader | By the clock | By the cause | By both |
|---|---|---|---|
| It sleeps 5 s before each refusal | 56 | 0 | 56 |
| It repeats an old refusal to new jobs | 16 | 36 | 36 |

Telling the client to try again once the history is stored was weighed, and not built. Where only `jobs/` takes no writes, a prompt refusal would become a wait and exit code 4.
