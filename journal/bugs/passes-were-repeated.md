# A job went back to passes that it had ended

**Found by** an independent test of recovery.

**How it showed.** After a takeover, a job that had once given way to an urgent one returned to its first passes. Another lost all its working files, and loaded a pass 213 times instead of 10.

**Cause.** Receipts that were unsaved as a job left its crew were never saved. And each lost file at once sent all workers back to its pass, for that one block.

**Fix.** A job that leaves its crew saves the rest, and keeps trying until it ends. A block that lacks a file is put off until the others have ended the step, and then all such blocks go back together.
One that lacks a further file starts over.

A listing of the working files would have found the lost ones at once, but not the damaged ones.

**Tests.** `TakeoverTest.AJobThatGivesWaySavesAllThatItHasFinished` and `TaskBoard.BlocksThatLoseTheirWorkingFilesGoBackTogether`.

**Cost.** One write when a job gives way. A worker that alone finds no working files can send more blocks back before it is blamed.
