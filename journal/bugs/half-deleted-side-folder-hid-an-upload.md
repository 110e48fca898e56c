# A job that had lost its notes was still cancelled, and then published (overruled by [the verdict](../verdict.md))

**Found by** an independent test of [the first fix](lost-side-folder-hid-an-upload.md).

**How it showed.** A leader stalled in the last write of a `.parquet` file, and `cancel` succeeded under the next one. Then the write landed. It took one of two deletions:

- Of files in `.NAME.nearjoin/`, while others or the folders stayed.
- Of that whole folder, beside a first result in an otherwise empty folder.

**Cause.** The records of attempts were asked only if the run's folder had no name left at all. And listings hide temporary files, so a folder with just an upload passed for deleted.

**Fix.** The records count if there is no note of an attempt, and the marker or a part is gone too. A folder that has the output's temporary file is not deleted.

**Tests.** `test_a_job_that_lost_its_notes_is_not_cancelled_while_its_file_may_land`, and two more cases of `test_a_job_does_not_end_while_its_upload_may_land`.

**Cost.** Up to two more listings in a withdrawal. If the write never lands, such a job waits for the next one into its file.

**Remainder.** If the note alone is deleted, the next leader publishes the job. Should a second, lasting fault prevent that, the records are not asked.
They can outlast a refused attempt, so asking them always could hang a `cancel` where nothing was deleted. This is from reading, and was not run.
