# A job started a new log in a table that was being restored

**Found by** an audit of the manual's exceptions.

**How it showed.** On S3 the data files come back before the log. A job in between made version 0 of a new table, which the old log
then mixed with.

**Cause.** Any files with the names of parts passed for the leftovers of a first job.

**Fix.** Without a log, each run with parts must have a marker, a verdict, an orphan's note, or records that say that it has not
committed. Otherwise the job exits with 2. A restore brings the first three only after the log.

**Tried first.** Refusing a verdict to commit too. That also refused a table whose log had been deleted on purpose.

**Test.** `test_no_job_starts_a_new_log_in_a_table_that_is_being_restored`.

**Cost.** If a table is dropped while a part is being written, and the next job cannot see the writer's records, that job is refused
until the part or the folder is deleted.
