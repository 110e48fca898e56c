# `clean` could delete a queued job's input before its note was there

**Found by** an audit of the known limits.

**How it showed.** The input was replaced and cleaned between the job's listing and its note. The job was accepted, and
failed when it ran.

**Cause.** The note was written after the acceptance, and nothing checked that it had come in time.

**Fix.** A draft writes its notes first, and then looks for a later version. If there is one, the draft is made again, up
to four times. A table that takes no note within 5 s still holds up no job, since a job may only be allowed to read it.

**Test.** `test_a_version_that_is_cleaned_before_its_note_is_there_fails_no_job`.

**Cost.** A job that reads a result or an index starts after one more write, which used to run beside its start.
