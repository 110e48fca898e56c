# A rerun deleted the files of a superseded job, which then failed with a false cause

**Found by** the simulator: seed 96899 of 100,000, at `66034ad`.

**How it showed.** Three commands without a cluster wrote one `.parquet` file at once. The second replaced the file, and the third
was the first one's command again. The first failed with "the coordinator cannot see" its probe. No result was lost.

**Cause.** The third took the first for an interrupted job that could no longer replace the file, and deleted what it had left.

**Fix.** It stores that job's ending, as superseded, before it deletes anything.

**Test.** `AJobWhoseFilesItsRerunDeletesIsToldThatItIsSuperseded` failed before.

**Cost.** One more read and write, for such a rerun only.

That ending [did not last](superseded-job-was-told-as-overtaken.md), so a second fix followed.
