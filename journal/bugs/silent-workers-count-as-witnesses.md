# Silent workers counted as proof that an input was gone

**Found by** an independent test of recovery, at `c703876`.

**How it showed.** A job that scored no pair waited under a lone leader without the inputs. When all workers paused, it failed
with "was changed or deleted". Nothing had changed.

**Cause.** The leader asked whether any worker finds the inputs, and took no answer for no.

**Fix.** It uses the rule for a deleted output: all living workers must say that an input is missing, and they must be more
than a third of those that the job was planned for.

**Test.** `NoBaseRowTest.WorkersThatAreSilentAreNoProofThatTheBaseIsGone` failed before. `ABaseThatHasChangedFailsTheJob` and
`ABaseThatNobodyFindsFailsTheJob` hold the other side.

**Cost.** If the base really is deleted just then, and most workers are gone, the job waits for them or for a cancel.
