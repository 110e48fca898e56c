# A refusal was told a second after its cause had passed

**Found by** the simulator, in seed 42251.

**How it showed.** A job was refused with "Read-only file system", 1.06 s after the state folder took writes again.

**Cause.** The write of its plan had failed while the folder was read-only. A refusal then waits up to a second for the history
to be saved, in that same folder, and the history's next try was over a second away.

**Fix.** A refusal does not wait for a history that the store has turned down.

**Test.** `ARefusalDoesNotWaitForAHistoryThatCannotBeWritten`.

**Cost.** None.
