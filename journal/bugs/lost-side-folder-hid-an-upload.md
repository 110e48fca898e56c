# A job that had lost its side folder was cancelled, and then published (overruled by [the verdict](../verdict.md))

**Found by** a reading of the withdrawal of a `.parquet` job.

**How it showed.** The leader died with its last upload under way, and `.NAME.nearjoin/` was deleted while the old file stayed. The next leader ended the job as
cancelled or failed, although the upload could still replace the file.

**Cause.** The attempt's note had gone with the folder, and no note passed for no attempt.

**Fix.** Without that folder, a withdrawal asks the cluster's records, and forbids further attempts there. If one has begun, the job waits until it lands or a later job writes the file.

**Test.** `test_a_job_does_not_end_while_its_upload_may_land`.

**Cost.** If that upload never lands, the job waits for the next one into its file, where it used to fail. So does one whose plan is too old to record attempts.
