# One refused write ended the saving of progress

**Found by** an independent test of the control plane.

**How it showed.** `--state` was read-only for 2 s. A much later loss of the leader took the job from 84% to 5%.

**Cause.** `Scope::Persist` ends its coroutine after a lasting error, and its default handler dropped the error. The note that confirms the state folder had the same fault, and a refused history was not written again.

**Fix.** `Persist` has no default handler, so each caller must say what becomes of a lasting error. These three use `Insist`, which tries again whatever the error. Unsaved progress and an unreadable queue show among the events.

**Test.** `CoordinatorTest.ProgressAndTheHistoryAreSavedAfterRefusedWrites`.

**Cost.** None.
