# The rerun of a killed job left its side folder beside the `.parquet` file

**Found by** an independent test of the fixes to commits.

**How it showed.** A local job was killed, another wrote the file, and the first command was run again. `.NAME.nearjoin/`
stayed. So it did after a rerun with less memory.

**Cause.** In both cases the rerun was a new job, and nobody ended the old one.

**Fix.** A rerun with less room takes the job up, and plans it again. One that comes after another job's file deletes the
interrupted job, which could only have ended as superseded.

**Test.** `test_the_rerun_of_a_killed_job_leaves_nothing_beside_its_file` in `tests/e2e/failures/test_stranded_jobs.py`.

**Cost.** If that first process is still running, it now fails, where it would have ended as superseded.
